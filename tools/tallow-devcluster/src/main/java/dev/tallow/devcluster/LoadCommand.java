package dev.tallow.devcluster;

import dev.tallow.common.config.Units;
import dev.tallow.workload.traffic.Mutations;
import dev.tallow.workload.traffic.TrafficPlan;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

/** {@code tallow dev load}. */
@Command(
    name = "load",
    description =
        "Write uneven multi-tenant traffic through the stock HBase client (default: 20 tenants, 1MB/s).")
final class LoadCommand implements Callable<Integer> {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

  private record Summary(List<String> tenants, String table, long walBytes, double seconds) {}

  @ParentCommand DevCommand parent;
  @Mixin DirectoryOption directory;
  @Mixin TrafficOptions traffic;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "How long to write (default 60s).")
  @Nullable String durationText;

  @Override
  public Integer call() throws IOException, InterruptedException {
    TrafficPlan plan = traffic.buildPlan(20, 1_000_000, Mutations.PUTS);
    long tableBytes = traffic.getTableBytes(0);
    Duration duration =
        TrafficOptions.parseOption(
            "--duration", durationText, Units::parseDuration, Duration.ofMinutes(1));
    DevCluster cluster = directory.openCluster();
    if (cluster.listNodes().stream().noneMatch(ClusterStatus.NodeStatus::running)) {
      throw new IOException(
          "the cluster in %s is stopped; run 'tallow dev up --dir %s'"
              .formatted(directory.path, directory.path));
    }
    try (Connection source =
            ConnectionFactory.createConnection(cluster.loadConfiguration(Site.SOURCE));
        TrafficWorkload workload = new TrafficWorkload(source, plan)) {
      long startNanos = System.nanoTime();
      workload.preload(plan.tenants().get(0), tableBytes);
      workload.start();
      for (long remaining = duration.toMillis();
          remaining > 0;
          remaining -= PROGRESS_INTERVAL.toMillis()) {
        Thread.sleep(Math.min(remaining, PROGRESS_INTERVAL.toMillis()));
        System.err.println(
            Units.formatSize(workload.getWalBytes())
                + " written, "
                + Math.max(0, remaining - PROGRESS_INTERVAL.toMillis()) / 1000
                + " s left");
      }
      workload.stop();
      Summary summary =
          new Summary(
              plan.tenants(),
              plan.table(),
              workload.getWalBytes(),
              (System.nanoTime() - startNanos) / 1e9);
      parent.root.print(
          summary,
          "Wrote %s of cells in %.0f s to table '%s' of %s to %s"
              .formatted(
                  Units.formatSize(summary.walBytes()),
                  summary.seconds(),
                  plan.table(),
                  plan.tenants().get(0),
                  plan.tenants().get(plan.tenants().size() - 1)));
    }
    return 0;
  }
}
