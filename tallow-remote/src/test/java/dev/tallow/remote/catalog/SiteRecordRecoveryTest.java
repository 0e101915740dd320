package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.primary.DeposedPrimaries;
import dev.tallow.remote.primary.LostRecords;
import dev.tallow.remote.primary.LostTermCheck;
import dev.tallow.remote.primary.PrimaryCoordinator;
import dev.tallow.remote.primary.Promotions;
import dev.tallow.remote.primary.RecordTags;
import dev.tallow.remote.standby.StandbyControl;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the sites' records prove after the repository has lost their term. */
class SiteRecordRecoveryTest extends SiteLogTestBase {
  @Test
  void remotePrimaryIsRecoveredAfterItsKeyWasRetired() throws IOException {
    storeLostTerm(MasterKeys.generate());

    runSteps();

    assertThat(readRecord().getPrimarySite()).isEqualTo(Site.REMOTE);
    assertThat(readRecord().acceptsLog(Site.REMOTE)).isTrue();
  }

  @Test
  void sourcesRecordGetsTheTagOfANewKey() throws IOException {
    completeSwitchover();
    MasterKeys newKey = MasterKeys.generate();
    RecordTags tags = new RecordTags();
    String text = sites.get(Site.SOURCE).text;
    tags.maybeRenewTag(createCoordinator(keys), readRecord());
    assertThat(sites.get(Site.SOURCE).text).isEqualTo(text);

    tags.maybeRenewTag(createCoordinator(newKey.concat(keys)), readRecord());

    String renewed = sites.get(Site.SOURCE).text;
    assertThat(SiteRecord.isAuthentic(renewed, newKey)).isTrue();
    assertThat(SiteRecord.tryParse(renewed)).isEqualTo(SiteRecord.tryParse(text));
  }

  @Test
  void standbyAtTheSourceExtendsNoChainWhileTheRemoteSiteIsSilent() throws IOException {
    storeLostTerm(keys);
    sites.get(Site.REMOTE).isDown = true;
    long logEnd = fixture.catalog.refresh().logEnd();

    reportIdle(Site.SOURCE);

    assertThat(Chains.findNewestWindow(fixture.catalog.refresh()).map(Window::to)).contains(logEnd);
  }

  @Test
  void standbyAtTheSourceExtendsNoChainAfterTheRemoteSiteWasRolledBackToo() throws IOException {
    storeLostTerm(keys);
    sites.get(Site.REMOTE).text = null;
    long boundary = fixture.time.get();

    for (int count = 0; count < 3; count++) {
      reportIdle(Site.SOURCE);
    }

    CatalogState state = fixture.catalog.refresh();
    assertThat(Chains.findNewestWindow(state).orElseThrow().to()).isLessThanOrEqualTo(boundary);
    assertThat(state.events())
        .filteredOn(event -> event.type() == Event.Type.REPOSITORY_LOSS)
        .hasSize(1);
  }

  @Test
  void remoteSiteRevealsALostRecord() throws IOException {
    storeLostTerm(MasterKeys.generate());

    detectLostRecord();

    assertThat(fixture.catalog.refresh().controls().primary()).isNotNull();
  }

  @Test
  void lostTermIsFoundAfterTheRemoteSiteWasRolledBackToo() throws IOException {
    storeLostTerm(keys);
    sites.get(Site.REMOTE).text = null;
    long boundary = fixture.time.get();
    fixture.catalog.appendSegments(List.of(Segment.ofIdle(0, fixture.time.addAndGet(9_000))), 0);

    detectLostRecord();

    assertThat(fixture.catalog.refresh().controls().primary()).isNotNull();
    reportIdle(Site.SOURCE);
    assertThat(Chains.findNewestWindow(fixture.catalog.refresh()).orElseThrow().to())
        .isLessThanOrEqualTo(boundary);
  }

  @Test
  void sourceThatIsPrimaryAgainRevealsNoLostRecord() throws IOException {
    PrimaryRecord lost = readRecord();
    for (int count = 0; count < 2; count++) {
      lost = lost.startDrain(0).completeDrain(count, fixture.time.get()).completeActivation();
    }
    sites.get(Site.SOURCE).text = lost.toSiteRecord(TENANT, Site.SOURCE).format(keys);

    detectLostRecord();

    assertThat(fixture.catalog.refresh().controls().primary()).isNull();
  }

