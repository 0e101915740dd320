package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TABLE;
import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.catalog.StandbyState.Phase;
import dev.tallow.remote.primary.Promotions;
import dev.tallow.remote.primary.TermChanges;
import dev.tallow.remote.retention.BackupExpiry;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyControl;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A baseline does not replace a copy that may be the only one with some writes. */
class ReloadGuardTest extends StandbyProtectionTestBase {
  /** Lets the standby apply a minute of log, with a new table, which the catalog lacks. */
  private long advanceStandby() {
    mark = fixture.time.addAndGet(60_000);
    recordedTarget = StandbyCluster.Target.ofShortStep(mark - 1_000, mark);
    storedTables = Set.of(TABLE, "created");
    return mark;
  }

  private void runApplier() throws Exception {
    for (int pass = 0; pass < 4 && getStandby().progress() == null; pass++) {
      runApplierOnce();
    }
  }

  private void appendGap(Gap.Cause cause, long to) throws IOException {
    fixture.catalog.appendSegments(
        List.of(Segment.ofGap(fixture.catalog.refresh().logEnd(), to, new Gap(cause, "lost"))), 0);
  }

  private void releaseTenant() throws IOException {
    fixture.repository.open(TENANT).setHold(null);
  }

  private void completeFullWithMismatch() throws IOException {
    String id = fixture.catalog.startFull(Backup.Reason.OPERATOR, false).id();
    fixture.catalog.reportMismatch(id, "table " + TABLE);
    fixture.storeFull(id, fixture.appendRow(), fixture.appendRow());
  }

  private void assertCopyIsKept() throws IOException {
    assertThat(getStandby().phase()).isEqualTo(Phase.NEEDS_BASELINE);
    assertThat(replicaCalls).doesNotContain("dropTable", "recordTarget");
  }

  private void assertCopyIsPromoted() throws Exception {
    // The copy must also survive the passes in which the promotion waits for the clock.
    runApplier();
    passTimestampsOfPendingStep();
    runApplier();
    assertThat(getStandby().phase()).isEqualTo(Phase.PROMOTED);
    assertThat(replicaCalls).contains("promote").doesNotContain("dropTable", "recordTarget");
  }

  @ParameterizedTest
  @CsvSource({
    "FOLLOWING, true, 1",
    "FOLLOWING, true, 9",
    "NEEDS_BASELINE, true, 1",
    "NEEDS_BASELINE, false, 9",
    "BASELINING, true, 1",
    "BASELINING, false, 1"
  })
  void copyThatIsAheadOfTheRepositoryIsKeptAndPromoted(
      Phase phase, boolean hasWatermark, long epoch) throws Exception {
    setStandby(phase, hasWatermark ? syncPoint : 0, syncPoint);
    fencedEpoch = epoch;
    long copyTime = advanceStandby();

    runApplier();

    assertCopyIsKept();
    assertThat(getStandby().error()).isNull();
    StandbyControl.requestPromotion(fixture.catalog);
    assertCopyIsPromoted();
    assertThat(getStandby().watermark()).isEqualTo(syncPoint);
    assertThat(getStandby().replica().tables()).containsOnlyKeys(TABLE, "created");
    assertThat(getStandby().replica().tombstones().maxStaleTimestamp()).isEqualTo(copyTime);
  }

  @Test
  void promotionKeepsTheCopyAlthoughTheRepositoryHasPassedItsSyncPoint() throws Exception {
    fixture.appendRow();
    advanceStandby();
    StandbyControl.requestPromotion(fixture.catalog);

    assertCopyIsPromoted();
  }

  /** A gap has stopped the standby, and extended the log past it, before the first comparison. */
  @Test
  void copyThatIsAheadOfAStoppedStandbyIsPromotedWithItsNewTables() throws Exception {
    setStandby(Phase.NEEDS_BASELINE, syncPoint, syncPoint);
    appendGap(Gap.Cause.REPOSITORY_LOSS, advanceStandby());
    StandbyControl.requestPromotion(fixture.catalog);

    assertCopyIsPromoted();
  }

