package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.failover.LostStandbys;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyControl;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The repository is older than a tenant, whose source is lost. */
class LostStandbysTest extends StandbyProtectionTestBase {
  private LostStandbys lostStandbys;

  @BeforeEach
  void replaceRepository(@TempDir Path directory) throws IOException {
    fixture = new RepositoryFixture(directory);
    mark = fixture.time.get();
    recordedTarget = StandbyCluster.Target.ofCommitted(mark);
    lostStandbys =
        new LostStandbys(
            fixture.repository, () -> List.of(TENANT), () -> new Settings(Map.of()), fixture.clock);
  }

  @Test
  void copyIsPromotedWithItsTables() throws Exception {
    assertThat(registerTenants()).isEmpty();
    assertThat(registerTenants()).containsExactly(TENANT);
    runApplierOnce();
    runApplierOnce();
    passTimestampsOfPendingStep();

    StandbyControl.requestPromotion(fixture.catalog);
    for (int count = 0; count < 3; count++) {
      runApplierOnce();
    }

    assertThat(getStandby().phase()).isEqualTo(StandbyState.Phase.PROMOTED);
    assertThat(replicaCalls).contains("promote").doesNotContain("dropTable", "dropNamespace");
  }

  @Test
  void copyOfAnEarlierIdIsLeftToTheLaterOne() throws IOException {
    createEmptySuccessor();

    registerTenants();

    assertThat(registerTenants()).containsExactly(SUCCESSOR);
  }

  private List<TenantId> registerTenants() throws IOException {
    lostStandbys.registerTenants(name -> true);
    return fixture.repository.refreshTenants();
  }
}
