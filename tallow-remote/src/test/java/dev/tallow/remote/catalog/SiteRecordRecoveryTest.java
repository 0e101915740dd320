package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.Event;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.remote.primary.LostRecords;
import dev.tallow.remote.primary.PrimaryCoordinator;
import dev.tallow.remote.primary.RecordTags;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      value = "only the remote site's answer reveals the lost term",
      withExceptions = AssertionError.class)
  void lostTermIsFoundAfterTheRemoteSiteWasRolledBackToo() throws IOException {
    storeLostTerm(keys);
    sites.get(Site.REMOTE).text = null;

    detectLostRecord();

    assertThat(fixture.catalog.refresh().controls().primary()).isNotNull();
  }

  private void detectLostRecord() throws IOException {
    LostRecords.maybeCreateRecord(fixture.catalog, sites.get(Site.REMOTE).readState(TENANT), keys);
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
