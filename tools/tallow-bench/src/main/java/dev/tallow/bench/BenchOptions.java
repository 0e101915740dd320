package dev.tallow.bench;

import dev.tallow.common.config.CaptureSettings;
import dev.tallow.common.config.CatalogSettings;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Setting;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.config.Units;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.TemporaryCluster;
import dev.tallow.devcluster.TrafficOptions;
import dev.tallow.workload.traffic.Mutations;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A profile and the options that override it. */
final class BenchOptions {
  private static final long MIN_CAP_BYTES = 10_000_000_000L;

  /** The stock values of the timeouts and retries that the dev cluster shortens. */
  private static final Map<String, String> STOCK_TIMEOUTS =
      Map.ofEntries(
          Map.entry("zookeeper.session.timeout", "90000"),
          Map.entry("hbase.lease.recovery.first.pause", "4000"),
          Map.entry("hbase.lease.recovery.pause", "1000"),
          Map.entry("hbase.lease.recovery.dfs.timeout", "64000"),
          Map.entry("hbase.regionserver.msginterval", "3000"),
          Map.entry("hbase.client.pause", "100"),
          Map.entry("hbase.client.retries.number", "15"),
          Map.entry("dfs.heartbeat.interval", "3"),
          Map.entry("dfs.client.block.write.locateFollowingBlock.initial.delay.ms", "400"),
          Map.entry("dfs.client.block.write.locateFollowingBlock.retries", "5"));

  /** Lets a few RegionServers and DataNodes take the writes of a large cluster. */
  private static final Map<String, String> CAPACITY_PROPERTIES =
      Map.of(
          "hbase.regionserver.handler.count", "30",
          "hbase.hstore.blockingStoreFiles", "64",
          "hbase.hstore.compaction.min", "8",
          "hbase.regionserver.region.split.policy",
              "org.apache.hadoop.hbase.regionserver.ConstantSizeRegionSplitPolicy",
          "hbase.master.cleaner.interval", "30000",
          "hbase.regionserver.hlog.blocksize", "268435456",
          "dfs.blocksize", "33554432",
          "dfs.namenode.handler.count", "32");

  @Parameters(
      paramLabel = "PROFILE",
      description = "ci, scaled, compressed, tamsin, reference or tenfold.")
  Profile profile;

  @Mixin TrafficOptions traffic;

  @Option(
      names = "--link-mbps",
      paramLabel = "M",
      description = "Rate of the link. The default --rate is 83%% of it.")
  @Nullable String linkMbps;

  @Option(names = "--target", paramLabel = "TIME", description = "Recovery-point target.")
  @Nullable String target;

  @Option(
      names = "--steady",
      paramLabel = "TIME",
      description = "Duration of the phase with log alone.")
  @Nullable String steadyDuration;

  @Option(
      names = "--full-window",
      paramLabel = "TIME",
      description = "Longest wait for the full before the outage.")
  @Nullable String fullWindow;

  @Option(
      names = "--peak-faults",
      paramLabel = "TIME",
      description =
          "Repeat the full, and after --full-window inject a burst, and pauses and kills of each role, with stock timeouts. TIME is the longest wait for the recovery from each.")
  @Nullable String faultTimeout;

  @Option(
      names = "--faults",
      paramLabel = "FAULT",
      split = ",",
      description =
          "The faults of --peak-faults: ${COMPLETION-CANDIDATES}. Default: all but namenode-paused, which needs --namenode-ha.")
  @Nullable List<PeakFault> selectedFaults;

  @Option(names = "--outage", paramLabel = "TIME", description = "Duration of the outage.")
  @Nullable String outage;

  @Option(
      names = "--restores",
      paramLabel = "N",
      description = "Sampled points to restore and check (default 8).")
  @Nullable String restoreCount;

  @Option(names = "--region-servers", paramLabel = "N", description = "RegionServers at each site.")
  @Nullable Integer regionServerCount;

  @Option(names = "--agents", paramLabel = "N", description = "Tallow agents.")
  @Nullable Integer agentCount;

