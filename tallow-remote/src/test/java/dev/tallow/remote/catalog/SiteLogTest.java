package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.config.Settings;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.link.Shipment;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.primary.Promotions;
import dev.tallow.remote.primary.Rejoins;
import dev.tallow.remote.primary.Switchovers;
import dev.tallow.remote.primary.TermChanges;
import dev.tallow.remote.standby.StandbyControl;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which site's log extends a tenant's, and what a switchover waits for. */
class SiteLogTest extends SiteLogTestBase {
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
  void repeatedRangeOfAStalledTargetStartsNoDrain() throws IOException {
    Segment lastRange = Segment.ofIdle(0, fixture.time.getAndAdd(10_000));
    requestSwitchover();

    shipSegment(Site.REMOTE, lastRange);
    reportIdle(Site.SOURCE);

    assertThat(sites.get(Site.SOURCE).getRole()).isEqualTo(SiteRole.PRIMARY);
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
  void defaultRejoinsARebuiltSourceThatGaveItANewId() throws IOException {
    TenantId tenant = new TenantId("default", 1);
    fixture
        .repository
        .open(tenant)
        .commit(update -> TermChanges.forceTerm(update, 0, 1, Site.REMOTE, Term.Cause.PROMOTION));
    TenantId laterId = new TenantId("default", fixture.time.get());
    fixture.repository.open(laterId).appendSegments(List.of(Segment.ofIdle(0, 10)), 0);
    fixture.repository.refreshTenants();

    Rejoins.checkRequest(fixture.repository, tenant);
    long boundary = fixture.time.addAndGet(1000);
    fixture
        .repository
        .open(tenant)
        .commit(
            update -> {
              update.append(Segment.ofIdle(update.getState().logEnd(), boundary));
              TermChanges.forceTerm(update, 0, 2, Site.SOURCE, Term.Cause.PROMOTION);
            });

    assertThat(fixture.repository.findTenant("default")).contains(tenant);
    assertThat(fixture.repository.hasSuccessor(tenant)).isFalse();

    // A source that goes on sending the later id has not rejoined.
    fixture.repository.open(laterId).appendSegments(List.of(Segment.ofIdle(10, boundary + 10)), 0);
    assertThat(fixture.repository.findTenant("default")).contains(laterId);
    assertThat(fixture.repository.hasSuccessor(tenant)).isTrue();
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
}
