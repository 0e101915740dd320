package dev.tallow.remote.catalog;

import static com.google.common.base.Preconditions.checkState;
import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Event;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.primary.PrimaryCoordinator;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Rollbacks of a site or of the repository that coincide with a switchover. */
class SwitchoverRollbackTest extends SiteLogTestBase {
  private final FakeSite remote = sites.get(Site.REMOTE);
  private boolean isRolledBack;

  @Test
  void newPrimaryThatLosesItsActivationIsNotWritableAgainWithoutAGap() throws IOException {
    completeDrain();
    String drainingText = remote.text;
    checkState(
        SiteRecord.tryParse(drainingText).orElseThrow().phase() == PrimaryRecord.Phase.DRAINING,
        "text=%s",
        drainingText);
    remote.onRecord =
        () -> {
          if (!isRolledBack && remote.getRole() == SiteRole.PRIMARY) {
            // The writes that the site acknowledges from now on are lost with its record.
            isRolledBack = true;
            remote.text = drainingText;
            remote.masterStartTime = fixture.time.get();
          }
        };

    reportIdle(Site.REMOTE);

    checkState(isRolledBack, "the remote site was never writable");
    assertThat(remote.getRole()).isEqualTo(SiteRole.PRIMARY);
    assertThat(fixture.catalog.refresh().log()).anyMatch(segment -> segment.gap() != null);
  }

  @Test
  void logContinuesAfterTheGapOfAMasterRestartDuringTheActivation() throws IOException {
    completeDrain();
    sites.get(Site.SOURCE).onRecord = () -> remote.masterStartTime = 2;
    reportIdle(Site.REMOTE);

    reportIdle(Site.REMOTE);

    CatalogState state = fixture.catalog.refresh();
    assertThat(remote.getRole()).isEqualTo(SiteRole.PRIMARY);
    assertThat(readRequest().error()).isNull();
    assertThat(state.events())
        .filteredOn(event -> event.type() == Event.Type.CAPTURE_LOSS)
        .hasSize(1);
    assertThat(state.logEnd()).isGreaterThan(readRecord().getLogBoundary() + 1);
  }

  @Test
  void masterRestartAfterTheActivationLeavesNoGap() throws IOException {
    completeDrain();
    remote.onRecord = () -> remote.masterStartTime++;

    reportIdle(Site.REMOTE);

    assertThat(remote.getRole()).isEqualTo(SiteRole.PRIMARY);
    assertThat(fixture.catalog.refresh().log()).allMatch(segment -> segment.gap() == null);
  }

  @Test
  void promotedSiteThatLosesItsActivationIsReported() throws IOException {
    remote.onRecord =
        () -> {
          if (!isRolledBack) {
            isRolledBack = true;
            remote.text = null;
            remote.masterStartTime = fixture.time.get();
          }
        };

    new PrimaryCoordinator(fixture.catalog, sites::get, () -> keys, () -> 1, fixture.clock)
        .promoteSite(Site.REMOTE);
    runSteps();

    assertThat(remote.getRole()).isEqualTo(SiteRole.PRIMARY);
    assertThat(fixture.catalog.refresh().events())
        .anyMatch(event -> event.type() == Event.Type.CAPTURE_LOSS);
  }

  @Test
  void siteStaysFencedIfTheRepositoryHasPassedItsRevision() throws IOException {
    storeLostFence();
    for (int count = 0; count < 2; count++) {
      fixture.catalog.updateControls(
          controls -> controls.withPrimary(controls.getPrimary().advanceRevision()));
    }

    runSteps();

    assertThat(remote.getRole()).isEqualTo(SiteRole.FENCED);
  }

  @Test
  void siteStaysFencedAfterTheRepositoryHasLostItsFence() throws IOException {
    storeLostFence();

    runSteps();

    assertThat(remote.getRole()).isEqualTo(SiteRole.FENCED);
  }

  @Test
  void siteStaysFencedIfASwitchoverIsCancelledBeforeItAnswers() throws IOException {
    storeLostFence();
    remote.isDown = true;
    var coordinator =
        new PrimaryCoordinator(fixture.catalog, sites::get, () -> keys, () -> 1, fixture.clock);
    coordinator.requestSwitchover(Site.REMOTE, TIMEOUT);
    fixture.time.addAndGet(2 * TIMEOUT.toMillis());
    runSteps();
    checkState(
        readRecord().getTerm().cause() == Term.Cause.CANCELLATION, "record=%s", readRecord());

    remote.isDown = false;
    runSteps();

    assertThat(remote.getRole()).isEqualTo(SiteRole.FENCED);
  }

  /** A fenced site may hold the only copy of some writes, which an applier would overwrite. */
  private void storeLostFence() throws IOException {
    remote.text = readRecord().fenceSecondary().toSiteRecord(TENANT, Site.REMOTE).format(keys);
  }
}
