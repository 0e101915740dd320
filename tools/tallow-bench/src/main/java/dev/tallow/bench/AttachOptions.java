package dev.tallow.bench;

import dev.tallow.common.config.Units;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.TrafficOptions;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Runs the scenario on a cluster that {@code tallow dev up} started, on one host or many. */
final class AttachOptions {
  @Option(
      names = "--attach",
      paramLabel = "D",
      description =
          "Use the running dev cluster of this directory. In a real-time profile, fulls repeat for --full-window.")
  @Nullable Path directory;

  @Option(
      names = "--clock-uncertainty",
      paramLabel = "TIME",
      description = "With --attach: the largest clock difference between hosts (default 100ms).")
  @Nullable String clockUncertainty;

  Report runScenario(Path clusterDirectory, ScenarioPlan plan, Path csvPath)
      throws IOException, InterruptedException {
    Duration uncertainty =
        TrafficOptions.parseOption(
            "--clock-uncertainty", clockUncertainty, Units::parseDuration, Duration.ofMillis(100));
    DevCluster cluster = DevCluster.open(clusterDirectory);
    SystemUnderTest system = new TallowSystem(cluster, cluster.getCapBytes());
    try (Writer csv = Files.newBufferedWriter(csvPath);
        Connection source =
            ConnectionFactory.createConnection(cluster.loadConfiguration(Site.SOURCE));
        Connection remote =
            ConnectionFactory.createConnection(cluster.loadConfiguration(Site.REMOTE))) {
      return new Scenario(plan, new Testbed(cluster, source, remote, uncertainty), system)
          .runPhases(csv);
    }
  }
}
