package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.failover.BranchHandover;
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
}
