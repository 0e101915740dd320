package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TABLE;
import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.model.Event;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.Superseded;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Term;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.branch.OverflowPromotions;
import dev.tallow.remote.catalog.StandbyState.Phase;
import dev.tallow.remote.failover.BranchHandover;
import dev.tallow.remote.primary.TermChanges;
import dev.tallow.remote.standby.StandbyControl;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What may replace or delete a standby copy. */
class StandbyProtectionTest extends StandbyProtectionTestBase {
  @Test
  void promotionKeepsACopyThatIsNewerThanEveryCutDespiteAnAbandonedStep() throws Exception {
    fixture.appendGap();
    long newerSyncPoint = fixture.appendRow();
    setStandby(Phase.NEEDS_BASELINE, newerSyncPoint, fixture.appendRow());
    StandbyControl.requestPromotion(fixture.catalog);
    // The copy must also survive a pass in which the promotion waits for the clock.
    runApplierOnce();
    passTimestampsOfPendingStep();

    runApplierOnce();

    assertThat(getStandby().phase()).isEqualTo(Phase.PROMOTED);
    assertThat(getStandby().watermark()).isEqualTo(newerSyncPoint);
    assertThat(replicaCalls).contains("promote").doesNotContain("dropTable");
  }

  @Test
  void promotionReloadsTheCutOfTheSyncPointAfterAnAbandonedStep() throws Exception {
    setStandby(Phase.NEEDS_BASELINE, syncPoint, fixture.appendGap());
    StandbyControl.requestPromotion(fixture.catalog);

    runApplierOnce();

    assertThat(getStandby().phase()).isEqualTo(Phase.BASELINING);
  }

  @Test
  void copyIsNotReloadedFromAnEndedChainAfterAPartialBaseline() throws Exception {
    fixture.appendGap();
    setStandby(Phase.NEEDS_BASELINE, syncPoint, syncPoint);
    fixture.completePartialFull();

    runApplierOnce();
    assertThat(getStandby().phase()).isEqualTo(Phase.NEEDS_BASELINE);

    long cut = fixture.completeFull().requireCut();
    runApplierOnce();
    assertThat(getStandby().target()).isEqualTo(cut);
  }

  @Test
  void partialBaselineKeepsACopyThatIsNewerThanEveryCut() throws Exception {
    fixture.appendGap();
    long newerSyncPoint = fixture.appendRow();
    setStandby(Phase.NEEDS_BASELINE, newerSyncPoint, newerSyncPoint);
    fixture.completePartialFull();

    runApplierOnce();
    assertThat(getStandby().target()).isEqualTo(newerSyncPoint);

    StandbyControl.requestPromotion(fixture.catalog);
    runApplierOnce();
    assertThat(getStandby().phase()).isEqualTo(Phase.PROMOTED);
    assertThat(getStandby().watermark()).isEqualTo(newerSyncPoint);
  }

  @Test
  void holdPreventsTheReloadAfterAnAbandonedStep() throws Exception {
    setStandby(Phase.NEEDS_BASELINE, syncPoint, fixture.appendRow());
    holdTenant();

    runApplierOnce();
    assertThat(getStandby().phase()).isEqualTo(Phase.NEEDS_BASELINE);

    fixture.repository.open(TENANT).setHold(null);
    runApplierOnce();
    assertThat(getStandby().phase()).isEqualTo(Phase.BASELINING);
  }

  @Test
  void dropKeepsAHeldCopyAndEndsItsPendingStep() throws Exception {
    long target = fixture.time.addAndGet(1_000);
    appendOperation(new Operation.DefineNamespace(NamespaceSettings.DEFAULT));
    setStandby(Phase.FOLLOWING, syncPoint, target);
    holdTenant();
    dropNamespace();

    runApplierOnce();
    runApplierOnce();
    assertThat(replicaCalls).doesNotContain("dropNamespace");
    assertThat(getStandby().watermark()).isEqualTo(target);

    fixture.repository.open(TENANT).setHold(null);
    runApplierOnce();
    assertThat(replicaCalls).contains("dropNamespace");
  }

