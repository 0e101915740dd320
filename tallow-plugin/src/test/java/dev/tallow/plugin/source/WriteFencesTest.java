package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteFencesTest {
  private ClusterFlags flags;
  private WriteFences fences;
  private boolean isKillSwitchSet;
  private boolean drainsAtNextListing;

  @BeforeEach
  void createFences(@TempDir Path directory) throws IOException {
    Configuration configuration =
        InterceptedFileSystem.createConfiguration(
            path -> {
              if (drainsAtNextListing) {
                drainsAtNextListing = false;
                flags.setFence("acme@1", true);
                assertThat(fences.listDrainedNamespaces()).containsExactly("acme");
                // The interrupted listing now returns the state from before the fence.
                flags.setFence("acme@1", false);
              }
            });
    configuration.set(HConstants.HBASE_DIR, directory.toUri().toString());
    flags = new ClusterFlags(configuration);
    fences = new WriteFences(flags, () -> isKillSwitchSet);
  }

  @Test
  void drainWaitsOnlyForAdmittedWritesOfItsNamespace() throws IOException {
    fences.beginWrite("admitted", "acme");
    fences.beginWrite("unrelated", "other");
    flags.setFence("acme@1", true);

    assertThat(fences.listDrainedNamespaces()).isEmpty();
    assertThatThrownBy(() -> fences.beginWrite("late", "acme")).hasMessageContaining("is fenced");
    fences.endWrite("admitted");
    assertThat(fences.listDrainedNamespaces()).containsExactly("acme");
  }

  @Test
  void pollThatBeganBeforeADrainKeepsItsFence() throws IOException {
    drainsAtNextListing = true;
    fences.pollFlags();
    flags.setFence("acme@1", true);

    assertThatThrownBy(() -> fences.beginWrite("late", "acme")).hasMessageContaining("is fenced");
  }

  @Test
  void nothingIsDrainedWhileTheKillSwitchLiftsTheFence() throws IOException {
    flags.setFence("acme@1", true);
    isKillSwitchSet = true;

    assertThat(fences.listDrainedNamespaces()).isEmpty();
  }

  @Test
  void drainWaitsForARowProcessorUntilItReturnsAndRefusesTheNext() throws IOException {
    assertThat(processRowsWithLocks()).isEmpty();
    assertThat(fences.listDrainedNamespaces()).containsExactly("acme");
    assertThatThrownBy(this::processRowsWithLocks).hasMessageContaining("is fenced");
  }

  /** Has the name of HBase's method, and returns what a drain finds while that runs. */
  private Set<String> processRowsWithLocks() throws IOException {
    fences.beginProcessorWrite("acme");
    flags.setFence("acme@1", true);
    return fences.listDrainedNamespaces();
  }
}
