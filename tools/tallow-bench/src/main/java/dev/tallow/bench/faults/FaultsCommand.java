package dev.tallow.bench.faults;

import com.google.common.collect.Sets;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Units;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.CommonOptions;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.TemporaryCluster;
import dev.tallow.devcluster.TemporaryClusterOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.apache.hadoop.hbase.HConstants;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallow bench faults}. */
@Command(
    name = "tallow bench faults",
    description =
        "Inject overlapping faults into a temporary two-site cluster under load, and check every backup.")
public final class FaultsCommand implements Callable<Integer> {
  /** The kinds that need no control over a host's processes or over the link emulator. */
  private static final Set<FaultKind> ATTACHED_KINDS =
      Sets.union(
          EnumSet.range(FaultKind.REGION_MOVE, FaultKind.WAL_ROLL),
          EnumSet.range(FaultKind.SPOOL_FULL, FaultKind.CATALOG_BIT_FLIP));

  @Mixin CommonOptions common;
  @Mixin TemporaryClusterOptions clusterOptions;

  @Option(
      names = "--seed",
      description = "Seed of the workloads and faults (default ${DEFAULT-VALUE}).")
  long seed = 1;

  @Option(
      names = "--faults",
      paramLabel = "N",
      description = "Start no round after N faults (default ${DEFAULT-VALUE}).")
  int faultCount = 1000;

  @Option(
      names = "--duration",
      paramLabel = "T",
      description = "Start no round after this time, such as 20m.")
  @Nullable String duration;

  @Option(
      names = "--round",
      paramLabel = "T",
      description = "Time between two recoveries (default ${DEFAULT-VALUE}).")
  String roundDuration = "2m";

  @Option(
      names = "--exclude",
      paramLabel = "KIND",
      split = ",",
      description = "Leave out: ${COMPLETION-CANDIDATES}.")
  List<FaultKind> excludedKinds = new ArrayList<>();

  @Option(
      names = "--wait-on-failure",
      description = "After a finding, keep the cluster running until Ctrl-C.")
  boolean waitOnFailure;

  @Option(
      names = "--drain-timeout",
      paramLabel = "T",
      description = "Time for the restores that remain at the end (default ${DEFAULT-VALUE}).")
  String drainTimeout = "30m";

  @Option(
      names = "--attach",
      paramLabel = "D",
      description =
          "Use the running dev cluster of this directory, and leave process and link faults to you.")
  @Nullable Path attachDirectory;

  @Option(
      names = "--clock-uncertainty",
      paramLabel = "T",
      description =
          "With --attach: the largest clock difference between hosts (default ${DEFAULT-VALUE}).")
  String clockUncertainty = "100ms";

  /** What {@code --json} prints. */
  record Result(
      long seed,
      long seconds,
      int faultCount,
      Map<String, Long> faults,
      Map<String, Long> checks,
      List<String> findings) {
    String formatText() {
      return "%d faults in %d s, seed %d%n%s%nChecks%n%s%n%d findings%n%s"
          .formatted(
              faultCount,
              seconds,
              seed,
              formatCounts(faults),
              formatCounts(checks),
              findings.size(),
              String.join("\n", findings));
    }

    private static String formatCounts(Map<String, Long> counts) {
      return counts.entrySet().stream()
          .map(entry -> "%10d  %s%n".formatted(entry.getValue(), entry.getKey()))
          .collect(Collectors.joining());
    }
  }

  boolean ownsCluster() {
    return attachDirectory == null;
  }

  Set<FaultKind> getKinds() {
    Set<FaultKind> kinds =
        ownsCluster() ? EnumSet.allOf(FaultKind.class) : EnumSet.copyOf(ATTACHED_KINDS);
    excludedKinds.forEach(kinds::remove);
    return kinds;
  }

  Duration getRoundDuration() {
    return parseDuration("--round", roundDuration);
  }

  Duration getDrainTimeout() {
    return parseDuration("--drain-timeout", drainTimeout);
  }

  boolean isDone(int injectedCount, Duration elapsed) {
    return injectedCount >= faultCount
        || (duration != null && elapsed.compareTo(parseDuration("--duration", duration)) >= 0);
  }

  private static Duration parseDuration(String option, String text) {
    try {
      return Units.parseDuration(text);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(option + " is '" + text + "': " + e.getMessage());
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (getRoundDuration().isZero() || getDrainTimeout().isZero() || isDone(0, Duration.ZERO)) {
      throw new ConfigException(
          "--faults, --duration, --round and --drain-timeout must be positive");
    }
    CampaignLog log = new CampaignLog();
    if (attachDirectory != null) {
      Duration uncertainty = parseDuration("--clock-uncertainty", clockUncertainty);
      try (Rig rig = Rig.start(DevCluster.open(attachDirectory), uncertainty, seed, log)) {
        return runCampaign(rig) ? 0 : 1;
      }
    }
    ClusterSpec spec = buildSpec();
    log.print("starting " + spec.listNodes().size() + " nodes");
    try (TemporaryCluster sites = clusterOptions.startCluster(spec);
        Rig rig =
            sites.keepLogsOnFailure(
                () -> Rig.start(sites.getCluster(), Duration.ZERO, seed, log))) {
      if (runCampaign(rig)) {
        return 0;
      }
      sites.keepLogs();
      if (waitOnFailure) {
        log.print("the cluster in " + sites.getCluster().getDirectory() + " runs until Ctrl-C");
        Thread.currentThread().join();
      }
      return 1;
    }
  }

  /** Prints the result, and returns whether it has no finding. */
  private boolean runCampaign(Rig rig) throws IOException, InterruptedException {
    CampaignLog log = rig.log();
    long startNanos = System.nanoTime();
    try {
      new Campaign(rig, this).run();
    } catch (IOException | UncheckedIOException e) {
      log.addFinding("the campaign ended early: " + e.getMessage());
    }
    Result result =
        new Result(
            seed,
            Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
            log.listFaults().size(),
            log.countFaults(),
            log.getCounters(),
            log.listFindings());
    common.print(result, result.formatText());
    return result.findings().isEmpty();
  }

  private static ClusterSpec buildSpec() {
    ClusterSpec spec =
        new ClusterSpec()
            .withAgents(2)
            .withServers(2)
            .withLinkMbps(100)
            .withSetting("log.cap", "100MB")
            .withSetting("log.job-threshold", "256KiB")
            .withSetting("policy.target", "60s")
            .withSetting("policy.incremental-interval", "25s")
            .withSetting("policy.full-interval", "4m")
            .withSetting("full.chunk-size", "1MiB")
            .withSetting("full.snapshot-pause", "5s");
    for (Site site : Site.values()) {
      spec.withNodes(site, Role.DATANODE, 3)
          .withNodes(site, Role.MASTER, 2)
          .withNodes(site, Role.REGIONSERVER, 3)
          // DataNodes reserve a block for each open replica, and six of them share one disk.
          .withSiteProperty(site, "dfs.blocksize", "8388608")
          .withSiteProperty(site, "hbase.master.store.region.flush.size", "8388608")
          // Namespace calls hold master handlers until hbase:namespace is online again, and regions
          // need a free handler to report that they are.
          .withSiteProperty(site, HConstants.REGION_SERVER_HANDLER_COUNT, "60");
    }
    return spec;
  }
}
