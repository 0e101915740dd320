package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.Failover.Phase;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.Term;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.branch.CopyRecords;
import dev.tallow.remote.failover.BranchHandover;
import dev.tallow.remote.failover.CopyReconciler;
import dev.tallow.remote.failover.NamespaceAdopter;
import dev.tallow.remote.failover.PromotedCopies;
import dev.tallow.remote.primary.TermChanges;
import dev.tallow.remote.restore.RestoreContext;
import dev.tallow.remote.restore.RestoreStore;
import dev.tallow.remote.restore.Restores;
import dev.tallow.remote.retention.Collector;
import dev.tallow.remote.retention.Eraser;
import dev.tallow.remote.retention.Holds;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A branch whose phase and fence disagree. */
class CopyReconcilerTest {
  private static final Settings SETTINGS = new Settings(Map.of());

  private final MemoryPromotedCopies namespace = new MemoryPromotedCopies();
  private RepositoryFixture fixture;
  private Branches branches;
  private CopyRecords records;
  private CopyReconciler reconciler;
  private TenantId branch;

  @BeforeEach
  void promoteTenant(@TempDir Path directory) throws IOException {
    fixture = new RepositoryFixture(directory);
    branches = new Branches(fixture.repository);
    records = new CopyRecords(fixture.repository);
    reconciler = new CopyReconciler(fixture.repository, namespace);
    fixture.completeFull();
    fixture.catalog.updateStandby(standby -> standby.withPhase(StandbyState.Phase.PROMOTED));
    branches.reconcileOrigin(TENANT);
    branch = fixture.repository.findTenant(TENANT.name()).orElseThrow();
  }

  private CatalogState getState() throws IOException {
    return fixture.repository.open(branch).refresh();
  }

  private Failover getStep() throws IOException {
    return getState().controls().failover();
  }

  private boolean reconcileCopy() throws IOException {
    return reconciler.reconcileCopy(branch, getStep());
  }

  private String completeFull() throws IOException {
    fixture.time.addAndGet(Duration.ofMinutes(15).toMillis());
    return BranchFixture.completeFull(fixture, branch);
  }

  private void loseCopy() throws IOException {
    namespace.fence = null;
    namespace.tableCount = OptionalInt.of(0);
    assertThat(reconcileCopy()).isFalse();
  }

  @Test
  void readOnlyCopyBecomesWritableOnlyOnRequest() throws IOException {
    namespace.freezeCopy(TENANT, 20, branch);
    reconcileCopy();
    assertThat(getStep().error()).contains("read-only");
    assertThat(getState().events())
        .extracting(Event::type)
        .doesNotContain(Event.Type.STANDBY_DATA_LOSS);

    branches.revertFailback(branch);
    reconcileCopy();

    assertThat(namespace.fence.promoted()).isTrue();
    assertThat(getStep().error()).isNull();
  }

  @Test
  void rollbackOfTheRemoteHBaseToTheStandbyIsOneLossAndKeepsTheFulls() throws IOException {
    completeFull();
    namespace.freezeCopy(TENANT, fixture.catalog.refresh().standby().epoch(), branch);

    assertThat(List.of(reconcileCopy(), reconcileCopy(), reconcileCopy())).containsOnly(false);

    assertThat(getState().events())
        .extracting(Event::type)
        .containsOnlyOnce(Event.Type.STANDBY_DATA_LOSS);
    assertThat(getStep().error()).contains("rollback of the remote HBase");
    assertThat(getState().backups())
        .extracting(Backup::state)
        .containsExactly(Backup.State.COMPLETE);
  }

  @Test
  void frozenCopyOfAnOriginThatLostItsPromotionIsNoRollback() throws IOException {
    namespace.freezeCopy(TENANT, 20, branch);
    fixture.catalog.updateStandby(standby -> StandbyState.INITIAL.withEpoch(20));

    reconcileCopy();

    assertThat(getStep().error()).contains("older copy of the repository");
  }

