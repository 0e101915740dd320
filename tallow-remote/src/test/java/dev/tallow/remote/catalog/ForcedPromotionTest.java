package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Iterables;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.link.DrainMessages;
import dev.tallow.common.link.Shipment;
import dev.tallow.common.model.Drain;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Term;
import dev.tallow.common.store.Checksums;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.failover.DrainCoordinator;
import dev.tallow.remote.primary.DeposedPrimaries;
import dev.tallow.remote.primary.DeposedPrimaries.LossBound;
import dev.tallow.remote.primary.PrimaryCoordinator;
import dev.tallow.remote.primary.Promotions;
import dev.tallow.remote.retention.LostTenants;
import dev.tallow.remote.standby.StandbyControl;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How a promotion of a tenant with a record fences and drains its primary, and what it reports. */
class ForcedPromotionTest extends SiteLogTestBase {
  private DrainCoordinator drains;

  @BeforeEach
  void createCoordinator() {
    drains = new DrainCoordinator(fixture.repository, fixture.repository::open, fixture.clock);
  }

  @Test
  void sourceThatOnlyItsAgentsReachIsFencedAndDrained() throws IOException {
    sites.get(Site.SOURCE).isDown = true;
    requestSwitchover();
    requestPromotion(Site.REMOTE, false);
    fixture.time.addAndGet(Drain.TIMEOUT.toMillis());
    reportIdle(Site.SOURCE);
    TenantId fence = startApplierDrain(Site.SOURCE);

    reportDrain(Site.SOURCE, fence, fixture.time.get() + 1);
    assertThat(readState().standby().drain().hasEnded()).isFalse();
    reportIdle(Site.SOURCE);
    drains.advanceDrain(TENANT);
    assertThat(readState().standby().drain().hasEnded()).isTrue();
    completeCopy();

    assertThat(readBound().drain().drainedTime()).isBetween(1L, readBound().syncPoint());
    assertThat(listRemovals(Site.SOURCE, fence)).isEmpty();
    sites.get(Site.SOURCE).isDown = false;
    runSteps();
    assertThat(listRemovals(Site.SOURCE, fence)).containsExactly(fence);
  }