  @Test
  void sourcesRecordUndoesNoFirstPromotion() throws IOException {
    storeLostTerm(keys);
    sites.get(Site.REMOTE).text = null;
    StandbyControl.requestPromotion(fixture.catalog);

    detectLostRecord();

    assertThat(fixture.catalog.refresh().controls().primary()).isNull();
  }

  @Test
  void sourcesRecordNeedsAValidTag() throws IOException {
    storeLostTerm(MasterKeys.generate());
    sites.get(Site.REMOTE).text = null;

    detectLostRecord();

    assertThat(fixture.catalog.refresh().controls().primary()).isNull();
  }

  @Test
  void sourcesRecordOfAnEarlierIdIsNoOfflinePromotion() throws IOException {
    completeSwitchover();
    PrimaryRecord earlier = readRecord().startDrain(0).completeDrain(5, 1).completeActivation();
    sites.get(Site.SOURCE).text =
        earlier.toSiteRecord(new TenantId(TENANT.name(), 7), Site.SOURCE).format(keys);

    runSteps();

    assertThat(fixture.catalog.refresh().controls().getFencing().offlinePeriods()).isEmpty();
  }

  @Test
  void primaryOfAnOlderRepositoryIsNotReportedUntilItsRecovery() throws IOException {
    storeLostTerm(keys);
    Controls older = fixture.catalog.refresh().controls();
    LostTermCheck check = new LostTermCheck(fixture.repository, catalog -> createCoordinator(keys));

    assertThatThrownBy(() -> check.requireNoLostTerm(TENANT, older))
        .hasMessageContaining("lacks the present roles");
    runSteps();
    check.requireNoLostTerm(TENANT, fixture.catalog.refresh().controls());
  }

  @Test
  void primaryOfAnOlderRepositoryIsPromotedWithoutTheSource() throws IOException {
    completeSwitchover();
    storeLostTerm(keys);
    sites.get(Site.SOURCE).isDown = true;

    fixture.catalog.commit(
        update -> Promotions.requestPromotion(update, TENANT, Site.REMOTE, false));
    runSteps();

    assertThat(sites.get(Site.REMOTE).getRole()).isEqualTo(SiteRole.PRIMARY);
    assertThat(readRequest().hasEnded()).isTrue();
    assertThat(DeposedPrimaries.computeLossBound(fixture.catalog.refresh().controls()).syncPoint())
        .isZero();
  }

  @Test
  void siteThatALostTermHasFencedNeedsKeepCopy() throws IOException {
    completeSwitchover();
    PrimaryRecord older = readRecord();
    PrimaryRecord lost = older.forceTerm(new Term(9, 9, Site.SOURCE, 1, Term.Cause.PROMOTION));
    sites.get(Site.REMOTE).text = lost.toSiteRecord(TENANT, Site.REMOTE).format(keys);
    LostTermCheck check = new LostTermCheck(fixture.repository, catalog -> createCoordinator(keys));

    assertThatThrownBy(() -> check.requireCompleteCopy(TENANT, Site.REMOTE, older))
        .hasMessageContaining("--keep-copy");
  }

  @Test
  void pendingPromotionEndsWhenItsSiteIsFenced() throws IOException {
    completeSwitchover();
    fixture.catalog.commit(
        update -> Promotions.requestPromotion(update, TENANT, Site.SOURCE, false));

    fixture.catalog.commit(update -> StandbyControl.fenceCopy(update, "it was rolled back"));
    runSteps();

    assertThat(readRecord().getPrimarySite()).isEqualTo(Site.REMOTE);
    assertThat(readRequest().hasEnded()).isTrue();
  }

  private void detectLostRecord() throws IOException {
    for (Site site : Site.values()) {
      LostRecords.maybeCreateRecord(fixture.catalog, site, sites.get(site).readState(TENANT), keys);
    }
  }

  private void storeLostTerm(MasterKeys tagKeys) throws IOException {
    PrimaryRecord lost =
        readRecord().startDrain(0).completeDrain(5, fixture.time.get()).completeActivation();
    for (Site site : Site.values()) {
      sites.get(site).text = lost.toSiteRecord(TENANT, site).format(tagKeys);
    }
  }

  private PrimaryCoordinator createCoordinator(MasterKeys serverKeys) {
    return new PrimaryCoordinator(
        fixture.catalog, sites::get, () -> serverKeys, () -> 1, fixture.clock);
  }
}