  @Test
  void failbackThatTheSourceHasFinishedEndsAndRestartsTheStandby() throws IOException {
    BranchFixture.setPhase(fixture, branch, Phase.SENDING);

    records.recordFinishedFailback(branch, 77_000_000);

    assertThat(getStep().phase()).isEqualTo(Phase.PROTECTED);
    assertThat(fixture.repository.findTenant(TENANT.name())).contains(TENANT);
    CatalogState origin = fixture.catalog.refresh();
    assertThat(origin.standby().phase()).isEqualTo(StandbyState.Phase.NEEDS_BASELINE);
    assertThat(origin.controls().divergences())
        .extracting(Controls.Divergence::to)
        .containsExactly(77_000_000L);
  }

  @Test
  void lostCopyIsReportedAndItsFullsOutliveThoseOfARecreatedNamespace() throws IOException {
    completeFull();
    String lastFull = completeFull();

    loseCopy();
    assertThat(getState().events()).extracting(Event::type).contains(Event.Type.STANDBY_DATA_LOSS);

    namespace.tableCount = OptionalInt.of(1);
    reconcileCopy();
    assertThat(reconcileCopy()).isTrue();
    for (int index = 0; index < 6; index++) {
      completeFull();
    }
    new Collector(fixture.repository, () -> SETTINGS, fixture.clock).runOnce(branch);

    assertThat(getStep().getCopy().missing()).isFalse();
    assertThat(getState().findBackup(lastFull).map(Backup::state)).contains(Backup.State.COMPLETE);
  }

  private void finishAndCorruptBranch() throws IOException {
    records.recordFinishedFailback(branch, 77_000_000);
    String directory = fixture.repository.open(branch).getDirectory() + "/catalog";
    ObjectStore objects = fixture.storage.objects();
    for (ObjectStore.Entry entry : objects.list(directory)) {
      objects.delete(directory + "/" + entry.name());
      objects.create(directory + "/" + entry.name(), new byte[64]);
    }
  }

  @Test
  void nameIgnoresAFinishedBranchWhoseCatalogIsCorrupt() throws IOException {
    finishAndCorruptBranch();

    assertThat(new Repository(fixture.storage, fixture.clock).findTenant(TENANT.name()))
        .contains(TENANT);
  }

  @Test
  void divergedCutIsNotTheTenantsHistory() throws IOException {
    long cut = fixture.appendRow();
    CatalogState state = fixture.catalog.refresh();

    assertThatThrownBy(() -> Branches.requireUndivergedCut(TENANT, state, null, cut))
        .hasMessageContaining("was promoted");
    assertThatThrownBy(() -> Branches.requireUndivergedCut(TENANT, state, null, null))
        .hasMessageContaining("was promoted");
    Branches.requireUndivergedCut(TENANT, state, null, getStep().syncPoint());
  }

  @Test
  void nameWithoutABackupIsAdopted() throws IOException {
    fixture.repository.open(new TenantId("new", 1)).startFull(Backup.Reason.OPERATOR, false);
    fixture.repository.refreshTenants();
    TenantId recreated = new TenantId("new", fixture.time.addAndGet(1_000));

    adoptNamespace(recreated, branch);

    assertThat(fixture.repository.findTenant("new")).contains(recreated);
  }

  @Test
  void newNamespaceIsAdoptedWhileATenantWithARecordRunsAtTheRemoteSite() throws IOException {
    TenantId switched = new TenantId("switched", 1);
    TenantId older = new TenantId("older", fixture.time.get());
    TenantCatalog catalog = fixture.repository.open(switched);
    catalog.appendSegments(List.of(Segment.ofIdle(0, fixture.time.addAndGet(1_000))), 0);
    TenantId created = new TenantId("new", fixture.time.addAndGet(1_000));
    adoptNamespace(created, switched);
    assertThat(fixture.repository.findTenant("new")).isEmpty();

    catalog.commit(
        update -> TermChanges.forceTerm(update, 0, 1, Site.REMOTE, Term.Cause.PROMOTION));
    adoptNamespace(older, switched);
    adoptNamespace(created, switched);

    assertThat(fixture.repository.findTenant("new")).contains(created);
    assertThat(fixture.repository.findTenant("older")).isEmpty();
  }

