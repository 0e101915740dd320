package dev.tallow.server.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.link.ReturnBudget;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.Term;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.hbase.FakeSites;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.wal.SourceFences;
import dev.tallow.remote.catalog.Fencing;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.failover.DrainCoordinator;
import dev.tallow.remote.primary.TermChanges;
import dev.tallow.rpc.LinkHandlers;
import dev.tallow.server.ServerContext;
import dev.tallow.server.standby.SiteClusters;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DirectFencesTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Closer resources = Closer.create();
  private volatile Instant now = Instant.now();
  private final InstantSource clock = () -> now;
  @TempDir private Path directory;

  private record SingleServer() implements Ownership {
    @Override
    public String getSelf() {
      return "server";
    }

    @Override
    public List<String> getMembers() {
      return List.of(getSelf());
    }
  }

  @AfterEach
  void stopServer() throws IOException {
    resources.close();
  }

  @ParameterizedTest
  @EnumSource(Site.class)
  void deposedSiteWithoutAgentsOrHBaseIsFencedUntilItHasItsRole(Site deposedSite) throws Exception {
    Storage storage = Storages.open(new FileObjectStore(directory.resolve("repository")));
    Repository repository = new Repository(storage, clock);
    TenantCatalog catalog = repository.open(new TenantId("acme", 1));
    catalog.appendSegments(List.of(Segment.ofIdle(0, 100)), 0);
    catalog.commit(
        update ->
            TermChanges.forceTerm(update, 0, 1, deposedSite.getOther(), Term.Cause.PROMOTION));

    SiteClusters clusters = startServer(storage, repository);
    // No agent polls in this period.
    now = now.plus(Duration.ofMinutes(1));

    await().atMost(TIMEOUT).until(() -> listFences(clusters, deposedSite), List.of("acme")::equals);
    assertThat(listFences(clusters, deposedSite.getOther())).isEmpty();

    catalog.updateControls(
        controls ->
            controls.updateFencing(
                fencing ->
                    fencing.updateDeposed(deposed -> deposed.withStage(Fencing.Stage.HAS_ROLE))));

    await().atMost(TIMEOUT).until(() -> listFences(clusters, deposedSite), List::isEmpty);
  }

  private static List<String> listFences(SiteClusters clusters, Site site) throws IOException {
    SourceFences fences = new SourceFences(clusters.getStandby(site).getSite().getConfiguration());
    return fences.listFences().stream().map(TenantId::name).toList();
  }

  private SiteClusters startServer(Storage storage, Repository repository) throws Exception {
    Settings settings = FakeSites.createSettings(directory.resolve("source"));
    Supplier<Settings> supplier = () -> settings;
    HBaseSite remote =
        FakeSites.createSite(
            directory.resolve("remote"),
            (proxy, method, arguments) -> {
              throw new IOException("HBase is down");
            });
    Constructor<SiteClusters> constructor =
        SiteClusters.class.getDeclaredConstructor(
            HBaseSite.class, Supplier.class, ReturnBudget.class);
    constructor.setAccessible(true);
    SiteClusters clusters = resources.register(constructor.newInstance(remote, supplier, null));
    TaskRunner tasks = resources.register(new TaskRunner());
    ServerContext context =
        new ServerContext(supplier, clock, new SingleServer(), tasks, remote, storage, repository);
    LinkHandlers handlers =
        Reflection.newProxy(LinkHandlers.class, (proxy, method, arguments) -> null);
    var drains = new DrainCoordinator(repository, repository::open, clock);
    DirectFences.start(
        context,
        clusters,
        drains,
        BranchService.start(
            context, repository, clusters.getStandby(Site.REMOTE), drains, handlers));
    return clusters;
  }
}
