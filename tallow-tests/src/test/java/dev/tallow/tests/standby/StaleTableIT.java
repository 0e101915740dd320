package dev.tallow.tests.standby;

import static dev.tallow.common.model.CellType.DELETE_COLUMN;
import static dev.tallow.common.model.CellType.PUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TenantId;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.standby.HBaseStandby;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.standby.StandbyControl;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** An invalidated table at a real standby, fed with scripted logs. */
class StaleTableIT {
  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(new ClusterSpec().withAgents(0).withServers(0).withRegionServers(1));

  @TempDir Path directory;
  private final Closer resources = Closer.create();
  private long validTime;

  @AfterEach
  void disconnect() throws IOException {
    resources.close();
  }

  private ScriptedTenant createInvalidatedTenant(String name) throws Exception {
    Settings settings =
        new Settings(
            Map.of("remote.hbase-config", FIXTURE.getCluster().getDirectory() + "/conf/remote"));
    HBaseSite site = resources.register(HBaseSite.load(settings, SiteSettings.REMOTE_HBASE_CONFIG));
    HBaseStandby cluster = resources.register(new HBaseStandby(site));
    ScriptedTenant tenant =
        resources.register(
            new ScriptedTenant(
                new TenantId(name, 1), directory, cluster, FIXTURE.getConnection(Site.REMOTE)));
    tenant.settings.put("standby.load-batch-size", "1B");
    tenant.logCreateTable(tenant.describeTable());
    tenant.logCell(PUT, "r1", "d:old", 1);
    tenant.applyAndCompare();
    validTime = tenant.sealSegment();
    tenant.logOperation(new Operation.InvalidateTable(ScriptedTenant.TABLE, "restored"));
    tenant.logCell(PUT, "r1", "d:skipped", 1);
    tenant.sealSegment();
    tenant.runApplier();
    assertThat(tenant.getSyncPoint()).isEqualTo(validTime);
    return tenant;
  }

  @Test
  void logIsAppliedBetweenBatchesAndOnlyToLoadedRows() throws Exception {
    ScriptedTenant tenant = createInvalidatedTenant("batches");
    tenant.completeTableFull("r1", "r2", "r3", "r4");
    tenant.runApplierUntil("r1/d:full");
    assertThat(tenant.getSyncPoint()).isZero();

    tenant.logCell(PUT, "r1", "d:between", 1);
    tenant.logCell(PUT, "r4", "d:between", 1);
    tenant.logCell(DELETE_COLUMN, "r1", "d:full", 1);
    tenant.logCell(DELETE_COLUMN, "r3", "d:full", 1);
    tenant.sealSegment();
    tenant.advanceClock(Duration.ofMinutes(5));
    tenant.runApplierUntil("r1/d:between");
    assertThat(tenant.scanStandby()).noneMatch(cell -> cell.startsWith("r4"));

    tenant.applyAndCompare();
    assertThat(tenant.scanStandby()).hasSize(4);
    assertThat(tenant.listEventTypes()).isEmpty();
  }

  @Test
  void truncationBetweenBatchesRestartsTheLoad() throws Exception {
    ScriptedTenant tenant = createInvalidatedTenant("restarted");
    tenant.completeTableFull("r1", "r2", "r3", "r4");
    tenant.runApplierUntil("r1/d:full");

    tenant.logOperation(new Operation.TruncateTable(ScriptedTenant.TABLE));
    tenant.logCell(PUT, "r1", "d:new", 1);
    tenant.applyAndCompare();
    assertThat(tenant.scanStandby()).hasSize(1);
  }

  @Test
  void promotionWithoutATableFullKeepsTheOldTableAndReportsItsTime() throws Exception {
    ScriptedTenant tenant = createInvalidatedTenant("promoted");
    StandbyControl.requestPromotion(tenant.catalog);
    tenant.runApplier();

    assertThat(tenant.getState().phase()).isEqualTo(StandbyState.Phase.PROMOTED);
    assertThat(tenant.getState().watermark()).isEqualTo(validTime);
    assertThat(tenant.scanStandby()).singleElement().asString().startsWith("r1/d:old");
  }
}
