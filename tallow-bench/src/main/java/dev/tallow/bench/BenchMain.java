package dev.tallow.bench;

import dev.tallow.bench.faults.FaultsCommand;
import dev.tallow.core.config.Units;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.CommonOptions;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.TemporaryCluster;
import dev.tallow.devcluster.TemporaryClusterOptions;
import dev.tallow.devcluster.client.TallowCli;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallow bench}. */
@Command(
    name = "tallow bench",
    description =
        "Measure a full beside live log, an outage and the catch-up on a temporary two-site cluster.")
public final class BenchMain implements Callable<Integer> {
  /**
   * The source, the repository's log and full, the standby and two restores each hold the table.
   */
  private static final int TABLE_COPY_COUNT = 6;

  @Mixin CommonOptions common;
  @Mixin BenchOptions options;
  @Mixin TemporaryClusterOptions clusterOptions;
  @Mixin AttachOptions attachOptions;

  @Option(
      names = "--csv",
      paramLabel = "FILE",
      description = "The time series (default bench-PROFILE.csv).")
  @Nullable Path csvFile;

  public static void main(String[] arguments) {
    List<String> remaining = new ArrayList<>(List.of(arguments));
    remaining.remove("bench");
    Object command = remaining.remove("faults") ? new FaultsCommand() : new BenchMain();
    System.exit(CommonOptions.executeCommand(command, remaining.toArray(String[]::new)));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ScenarioPlan plan = options.buildPlan();
    ClusterSpec spec = options.buildSpec(plan);

    Path csvPath =
        Objects.requireNonNullElse(
            csvFile, Path.of("bench-" + options.profile.name().toLowerCase(Locale.ROOT) + ".csv"));
    if (attachOptions.directory != null) {
      return printReport(
          plan, attachOptions.runScenario(attachOptions.directory, plan, csvPath), csvPath);
    }
    clusterOptions.requireFreeSpace(
        plan.tableBytes() * TABLE_COPY_COUNT, "pass a smaller --table-size or another --dir");
    System.err.println("Starting " + spec.listNodes().size() + " nodes");
    try (Writer csv = Files.newBufferedWriter(csvPath);
        TemporaryCluster sites = clusterOptions.startCluster(spec)) {
      DevCluster cluster = sites.getCluster();
      SystemUnderTest system =
          new TallowSystem(
              new TallowCli(cluster.getConfigFile()),
              cluster.loadConfiguration(Site.SOURCE),
              cluster.getSpoolUri(),
              options.getCapBytes(plan));
      Report report =
          sites.keepLogsOnFailure(
              () -> new Scenario(plan, new LocalTestbed(sites), system).runPhases(csv));
      if (!report.violations().isEmpty()) {
        sites.keepLogs();
      }
      return printReport(plan, report, csvPath);
    }
  }

  /** Prints the report, and returns the exit code. */
  private int printReport(ScenarioPlan plan, Report report, Path csvPath) throws IOException {
    common.print(
        report,
        "%n%d tenants, shapes %s, table of %s, link of %d Mbps, target %d s, seed %d%n%s%nTime series: %s"
            .formatted(
                plan.traffic().tenants().size(),
                plan.traffic().shapes(),
                Units.formatSize(plan.tableBytes()),
                plan.linkMbps(),
                plan.target().toSeconds(),
                plan.traffic().seed(),
                report.formatTable(),
                csvPath));
    return report.violations().isEmpty() ? 0 : 1;
  }
}
