package dev.tallow.remote.catalog;

import static com.google.common.base.Preconditions.checkState;
import static dev.tallow.remote.catalog.RepositoryFixture.TABLE;
import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.KeyRange;
import dev.tallow.remote.clone.CloneCluster;
import dev.tallow.remote.clone.SnapshotCloner;
import dev.tallow.remote.clone.SnapshotCluster;
import dev.tallow.remote.clone.StandbySnapshot;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.restore.RestoreRequest;
import dev.tallow.remote.restore.RestoreSpec;
import dev.tallow.remote.restore.TablePath;
import dev.tallow.remote.retention.Eraser;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The pin of a restore by cloning, after that restore has completed. */
class ClonePinTest extends StandbyProtectionTestBase {
  private static final Settings SETTINGS = new Settings(Map.of("restore.clones", "true"));

  @Test
  void tenantIsErasableAfterAClone() throws IOException {
    completeCloneAndAssertErasable();
  }

  @Test
  void tenantIsErasableAfterACloneWhoseFirstServerDied() throws IOException {
    runClone(() -> writeFailure = "the server has died");
    checkState(writeFailure != null, "the first attempt did not clone");
    writeFailure = null;

    completeCloneAndAssertErasable();
  }

  private void completeCloneAndAssertErasable() throws IOException {
    TablePath path = runClone(() -> {});
    checkState(path.equals(TablePath.ofClone(TABLE)), "path=%s", path);
    dropNamespace();

    assertThatCode(
            () ->
                Eraser.checkAndCountBackups(
                    fixture.repository, TENANT, SETTINGS, fixture.time.get()))
        .doesNotThrowAnyException();
  }

  private TablePath runClone(Runnable duringClone) throws IOException {
    var snapshot =
        new StandbySnapshot(
            StandbySnapshot.formatPrefix(TENANT) + "a",
            TABLE,
            syncPoint,
            syncPoint,
            syncPoint,
            0,
            CONTENT.tombstones());
    SnapshotCluster snapshots =
        Reflection.newProxy(
            SnapshotCluster.class,
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "listSnapshotNames" -> Set.of(snapshot.name());
                  case "listRecords" -> List.of(snapshot);
                  default -> Optional.empty();
                });
    CloneCluster.Staging staging =
        Reflection.newProxy(
            CloneCluster.Staging.class,
            (proxy, method, arguments) -> {
              duringClone.run();
              return null;
            });
    TenantCatalog catalog = new Repository(fixture.storage, fixture.clock).open(TENANT);
    var cloner =
        new SnapshotCloner(
            snapshots,
            Reflection.newProxy(CloneCluster.class, (proxy, method, arguments) -> staging),
            () -> SETTINGS,
            tenant -> createContext(catalog));
    var request =
        new RestoreRequest(
            TENANT.name(),
            null,
            syncPoint,
            "copy",
            null,
            null,
            KeyRange.ALL,
            false,
            RestoreRequest.Site.REMOTE);
    var tables = List.of(new RestoreSpec.Table(TABLE, TABLE));
    var spec =
        new RestoreSpec(
            "r" + "0".repeat(17),
            request,
            TENANT,
            syncPoint,
            null,
            syncPoint,
            true,
            tables,
            List.of());
    TenantImage.TableImage image =
        Reflection.newProxy(TenantImage.TableImage.class, (proxy, method, arguments) -> List.of());
    TablePath path = cloner.cloneTables(spec, List.of(image)).get(0);
    cloner.deleteStaging(spec);
    return path;
  }
}