  @Option(names = "--servers", paramLabel = "N", description = "Tallow servers.")
  @Nullable Integer serverCount;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A key of tallow.yaml.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--peer",
      paramLabel = "PEER",
      description =
          "Measure stock HBase instead of Tallow: replication (default, serial or tuned), or copied snapshots and WALs (snapshot).")
  @Nullable Peer peer;

  @Option(
      names = {"--hbase-set", "--peer-set"},
      paramLabel = "KEY=VALUE",
      description = "An HBase or HDFS property of both sites.")
  Map<String, String> siteProperties = new LinkedHashMap<>();

  @Option(
      names = "--each-shape",
      paramLabel = "TIME",
      description = "Afterward, write each shape alone for this long and report its link bytes.")
  @Nullable String shapeDuration;

  Duration getShapeDuration() {
    if (shapeDuration != null && peer == Peer.SNAPSHOT) {
      throw new ConfigException(
          "--each-shape checks standbys, and --peer snapshot keeps none; pass --shapes instead");
    }
    return TrafficOptions.parseOption(
        "--each-shape", shapeDuration, Units::parseDuration, Duration.ZERO);
  }

  ScenarioPlan buildPlan(boolean isAttached) {
    Duration faults =
        TrafficOptions.parseOption(
            "--peak-faults", faultTimeout, Units::parseDuration, Duration.ZERO);
    int mbps =
        TrafficOptions.parseOption("--link-mbps", linkMbps, Units::parseCount, profile.linkMbps);
    return new ScenarioPlan(
        traffic.buildPlan(
            profile.tenantCount,
            mbps * 1_000_000L / Byte.SIZE * 5 / 6,
            peer == Peer.SNAPSHOT ? Mutations.PUTS : Mutations.ALL),
        traffic.getTableBytes(profile.tableBytes),
        mbps,
        TrafficOptions.parseOption("--target", target, Units::parseDuration, profile.target),
        TrafficOptions.parseOption(
            "--steady", steadyDuration, Units::parseDuration, profile.steadyDuration),
        TrafficOptions.parseOption(
            "--full-window", fullWindow, Units::parseDuration, profile.fullWindow),
        (isAttached && profile.isRealTime()) || !faults.isZero(),
        faults,
        listFaults(),
        TrafficOptions.parseOption("--outage", outage, Units::parseDuration, profile.outage),
        TrafficOptions.parseOption("--restores", restoreCount, Units::parseCount, 8));
  }

  private List<PeakFault> listFaults() {
    if (selectedFaults != null && faultTimeout == null) {
      throw new ConfigException("--faults needs --peak-faults TIME");
    }
    return selectedFaults != null
        ? selectedFaults
        : Stream.of(PeakFault.values())
            .filter(fault -> fault != PeakFault.NAMENODE_PAUSED)
            .toList();
  }

  /** Returns {@code log.cap}: by default, room for the preload or the outage without a breach. */
  long getCapBytes(ScenarioPlan plan) {
    long backlogBytes =
        Math.max(plan.tableBytes(), plan.traffic().walBytesPerSecond() * plan.outage().toSeconds());
    return TrafficOptions.parseOption(
        "log.cap",
        settings.get("log.cap"),
        Units::parseSize,
        Math.max(MIN_CAP_BYTES, 4 * backlogBytes));
  }

  ClusterSpec buildSpec(ScenarioPlan plan) {
    ClusterSpec spec = buildProfileSpec(plan);
    if (!plan.faultTimeout().isZero()) {
      configureForPeakLoad(spec)
          .withNodes(Site.SOURCE, Role.MASTER, 2)
          .withNodes(Site.SOURCE, Role.DATANODE, 3)
          .withNodes(Site.REMOTE, Role.DATANODE, 3);
    } else if (profile.isRealTime()) {
      for (Setting<?> setting :
          List.of(
              CaptureSettings.INTERVAL,
              CaptureSettings.SEAL_INTERVAL,
              CatalogSettings.MAINTENANCE_INTERVAL,
              SiteSettings.SESSION_TIMEOUT)) {
        spec.withSetting(setting.key(), Objects.requireNonNull(setting.defaultValue()));
      }
    }
    return applyOverrides(spec);
  }

  /** Gives Tallow its default intervals, and HBase and HDFS stock timeouts and large heaps. */
  static ClusterSpec configureForPeakLoad(ClusterSpec spec) {
    for (Site site : Site.values()) {
      STOCK_TIMEOUTS.forEach((key, value) -> spec.withSiteProperty(site, key, value));
      CAPACITY_PROPERTIES.forEach((key, value) -> spec.withSiteProperty(site, key, value));
    }
    return spec.withoutShortIntervals()
        .withHeap(Role.REGIONSERVER, "6g")
        .withG1RegionServers()
        .withHeap(Role.MASTER, "2g")
        .withHeap(Role.NAMENODE, "2g")
        .withHeap(Role.DATANODE, "1g");
  }

  /** Returns Tallow, or the system that {@code --peer} selects. */
  SystemUnderTest createSystem(ScenarioPlan plan, TemporaryCluster sites)
      throws IOException, InterruptedException {
    if (peer == null) {
      return new TallowSystem(sites.getCluster(), getCapBytes(plan));
    }
    return peer == Peer.SNAPSHOT
        ? new SnapshotCopySystem(Testbed.of(sites))
        : new ReplicationSystem(sites, peer);
  }

  int getAgentCount() {
    return Objects.requireNonNullElse(agentCount, profile.daemonCount);
  }

  /** Returns the profile's nodes and policy, without the overrides of {@link #applyOverrides}. */
  ClusterSpec buildProfileSpec(ScenarioPlan plan) {
    ClusterSpec spec =
        new ClusterSpec()
            .withAgents(getAgentCount())
            .withServers(Objects.requireNonNullElse(serverCount, profile.daemonCount))
            .withHeap(Role.REGIONSERVER, "3g")
            .withHeap(Role.AGENT, "2g")
            .withHeap(Role.SERVER, "2g")
            .withSetting("log.cap", getCapBytes(plan) + "B")
            .withSetting("policy.target", plan.target().toMillis() + "ms")
            .withSetting(
                "policy.incremental-interval", profile.incrementalInterval.toSeconds() + "s");
    for (Site site : Site.values()) {
      spec.withNodes(
          site,
          Role.REGIONSERVER,
          Objects.requireNonNullElse(regionServerCount, profile.regionServerCount));
      // HDFS reserves a block per open file, and a WAL split would open one for every region.
      spec.withSiteProperty(site, "hbase.split.writer.creation.bounded", "true");
    }
    return spec;
  }

  /** Applies {@code --set}, {@code --peer} and {@code --hbase-set} to {@code spec}. */
  ClusterSpec applyOverrides(ClusterSpec spec) {
    settings.forEach(spec::withSetting);
    if (peer != null) {
      peer.configureCluster(spec);
    }
    for (Site site : Site.values()) {
      siteProperties.forEach((key, value) -> spec.withSiteProperty(site, key, value));
    }
    return spec;
  }
}
