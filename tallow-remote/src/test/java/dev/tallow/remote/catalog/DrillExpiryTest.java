package dev.tallow.remote.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.full.SnapshotSource;
import dev.tallow.common.model.Event;
import dev.tallow.remote.restore.DrillRunner;
import dev.tallow.remote.restore.RestoreContext;
import dev.tallow.remote.restore.RestoreRunner;
import dev.tallow.remote.restore.RestoreStore;
import dev.tallow.remote.restore.RestoreTarget;
import dev.tallow.remote.restore.Restores;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrillExpiryTest {
  @Test
  void drillPassesAlthoughItsChainExpiresDuringTheRestore(@TempDir Path directory)
      throws Exception {
    RepositoryFixture fixture = new RepositoryFixture(directory);
    Backup drilled = fixture.completeFull();
    Settings settings = new Settings(Map.of());
    RestoreTarget target =
        Reflection.newProxy(
            RestoreTarget.class,
            (proxy, method, arguments) ->
                Map.of("checkTarget", false, "publish", List.of()).get(method.getName()));
    RestoreContext context =
        new RestoreContext(
            () -> settings,
            fixture.clock,
            RepositoryFixture.ONLY_SERVER,
            fixture.storage,
            fixture.repository,
            new RestoreStore(fixture.storage),
            site -> target);
    DrillRunner drills =
        new DrillRunner(
            new Restores(context),
            fixture.storage,
            Reflection.newProxy(SnapshotSource.class, (proxy, method, arguments) -> Map.of()),
            namespace -> {},
            () -> settings,
            fixture.clock);
    DrillRunner.startDrill(fixture.catalog, fixture.time.get());
    drills.runOnce(fixture.catalog);
    String id = fixture.catalog.refresh().controls().drill().restoreId();

    fixture.completeFull();
    fixture.catalog.expire(drilled.id());
    new RestoreRunner(context, Runnable::run).advanceJob(id);
    fixture.collect(Map.of());
    drills.runOnce(fixture.catalog);
    drills.runOnce(fixture.catalog);

    assertThat(fixture.catalog.refresh().events())
        .extracting(Event::type)
        .contains(Event.Type.DRILL_PASSED);
    assertThat(fixture.catalog.refresh().controls().drill().finished()).isTrue();
    assertThat(directory.resolve("restores/jobs/" + id + "/plan")).doesNotExist();
  }
}