  @Test
  void remotePrimaryWhoseStandbyLagsIsFencedAtTheDeadline() throws IOException {
    completeSwitchover();
    requestPromotion(Site.SOURCE, false);
    fixture.time.addAndGet(Drain.TIMEOUT.toMillis());
    reportIdle(Site.REMOTE);

    startApplierDrain(Site.REMOTE);

    assertThat(listFences(Site.SOURCE)).isEmpty();
    drains.advanceDrain(TENANT);
    assertThat(readState().standby().drain().hasEnded()).isFalse();
    fixture.time.addAndGet(Drain.TIMEOUT.toMillis());
    drains.advanceDrain(TENANT);
    assertThat(readState().standby().drain().hasEnded()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keptOrHeldCopyHasItsPrimaryFencedWithoutAWait(boolean keepsCopy) throws IOException {
    completeSwitchover();
    if (!keepsCopy) {
      fixture.catalog.updateControls(controls -> controls.withHold(new Controls.Hold(1, "audit")));
    }
    requestPromotion(Site.SOURCE, keepsCopy);
    startApplierDrain(Site.REMOTE);

    drains.advanceDrain(TENANT);

    assertThat(readState().standby().drain().hasEnded()).isTrue();
    assertThat(readRequest().hasDrainStarted()).isFalse();
  }

  @Test
  void boundBecomesFinalAndOutlastsLaterRequests() throws IOException {
    long syncPoint = deposeRemoteSite();
    assertThat(readBound().drain().drainedTime()).isZero();

    requestPromotion(Site.SOURCE, false);
    fixture.time.addAndGet(60_000);
    sites.get(Site.REMOTE).isDown = false;
    runSteps();
    LossBound bound = readBound();
    createPrimaryCoordinator().rejoinSecondary(readRecord(), "saved");
    requestPromotion(Site.SOURCE, false);

    assertThat(bound.syncPoint()).isEqualTo(syncPoint);
    assertThat(bound.drain().drainedTime()).isGreaterThan(syncPoint + 60_000);
    assertThat(readBound()).isEqualTo(bound);
  }

  @Test
  void deposedSiteThatIsPromotedAgainLosesItsFenceAndKeepsItsSyncPoint() throws IOException {
    long syncPoint = deposeRemoteSite();
    TenantId fence = Iterables.getOnlyElement(listFences(Site.REMOTE));
    sites.get(Site.REMOTE).isDown = false;
    sites.get(Site.SOURCE).isDown = true;

    requestPromotion(Site.REMOTE, true);

    assertThat(listRemovals(Site.REMOTE, fence)).containsExactly(fence);
    assertThat(Iterables.getOnlyElement(listFences(Site.SOURCE))).isGreaterThan(fence);
    assertThat(readBound().syncPoint()).isEqualTo(syncPoint);
  }

  @Test
  void fenceThatTheRepositoryHasLostStaysUntilItsSiteIsPromoted() throws IOException {
    requestSwitchover();
    TenantId fence = new TenantId(TENANT.name(), fixture.time.get());
    assertThat(listRemovals(Site.SOURCE, fence)).isEmpty();

    requestPromotion(Site.SOURCE, false);

    assertThat(listRemovals(Site.SOURCE, fence)).containsExactly(fence);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promotionOfTheDrainedSiteCancelsTheSwitchover(boolean isTentative) throws IOException {
    if (isTentative) {
      completeDrain();
    } else {
      startDrain();
    }

    requestPromotion(Site.SOURCE, false);

    assertThat(sites.get(Site.SOURCE).getRole()).isEqualTo(SiteRole.PRIMARY);
    assertThat(readRecord().getTerm().cause()).isEqualTo(Term.Cause.CANCELLATION);
    assertThat(readRequest().hasEnded()).isTrue();
  }

  @Test
  void promotionWaitsForTheActivationOfARemoteSiteThatAnswers() throws IOException {
    completeDrain();
    FakeSite remote = sites.get(Site.REMOTE);
    remote.failureDuration = Duration.ofSeconds(4);
    sites.get(Site.SOURCE).onRecord = () -> remote.isDown = true;
    reportIdle(Site.REMOTE);
    sites.get(Site.SOURCE).onRecord = () -> {};

    requestPromotion(Site.SOURCE, false);
    fixture.time.addAndGet(2 * Drain.TIMEOUT.toMillis());
    runSteps();
    assertThat(sites.get(Site.SOURCE).getRole()).isEqualTo(SiteRole.STANDBY);
    remote.isDown = false;
    runSteps();
    for (int round = 0; round < 3; round++) {
      reportIdle(Site.SOURCE);
      reportIdle(Site.REMOTE);
    }

    assertThat(sites.get(Site.SOURCE).getRole()).isEqualTo(SiteRole.PRIMARY);
    assertThat(readRecord().getTerm().cause()).isEqualTo(Term.Cause.SWITCHOVER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cutsDuringAnOfflinePromotionAreRefusedUnlessTheSourceRejoins(boolean keepsSource)
      throws IOException {
    completeSwitchover();
    long offlineTime = fixture.time.addAndGet(1_000);
    Term offline = new Term(2, 7, Site.SOURCE, offlineTime, Term.Cause.PROMOTION);
    sites.get(Site.SOURCE).text =
        new SiteRecord(
                TENANT, Site.SOURCE, SiteRole.PRIMARY, offline, 0, PrimaryRecord.Phase.ACTIVE)
            .format(MasterKeys.generate());
    reportIdle(Site.REMOTE);
    assertThat(isRefused(offlineTime + 1)).isTrue();
    reportIdle(Site.REMOTE);
    long lastCut = readState().logEnd();

    if (keepsSource) {
      requestPromotion(Site.SOURCE, true);
    } else {
      createPrimaryCoordinator().rejoinSecondary(readRecord(), "saved");
    }

    assertThat(isRefused(offlineTime)).isFalse();
    assertThat(isRefused(offlineTime + 1)).isEqualTo(keepsSource);
    assertThat(isRefused(lastCut)).isEqualTo(keepsSource);
  }

  @Test
  void unsentLogOfADeposedPrimaryIsRestorableAndIsConfirmedOnlyOnceStored() throws IOException {
    long logEnd = deposeRemoteSite();
    TimedOperation unsent = new TimedOperation(logEnd + 10, new Operation.DropTable("t"));
    reportIdle(Site.SOURCE);

    Shipment.Receipt receipt =
        shipSegment(
            Site.REMOTE, new Segment(logEnd, logEnd + 10, List.of(), List.of(unsent), null));

    assertThat(receipt.logEnd()).isEqualTo(logEnd + 10);
    assertThat(planUnsentLog().cut()).isEqualTo(logEnd + 10);
    assertThat(Iterables.getLast(planUnsentLog().log()).operations()).containsExactly(unsent);
    assertThat(readState().log()).noneMatch(segment -> segment.operations().contains(unsent));
    assertThat(Iterables.getLast(readState().events()).message()).contains("tallow restore");
  }

  @Test
  void unsentLogEndsBeforeAMissingRange() throws IOException {
    long logEnd = deposeRemoteSite();
    reportIdle(Site.SOURCE);

    shipSegment(Site.REMOTE, Segment.ofIdle(logEnd, logEnd + 10));
    shipSegment(Site.REMOTE, Segment.ofIdle(logEnd + 20, logEnd + 30));
    Shipment.Receipt receipt = shipSegment(Site.REMOTE, Segment.ofIdle(logEnd + 30, logEnd + 40));

    assertThat(planUnsentLog().cut()).isEqualTo(logEnd + 10);
    assertThat(receipt.logEnd()).isEqualTo(readState().logEnd());
  }

  @Test
  void partsOfAnUnsentLogStayAsLongAsTheCutThatTheyContinue() throws IOException {
    long logEnd = deposeRemoteSite();
    byte[] content = {1, 2, 3};
    ObjectRef part = new ObjectRef("part", content.length, Checksums.compute(content), 3);
    Segment segment = new Segment(logEnd, logEnd + 10, List.of(part), List.of(), null);
    receivers
        .get(Site.REMOTE)
        .receiveShipment(new Shipment(TENANT, logEnd, List.of(part), List.of(segment)), content);
    Set<String> names =
        CatalogUpdate.listPartNames(readState().getQuarantine().listUnsentSegments());

    fixture.catalog.commit(update -> UnsentLogs.expireBefore(update, logEnd));
    assertThat(Pages.selectUnreferenced(readState(), names)).isEmpty();
    fixture.catalog.commit(update -> UnsentLogs.expireBefore(update, logEnd + 1));

    assertThat(names).hasSize(1);
    assertThat(readState().garbage().condemned().keySet()).containsAll(names);
  }

  /** Returns the sync point, which is the end of the remote site's log. */
  private long deposeRemoteSite() throws IOException {
    completeSwitchover();
    sites.get(Site.REMOTE).isDown = true;
    fixture.time.addAndGet(10_000);
    requestPromotion(Site.SOURCE, false);
    return completeCopy();
  }

  private void requestPromotion(Site target, boolean keepsCopy) throws IOException {
    fixture.catalog.commit(
        update -> Promotions.requestPromotion(update, TENANT, target, keepsCopy));
    runSteps();
  }

  /**
   * Takes the applier's first step of a forced promotion, and returns the fence of {@code site}.
   */
  private TenantId startApplierDrain(Site site) throws IOException {
    assertThat(readState().standby().drain()).isEqualTo(Drain.REQUESTED);
    fixture.catalog.updateStandby(
        standby -> standby.withDrain(new Drain(fixture.time.get(), 0, 0)));
    drains.answerPoll(new DrainMessages.Poll("agent", List.of("agent"), Map.of()), List.of());
    return Iterables.getOnlyElement(listFences(site));
  }

  /** Takes the applier's last step, and returns the sync point. */
  private long completeCopy() throws IOException {
    long syncPoint = readState().logEnd();
    fixture.catalog.commit(update -> StandbyControl.recordCopy(update, syncPoint));
    runSteps();
    return syncPoint;
  }

  private void reportDrain(Site site, TenantId fence, long time) throws IOException {
    drains.exchangeTasks(site, Map.of(fence, time), List.of(TENANT));
    drains.advanceDrain(TENANT);
  }

  private Set<TenantId> listFences(Site site) throws IOException {
    return drains.exchangeTasks(site, Map.of(), List.of(TENANT)).fences();
  }

  private Set<TenantId> listRemovals(Site site, TenantId fence) throws IOException {
    return drains.listRemovals(List.of(TENANT), site, Set.of(fence)).keySet();
  }

  private boolean isRefused(long cut) throws IOException {
    CatalogState state = readState();
    return catchThrowable(() -> Branches.requireUndivergedCut(TENANT, state, null, cut))
        instanceof RefusedException;
  }

  private RestorePlan planUnsentLog() throws IOException {
    UnsentLog log = UnsentLogs.findNewest(readState()).orElseThrow();
    return UnsentLogs.planRestore(TENANT, readState(), log, table -> true);
  }

  private PrimaryCoordinator createPrimaryCoordinator() {
    return new PrimaryCoordinator(fixture.catalog, sites::get, () -> keys, () -> 1, fixture.clock);
  }

  private LossBound readBound() throws IOException {
    return DeposedPrimaries.computeLossBound(readState().controls());
  }

  private CatalogState readState() throws IOException {
    return fixture.catalog.refresh();
  }

  @Test
  void switchoverOfADroppedTenantIsCancelled() throws IOException {
    requestSwitchover();

    dropNamespace();

    assertThat(readRequest().hasEnded()).isTrue();
    assertThat(readRequest().error()).contains("dropped");
  }

  @Test
  void heldCopyOfADroppedNamespaceContinuesItsTenant() throws IOException {
    requestSwitchover();
    fixture.catalog.updateControls(controls -> controls.withHold(new Controls.Hold(1, "audit")));
    dropNamespace();

    requestPromotion(Site.REMOTE, true);
    completeCopy();

    assertThat(sites.get(Site.REMOTE).getRole()).isEqualTo(SiteRole.PRIMARY);
    assertThat(readState().dropped()).isFalse();
  }

  @Test
  void requestedFullStartsAgainAfterASwitchover() throws IOException {
    String id = fixture.catalog.startFull(Backup.Reason.OPERATOR, true).id();

    completeSwitchover();

    Backup restarted = readState().findRunningFull().orElseThrow();
    assertThat(restarted.id()).isNotEqualTo(id);
    assertThat(restarted.full().resend()).isTrue();
  }

  @Test
  void tenantThatRunsAtTheRemoteSiteIsNotRemovedForTheSource() throws IOException {
    completeSwitchover();

    assertThatThrownBy(() -> LostTenants.removeTenant(fixture.repository, TENANT, false))
        .hasMessageContaining("has switched over");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyStaysReadOnlyUntilItsClockHasPassedTheOldTimestamps(boolean isForced)
      throws IOException {
    long timestamp = recordLeadingTimestamp();
    FakeSite remote = sites.get(Site.REMOTE);
    remote.clockTime = timestamp - 1;
    if (isForced) {
      requestSwitchover();
      fixture.catalog.updateControls(controls -> controls.withHold(new Controls.Hold(1, "audit")));
      requestPromotion(Site.REMOTE, false);
      completeCopy();
    } else {
      completeDrain();
    }
    assertThat(readRecord().getPrimarySite()).isEqualTo(Site.SOURCE);

    remote.clockTime = timestamp + 1;
    runSteps();

    assertThat(readRecord().getPrimarySite()).isEqualTo(Site.REMOTE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promotionOfAKeptCopyWaitsForTheOldTimestamps(boolean isClockUnknown) throws IOException {
    long timestamp = recordLeadingTimestamp();
    sites.get(Site.REMOTE).clockTime = isClockUnknown ? 0 : timestamp - 1;
    forcePromotion(Site.REMOTE);
    assertThat(readRecord().getPrimarySite()).isEqualTo(Site.SOURCE);

    fixture.time.set(timestamp + 1);
    sites.get(Site.REMOTE).clockTime = isClockUnknown ? 0 : timestamp + 1;
    runSteps();

    assertThat(readRecord().getPrimarySite()).isEqualTo(Site.REMOTE);
    assertThat(DeposedPrimaries.findLeadEndTime(readState().controls())).isZero();
  }

  @ParameterizedTest
  @EnumSource(Site.class)
  void promotionRecordsALeadThatIsTooLongToWaitFor(Site target) throws IOException {
    if (target == Site.SOURCE) {
      completeSwitchover();
    }
    sites.get(target).clockTime = recordLeadingTimestamp() - 600_000;

    forcePromotion(target);

    assertThat(readRecord().getPrimarySite()).isEqualTo(target);
    assertThat(DeposedPrimaries.findLeadEndTime(readState().controls()) - fixture.time.get())
        .isBetween(599_000L, 600_000L);
  }

  private void forcePromotion(Site target) throws IOException {
    fixture.catalog.updateControls(controls -> controls.withHold(new Controls.Hold(1, "audit")));
    requestPromotion(target, true);
    completeCopy();
  }

  private long recordLeadingTimestamp() throws IOException {
    long timestamp = fixture.time.get() + 25_000;
    fixture.catalog.updateStandby(
        standby ->
            standby.withProgress(
                standby.watermark(),
                standby.target(),
                standby
                    .replica()
                    .withCompletedWrites(new StandbyState.Tombstones(-1, -1, timestamp), 0, 0)));
    return timestamp;
  }

  private void dropNamespace() throws IOException {
    long from = readState().logEnd();
    TimedOperation drop = new TimedOperation(from + 10, new Operation.DropNamespace());
    shipSegment(Site.SOURCE, new Segment(from, from + 10, List.of(), List.of(drop), null));
    runSteps();
  }
}