  @Test
  void heldCopyOfADroppedNamespaceIsPromotedAtItsSyncPoint() throws Exception {
    holdTenant();
    fixture.time.addAndGet(1_000);
    appendOperation(new Operation.DropTable(TABLE));
    dropNamespace();
    assertThatThrownBy(() -> StandbyControl.requestPromotion(fixture.catalog))
        .hasMessageContaining("--keep-copy");

    StandbyControl.requestPromotionWithoutLoads(fixture.catalog);
    runApplierOnce();

    assertThat(getStandby().phase()).isEqualTo(Phase.PROMOTED);
    assertThat(getStandby().watermark()).isEqualTo(syncPoint);
    assertThat(replicaCalls).contains("promote").doesNotContain("dropTable", "dropNamespace");
  }

  @Test
  void releaseKeepsADroppedCopyWhosePromotionWasRequested() throws Exception {
    holdTenant();
    dropNamespace();
    StandbyControl.requestPromotionWithoutLoads(fixture.catalog);
    fixture.repository.open(TENANT).setHold(null);

    runApplierOnce();

    assertThat(replicaCalls).contains("promote").doesNotContain("dropNamespace");
  }

  @Test
  void frozenCopyWhosePromotionTheRepositoryLostIsNotReloaded() throws Exception {
    fencedEpoch = 9;
    frozenBranch = 7;

    assertThatThrownBy(this::runApplierOnce).hasMessageContaining("standby promote " + TENANT);
    assertThat(replicaCalls).isEmpty();

    StandbyControl.requestPromotion(fixture.catalog);
    runApplierOnce();
    assertThat(replicaCalls).containsExactly("unfreezeCopy");
  }

  @Test
  void pendingPromotionOfAnOlderRepositoryDoesNotUnfreezeTheCopy() throws Exception {
    StandbyControl.requestPromotion(fixture.catalog);
    fencedEpoch = 9;
    frozenBranch = 7;

    assertThatThrownBy(this::runApplierOnce).hasMessageContaining("standby promote " + TENANT);
    assertThat(getStandby().promotionRequested()).isFalse();
    assertThat(replicaCalls).isEmpty();
  }

  @Test
  void repositoryThatEndsWithAPromotionRecreatesTheSameBranch() throws Exception {
    StandbyControl.requestPromotion(fixture.catalog);
    runApplierOnce();
    assertThat(getStandby().phase()).isEqualTo(Phase.PROMOTED);
    TenantId expectedBranch = new TenantId(TENANT.name(), fixture.time.get());

    fixture.time.addAndGet(3_600_000);
    new Branches(fixture.repository).reconcileOrigin(TENANT);

    assertThat(fixture.repository.findTenant(TENANT.name())).contains(expectedBranch);
  }

  @ParameterizedTest
  @EnumSource(names = {"DISABLED", "NEEDS_BASELINE"})
  void stoppedApplierRecordsAPromotionThatTheRepositoryLost(Phase phase) throws Exception {
    setStandby(phase, 0, 0);
    holdTenant();
    promoted = true;

    runApplierOnce();

    assertThat(getStandby().phase()).isEqualTo(Phase.PROMOTED);
  }

  /** The repository has returned to the middle of a rejoin, perhaps with the remote primary. */
  @Test
  void sourceThatHasFollowedTheLogBeyondARunningLoadIsFenced() throws Exception {
    fixture.catalog.commit(
        update -> TermChanges.forceTerm(update, 0, 1, Site.REMOTE, Term.Cause.PROMOTION));
    fixture.catalog.updateControls(
        controls -> controls.withPrimary(controls.getPrimary().completeActivation()));
    fixture.catalog.updateControls(
        controls -> controls.withPrimary(controls.getPrimary().rejoinSecondary()));
    setStandby(Phase.BASELINING, 0, fixture.completeFull().requireCut());

    runApplierOnce();

    assertThat(fixture.catalog.refresh().controls().getPrimary().getRole(Site.SOURCE))
        .isEqualTo(SiteRole.FENCED);
    assertThat(replicaCalls).isEmpty();
  }