  private void adoptNamespace(TenantId unfenced, TenantId ownedTenant) throws IOException {
    Restores restores =
        new Restores(
            new RestoreContext(
                () -> SETTINGS,
                fixture.clock,
                RepositoryFixture.ONLY_SERVER,
                fixture.storage,
                fixture.repository,
                new RestoreStore(fixture.storage),
                site -> null));

    new NamespaceAdopter(fixture.repository, () -> List.of(unfenced), restores, () -> SETTINGS)
        .adoptNamespaces(List.of(ownedTenant));
  }

  @Test
  void finishedBranchWhoseCatalogIsCorruptCanBeHeldAndErased() throws IOException {
    finishAndCorruptBranch();
    Repository restarted = new Repository(fixture.storage, fixture.clock);
    Holds holds = new Holds(restarted);

    holds.applyRequest(branch, HoldRequest.ofVersion(new Controls.Hold(1, "test"), 0), 1);
    assertThatThrownBy(() -> Eraser.checkAndCountBackups(restarted, branch, SETTINGS, 2))
        .hasMessageContaining("on hold");

    holds.applyRequest(branch, HoldRequest.ofVersion(null, 1), 3);
    assertThat(Eraser.checkAndCountBackups(restarted, branch, SETTINGS, 4)).isZero();
  }

  @Test
  void promotedTenantIsErasableOnceBothSitesHaveDroppedIt() throws IOException {
    completeFull();
    loseCopy();
    assertThatThrownBy(() -> Eraser.checkAndCountBackups(fixture.repository, branch, SETTINGS, 0))
        .hasMessageContaining("is promoted");

    long from = fixture.appendRow();
    var drop = new TimedOperation(from + 1, new Operation.DropNamespace());
    fixture.catalog.appendSegments(
        List.of(new Segment(from, from + 1, List.of(), List.of(drop), null)), 0);

    assertThat(Eraser.checkAndCountBackups(fixture.repository, branch, SETTINGS, 0)).isOne();
    assertThat(Eraser.checkAndCountBackups(fixture.repository, TENANT, SETTINGS, 0)).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"REQUESTED", "FREEZING", "FROZEN", "SENDING", "STAGED", "REPLACED"})
  void failbackOfAnEarlierReleaseWaitsUntilAnOperatorAbandonsIt(Phase phase) throws IOException {
    BranchFixture.setPhase(fixture, branch, phase);
    namespace.freezeCopy(TENANT, 20, branch);

    reconcileCopy();
    assertThat(getStep().error()).contains("an earlier release began this failback");
    assertThat(namespace.fence.promoted()).isFalse();
    assertThatThrownBy(() -> BranchHandover.checkBranch(branch, getState()))
        .hasMessageContaining("tallow standby promote");

    branches.revertFailback(branch);
    reconcileCopy();
    assertThat(reconcileCopy()).isTrue();
    assertThatCode(() -> BranchHandover.checkBranch(branch, getState())).doesNotThrowAnyException();
  }

  @Test
  void lateUnfreezingChangesNothingAfterTheBranchHasEnded() throws IOException {
    Failover late = beginUnfreezing();
    records.recordFinishedFailback(branch, 77_000_000);
    Failover expected = getStep();

    reconciler.reconcileCopy(branch, late);
    branches.completeStep(branch, late);
    branches.recordError(branch, late, "late");
    records.recordLoss(branch, late);

    assertThat(getStep()).isEqualTo(expected);
    assertThat(namespace.fence.promoted()).isFalse();
  }

  @Test
  void unfreezingWithoutItsCommitIsRepeatedInALaterEpoch() throws IOException {
    Failover first = records.reserveEpoch(branch, beginUnfreezing(), 20).orElseThrow();
    long epoch = records.reserveEpoch(branch, getStep(), 20).orElseThrow().getCopy().epoch();
    assertThat(branches.completeStep(branch, first).phase()).isEqualTo(Phase.REVERTING);
    namespace.unfreezeCopy(TENANT, epoch);

    reconcileCopy();

    assertThat(getStep().phase()).isEqualTo(Phase.PROMOTED);
    assertThat(namespace.fence)
        .isEqualTo(new PromotedCopies.CopyFence(TENANT.incarnation(), epoch + 1, true));
  }

  private Failover beginUnfreezing() throws IOException {
    namespace.freezeCopy(TENANT, 20, branch);
    reconcileCopy();
    return branches.revertFailback(branch);
  }
}
