package dev.tallow.bench.faults;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Units;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.CommonOptions;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.TemporaryCluster;
import dev.tallow.devcluster.TemporaryClusterOptions;
import dev.tallow.devcluster.TrafficOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.apache.hadoop.hbase.HConstants;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallow bench switchover}. */
@Command(
    name = "tallow bench switchover",
    description =
        "Measure how long switchovers and a promotion stop writes, and check that no write is lost.")
public final class SwitchoverBenchCommand implements Callable<Integer> {
  /** Both sites, their WALs, the repository's log and full, and a restore. */
  private static final int TABLE_COPY_COUNT = 7;

  @Mixin CommonOptions common;
  @Mixin TemporaryClusterOptions clusterOptions;

  @Option(names = "--regions", paramLabel = "N", description = "Default ${DEFAULT-VALUE}.")
  int regionCount = 48;

  @Option(names = "--table-size", paramLabel = "SIZE", description = "Default ${DEFAULT-VALUE}.")
  String tableSize = "100MB";

  @Option(
      names = "--round-trips",
      paramLabel = "N",
      description = "Pairs of switchovers (default ${DEFAULT-VALUE}).")
  int roundTripCount = 3;

  @Option(
      names = "--small-tenants",
      paramLabel = "N",
      description = "More tenants for the promotion, with one row each (default ${DEFAULT-VALUE}).")
  int smallTenantCount;

  @Option(
      names = "--promotion-delay",
      paramLabel = "T",
      description = "Time from the source's loss to the promotion (default ${DEFAULT-VALUE}).")
  String promotionDelay = "10s";

  @Option(
      names = "--faults",
      description = "Kill or pause a server, agent, master or RegionServer in each switchover.")
  boolean injectsFaults;

  @Option(names = "--seed", paramLabel = "N", description = "Default: random.")
  long seed = new SplittableRandom().nextLong(Long.MAX_VALUE);

  private record Result(
      long seed,
      List<Long> writeStopMillis,
      List<Long> totalMillis,
      long promotionMillis,
      Map<String, Long> counters,
      List<String> findings) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (regionCount < 2 || roundTripCount < 0 || smallTenantCount < 0) {
      throw new ConfigException(
          "--regions must be at least 2, and --round-trips and --small-tenants at least 0");
    }
    long tableBytes = TrafficOptions.parseOption("--table-size", tableSize, Units::parseSize, 0L);
    Duration delay =
        TrafficOptions.parseOption(
            "--promotion-delay", promotionDelay, Units::parseDuration, Duration.ZERO);
    clusterOptions.requireFreeSpace(
        tableBytes * TABLE_COPY_COUNT, "pass a smaller --table-size or another --dir");
    try (TemporaryCluster sites = clusterOptions.startCluster(buildSpec())) {
      Result result = sites.keepLogsOnFailure(() -> runCampaign(sites, tableBytes, delay));
      common.print(
          result,
          "Seed %d. All writes stopped for %s ms, some for %s ms, and the promotion took %d ms. %s%nFindings: %s"
              .formatted(
                  seed,
                  result.writeStopMillis(),
                  result.totalMillis(),
                  result.promotionMillis(),
                  result.counters(),
                  result.findings()));
      if (result.findings().isEmpty()) {
        return 0;
      }
      sites.keepLogs();
      return 1;
    }
  }

  private Result runCampaign(TemporaryCluster sites, long tableBytes, Duration delay)
      throws IOException, InterruptedException {
    CampaignLog log = new CampaignLog();
    SplittableRandom random = new SplittableRandom(seed);
    TwoSiteClients clients = new TwoSiteClients(sites::getConnection);
    log.print("loading the table; seed " + seed);
    clients.createTable(regionCount, tableBytes, random);
    List<String> smallTenants = clients.createSmallTenants(smallTenantCount);
    SwitchoverCampaign campaign = new SwitchoverCampaign(sites.getCluster(), clients, log, random);
    List<TwoSiteClients.Observation> observations =
        campaign.runRoundTrips(roundTripCount, injectsFaults);
    return new Result(
        seed,
        observations.stream().map(TwoSiteClients.Observation::stopMillis).toList(),
        observations.stream().map(TwoSiteClients.Observation::totalMillis).toList(),
        campaign.promoteWithoutSource(smallTenants, delay),
        log.getCounters(),
        log.listFindings());
  }

  private static ClusterSpec buildSpec() {
    ClusterSpec spec =
        new ClusterSpec()
            .withAgents(2)
            .withServers(2)
            .withLinkMbps(1_000)
            .withSetting("log.cap", "50GB")
            .withHeap(Role.REGIONSERVER, "3g");
    for (Site site : Site.values()) {
      spec.withNodes(site, Role.REGIONSERVER, 3)
          .withSiteProperty(site, HConstants.REGION_SERVER_HANDLER_COUNT, "60")
          // A region's close and opening mostly wait for HDFS. The manual recommends these values.
          .withSiteProperty(site, "hbase.regionserver.executor.closeregion.threads", "16")
          .withSiteProperty(site, "hbase.regionserver.executor.openregion.threads", "16");
    }
    return spec;
  }
}