  /** The repository predates a switchover, whose record keeps the copy read-only. */
  @Test
  void copyWithASiteRecordIsNotReportedAsPromoted() throws Exception {
    StandbyControl.requestPromotion(fixture.catalog);
    promoted = true;
    role = SiteRole.FENCED;

    assertThatThrownBy(this::runApplierOnce).hasMessageContaining("has role FENCED");

    assertThat(getStandby().phase()).isNotEqualTo(Phase.PROMOTED);
  }

  @Test
  void pendingPromotionRefusesAFailback() throws Exception {
    StandbyControl.requestPromotion(fixture.catalog);
    CatalogState pending = fixture.catalog.refresh();
    assertThatThrownBy(() -> StandbyControl.requireNoPendingPromotion(TENANT, pending))
        .hasMessageContaining("has not ended");

    runApplierOnce();
    StandbyControl.requireNoPendingPromotion(TENANT, fixture.catalog.refresh());
  }

  @Test
  void frozenCopyIsReloadedAfterItsFailback() throws Exception {
    fencedEpoch = 9;
    frozenBranch = 7;
    var divergence = new Controls.Divergence(new TenantId(TENANT.name(), frozenBranch), 1, 2);
    fixture.catalog.updateControls(controls -> controls.withDivergence(divergence));
    setStandby(Phase.NEEDS_BASELINE, 0, 0);

    runApplierOnce();

    assertThat(getStandby().phase()).isEqualTo(Phase.BASELINING);
  }

