package dev.tallow.bench;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallow.common.store.IoFutures;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.workload.Cut;
import dev.tallow.workload.Zipf;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.RegionMetrics;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.Size;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.RegionInfo;

/** Measures what {@code tallow plan} estimates, on a cluster whose agents have never run. */
final class PlanCheck {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofHours(3);
  private static final double MEGABYTE = 1e6;

  private final ScenarioPlan scenario;
  private final Testbed testbed;
  private final DevCluster cluster;
  private final TrafficWorkload traffic;
  private final TallowCli cli;
  private final Recorder recorder;
  private final List<Figure> figures = new ArrayList<>();
  private long peakRepositoryBytes;
  private long peakRepositoryFileCount;

  /** An estimate and its measurement. */
  record Figure(String name, double estimated, double measured) {
    static final String HEADER = "figure                          estimated  measured  error";

    String formatRow() {
      return String.format(
          Locale.ROOT,
          "%n%-31s%10.1f%10.1f%+6.0f%%",
          name,
          estimated,
          measured,
          100 * (estimated / measured - 1));
    }
  }

  PlanCheck(ScenarioPlan scenario, Testbed testbed, TrafficWorkload traffic) throws IOException {
    this.scenario = scenario;
    this.testbed = testbed;
    this.cluster = testbed.cluster();
    this.traffic = traffic;
    this.cli = new TallowCli(cluster.getConfigFile());
    SystemUnderTest system = new TallowSystem(cluster, cluster.getCapBytes());
    this.recorder = new Recorder(scenario, testbed, system, traffic, Writer.nullWriter());
  }

  List<Figure> compareFigures() throws IOException, InterruptedException {
    testbed.setLinkMbps(scenario.linkMbps());
    double[] shares = Zipf.computeShares(traffic.getTenants().size());
    for (int index = 0; index < shares.length; index++) {
      traffic.preload(
          traffic.getTenants().get(index), Math.round(shares[index] * scenario.tableBytes()));
    }
    flushTables(Site.SOURCE);
    traffic.start();

    JsonNode plan = runPlan();
    measureEnrolment(plan);
    long retentionEnd = System.currentTimeMillis() + 2 * scenario.fullWindow().toMillis();
    recorder.recordPeriod(Phase.STEADY, "log alone", scenario.steadyDuration(), sample -> false);
    measureOutage(plan);
    measureCatchUp(plan);
    measureRemoteSpace(Duration.ofMillis(retentionEnd - System.currentTimeMillis()));
    return figures;
  }

  private JsonNode runPlan() throws IOException, InterruptedException {
    return cli.runJson("plan", "--sample=15s", "--outage=" + scenario.outage().toSeconds() + "s");
  }

  private void measureEnrolment(JsonNode plan) throws IOException, InterruptedException {
    cluster.startStoppedNodes();
    long startTime = System.currentTimeMillis();
    Future<Double> forecast = readForecast(startTime, plan.path("first_protection_seconds"));
    recorder.waitUntilCurrent();

    double seconds =
        findSeconds(
            startTime,
            sample -> sample.progress().stream().allMatch(tenant -> tenant.recoveryPoint() > 0));
    addCount("first protection, s", plan.path("first_protection_seconds"), seconds);
    figures.add(new Figure("  by status, s", IoFutures.getResult(forecast), seconds));
  }

  private void measureOutage(JsonNode plan) throws IOException, InterruptedException {
    testbed.setLinkUp(false);
    recorder.recordPeriod(Phase.OUTAGE, "outage", scenario.outage(), sample -> false);
    ContentSummary spool = summarizeDirectory(Site.SOURCE, new Path(cluster.getSpoolUri()));
    addSize("backlog", plan.path("backlog_bytes"), spool.getLength());
    addCount("spool files", plan.path("spool_file_count"), (double) spool.getFileCount());
  }

  private void measureCatchUp(JsonNode plan) throws IOException, InterruptedException {
    long lagMillis = Report.getCaughtUpMillis(recorder.getSamples(), Sample::getWorstLagMillis);
    testbed.setLinkUp(true);
    long startTime = System.currentTimeMillis();
    Future<Double> forecast = readForecast(startTime, plan.path("catch_up_seconds"));
    Predicate<Sample> isCaughtUp = sample -> sample.getWorstLagMillis() <= lagMillis;
    recorder.recordPeriod(Phase.CATCH_UP, "catch-up", CATCH_UP_TIMEOUT, isCaughtUp::test);

    addCount("catch-up, s", plan.path("catch_up_seconds"), findSeconds(startTime, isCaughtUp));
    long targetMillis = Math.max(lagMillis, scenario.target().toMillis());
    figures.add(
        new Figure(
            "back in target by status, s",
            IoFutures.getResult(forecast),
            findSeconds(startTime, sample -> sample.getWorstAgeMillis() <= targetMillis)));
  }

