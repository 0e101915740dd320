package dev.tallow.tests.full;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.remote.catalog.Backup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The repository goes back, and no server or marker of the remote site has recorded the full. */
class RemoteRollbackTest extends FullSimulationTestBase {
  @TempDir private Path copyDirectory;

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void completedFullGetsNoSecondCut(boolean copyHasSnapshots, boolean deletesSnapshots)
      throws Exception {
    start(1, Map.of("full.chunk-size", "64KB"));
    putRows(table, 1000, 3, 80);
    Backup full =
        copyHasSnapshots ? startAndStall(1) : catalog.startFull(Backup.Reason.OPERATOR, false);
    copyStore("repository");
    if (deletesSnapshots) {
      assertRestores(simulation.runToEnd(catalog, full));
      simulation.step();
      assertThat(simulation.source.snapshots).isEmpty();
    } else {
      while (simulation.source.snapshots.isEmpty()) {
        simulation.step();
      }
      simulation.step();
    }
    copyStore("spool");

    FullSimulation original = simulation;
    simulation = new FullSimulation(copyDirectory, 1, Map.of("full.chunk-size", "64KB"));
    simulation.now = original.now + HOUR;
    simulation.source.tenants.putAll(original.source.tenants);
    simulation.source.snapshotCount = original.source.snapshotCount;
    catalog = simulation.repository.open(catalog.getTenant());

    assertThat(simulation.runToEnd(catalog, full).state()).isEqualTo(Backup.State.FAILED);
    assertRestores(simulation.runFull(catalog));
  }

  private void copyStore(String name) throws IOException {
    FileUtils.copyDirectory(directory.resolve(name).toFile(), copyDirectory.resolve(name).toFile());
  }
}
