package dev.tallow.tests.speed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SettingsFile;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.store.RepositoryStore;
import dev.tallow.remote.catalog.Catalog;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * T12: durable catalog commits over 400 tenants, encrypted on HDFS with one replica. Committer
 * processes divide the tenants, as servers do.
 */
class CatalogBenchmark {
  private static final int TENANT_COUNT = 400;
  private static final int COMMITS_PER_PHASE = 25;
  private static final int THREAD_COUNT = 64;
  private static final int PROCESS_COUNT = Integer.getInteger("benchmark.processes", 1);
  private static final String READY = "ready";

  /** The segments in each commit of each phase. Zero stands for a bare object. */
  private static final List<Integer> SEGMENT_COUNTS = List.of(1, 1, 1, 4, 0);

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withoutPlugin()
              .withAgents(0)
              .withServers(0)
              .withNodes(Site.REMOTE, Role.DATANODE, Integer.getInteger("benchmark.data-nodes", 1))
              .withSiteProperty(Site.REMOTE, "dfs.replication", "1"));

  @Test
  void measureCommits() throws Exception {
    List<Process> committers = new ArrayList<>();
    try {
      for (int index = 0; index < PROCESS_COUNT; index++) {
        committers.add(startCommitter(index));
      }
      waitUntilReady(committers);
      for (int segmentCount : SEGMENT_COUNTS) {
        measurePhase(committers, segmentCount);
      }
    } finally {
      for (Process committer : committers) {
        committer.destroyForcibly().waitFor();
      }
    }

    Catalog reopened = new Repository(openStorage(FIXTURE.getCluster()), InstantSource.system());
    int expectedLogEnd = COMMITS_PER_PHASE * SEGMENT_COUNTS.stream().reduce(0, Integer::sum);
    assertThat(reopened.listTenants()).hasSize(TENANT_COUNT);
    for (TenantId tenant : reopened.listTenants()) {
      assertThat(reopened.open(tenant).refresh().logEnd()).isEqualTo(expectedLogEnd);
    }
  }

  private static Process startCommitter(int index) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            "-Dbenchmark.processes=" + PROCESS_COUNT,
            "-cp",
            System.getProperty("java.class.path"),
            CatalogBenchmark.class.getName(),
            FIXTURE.getCluster().getDirectory().toString(),
            Integer.toString(index)));
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }

  private static void measurePhase(List<Process> committers, int segmentCount) throws IOException {
    long start = System.nanoTime();
    for (Process committer : committers) {
      committer.outputWriter().append(segmentCount + "\n").flush();
    }
    waitUntilReady(committers);
    System.out.printf(
        "BENCHMARK %s: %.0f/s%n",
        segmentCount == 0 ? "bare objects" : "commits of " + segmentCount + " segments",
        TENANT_COUNT * COMMITS_PER_PHASE * 1e9 / (System.nanoTime() - start));
  }

  private static void waitUntilReady(List<Process> committers) {
    for (Process committer : committers) {
      assertThat(committer.inputReader().lines().peek(System.out::println).anyMatch(READY::equals))
          .as("committer process %d finished its phase", committer.pid())
          .isTrue();
    }
  }

  /** One committer. Its arguments are the cluster's directory and its index; a line is a phase. */
  public static void main(String[] arguments) throws IOException {
    Storage storage = openStorage(DevCluster.open(Path.of(arguments[0])));
    Catalog catalog = new Repository(storage, InstantSource.system());
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    try (TaskRunner tasks = new TaskRunner()) {
      ExecutorService executor = tasks.newExecutor("committer", THREAD_COUNT);
      System.out.println(READY);
      for (String line; (line = input.readLine()) != null; ) {
        int segmentCount = Integer.parseInt(line);
        List<Callable<Long>> calls = new ArrayList<>();
        for (int index = Integer.parseInt(arguments[1]);
            index < TENANT_COUNT;
            index += PROCESS_COUNT) {
          TenantId tenant = new TenantId("tenant" + index, 1);
          calls.add(
              () ->
                  segmentCount == 0
                      ? createObjects(storage, tenant)
                      : appendSegments(catalog.open(tenant), segmentCount));
        }
        IoFutures.callAll(calls, executor);
        System.out.println(READY);
      }
    }
  }

  private static Storage openStorage(DevCluster cluster) throws IOException {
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

  private static long appendSegments(TenantCatalog tenant, int segmentCount) throws IOException {
    long logEnd = tenant.getState().logEnd();
    byte[] content = {1};
    // Only the commits are measured, so all segments name one part.
    ObjectRef stored =
        tenant.storePart(new ObjectRef("", 1, Checksums.compute(content), 1), content);
    for (int index = 0; index < COMMITS_PER_PHASE; index++) {
      List<Segment> segments = new ArrayList<>();
      for (long from = logEnd; from < logEnd + segmentCount; from++) {
        segments.add(new Segment(from, from + 1, List.of(stored), List.of(), null));
      }
      logEnd = tenant.appendSegments(segments, 0);
    }
    return logEnd;
  }
}
