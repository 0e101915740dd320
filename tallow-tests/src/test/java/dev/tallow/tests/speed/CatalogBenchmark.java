package dev.tallow.tests.speed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import dev.tallow.core.catalog.Catalog;
import dev.tallow.core.catalog.Repository;
import dev.tallow.core.catalog.TenantCatalog;
import dev.tallow.core.config.Settings;
import dev.tallow.core.model.ObjectRef;
import dev.tallow.core.model.Segment;
import dev.tallow.core.model.TenantId;
import dev.tallow.core.store.Checksums;
import dev.tallow.core.store.Storage;
import dev.tallow.core.work.TaskRunner;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.store.RepositoryStore;
import dev.tallow.storage.config.SettingsFile;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.harness.CpuTimes;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** T12: durable catalog commits of one segment each, over 400 tenants, encrypted on HDFS. */
class CatalogBenchmark {
  private static final int TENANT_COUNT = 400;
  private static final int COMMITS_PER_PHASE = 25;

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(new ClusterSpec().withoutPlugin().withAgents(0).withServers(0));

  /** Makes {@link #COMMITS_PER_PHASE} durable writes for one tenant. */
  @FunctionalInterface
  private interface Writer {
    long write(TenantId tenant) throws IOException;
  }

  @Test
  void measureCommits() throws IOException {
    Storage storage = openStorage();
    Catalog catalog = new Repository(storage, InstantSource.system());
    Writer committer = tenant -> appendSegments(catalog.open(tenant));
    measure("cold commits", 64, committer);
    measure("commits", 64, committer);
    measure("commits", TENANT_COUNT, committer);
    measure("bare objects", TENANT_COUNT, tenant -> createObjects(storage, tenant));
    Catalog reopened = new Repository(openStorage(), InstantSource.system());
    assertThat(reopened.listTenants()).hasSize(TENANT_COUNT);
    for (TenantId tenant : reopened.listTenants()) {
      assertThat(reopened.open(tenant).refresh().logEnd()).isEqualTo(3 * COMMITS_PER_PHASE);
    }
  }

  private static void measure(String name, int threadCount, Writer writer) {
    try (TaskRunner tasks = new TaskRunner()) {
      ExecutorService executor = tasks.newExecutor("committer", threadCount);
      double cpuBefore = CpuTimes.getOwnSeconds();
      long start = System.nanoTime();
      IntStream.range(0, TENANT_COUNT)
          .mapToObj(index -> executor.submit(() -> writer.write(new TenantId("tenant" + index, 1))))
          .toList()
          .forEach(Futures::getUnchecked);
      int writeCount = TENANT_COUNT * COMMITS_PER_PHASE;
      System.out.printf(
          "BENCHMARK %s, %d threads: %.0f/s, %.2f CPU ms each%n",
          name,
          threadCount,
          writeCount * 1e9 / (System.nanoTime() - start),
          1e3 * (CpuTimes.getOwnSeconds() - cpuBefore) / writeCount);
    }
  }

  private static Storage openStorage() throws IOException {
    DevCluster cluster = FIXTURE.getCluster();
    Settings settings = new SettingsFile(cluster.getConfigFile(), Map.of()).get();
    return RepositoryStore.open(settings, cluster.loadConfiguration(Site.REMOTE)).storage();
  }

  /** The upper bound: a commit creates one object. */
  private static long createObjects(Storage storage, TenantId tenant) throws IOException {
    for (int index = 0; index < COMMITS_PER_PHASE; index++) {
      storage.objects().create("bare/" + tenant + "/" + index, new byte[200]);
    }
    return COMMITS_PER_PHASE;
  }

  private static long appendSegments(TenantCatalog tenant) throws IOException {
    long logEnd = tenant.getState().logEnd();
    byte[] content = {1};
    // Only the commits are measured, so the segments name parts that are not stored.
    ObjectRef stored =
        tenant.storePart(new ObjectRef("", 1, Checksums.compute(content), 1), content);
    for (int index = 0; index < COMMITS_PER_PHASE; index++) {
      List<ObjectRef> parts = List.of(new ObjectRef(stored.name() + index, 1, 0, 1));
      logEnd =
          tenant.appendSegments(
              List.of(new Segment(logEnd, logEnd + 1, parts, List.of(), null)), 0);
    }
    return logEnd;
  }
}