  /** A plan takes tables at their present size, so these figures come from a second one. */
  private void measureRemoteSpace(Duration duration) throws IOException, InterruptedException {
    recorder.recordPeriod(
        Phase.FULL,
        "retention",
        duration,
        sample -> {
          ContentSummary repository =
              summarizeDirectory(Site.REMOTE, new Path(cluster.getRepositoryUri()));
          peakRepositoryBytes = Math.max(peakRepositoryBytes, repository.getLength());
          peakRepositoryFileCount = Math.max(peakRepositoryFileCount, repository.getFileCount());
          return false;
        });
    JsonNode plan = runPlan();
    traffic.stop();
    addSize("repository", plan.path("repository_bytes"), peakRepositoryBytes);
    addCount(
        "repository files", plan.path("repository_file_count"), (double) peakRepositoryFileCount);

    long cut = System.currentTimeMillis();
    recorder.waitUntilCurrent();
    flushTables(Site.REMOTE);
    addSize("standby", plan.path("standby_bytes"), measureStoreBytes(traffic.getTenants()));
    String namespace = cli.restoreTime(scenario.getLargeTenant(), cut);
    traffic
        .check(scenario.getLargeTenant(), testbed.remote(), namespace, Cut.at(cut))
        .requireValid();
    addSize("largest drill", plan.path("drill_bytes"), measureStoreBytes(List.of(namespace)));
  }

  /**
   * Reads the status after a third of {@code plannedSeconds}, and returns when it expects the last
   * tenant in its target, in seconds since {@code startTime}.
   */
  private Future<Double> readForecast(long startTime, JsonNode plannedSeconds) {
    return IoFutures.call(
        () -> {
          JsonNode status = cli.runJson("status");
          return (TallowCli.parseTime(status, "time") - startTime) / 1e3
              + status
                  .path("tenants")
                  .valueStream()
                  .mapToLong(tenant -> tenant.path("in_target_seconds").asLong())
                  .max()
                  .orElse(0);
        },
        CompletableFuture.delayedExecutor(plannedSeconds.asLong() / 3, TimeUnit.SECONDS));
  }

  private double findSeconds(long startTime, Predicate<Sample> condition) {
    return recorder.getSamples().stream()
        .filter(sample -> sample.time() > startTime && condition.test(sample))
        .mapToDouble(sample -> (sample.time() - startTime) / 1e3)
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private void addCount(String name, JsonNode estimated, double measured) {
    figures.add(new Figure(name, estimated.asDouble(), measured));
  }

  private void addSize(String name, JsonNode estimatedBytes, long measuredBytes) {
    figures.add(
        new Figure(name + ", MB", estimatedBytes.asDouble() / MEGABYTE, measuredBytes / MEGABYTE));
  }

  private ContentSummary summarizeDirectory(Site site, Path directory) throws IOException {
    return directory
        .getFileSystem(testbed.getConnection(site).getConfiguration())
        .getContentSummary(directory);
  }

  /** Asks HBase, because a restored table's directory holds only links to its files. */
  private long measureStoreBytes(List<String> namespaces) throws IOException {
    double byteCount = 0;
    try (Admin admin = testbed.remote().getAdmin()) {
      for (ServerName server : admin.getRegionServers()) {
        for (RegionMetrics region : admin.getRegionMetrics(server)) {
          if (namespaces.contains(
              RegionInfo.getTable(region.getRegionName()).getNamespaceAsString())) {
            byteCount += region.getStoreFileSize().get(Size.Unit.BYTE);
          }
        }
      }
    }
    return Math.round(byteCount);
  }

  private void flushTables(Site site) throws IOException {
    try (Admin admin = testbed.getConnection(site).getAdmin()) {
      for (String tenant : traffic.getTenants()) {
        admin.flush(TableName.valueOf(tenant, scenario.traffic().table()));
      }
    }
  }
}
