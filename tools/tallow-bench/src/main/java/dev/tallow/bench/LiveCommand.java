package dev.tallow.bench;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Units;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.CommonOptions;
import dev.tallow.devcluster.TemporaryCluster;
import dev.tallow.devcluster.TemporaryClusterOptions;
import dev.tallow.devcluster.TrafficOptions;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallow bench live}. */
@Command(
    name = "tallow bench live",
    description =
        "Measure the worst tenant's age beside a full, and the CPU time, NameNode calls and link bytes of the log, with default settings.")
final class LiveCommand implements Callable<Integer> {
  /** The source, the repository and the standby each hold the log. */
  private static final int LOG_COPY_COUNT = 3;

  @Mixin CommonOptions common;
  @Mixin BenchOptions options;
  @Mixin TemporaryClusterOptions clusterOptions;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      description = "Duration of the traffic before the cost is measured (default 1m).")
  @Nullable String warmUp;

  @Option(
      names = "--control-calls",
      paramLabel = "N",
      description =
          "NameNode calls/s without Tallow, from an earlier run with the same options. Skips that measurement.")
  @Nullable Double controlCallsPerSecond;

  @Option(
      names = "--csv",
      paramLabel = "FILE",
      description = "The time series (default ${DEFAULT-VALUE}).")
  Path csvFile = Path.of("bench-live.csv");

  private record Result(
      @JsonUnwrapped LiveReport report, List<String> violations, String summary) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (options.outage != null || options.faultTimeout != null || options.shapeDuration != null) {
      throw new ConfigException(
          "'tallow bench live' has no --outage, --peak-faults or --each-shape; use 'tallow bench PROFILE'");
    }
    ScenarioPlan plan = options.buildPlan(false);
    Duration warmUpDuration =
        TrafficOptions.parseOption(
            "--warm-up", warmUp, Units::parseDuration, Duration.ofMinutes(1));
    ClusterSpec spec = buildSpec(plan);
    Duration trafficDuration = warmUpDuration.plus(plan.steadyDuration()).plus(plan.fullWindow());
    long walBytes = plan.traffic().walBytesPerSecond() * trafficDuration.toSeconds();
    clusterOptions.requireFreeSpace(
        plan.tableBytes() * BenchMain.TABLE_COPY_COUNT + walBytes * LOG_COPY_COUNT,
        "pass a smaller --table-size or --rate, or another --dir");
    try (Writer csv = Files.newBufferedWriter(csvFile)) {
      double controlCalls =
          controlCallsPerSecond != null
              ? controlCallsPerSecond
              : measureControlCalls(plan, warmUpDuration);
      LiveReport report = measureSystem(spec, plan, warmUpDuration, controlCalls, csv);
      List<String> violations = report.listViolations();
      common.print(new Result(report, violations, report.formatSummary()), report.formatText());
      return violations.isEmpty() ? 0 : 1;
    }
  }

  ClusterSpec buildSpec(ScenarioPlan plan) {
    return options.applyOverrides(
        BenchOptions.configureForPeakLoad(options.buildProfileSpec(plan)));
  }

  private double measureControlCalls(ScenarioPlan plan, Duration warmUpDuration)
      throws IOException, InterruptedException {
    System.err.println("Measuring the same traffic without Tallow");
    try (TemporaryCluster sites = clusterOptions.startCluster(buildSpec(plan).withoutTallow())) {
      LoadCost cost =
          sites.keepLogsOnFailure(
              new LiveScenario(plan, warmUpDuration, Testbed.of(sites))::measureControl);
      System.err.printf(
          "Without Tallow (--control-calls %d): %s%n", Math.round(cost.sumNameNodeCalls()), cost);
      return cost.sumNameNodeCalls();
    }
  }

  private LiveReport measureSystem(
      ClusterSpec spec, ScenarioPlan plan, Duration warmUpDuration, double controlCalls, Writer csv)
      throws IOException, InterruptedException {
    System.err.println(
        "Starting " + spec.listNodes().size() + " nodes; seed " + plan.traffic().seed());
    try (TemporaryCluster sites = clusterOptions.startCluster(spec);
        SystemUnderTest system = options.createSystem(plan, sites)) {
      LiveScenario scenario = new LiveScenario(plan, warmUpDuration, Testbed.of(sites));
      LiveReport report =
          sites.keepLogsOnFailure(() -> scenario.measureSystem(system, controlCalls, csv));
      if (!report.listViolations().isEmpty()) {
        sites.keepLogs();
      }
      return report;
    }
  }
}
