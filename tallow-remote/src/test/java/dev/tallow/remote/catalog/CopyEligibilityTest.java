package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TABLE;
import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.catalog.StandbyState.Phase;
import dev.tallow.remote.primary.Promotions;
import dev.tallow.remote.primary.SwitchoverObstacles;
import dev.tallow.remote.primary.TermChanges;
import dev.tallow.remote.standby.CopyEligibility;
import dev.tallow.remote.standby.StagingTables;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyControl;
import dev.tallow.remote.standby.StandbyStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Which copy may become primary. */
class CopyEligibilityTest extends StandbyProtectionTestBase {
  @Test
  void sourceIsNotPromotedBeforeTheBaselineOfItsRejoin() throws IOException {
    startRejoin();

    assertThatThrownBy(() -> requestPromotion(false))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("--keep-copy")
        .hasMessageContaining("tallow restore " + SUCCESSOR);

    fixture.completeFull();
    requestPromotion(false);
    assertThat(fixture.catalog.refresh().controls().findPendingSwitchover()).isPresent();
  }

  @Test
  void switchedTenantIsNotPromotedBackBeforeTheBaselineOfItsForcedTerm() throws IOException {
    fixture.catalog.commit(
        update -> TermChanges.forceTerm(update, 0, 1, Site.REMOTE, Term.Cause.PROMOTION));
    activateAndRejoin();

    assertThatThrownBy(() -> requestPromotion(false)).hasMessageContaining("--keep-copy");

    fixture.completeFull();
    requestPromotion(false);
  }

  @Test
  void applierLoadsNoCutOfTheDeposedSource() throws Exception {
    startRejoin();
    fixture.catalog.updateStandby(StandbyState::withPromotionRequested);

    runApplierOnce();

    assertThat(getStandby().phase()).isEqualTo(Phase.NEEDS_BASELINE);
    assertThat(replicaCalls).isEmpty();
  }

  @Test
  void keptSourceHoldsTheWritesUpToTheFirstPromotion() throws IOException {
    long lastCut = startRejoin();
    requestPromotion(true);
    fixture.catalog.updateStandby(standby -> standby.withProgress(lastCut, lastCut, CONTENT));

    CatalogState state =
        fixture.catalog.commit(update -> StandbyControl.recordCopy(update, lastCut));

    assertThat(StandbyStatus.compute(state).syncPoint()).isEqualTo(syncPoint);
    assertThat(state.controls().switchover().copy().syncPoint()).isEqualTo(syncPoint);
  }

  @Test
  void damagedTableIsCondemnedAndAnUnavailableOneIsNot() throws IOException {
    var context = createContext(fixture.catalog);
    assertThat(CopyEligibility.verifyReadable(context)).isTrue();

    unreadableFile = new StandbyCluster.UnreadableFile(false, "no DataNode");
    assertThatThrownBy(() -> CopyEligibility.verifyReadable(context))
        .hasMessageContaining("no DataNode");
    unreadableFile = new StandbyCluster.UnreadableFile(true, "missing");
    assertThat(
            CopyEligibility.findUnreadableTable(context.cluster(), fixture.catalog).orElseThrow())
        .endsWith("missing");
    assertThat(StandbyStatus.compute(fixture.catalog.refresh()).syncPoint()).isEqualTo(syncPoint);

    assertThat(CopyEligibility.verifyReadable(context)).isFalse();
    assertThat(StandbyStatus.compute(fixture.catalog.refresh()).syncPoint()).isZero();
  }

  @Test
  void dryRunOfASwitchoverFindsAStoppedLogAndADamagedTable() throws Exception {
    fixture.appendRow();
    StandbyCluster cluster = createContext(fixture.catalog).cluster();
    var obstacles = new SwitchoverObstacles(fixture.catalog, cluster, fixture.clock);
    Duration sealInterval = Duration.ofSeconds(12);
    assertThat(obstacles.findObstacle(sealInterval)).isEmpty();

    unreadableFile = new StandbyCluster.UnreadableFile(true, "missing");
    assertThat(obstacles.findObstacle(sealInterval).orElseThrow()).endsWith("missing");

    InstantSource fastClock = () -> Instant.ofEpochMilli(fixture.time.addAndGet(10_000));
    assertThat(
            new SwitchoverObstacles(fixture.catalog, cluster, fastClock)
                .findObstacle(sealInterval)
                .orElseThrow())
        .contains("has not advanced");
  }

  @Test
  void siteWithoutServersProvesItsLoadByAMarkOfTheTerm() {
    PrimaryRecord initial = PrimaryRecord.createInitial(Site.SOURCE);
    PrimaryRecord promoted =
        initial
            .forceTerm(new Term(1, 1, Site.REMOTE, 1_000, Term.Cause.PROMOTION))
            .completeActivation();
    SiteRecord fenced = promoted.toSiteRecord(TENANT, Site.SOURCE);
    SiteRecord rejoined = promoted.rejoinSecondary().toSiteRecord(TENANT, Site.SOURCE);
    SiteRecord drained =
        initial.startDrain(0).completeDrain(1, 1_000).toSiteRecord(TENANT, Site.SOURCE);
    var loading =
        new StandbyCluster.Holder(
            1,
            1,
            false,
            Set.of(TABLE, StagingTables.formatName(TABLE)),
            0,
            StandbyCluster.Target.NONE,
            0);

    assertThat(CopyEligibility.findIncompleteLoad(fenced, 1_000, null)).isPresent();
    assertThat(CopyEligibility.findIncompleteLoad(rejoined, 999, null)).isPresent();
    assertThat(CopyEligibility.findIncompleteLoad(rejoined, 1_000, null)).isEmpty();
    assertThat(CopyEligibility.findIncompleteLoad(drained, 0, null)).isEmpty();
    assertThat(CopyEligibility.findIncompleteLoad(drained, 1_000, loading)).isPresent();
  }

  /** Returns the last cut of the deposed source, which has logged idle ranges since the first. */
  private long startRejoin() throws IOException {
    long lastCut = fixture.time.addAndGet(60_000);
    fixture.catalog.appendSegments(List.of(Segment.ofIdle(syncPoint, lastCut)), 0);
    fixture.catalog.commit(
        update -> {
          TermChanges.forceTerm(update, 0, 1, Site.REMOTE, Term.Cause.PROMOTION);
          update.setControls(
              update
                  .getState()
                  .controls()
                  .withDivergence(
                      new Controls.Divergence(
                          SUCCESSOR, syncPoint, update.getState().logEnd(), 1)));
        });
    activateAndRejoin();
    return lastCut;
  }

  private void activateAndRejoin() throws IOException {
    fixture.catalog.updateControls(
        controls -> controls.withPrimary(controls.getPrimary().completeActivation()));
    fixture.catalog.updateControls(
        controls -> controls.withPrimary(controls.getPrimary().rejoinSecondary()));
  }

  private void requestPromotion(boolean keepsCopy) throws IOException {
    fixture.catalog.commit(
        update -> Promotions.requestPromotion(update, TENANT, Site.SOURCE, keepsCopy));
  }
}
