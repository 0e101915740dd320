package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.remote.primary.DeposedPrimaries;
import dev.tallow.remote.primary.Promotions;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The old primary is lost in its last request of a switchover, which then passes its timeout. */
class LastRequestTest extends SiteLogTestBase {
  @BeforeEach
  void loseOldPrimary() throws IOException {
    completeDrain();
    FakeSite source = sites.get(Site.SOURCE);
    source.onRecord = () -> source.isDown = true;
    reportIdle(Site.REMOTE);
    fixture.time.addAndGet(TIMEOUT.multipliedBy(2).toMillis());
    runSteps();
  }

  @Test
  @ExpectedToFail(
      value = "the target is activated only after the old primary has confirmed its role",
      withExceptions = AssertionError.class)
  void targetBecomesWritableWithoutAnOperator() {
    assertThat(sites.get(Site.REMOTE).getRole()).isEqualTo(SiteRole.PRIMARY);
  }

  @Test
  void promotionOfTheTargetLosesNothing() throws IOException {
    fixture.catalog.commit(
        update -> Promotions.requestPromotion(update, TENANT, Site.REMOTE, false));
    runSteps();
    fixture.time.addAndGet(TIMEOUT.toMillis());
    runSteps();

    assertThat(sites.get(Site.REMOTE).getRole()).isEqualTo(SiteRole.PRIMARY);
    var bound = DeposedPrimaries.computeLossBound(fixture.catalog.refresh().controls());
    assertThat(bound.drain().drainedTime()).isBetween(1L, bound.syncPoint());
  }
}
