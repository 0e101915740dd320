package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.StandbyState.Phase;
import dev.tallow.remote.failover.CopyReconciler;
import dev.tallow.remote.standby.JobWorker;
import dev.tallow.remote.standby.StandbyApplier;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rollback of the remote HBase brings back an earlier fence of a tenant that was promoted. */
class RolledBackFenceTest {
  private static final long PROMOTION_EPOCH = 5;
  private static final long LAST_BRANCH_EPOCH = 9;

  private RepositoryFixture fixture;
  private TenantId branch;
  private long syncPoint;

  @BeforeEach
  void promoteTenant(@TempDir Path directory) throws IOException {
    fixture = new RepositoryFixture(directory);
    syncPoint = fixture.completeFull().requireCut();
    fixture.catalog.updateStandby(
        standby ->
            standby
                .withEpoch(PROMOTION_EPOCH)
                .withPhase(Phase.PROMOTED)
                .withProgress(syncPoint, syncPoint, StandbyState.Replica.NONE));
    new Branches(fixture.repository).reconcileOrigin(TENANT);
    branch = fixture.repository.findTenant(TENANT.name()).orElseThrow();
  }

  private Failover readStep() throws IOException {
    return fixture.repository.open(branch).refresh().controls().failover();
  }

  @Test
  void copyThatIsAStandbyAgainGetsItsOwnSyncPoint() throws IOException {
    MemoryPromotedCopies copies = new MemoryPromotedCopies();
    copies.freezeCopy(TENANT, PROMOTION_EPOCH, branch);
    copies.appliedTime = syncPoint - 1;

    new CopyReconciler(fixture.repository, copies).reconcileCopy(branch, readStep());

    assertThat(readStep().syncPoint()).isEqualTo(syncPoint - 1);
    assertThat(fixture.repository.open(branch).refresh().standby().watermark())
        .isEqualTo(syncPoint - 1);
  }

  @Test
  void copyOfAnEarlierPromotionGetsItsOwnSyncPoint() throws IOException {
    new CopyRecords(fixture.repository).recordMark(branch, 1);
    MemoryPromotedCopies copies = new MemoryPromotedCopies();
    copies.unfreezeCopy(TENANT, PROMOTION_EPOCH - 1);
    copies.appliedTime = syncPoint - 1;

    new CopyReconciler(fixture.repository, copies).reconcileCopy(branch, readStep());

    assertThat(readStep().syncPoint()).isEqualTo(syncPoint - 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {PROMOTION_EPOCH, LAST_BRANCH_EPOCH})
  void fenceOfAFinishedPromotionIsALossAndNoPromotion(long fenceEpoch) throws Exception {
    failBackAndReload();

    runApplierOnce(fenceEpoch);

    CatalogState state = fixture.catalog.refresh();
    assertThat(state.standby().phase()).isEqualTo(Phase.NEEDS_BASELINE);
    assertThat(state.events())
        .extracting(Event::type)
        .contains(Event.Type.STANDBY_DATA_LOSS)
        .doesNotContain(Event.Type.STANDBY_PROMOTED);
  }

  @Test
  void fenceOfALaterPromotionIsRecorded() throws Exception {
    failBackAndReload();

    runApplierOnce(fixture.catalog.refresh().standby().epoch());

    assertThat(fixture.catalog.refresh().standby().phase()).isEqualTo(Phase.PROMOTED);
  }

  private void failBackAndReload() throws IOException {
    CopyRecords records = new CopyRecords(fixture.repository);
    records.reserveEpoch(branch, readStep(), LAST_BRANCH_EPOCH - 1);
    records.recordFinishedFailback(branch, syncPoint);
    fixture.catalog.updateStandby(standby -> standby.withPhase(Phase.BASELINING));
    fixture.catalog.updateStandby(
        standby ->
            standby
                .withPhase(Phase.FOLLOWING)
                .withProgress(
                    syncPoint,
                    syncPoint,
                    StandbyState.Replica.NONE.withFencedEpoch(standby.epoch())));
  }

  private void runApplierOnce(long promotedEpoch) throws Exception {
    var holder =
        new StandbyCluster.Holder(
            TENANT.incarnation(), promotedEpoch, true, Set.of(), 0, StandbyCluster.Target.NONE, 0);
    StandbyCluster cluster =
        Reflection.newProxy(
            StandbyCluster.class, (proxy, method, arguments) -> Optional.of(holder));
    StandbyContext context =
        new StandbyContext(
            fixture.catalog,
            fixture.storage,
            cluster,
            () -> new Settings(Map.of()),
            fixture.clock,
            RepositoryFixture.ONLY_SERVER,
            Runnable::run,
            Runnable::run);
    try (StandbyApplier applier =
        new StandbyApplier(new JobWorker(context), (tenant, step) -> false)) {
      applier.runOnce();
    }
  }
}
