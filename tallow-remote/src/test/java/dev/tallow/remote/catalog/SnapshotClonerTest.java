package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TABLE;
import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.remote.clone.CloneCluster;
import dev.tallow.remote.clone.SnapshotCloner;
import dev.tallow.remote.clone.SnapshotCluster;
import dev.tallow.remote.clone.StandbySnapshot;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.restore.RestoreRequest;
import dev.tallow.remote.restore.RestoreSpec;
import dev.tallow.remote.restore.TablePath;
import dev.tallow.remote.standby.RecentFrames;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyContext;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The path that a restore takes, given a snapshot of the standby at its sync point. */
class SnapshotClonerTest extends StandbyProtectionTestBase {
  private Settings settings = new Settings(Map.of("restore.clones", "true"));

  @Test
  void defaultSettingsSelectTheRepository() throws IOException {
    settings = new Settings(Map.of());

    assertThat(selectPath(syncPoint, "copy").reason()).isEqualTo("restore.clones is false");
  }

  @Test
  void ddlBetweenTheSnapshotAndTheCutSelectsTheRepository() throws IOException {
    long cut = fixture.time.addAndGet(1_000);
    appendOperation(new Operation.TruncateTable(TABLE));

    assertThat(selectPath(cut, "copy").reason()).contains("altered, disabled or truncated");
    assertThat(selectPath(cut - 1, "copy")).isEqualTo(TablePath.ofClone(TABLE));
  }

  @Test
  void drillSelectsTheRepository() throws IOException {
    assertThat(selectPath(syncPoint, "tallow_drill_acme_1").reason())
        .contains("asks for the repository");
  }

  private static <T> T createStub(Class<T> type, Map<String, Object> resultsByMethod) {
    return Reflection.newProxy(
        type, (proxy, method, arguments) -> resultsByMethod.get(method.getName()));
  }

  private TablePath selectPath(long cut, String namespace) throws IOException {
    String name = StandbySnapshot.formatPrefix(TENANT) + "a";
    var snapshot =
        new StandbySnapshot(name, TABLE, syncPoint, syncPoint, syncPoint, 0, CONTENT.tombstones());
    var context =
        new StandbyContext(
            fixture.catalog,
            fixture.storage,
            createStub(StandbyCluster.class, Map.of()),
            () -> settings,
            fixture.clock,
            RepositoryFixture.ONLY_SERVER,
            Runnable::run,
            Runnable::run,
            new RecentFrames());
    var cloner =
        new SnapshotCloner(
            createStub(
                SnapshotCluster.class,
                Map.of(
                    "listSnapshotNames",
                    Set.of(name),
                    "listRecords",
                    List.of(snapshot),
                    "findObstacle",
                    Optional.empty())),
            createStub(
                CloneCluster.class,
                Map.of("createStaging", createStub(CloneCluster.Staging.class, Map.of()))),
            () -> settings,
            tenant -> context);
    var request =
        new RestoreRequest(
            TENANT.name(),
            null,
            cut,
            namespace,
            null,
            null,
            KeyRange.ALL,
            false,
            RestoreRequest.Site.REMOTE);
    var spec =
        new RestoreSpec(
            "job",
            request,
            TENANT,
            cut,
            null,
            cut,
            true,
            List.of(new RestoreSpec.Table(TABLE, TABLE)),
            List.of());
    return cloner
        .cloneTables(
            spec,
            List.of(createStub(TenantImage.TableImage.class, Map.of("getSplitKeys", List.of()))))
        .get(0);
  }
}
