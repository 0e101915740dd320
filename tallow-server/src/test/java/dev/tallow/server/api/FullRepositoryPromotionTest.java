package dev.tallow.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.branch.OverflowPromotions;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.primary.LostTermCheck;
import dev.tallow.remote.standby.Predecessors;
import dev.tallow.rpc.api.ApiRequest;
import dev.tallow.rpc.api.Promotion;
import dev.tallow.server.recovery.PauseDetector;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The request for a promotion while the repository's quota is exhausted. */
class FullRepositoryPromotionTest {
  private static final InstantSource CLOCK = InstantSource.system();
  private final long startNanos = System.nanoTime();
  private Repository repository;
  private TenantCatalog catalog;
  private Storage storage;
  private Storage overflow;
  private boolean isFull;

  @BeforeEach
  void createStandby(@TempDir Path directory) throws IOException {
    ObjectStore files = new FileObjectStore(directory.resolve("repository"));
    storage =
        Storages.open(
            Reflection.newProxy(
                ObjectStore.class,
                (proxy, method, arguments) -> {
                  if (isFull && method.getName().startsWith("create")) {
                    throw new IOException("The DiskSpace quota of /tallow is exceeded");
                  }
                  try {
                    return method.invoke(files, arguments);
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                }));
    overflow = Storages.open(new FileObjectStore(directory.resolve("overflow")));
    repository = new Repository(storage, CLOCK);
    catalog = repository.open(new TenantId("acme", 1));
    catalog.appendSegments(List.of(Segment.ofIdle(0, 100)), 0);
    catalog.updateStandby(
        standby ->
            standby
                .withPhase(StandbyState.Phase.BASELINING)
                .withPhase(StandbyState.Phase.FOLLOWING)
                .withProgress(100, 100, StandbyState.Replica.NONE));
  }

  @Test
  void fullRepositoryAcceptsTheRequestOfATenantWithoutASwitchover() throws Exception {
    isFull = true;

    assertRequestIsAccepted();
  }

  @Test
  void repositoryWithSpaceAcceptsTheRequestOfASwitchedTenant() throws Exception {
    storePrimaryRecord();

    assertRequestIsAccepted();
  }

  @Test
  void fullRepositoryAcceptsTheRequestOfASwitchedTenant() throws Exception {
    storePrimaryRecord();
    isFull = true;

    assertRequestIsAccepted();
  }

  /** A tenant has a stored record from its first switchover on. */
  private void storePrimaryRecord() throws IOException {
    catalog.updateControls(
        controls -> controls.withPrimary(controls.getPrimary().advanceRevision()));
  }

  private void assertRequestIsAccepted() throws Exception {
    Constructor<?> constructor = ApiRequest.class.getDeclaredConstructors()[0];
    constructor.setAccessible(true);
    // A detector with a constant clock sees no pause, however loaded the machine is.
    Constructor<PauseDetector> detector =
        PauseDetector.class.getDeclaredConstructor(LongSupplier.class);
    detector.setAccessible(true);
    LongSupplier nanoTime = () -> startNanos;
    var routes =
        new StandbyRoutes(
            repository,
            CLOCK,
            null,
            new OverflowPromotions(repository, overflow),
            new LostTermCheck(
                repository,
                opened -> {
                  throw new IOException("no site answers");
                }),
            new Predecessors(repository, storage),
            detector.newInstance(nanoTime));
    var request = (ApiRequest) constructor.newInstance(Map.of("tenant", "acme"), new byte[0], null);

    assertThat(routes.listRoutes().get(0).handler().handle(request)).isInstanceOf(Promotion.class);
  }
}
