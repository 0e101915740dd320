package dev.tallow.tests.full;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.remote.catalog.Backup;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Damage that no scrub has found when a retention deletes other members of its parity group. */
class ParityExpiryTest extends DeltaTestBase {
  @Test
  void damagedObjectIsRebuilt() throws Exception {
    assertDamagedObjectIsRebuilt(false);
  }

  @Test
  void damagedObjectIsRebuiltAfterAnOlderFullHasExpired() throws Exception {
    assertDamagedObjectIsRebuilt(true);
  }

  private void assertDamagedObjectIsRebuilt(boolean expiresOlderFull) throws Exception {
    startWithRows(1, 1_000, "16KB", "64KB");
    Backup older = simulation.runFull(catalog);
    updateRandomRows(0.05);
    Backup newer = simulation.runFull(catalog);
    runScrubber();
    int fileCount = listFiles(catalog.getDirectory() + "/parity").size();
    checkState(fileCount == 2, "fileCount=%s is not one parity object and its members", fileCount);
    Path object = getFirstObject(newer);
    byte[] content = Files.readAllBytes(object);
    Files.write(object, new byte[content.length]);

    if (expiresOlderFull) {
      expireAndCollect(older);
    }
    verifyTenant();
    runScrubber();

    assertThat(Files.readAllBytes(object)).isEqualTo(content);
  }
}
