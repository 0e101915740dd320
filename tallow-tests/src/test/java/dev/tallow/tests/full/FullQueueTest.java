package dev.tallow.tests.full;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.full.FullProgress;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The progress and the order of running fulls. */
class FullQueueTest extends FullSimulationTestBase {
  @BeforeEach
  void createCompressedTable() throws IOException {
    start(1, Map.of("full.chunk-size", "13500B", "tenants.urgent.priority", "1"));
    simulation.source.compressionRatio = 4;
    simulation.source.rangeCount = 1;
    putRows(table, 10_000, 1, 100);
  }

  @Test
  void progressOfCompressedFilesFollowsTheSentChunks() throws Exception {
    String id = startAndStall(30).id();

    FullProgress progress = readProgress().get(id);

    assertThat(100 * progress.doneBytes() / progress.totalBytes()).isBetween(28L, 32L);
  }

  @Test
  void etaFollowsTheRecentRate() throws Exception {
    String id = startAndStall(60).id();
    long startTime = simulation.now;
    for (int chunk = 0; chunk < 20; chunk++) {
      simulation.now += 10_000;
      startAndStall(1);
    }

    long secondsForTwentyChunks = (simulation.now - startTime) / 1000;
    assertThat(readProgress().get(id).etaSeconds())
        .isCloseTo(secondsForTwentyChunks, withinPercentage(20));
  }

  @Test
  void baselinesEndInOrderOfPriorityAndThenOfRemainingSize() throws Exception {
    catalog.startFull(Backup.Reason.BASELINE, false);
    Backup large = startAndStall(30);
    simulation.chunkBudget = 0;
    TenantCatalog small = startBaseline("small", 4_000);
    TenantCatalog urgent = startBaseline("urgent", 12_000);
    for (int step = 0; step < 20; step++) {
      simulation.step();
    }
    simulation.now += 10_000;
    simulation.chunkBudget = Integer.MAX_VALUE;

    long largeTime = simulation.runToEnd(catalog, large).completed();

    assertThat(small.refresh().backups().get(0).completed())
        .isStrictlyBetween(urgent.refresh().backups().get(0).completed(), largeTime);
  }

  @Test
  void baselineWhoseSnapshotsFailAdmitsTheFullsBehindIt() throws Exception {
    simulation =
        new FullSimulation(directory.resolve("admission"), 1, Map.of("full.admission-size", "1KB"));
    simulation.source.offlineTenants.add("offline");
    TenantCatalog offline = startBaseline("offline", 100);
    TenantCatalog larger = startBaseline("larger", 200);

    assertThat(simulation.runFull(larger).state()).isEqualTo(Backup.State.COMPLETE);

    simulation.source.offlineTenants.clear();
    assertThat(simulation.runFull(offline).state()).isEqualTo(Backup.State.COMPLETE);
  }

  @Test
  void standbyGetsNoBaselineUntilItIsPrimaryAndDelaysNoOtherTenant() throws Exception {
    simulation =
        new FullSimulation(directory.resolve("standby"), 1, Map.of("full.admission-size", "1KB"));
    simulation.source.secondaryTenants.add("standby");
    TenantCatalog standby = startBaseline("standby", 100);

    assertThat(simulation.runFull(startBaseline("larger", 200)).state())
        .isEqualTo(Backup.State.COMPLETE);

    assertThat(standby.refresh().listRunningFulls()).hasSize(1);
    simulation.source.secondaryTenants.clear();
    assertThat(simulation.runFull(standby).state()).isEqualTo(Backup.State.COMPLETE);
  }

  private TenantCatalog startBaseline(String tenant, int rowCount) throws IOException {
    putRows(simulation.source.getTable(tenant, TABLE), rowCount, 1, 100);
    TenantCatalog added = simulation.addTenant(tenant);
    added.startFull(Backup.Reason.BASELINE, false);
    return added;
  }
}
