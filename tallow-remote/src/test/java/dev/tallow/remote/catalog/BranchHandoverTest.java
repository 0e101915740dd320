package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.model.Failover;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.branch.CopyRecords;
import dev.tallow.remote.failover.BranchHandover;
import dev.tallow.remote.failover.UndoneChanges;
import dev.tallow.remote.primary.TermChanges;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The start of a promoted copy's failback. */
class BranchHandoverTest {
  private RepositoryFixture fixture;
  private BranchHandover handover;
  private TenantId branch;
  private long unsentCut;

  @BeforeEach
  void promoteTenant(@TempDir Path directory) throws IOException {
    fixture = new RepositoryFixture(directory);
    long cut = fixture.completeFull().requireCut();
    fixture.catalog.updateStandby(
        standby ->
            standby
                .withPhase(StandbyState.Phase.PROMOTED)
                .withProgress(cut, cut, StandbyState.Replica.NONE));
    new Branches(fixture.repository).reconcileOrigin(TENANT);
    branch = fixture.catalog.refresh().controls().findOpenDivergence().orElseThrow().branch();
    unsentCut = fixture.appendRow();
    handover = new BranchHandover(fixture.repository);
  }

  @Test
  void sourcesIdContinuesAtTheRemoteSiteAndKeepsItsUnsentWrites() throws IOException {
    assertThat(handover.findSourceId(branch)).contains(TENANT);

    handover.startTerm(branch, TENANT, 1, () -> {});
    handover.startTerm(branch, TENANT, 2, () -> {});

    CatalogState state = fixture.catalog.refresh();
    assertThat(state.controls().getPrimary().getTerm().id()).isEqualTo(1);
    assertThat(state.controls().getPrimary().getRole(Site.SOURCE)).isEqualTo(SiteRole.FENCED);
    assertThat(fixture.repository.findTenant(TENANT.name())).contains(TENANT);
    assertThat(Chains.findNewestWindow(state).map(Window::to)).contains(unsentCut);
    Failover failover = fixture.repository.findControls(branch).failover();
    assertThat(UndoneChanges.findLastCut(fixture.storage, fixture.catalog, failover))
        .hasValue(unsentCut);
    assertThatThrownBy(() -> Branches.requireUndivergedCut(TENANT, state, null, unsentCut))
        .hasMessageContaining("was promoted");
  }

  @Test
  void branchKeepsTheSourceFencedUntilBothSitesHaveTheRecord() throws IOException {
    TenantId successor = new TenantId(TENANT.name(), fixture.time.addAndGet(1_000));

    handover.startTerm(branch, successor, 1, () -> {});
    assertThat(fixture.repository.findControls(branch).isActiveBranch()).isTrue();
    assertThat(fixture.repository.findTenant(TENANT.name())).contains(successor);
    handover.endBranches(successor);

    assertThat(fixture.repository.findControls(branch).isActiveBranch()).isFalse();
    assertThat(fixture.catalog.refresh().controls().findOpenDivergence()).isEmpty();
  }

  @Test
  void divergenceClosesIfTheSourceReportsTheBranchsEndBeforeTheTermIsRecovered()
      throws IOException {
    fixture.catalog.commit(
        update -> TermChanges.forceTerm(update, 0, 1, Site.SOURCE, Term.Cause.RECOVERY));
    new CopyRecords(fixture.repository).recordFinishedFailback(branch, unsentCut);
    new Branches(fixture.repository).reconcileOrigin(TENANT);

    handover.endBranches(TENANT);

    CatalogState state = fixture.catalog.refresh();
    assertThat(state.controls().getWritableSite()).isEqualTo(Site.SOURCE);
    assertThatThrownBy(() -> Branches.requireUndivergedCut(TENANT, state, null, unsentCut - 1))
        .hasMessageContaining("was promoted");
  }

  @Test
  void holdPreventsIt() throws IOException {
    fixture.repository.open(branch).setHold(new Controls.Hold(1, "audit"));

    assertThatThrownBy(() -> handover.startTerm(branch, TENANT, 1, () -> {}))
        .hasMessageContaining("on hold");
  }

  @Test
  void rolledBackCopyDoesNotReplaceTheSource() throws IOException {
    Failover failover = fixture.repository.findControls(branch).failover();
    new CopyRecords(fixture.repository).recordRollback(branch, failover, failover.syncPoint());

    assertThatThrownBy(() -> handover.startTerm(branch, TENANT, 1, () -> {}))
        .hasMessageContaining("rollback of the remote HBase");
  }
}