  @Test
  void releaseDoesNotLetAnEarlierCutReplaceTheCopy() throws Exception {
    advanceStandby();
    runApplier();

    releaseTenant();
    runApplier();

    assertCopyIsKept();
  }

  @ParameterizedTest
  @EnumSource(names = {"REPOSITORY_LOSS", "CORRUPTION", "CAP_BREACH"})
  void laterFullReplacesTheCopyWithoutAnOperator(Gap.Cause cause) throws Exception {
    long copyTime = advanceStandby();
    runApplier();
    appendGap(cause, copyTime);
    long cut = fixture.completeFull().requireCut();

    runApplier();

    assertThat(getStandby().phase()).isEqualTo(Phase.BASELINING);
    assertThat(getStandby().target()).isEqualTo(cut);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void sourceThatWentBackWithTheRepositoryReplacesTheCopyOnlyAfterARelease(boolean hasGap)
      throws Exception {
    long copyTime = advanceStandby();
    runApplier();
    if (hasGap) {
      appendGap(Gap.Cause.CAPTURE_LOSS, copyTime + 1);
    } else {
      var start = new TimedOperation(syncPoint + 1, new Operation.StartMaster(copyTime + 1));
      fixture.catalog.appendSegments(
          List.of(new Segment(syncPoint, copyTime + 1, List.of(), List.of(start), null)), 0);
    }
    fixture.completeFull();

    runApplier();

    assertCopyIsKept();
    assertThat(getStandby().error()).contains("may have lost", "tallow release acme");
    releaseTenant();
    runApplier();
    assertThat(getStandby().phase()).isEqualTo(Phase.BASELINING);
  }

  /** Without an earlier chain, the retention would otherwise expire the log before the new full. */
  @ParameterizedTest
  @EnumSource(names = {"CAPTURE_LOSS", "REPOSITORY_LOSS"})
  void logAtTheCopysTimeDecidesAlthoughTheEarlierChainHasExpired(Gap.Cause cause) throws Exception {
    long copyTime = advanceStandby();
    runApplier();
    appendGap(cause, copyTime + 1);
    expireEarlierChain();

    runApplier();

    assertThat(getStandby().phase())
        .isEqualTo(cause == Gap.Cause.CAPTURE_LOSS ? Phase.NEEDS_BASELINE : Phase.BASELINING);
  }

  @Test
  void copyIsKeptIfTheLogAtItsTimeExpiredBeforeItWasFound() throws Exception {
    setStandby(Phase.NEEDS_BASELINE, 0, 0);
    fencedEpoch = 9;
    appendGap(Gap.Cause.CAPTURE_LOSS, advanceStandby() + 1);
    expireEarlierChain();

    runApplier();

    assertCopyIsKept();
  }

  @Test
  void repositoryLossThatPrecedesTheFirstLoadAttemptNeedsNoOperator() throws Exception {
    setStandby(Phase.NEEDS_BASELINE, 0, 0);
    fencedEpoch = 9;
    appendGap(Gap.Cause.REPOSITORY_LOSS, advanceStandby() + 1);
    expireEarlierChain();
    runApplier();
    runApplier();

    assertThat(getStandby().phase()).isEqualTo(Phase.BASELINING);
  }

  private void expireEarlierChain() throws IOException {
    String earlierId = fixture.catalog.refresh().backups().get(0).id();
    fixture.completeFull();
    BackupExpiry.expireBackup(fixture.catalog, earlierId);
    fixture.collect(Map.of());
  }

  @Test
  void releaseOfAllTenantsAcceptsNoConflict() throws Exception {
    completeFullWithMismatch();

    fixture.repository.open(TENANT).applyHoldRequest(HoldRequest.ofVersion(null, Long.MAX_VALUE));
    runApplier();

    assertCopyIsKept();
  }

  /** No detector finds this copy ahead: the catalog has its progress, and then discards it. */
  @Test
  void incompleteCopyWithWritesThatNoChainHoldsIsReplacedOnlyAfterARelease() throws Exception {
    fixture.appendGap();
    mark = fixture.appendRow();
    recordedTarget = StandbyCluster.Target.ofCommitted(mark);
    setStandby(Phase.FOLLOWING, mark, mark);
    storedTables = Set.of(TABLE, "unexpected");
    StandbyControl.requestPromotion(fixture.catalog);

    runApplier();

    assertCopyIsKept();
    assertThat(getStandby().error()).contains("incomplete", "tallow release acme");
    releaseTenant();
    runApplier();
    assertThat(getStandby().phase()).isEqualTo(Phase.BASELINING);
  }

  @Test
  void copyThatDiffersFromThePrimaryIsKeptAndPromotedOnRequest() throws Exception {
    completeFullWithMismatch();

    runApplier();

    assertCopyIsKept();
    assertThat(getStandby().error()).contains("differs", "--keep-copy", "tallow release acme");
    assertThatThrownBy(() -> StandbyControl.requestPromotion(fixture.catalog))
        .hasMessageContaining("--keep-copy");
    StandbyControl.requestPromotionWithoutLoads(fixture.catalog);
    assertCopyIsPromoted();
  }

  @Test
  void endOfAHoldDoesNotAcceptAMismatchButAnotherReleaseDoes() throws Exception {
    completeFullWithMismatch();
    holdTenant();
    releaseTenant();
    runApplier();
    assertCopyIsKept();

    releaseTenant();
    runApplier();

    assertThat(getStandby().phase()).isEqualTo(Phase.BASELINING);
    assertThat(getStandby().error()).isNull();
  }

  @Test
  void sourceIsNotReloadedFromARemotePrimaryThatDiffers() throws Exception {
    fixture.catalog.commit(
        update -> TermChanges.forceTerm(update, 0, 1, Site.REMOTE, Term.Cause.PROMOTION));
    fixture.catalog.updateControls(
        controls -> controls.withPrimary(controls.getPrimary().completeActivation()));
    fixture.catalog.updateControls(
        controls -> controls.withPrimary(controls.getPrimary().rejoinSecondary()));
    long cut = fixture.completeFull().requireCut();
    setStandby(Phase.FOLLOWING, cut, cut);
    completeFullWithMismatch();

    runApplier();
    assertCopyIsKept();
    fixture.catalog.commit(
        update -> Promotions.requestPromotion(update, TENANT, Site.SOURCE, true));
    runApplier();

    assertThat(fixture.catalog.refresh().controls().switchover().copy()).isNotNull();
    assertCopyIsKept();
  }

  @Test
  void laterIdReplacesTheCopyOfAnIdThatTheRepositoryLacksOnlyAfterARelease() throws Exception {
    advanceStandby();
    createEmptySuccessor();
    fixture.storage.objects().delete(fixture.catalog.getDirectory());
    TenantRepository successor = fixture.repository.open(SUCCESSOR);

    assertThatThrownBy(() -> runApplierOnce(successor)).hasMessageContaining("tallow release acme");

    successor.setHold(new Controls.Hold(fixture.time.get(), "test"));
    successor.setHold(null);
    assertThatThrownBy(() -> runApplierOnce(successor)).hasMessageContaining("tallow release acme");
    assertThat(replicaCalls).isEmpty();
    successor.setHold(null);
    runApplierOnce(successor);
    assertThat(successor.refresh().standby().phase()).isEqualTo(Phase.BASELINING);
  }

  @Test
  void reloadAfterAGapNeedsNoOperator() throws Exception {
    mark = syncPoint;
    recordedTarget = StandbyCluster.Target.ofCommitted(mark);
    fixture.appendGap();
    long cut = fixture.completeFull().requireCut();

    runApplier();

    assertThat(getStandby().target()).isEqualTo(cut);
    assertThat(getStandby().replica().conflict()).isNull();
    assertThat(fixture.catalog.refresh().events())
        .extracting(Event::type)
        .containsOnlyOnce(Event.Type.STANDBY_REBASELINE);
  }
}
