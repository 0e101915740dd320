package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.config.Settings;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.link.Shipment;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Switchover;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.primary.PrimaryCoordinator;
import dev.tallow.remote.primary.PrimarySite;
import dev.tallow.remote.primary.Promotions;
import dev.tallow.remote.primary.Rejoins;
import dev.tallow.remote.primary.Switchovers;
import dev.tallow.remote.primary.TermChanges;
import dev.tallow.remote.receive.FrameReceiver;
import dev.tallow.remote.receive.LogReceiver;
import dev.tallow.remote.standby.StandbyControl;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which site's log extends a tenant's, and what a switchover waits for. */
class SiteLogTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final Map<Site, LogReceiver> receivers = new EnumMap<>(Site.class);
  private final Map<Site, FakeSite> sites =
      Map.of(Site.SOURCE, new FakeSite(), Site.REMOTE, new FakeSite());
  private final MasterKeys keys = MasterKeys.generate();
  private RepositoryFixture fixture;

  /** Takes every record at once, and has passed a barrier at the test's time. */
  private final class FakeSite implements PrimarySite {
    String text;
    long barrierTime;
    boolean isDown;
    boolean isDamaged;
    Runnable onRecord = () -> {};

    @Override
    public State readState(TenantId tenant) throws IOException {
      if (isDown) {
        throw new IOException("it is down");
      }
      return new State(text, 1, true, 0, Long.MAX_VALUE, Set.of());
    }

    @Override
    public boolean verifyStandby(TenantId tenant) {
      return !isDamaged;
    }

    @Override
    public long prepareActivation(TenantId tenant, PrimaryRecord record) throws IOException {
      return fixture.catalog.refresh().standby().epoch();
    }

    @Override
    public void applyRecord(TenantId tenant, State expected, String newText) {
      text = newText;
      onRecord.run();
      barrierTime = fixture.time.get() + 1;
    }

    @Override
    public OptionalLong pollBarrier(TenantId tenant, String recordText) {
      return OptionalLong.of(barrierTime);
    }

    SiteRole getRole() {
      return SiteRecord.tryParse(text).orElseThrow().role();
    }
  }

  @BeforeEach
  void createStandby(@TempDir Path directory) throws IOException {
    fixture = new RepositoryFixture(directory);
    long cut = fixture.completeFull().requireCut();
    fixture.catalog.updateStandby(
        standby ->
            standby
                .withPhase(StandbyState.Phase.BASELINING)
                .withPhase(StandbyState.Phase.FOLLOWING)
                .withProgress(cut, cut, StandbyState.Replica.NONE));
    FrameReceiver frames =
        new FrameReceiver(
            fixture.repository, "server", namespace -> true, fixture.clock, Runnable::run);
    for (Site site : Site.values()) {
      receivers.put(
          site, new LogReceiver(site, fixture.repository, frames, fixture.clock, Runnable::run));
    }
  }

  @Test
  void drainStartsOnlyAfterBothCapturesHaveReported() throws IOException {
    requestSwitchover();
    assertThat(readRecord().phase()).isEqualTo(PrimaryRecord.Phase.ACTIVE);
    reportIdle(Site.REMOTE);
    assertThat(readRecord().phase()).isEqualTo(PrimaryRecord.Phase.ACTIVE);

    reportIdle(Site.SOURCE);

    assertThat(sites.get(Site.SOURCE).getRole()).isEqualTo(SiteRole.FENCED);
  }

  @Test
  void drainStartsOnlyOnceTheTargetsFilesAreReadable() throws IOException {
    sites.get(Site.REMOTE).isDamaged = true;
    startDrain();
    assertThat(sites.get(Site.SOURCE).getRole()).isEqualTo(SiteRole.PRIMARY);

    sites.get(Site.REMOTE).isDamaged = false;
    runSteps();

    assertThat(sites.get(Site.SOURCE).getRole()).isEqualTo(SiteRole.FENCED);
  }

  @Test
  void targetStaysReadOnlyUntilItsCaptureHasPassedTheBoundary() throws IOException {
    startDrain();
    reportIdle(Site.REMOTE);
    reportIdle(Site.SOURCE);
    assertThat(readRecord().getPrimarySite()).isEqualTo(Site.REMOTE);
    assertThat(sites.get(Site.REMOTE).getRole()).isEqualTo(SiteRole.STANDBY);

    reportIdle(Site.REMOTE);

    assertThat(sites.get(Site.REMOTE).getRole()).isEqualTo(SiteRole.PRIMARY);
    assertThat(readRequest().hasEnded()).isTrue();
    assertThat(readRequest().error()).isNull();
  }

  @Test
  void onlyThePrimaryExtendsTheLog() throws IOException {
    long logEnd = completeSwitchover();

    reportIdle(Site.SOURCE);
    Shipment.Receipt receipt = shipSegment(Site.SOURCE, Segment.ofIdle(0, fixture.time.get()));

    assertThat(receipt.logEnd()).isEqualTo(logEnd);
    assertThat(fixture.catalog.refresh().logEnd()).isEqualTo(logEnd);
    reportIdle(Site.REMOTE);
    assertThat(Chains.findNewestWindow(fixture.catalog.refresh()).map(Window::to))
        .contains(fixture.time.get());
  }

  @Test
  void lossesAndMasterStartsOfAStandbyDoNotEndTheChain() throws IOException {
    long logEnd = completeSwitchover();
    TimedOperation start = new TimedOperation(logEnd - 5, new Operation.StartMaster(logEnd - 5));

    shipSegment(
        Site.REMOTE, Segment.ofGap(0, logEnd - 10, new Gap(Gap.Cause.CAPTURE_LOSS, "lost")));
    shipSegment(
        Site.REMOTE, new Segment(logEnd - 10, logEnd + 10, List.of(), List.of(start), null));

    assertThat(Chains.findNewestWindow(fixture.catalog.refresh()).map(Window::to))
        .contains(logEnd + 10);
  }

  @Test
  void drainWithoutTheTargetsCaptureTimesOutAndLeavesThePrimaryAndItsLog() throws IOException {
    startDrain();
    reportIdle(Site.SOURCE);
    fixture.time.addAndGet(TIMEOUT.toMillis());

    runSteps();
    reportIdle(Site.SOURCE);

    assertThat(readRequest().error()).contains("timed out");
    assertThat(sites.get(Site.SOURCE).getRole()).isEqualTo(SiteRole.PRIMARY);
    assertThat(Chains.findNewestWindow(fixture.catalog.refresh()).map(Window::to))
        .contains(fixture.time.get());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void activationTimesOutAndLeavesThePrimaryAndItsLog(boolean isTargetDown) throws IOException {
    completeDrain();
    if (isTargetDown) {
      sites.get(Site.REMOTE).isDown = true;
      reportIdle(Site.REMOTE);
    }
    assertThat(sites.get(Site.SOURCE).getRole()).isEqualTo(SiteRole.FENCED);

    fixture.time.addAndGet(2 * TIMEOUT.toMillis());
    runSteps();
    sites.get(Site.REMOTE).isDown = false;
    reportIdle(Site.REMOTE);
    reportIdle(Site.SOURCE);

    assertThat(readRequest().error()).contains("its activation timed out");
    assertThat(sites.get(Site.SOURCE).getRole()).isEqualTo(SiteRole.PRIMARY);
    assertThat(sites.get(Site.REMOTE).getRole()).isEqualTo(SiteRole.STANDBY);
    assertThat(Chains.findNewestWindow(fixture.catalog.refresh()).map(Window::to))
        .contains(fixture.time.get());
  }

  /** A target that does not answer may have got its record, and be writable for its clients. */
  @Test
  void confirmedActivationNeverTimesOutAndEndsWithAPromotion() throws IOException {
    completeDrain();
    sites.get(Site.SOURCE).onRecord = () -> sites.get(Site.REMOTE).isDown = true;
    reportIdle(Site.REMOTE);

    fixture.time.addAndGet(2 * TIMEOUT.toMillis());
    runSteps();
    assertThat(sites.get(Site.SOURCE).getRole()).isEqualTo(SiteRole.STANDBY);

    fixture.catalog.commit(
        update -> Promotions.requestPromotion(update, TENANT, Site.SOURCE, false));
    runSteps();
    assertThat(sites.get(Site.SOURCE).getRole()).isEqualTo(SiteRole.PRIMARY);
  }

  @Test
  void unreachableTargetNeverStopsWrites() throws IOException {
    sites.get(Site.REMOTE).isDown = true;
    startDrain();
    fixture.time.addAndGet(TIMEOUT.toMillis());

    runSteps();

    assertThat(readRequest().hasDrainStarted()).isFalse();
    assertThat(readRequest().error()).contains("timed out", "the remote site does not answer");
  }

  @Test
  void requestForTheOtherSiteIsRefusedWhileOneIsPending() throws IOException {
    requestSwitchover();

    assertThatThrownBy(
            () -> Switchovers.checkRequest(TENANT, fixture.catalog.refresh(), Site.SOURCE))
        .hasMessageContaining("is switching over to the remote site");
  }

  @Test
  void promotionIsForcedOnceThePrimaryDoesNotAnswer() throws IOException {
    completeSwitchover();
    fixture.catalog.commit(
        update -> Promotions.requestPromotion(update, TENANT, Site.SOURCE, false));
    sites.get(Site.REMOTE).isDown = true;
    runSteps();
    assertThat(fixture.catalog.refresh().standby().promotionRequested()).isFalse();
    fixture.time.addAndGet(8_000);

    runSteps();
    StandbyState standby = fixture.catalog.refresh().standby();
    assertThat(standby.promotionRequested()).isTrue();
    fixture.catalog.commit(update -> StandbyControl.recordCopy(update, standby.watermark()));
    runSteps();

    assertThat(sites.get(Site.SOURCE).getRole()).isEqualTo(SiteRole.PRIMARY);
    assertThat(readRequest().hasEnded()).isTrue();
    sites.get(Site.REMOTE).isDown = false;
    runSteps();
    assertThat(sites.get(Site.REMOTE).getRole()).isEqualTo(SiteRole.FENCED);
  }

  @Test
  void idleRangeOfAStandbyIsRevokedIfTheRepositoryLostItsSwitchover() throws IOException {
    requestSwitchover();
    reportIdle(Site.SOURCE);
    long boundary = fixture.time.get() + 500;
    reportIdle(Site.SOURCE);
    PrimaryRecord lost = readRecord().startDrain(0).completeDrain(5, boundary).completeActivation();
    for (Site site : Site.values()) {
      sites.get(site).text = lost.toSiteRecord(TENANT, site).format(keys);
    }

    runSteps();

    assertThat(readRecord().getPrimarySite()).isEqualTo(Site.REMOTE);
    assertThat(Chains.findNewestWindow(fixture.catalog.refresh()).map(Window::to))
        .contains(boundary);
  }

  @Test
  void policyDoesNotTurnOffTheStandbyAtTheSource() throws IOException {
    completeSwitchover();

    StandbyControl.enforcePolicy(
        fixture.catalog, new Settings(Map.of("policy.standby", "false")), fixture.time.get());

    assertThat(fixture.catalog.refresh().standby().phase()).isEqualTo(StandbyState.Phase.FOLLOWING);
  }

  @Test
  void newNamespaceAtTheSourceDoesNotSucceedARemotePrimary() throws IOException {
    completeSwitchover();
    fixture
        .repository
        .open(new TenantId(TENANT.name(), fixture.time.get()))
        .appendSegments(List.of(Segment.ofIdle(0, 10)), 0);
    fixture.repository.refreshTenants();

    assertThat(fixture.repository.hasSuccessor(TENANT)).isFalse();
    assertThat(fixture.repository.findTenant(TENANT.name())).contains(TENANT);
  }

  @Test
  @ExpectedToFail(
      value = "the namespace cannot be dropped",
      withExceptions = RefusedException.class)
  void defaultRejoinsARebuiltSourceThatGaveItANewId() throws IOException {
    TenantId tenant = new TenantId("default", 1);
    fixture
        .repository
        .open(tenant)
        .commit(update -> TermChanges.forceTerm(update, 0, 1, Site.REMOTE, Term.Cause.PROMOTION));
    fixture
        .repository
        .open(new TenantId("default", fixture.time.get()))
        .appendSegments(List.of(Segment.ofIdle(0, 10)), 0);
    fixture.repository.refreshTenants();

    Rejoins.checkRequest(fixture.repository, tenant);
  }

  @Test
  @ExpectedToFail(value = "it is confirmed and dropped", withExceptions = AssertionError.class)
  void unsentLogOfADeposedPrimaryReachesTheRepository() throws IOException {
    long logEnd = completeSwitchover();
    TimedOperation unsent = new TimedOperation(logEnd + 10, new Operation.DropTable("t"));
    fixture.catalog.commit(
        update -> TermChanges.forceTerm(update, 0, 2, Site.SOURCE, Term.Cause.PROMOTION));
    runSteps();
    reportIdle(Site.SOURCE);

    shipSegment(Site.REMOTE, new Segment(logEnd, logEnd + 10, List.of(), List.of(unsent), null));

    List<TimedOperation> stored = new ArrayList<>();
    for (TenantId tenant : fixture.repository.refreshTenants()) {
      fixture
          .repository
          .open(tenant)
          .refresh()
          .log()
          .forEach(segment -> stored.addAll(segment.operations()));
    }
    assertThat(stored).contains(unsent);
  }

  @Test
  void acceptedOfflineTermIsFollowedByAGreaterOne() throws IOException {
    Term offline = new Term(7, 1, Site.SOURCE, fixture.time.get(), Term.Cause.PROMOTION);
    sites.get(Site.SOURCE).text =
        new SiteRecord(
                TENANT, Site.SOURCE, SiteRole.PRIMARY, offline, 0, PrimaryRecord.Phase.ACTIVE)
            .format(MasterKeys.generate());
    requestSwitchover();

    fixture.catalog.commit(
        update -> Promotions.requestPromotion(update, TENANT, Site.SOURCE, false));
    runSteps();

    assertThat(readRecord().getTerm().number()).isEqualTo(8);
    assertThat(sites.get(Site.SOURCE).getRole()).isEqualTo(SiteRole.PRIMARY);
  }

  /** Returns the end of the log. */
  private long completeSwitchover() throws IOException {
    completeDrain();
    reportIdle(Site.REMOTE);
    assertThat(readRecord().acceptsLog(Site.REMOTE)).isTrue();
    return fixture.catalog.refresh().logEnd();
  }

  private void completeDrain() throws IOException {
    startDrain();
    reportIdle(Site.REMOTE);
    reportIdle(Site.SOURCE);
  }

  private void startDrain() throws IOException {
    requestSwitchover();
    reportIdle(Site.REMOTE);
    reportIdle(Site.SOURCE);
  }

  private void requestSwitchover() throws IOException {
    fixture.catalog.commit(
        update -> Switchovers.requestSwitchover(update, TENANT, Site.REMOTE, TIMEOUT));
    runSteps();
  }

  private void reportIdle(Site site) throws IOException {
    receivers
        .get(site)
        .receiveIdleRanges(Map.of(TENANT, Segment.ofIdle(0, fixture.time.addAndGet(1_000))))
        .join();
    runSteps();
  }

  private Shipment.Receipt shipSegment(Site site, Segment segment) throws IOException {
    return receivers
        .get(site)
        .receiveShipment(
            new Shipment(TENANT, segment.from(), List.of(), List.of(segment)), new byte[0]);
  }

  private void runSteps() throws IOException {
    Switchovers switchovers =
        new Switchovers(
            new PrimaryCoordinator(fixture.catalog, sites::get, () -> keys, () -> 1, fixture.clock),
            site -> {});
    while (switchovers.runOnce().kind() == PrimaryCoordinator.Outcome.Kind.PROGRESSED) {
      fixture.time.incrementAndGet();
    }
  }

  private PrimaryRecord readRecord() throws IOException {
    return fixture.catalog.refresh().controls().getPrimary();
  }

  private Switchover readRequest() throws IOException {
    return fixture.catalog.refresh().controls().switchover();
  }
}
