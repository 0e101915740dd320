package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.failover.BranchHandover;
import dev.tallow.remote.primary.LostRecords;
import dev.tallow.remote.primary.Promotions;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The remote HBase is lost after a rejoin has begun, and before the branch has ended. */
class InterruptedHandoverTest extends SiteLogTestBase {
  @Test
  void promotedSourceHasTheNameAndEndsTheBranch() throws IOException {
    fixture.catalog.updateStandby(
        standby -> standby.withPromotionRequested().withPhase(StandbyState.Phase.PROMOTED));
    new Branches(fixture.repository).reconcileOrigin(TENANT);
    TenantId branch = fixture.repository.findTenant(TENANT.name()).orElseThrow();
    BranchHandover handover = new BranchHandover(fixture.repository);
    handover.startTerm(branch, TENANT, 5, () -> {});
    sites.get(Site.REMOTE).isDown = true;
    handover.maybeEndBranchesOfSource(TENANT);
    assertThat(fixture.repository.findControls(branch).isActiveBranch()).isTrue();

    fixture.catalog.commit(
        update -> Promotions.requestPromotion(update, TENANT, Site.SOURCE, true));
    runSteps();

    assertThat(fixture.repository.findTenant(TENANT.name())).contains(TENANT);
    handover.maybeEndBranchesOfSource(TENANT);
    assertThat(fixture.repository.findControls(branch).isActiveBranch()).isFalse();
  }

  @Test
  void branchOfAnOlderRepositoryIsPromotedWithoutTheSourceAfterItsFailback() throws IOException {
    fixture.catalog.updateStandby(
        standby -> standby.withPromotionRequested().withPhase(StandbyState.Phase.PROMOTED));
    new Branches(fixture.repository).reconcileOrigin(TENANT);
    TenantId branch = fixture.repository.findTenant(TENANT.name()).orElseThrow();
    assertThat(Promotions.selectTenant(fixture.repository, branch)).isEqualTo(branch);
    Term lost = new Term(2, 9, Site.SOURCE, 1, Term.Cause.SWITCHOVER);
    FakeSite remote = sites.get(Site.REMOTE);
    remote.text =
        new SiteRecord(TENANT, Site.REMOTE, SiteRole.STANDBY, lost, 3, PrimaryRecord.Phase.ACTIVE)
            .format(keys);
    sites.get(Site.SOURCE).isDown = true;
    LostRecords.maybeCreateRecord(fixture.catalog, Site.REMOTE, remote.readState(TENANT), keys);

    assertThat(Promotions.selectTenant(fixture.repository, branch)).isEqualTo(TENANT);
    fixture.catalog.commit(
        update -> Promotions.requestPromotion(update, TENANT, Site.REMOTE, false));
    runSteps();

    assertThat(remote.getRole()).isEqualTo(SiteRole.PRIMARY);
    assertThat(fixture.repository.findTenant(TENANT.name())).contains(TENANT);
  }
}