  @ParameterizedTest
  @EnumSource(names = {"FOLLOWING", "NEEDS_BASELINE"})
  void pendingPromotionOfAnOlderRepositoryNeedsANewRequest(Phase phase) throws Exception {
    setStandby(phase, syncPoint, syncPoint);
    StandbyControl.requestPromotion(fixture.catalog);
    fencedEpoch = 9;

    for (int pass = 0; pass < 3; pass++) {
      runApplierOnce();
    }
    assertThat(getStandby().promotionRequested()).isFalse();
    assertThat(replicaCalls).doesNotContain("promote");

    assertThat(getStandby().epoch()).isGreaterThan(9);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullRepositoryAcceptsAPromotionThatAnotherServerCompletes(
      boolean wasRunning, @TempDir Path directory) throws Exception {
    long logEnd = fixture.time.addAndGet(1_000);
    appendOperation(new Operation.DefineNamespace(NamespaceSettings.DEFAULT));
    Storage overflow = Storages.open(new FileObjectStore(directory));
    OverflowPromotions receiver = new OverflowPromotions(fixture.repository, overflow);
    OverflowPromotions owner = new OverflowPromotions(fixture.repository, overflow);
    if (wasRunning) {
      receiver.requestPromotion(TENANT, StandbyControl::requestPromotion);
    }
    writeFailure = "Connection refused";
    assertThatThrownBy(() -> receiver.requestPromotion(TENANT, StandbyControl::requestPromotion))
        .isInstanceOf(IOException.class);

    writeFailure = "No space left on device";
    receiver.requestPromotion(TENANT, StandbyControl::requestPromotion);
    for (int pass = 0; pass < 4; pass++) {
      owner.synchronizeLogs();
      runApplierOnce(owner.openCatalog(TENANT));
    }
    assertThat(replicaCalls).containsSubsequence("applySettings", "promote");
    assertThat(receiver.openCatalog(TENANT).refresh().standby().phase()).isEqualTo(Phase.PROMOTED);

    writeFailure = null;
    owner.synchronizeLogs();
    assertThat(getStandby().phase()).isEqualTo(Phase.PROMOTED);
    assertThat(getStandby().watermark()).isEqualTo(logEnd);
    assertThat(fixture.catalog.refresh().events())
        .extracting(Event::type)
        .containsOnlyOnce(Event.Type.STANDBY_PROMOTED);
    assertThat(overflow.objects().list("promotions")).isEmpty();
    assertThat(fixture.catalog.refresh().controls().findOpenDivergence()).isPresent();
  }

  @Test
  void promotionAppliesANetSegmentWithAMasterStart() throws Exception {
    long to = fixture.time.addAndGet(1_000);
    List<TimedOperation> operations =
        List.of(
            new TimedOperation(to - 500, new Operation.StartMaster(to - 400)),
            new TimedOperation(to - 300, new Operation.DefineNamespace(NamespaceSettings.DEFAULT)));
    Superseded backfill = Superseded.ofPending(syncPoint, List.of(fixture.storeRow(to)), List.of());
    fixture.catalog.appendSegments(
        List.of(new Segment(syncPoint, to, List.of(), operations, null, backfill, null)), 0);

    StandbyControl.requestPromotionWithoutLoads(fixture.catalog);
    runApplierOnce();
    runApplierOnce();

    assertThat(getStandby().phase()).isEqualTo(Phase.PROMOTED);
    assertThat(getStandby().watermark()).isEqualTo(to);
  }

  @Test
  void recreatedNamespaceWaitsForTheReleaseOfAHeldCopy() throws IOException {
    holdTenant();
    dropNamespace();
    createEmptySuccessor();

    assertThat(predecessors.blockStandby(SUCCESSOR)).isTrue();
    assertThat(fixture.repository.open(SUCCESSOR).refresh().standby().error()).contains("on hold");
    assertThatThrownBy(() -> predecessors.selectTenantToPromote(SUCCESSOR))
        .hasMessageContaining("on hold");
    assertThatThrownBy(() -> predecessors.selectTenantToPromote(TENANT))
        .hasMessageContaining("now belongs to " + SUCCESSOR);

    fixture.repository.open(TENANT).setHold(null);
    assertThat(predecessors.blockStandby(SUCCESSOR)).isFalse();
    assertThat(predecessors.selectTenantToPromote(SUCCESSOR)).isEqualTo(SUCCESSOR);
  }

  @Test
  void emptyNamespaceOfARebuiltSourceLeavesTheCopyToBePromoted() throws Exception {
    createEmptySuccessor();

    assertThat(predecessors.blockStandby(TENANT)).isFalse();
    assertThat(predecessors.blockStandby(SUCCESSOR)).isTrue();
    assertThat(predecessors.selectTenantToPromote(SUCCESSOR)).isEqualTo(TENANT);

    StandbyControl.requestPromotion(fixture.catalog);
    runApplierOnce();
    assertThat(getStandby().phase()).isEqualTo(Phase.PROMOTED);
    assertThat(predecessors.selectTenantToPromote(SUCCESSOR)).isEqualTo(TENANT);
  }

  @Test
  void releaseDoesNotLetAnEmptyNamespaceOfARebuiltSourceReplaceTheCopy() throws IOException {
    createEmptySuccessor();

    fixture.repository.open(TENANT).setHold(null);

    assertThat(predecessors.blockStandby(SUCCESSOR)).isTrue();
  }

  @Test
  void tableOfARebuiltSourceReplacesTheCopyOnlyAfterARelease() throws IOException {
    createEmptySuccessor();
    long from = fixture.time.getAndAdd(1_000);
    var creation =
        new TimedOperation(
            from + 1,
            new Operation.CreateTable(new TableSchema("fresh", new byte[0], List.of()), List.of()));
    fixture
        .repository
        .open(SUCCESSOR)
        .appendSegments(
            List.of(new Segment(from, from + 1, List.of(), List.of(creation), null)), 0);

    assertThat(predecessors.blockStandby(SUCCESSOR)).isTrue();
    assertThatThrownBy(() -> predecessors.selectTenantToPromote(SUCCESSOR))
        .hasMessageContaining("tallow standby promote " + TENANT);
    assertThat(predecessors.selectTenantToPromote(TENANT)).isEqualTo(TENANT);

    fixture.repository.open(TENANT).setHold(null);
    assertThat(predecessors.blockStandby(SUCCESSOR)).isFalse();
  }

  @Test
  void promotedCopyInheritsTheHold() throws IOException {
    holdTenant();
    setStandby(Phase.PROMOTED, syncPoint, syncPoint);
    Branches branches = new Branches(fixture.repository);
    branches.reconcileOrigin(TENANT);
    TenantId branch = fixture.repository.findTenant(TENANT.name()).orElseThrow();

    assertThat(branch).isNotEqualTo(TENANT);
    assertThatThrownBy(
            () -> BranchHandover.checkBranch(branch, fixture.repository.open(branch).refresh()))
        .hasMessageContaining("on hold");
  }
}
