package dev.tallow.tests.simulation;

import com.google.common.collect.Sets;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * The parameters of one run. Everything else follows from the seed.
 *
 * @param tickMillis the capture interval; every other period is a multiple of it
 * @param faultTicks faults are injected until this tick, and the rest of the run has none
 * @param faultRate the probability that one storage call meets a fault
 * @param writesPerTick the mean over all tenants, which are Zipf-distributed
 * @param skewMillis no clock is further than this from the true time
 * @param tightCap whether the cap is low enough for breaches
 * @param losesWals whether WALs may disappear before they are captured
 * @param longFullTicks how long the second full of the largest tenant takes
 * @param outageStartTick the link is down from here for {@code outageTicks}
 */
record Scenario(
    long seed,
    int tenantCount,
    long tickMillis,
    int faultTicks,
    int totalTicks,
    double faultRate,
    double writesPerTick,
    long skewMillis,
    boolean tightCap,
    boolean losesWals,
    int longFullTicks,
    int outageStartTick,
    int outageTicks,
    Map<String, String> settings,
    PlantedBug bug,
    Set<Feature> features) {
  static final int VALUE_BYTES = 200;

  /** Each change of epoch or operation that is raised above its predecessor adds a millisecond. */
  static final long MAX_RAISE_MILLIS = 50;

  /** Traffic and faults that only some scenarios have. */
  enum Feature {
    /** Each write also adds a large version to one column, so a backlog is worth dividing. */
    HOT_COLUMN,
    /** Processes and servers fail less often, so capture keeps pace and a backlog grows. */
    SPARSE_FAULTS,
    /** The link also fails at random times. */
    LINK_OUTAGES,
    /** The source site is lost during a backfill, and the tenant is promoted. */
    SOURCE_LOSS,
    /** The cap per tenant is lowered once a backfill is pending. */
    BACKFILL_BREACH,
    /** Regions stay unassigned for a while. */
    OFFLINE_REGIONS,
    /** Hosts die without closing connections, so only timeouts reveal it. */
    SILENT_HOST_LOSS,
    /** A server that does not answer is sampled from the replicas of its WAL. */
    STORED_SAMPLES,
    /**
     * The recovery of a WAL may include a replica that was silent, and so drop captured entries.
     */
    DROPPED_TAILS,
    /** The kill switch is set and cleared while a RegionServer does not answer. */
    KILL_SWITCH,
    /** An operator sets holds and starts restore jobs, and the processes report status. */
    OPERATOR,
    /** An older or empty copy replaces the spool. */
    SPOOL_SWAP,
    /** An older or empty copy replaces the repository. */
    REPOSITORY_SWAP,
    /** A swap precedes the create of a commit or checkpoint, whose writer may then die. */
    LATE_CREATES,
    /** The version limit of tables changes. */
    SCHEMA_CHANGES,
    /** There is a third agent, and a few writes suffice for all agents to seal a tenant. */
    SEAL_JOBS,
    /** Agents report their speed, and any number of them may be slow for a while. */
    SLOW_AGENTS,
    /** As {@link #SLOW_AGENTS}, for the servers. */
    SLOW_SERVERS
  }

  /** About a minute of dense faults on a few tenants, then time to recover. */
  static Scenario createShort(long seed, PlantedBug bug) {
    Random random = new Random(Long.rotateLeft(seed * 0x9E3779B97F4A7C15L, 29));
    boolean tightCap = random.nextInt(4) == 0;
    Map<String, String> settings = new HashMap<>();
    settings.put("log.cap", tightCap ? (30 + random.nextInt(200)) + "KB" : "1GB");
    if (tightCap && random.nextBoolean()) {
      settings.put("log.cap", (200 + random.nextInt(200)) + "KB");
      settings.put("policy.log-cap", (5 + random.nextInt(20)) + "KB");
    }
    settings.put("capture.shards", Integer.toString(2 + random.nextInt(2)));
    settings.put("log.seal-interval", (1 + random.nextInt(3)) + "s");
    settings.put("capture.stall-timeout", "6s");
    settings.put("link.bandwidth", "1Mbps");
    settings.put("policy.target", "15s");
    settings.put("policy.incremental-interval", "3s");
    settings.put("policy.full-interval", "20s");
    settings.put("full.delta-threshold", seed % 3 == 0 ? "16MiB" : "1B");
    settings.put("policy.purge-interval", "1m");
    settings.put("policy.retention", "15s");
    settings.put("repository.orphan-age", "20s");
    settings.put("restore.retry-timeout", "35s");
    settings.put("standby.job-threshold", seed % 2 == 0 ? "256MB" : "500B");
    settings.put("standby.load-batch-size", seed % 2 == 0 ? "2GiB" : "2kB");
    return new Scenario(
        seed,
        1 + random.nextInt(3),
        1000,
        40,
        95,
        new double[] {0, 0.002, 0.01}[random.nextInt(3)],
        3 + random.nextInt(6),
        new long[] {0, 300, 3000}[random.nextInt(3)],
        tightCap,
        random.nextInt(6) == 0,
        random.nextInt(15),
        random.nextInt(25),
        random.nextInt(15),
        settings,
        bug,
        Set.of());
  }

  /** The faults of {@link #createShort}, with a long outage whose backlog is mostly superseded. */
  static Scenario createBacklogged(long seed, PlantedBug bug) {
    Scenario base = createShort(seed, bug);
    Random random = new Random(Long.rotateLeft(seed * 0x9E3779B97F4A7C15L, 17));
    Map<String, String> settings = new HashMap<>(base.settings());
    settings.put("link.bandwidth", "120Kbps");
    settings.put("policy.retention", "40s");
    if (settings.containsKey("policy.log-cap")) {
      settings.put("log.cap", "2MB");
      settings.put("policy.log-cap", (60 + random.nextInt(60)) + "KB");
    } else if (base.tightCap()) {
      settings.put("log.cap", (200 + random.nextInt(200)) + "KB");
    }
    return new Scenario(
        seed,
        Math.min(2, base.tenantCount()),
        1000,
        75,
        130,
        base.faultRate() / 2,
        7,
        base.skewMillis(),
        base.tightCap(),
        base.losesWals(),
        base.longFullTicks(),
        18 + random.nextInt(10),
        15 + random.nextInt(15),
        settings,
        bug,
        EnumSet.of(
            Feature.HOT_COLUMN,
            Feature.SPARSE_FAULTS,
            Feature.LINK_OUTAGES,
            Feature.SCHEMA_CHANGES));
  }

  /** As {@link #createBacklogged}, until a lowered cap evicts a pending backfill. */
  static Scenario createBackfillBreach(long seed) {
    Scenario scenario =
        LongStream.iterate(seed * 100, next -> next + 1)
            .mapToObj(next -> createBacklogged(next, PlantedBug.NONE))
            .filter(Scenario::tightCap)
            .findFirst()
            .orElseThrow();
    scenario.settings().put("log.cap", "2MB");
    scenario.settings().remove("policy.log-cap");
    return scenario.withFeatures(Feature.BACKFILL_BREACH);
  }

  /** As {@link #createBacklogged}, until the source site is lost during a backfill. */
  static Scenario createSourceLoss(long seed, PlantedBug bug) {
    return createBacklogged(seed, bug).withFeatures(Feature.SOURCE_LOSS);
  }

  /** Adds an operator and faults of whole hosts to one of the other random scenarios. */
  static Scenario createOperated(long seed, PlantedBug bug) {
    return (seed % 5 == 0 ? createBacklogged(seed, bug) : createShort(seed, bug))
        .withFeatures(
            Feature.SPARSE_FAULTS,
            Feature.SCHEMA_CHANGES,
            Feature.OFFLINE_REGIONS,
            Feature.SILENT_HOST_LOSS,
            Feature.OPERATOR);
  }

  /** As {@link #createOperated}, and the spool, the repository or both are replaced. */
  static Scenario createSwapped(long seed, PlantedBug bug) {
    Scenario operated = createOperated(seed, bug);
    Scenario scenario = seed % 3 == 0 ? operated.withFeatures(Feature.LATE_CREATES) : operated;
    return switch ((int) (seed % 4)) {
      case 1 -> scenario.withFeatures(Feature.SPOOL_SWAP);
      case 2 -> scenario.withFeatures(Feature.REPOSITORY_SWAP);
      default -> scenario.withFeatures(Feature.SPOOL_SWAP, Feature.REPOSITORY_SWAP);
    };
  }

  /** One of the other random scenarios, in which agents encode parts for each other. */
  static Scenario createWithSealJobs(long seed) {
    Scenario scenario =
        switch ((int) (seed % 7)) {
          case 0 -> createBacklogged(seed, PlantedBug.NONE);
          case 1 -> createOperated(seed, PlantedBug.NONE);
          case 2 -> createSwapped(seed, PlantedBug.NONE);
          default -> createShort(seed, PlantedBug.NONE);
        };
    scenario.settings().put("log.job-threshold", (1 + seed % 3) + "kB");
    return scenario.withFeatures(Feature.SEAL_JOBS);
  }

  Scenario withFeatures(Feature... added) {
    return copyWith(totalTicks, added);
  }

  Scenario withTotalTicks(int ticks) {
    return copyWith(ticks);
  }

  private Scenario copyWith(int newTotalTicks, Feature... added) {
    return new Scenario(
        seed,
        tenantCount,
        tickMillis,
        faultTicks,
        newTotalTicks,
        faultRate,
        writesPerTick,
        skewMillis,
        tightCap,
        losesWals,
        longFullTicks,
        outageStartTick,
        outageTicks,
        settings,
        bug,
        Sets.immutableEnumSet(Sets.union(features, Set.of(added))));
  }

  /**
   * The default policy for a week, in steps of five minutes, with a 28 h full and a 36 h outage.
   */
  static Scenario createWeek(long seed) {
    int hour = 12;
    Map<String, String> settings =
        Map.of(
            "log.cap", "10GB",
            "capture.shards", "4",
            "log.seal-interval", "10m",
            "capture.stall-timeout", "1h",
            "link.bandwidth", "100Kbps",
            "policy.retention", "1d",
            "policy.full-interval", "3d");
    return new Scenario(
        seed,
        400,
        300_000,
        0,
        168 * hour,
        0,
        12,
        1000,
        false,
        false,
        28 * hour,
        30 * hour,
        36 * hour,
        settings,
        PlantedBug.NONE,
        Set.of());
  }

  /** No random faults, and a cap whose shards each hold about twenty seconds of the whole log. */
  static Scenario createFaultFree(long seed, long skewMillis, boolean tightCap) {
    Map<String, String> settings =
        Map.of(
            "log.cap",
            "1MB",
            "capture.shards",
            "2",
            "log.seal-interval",
            "2s",
            "capture.stall-timeout",
            "20s",
            "link.bandwidth",
            "1Mbps");
    return new Scenario(
        seed,
        4,
        1000,
        0,
        300,
        0,
        8,
        skewMillis,
        tightCap,
        false,
        0,
        0,
        0,
        settings,
        PlantedBug.NONE,
        Set.of());
  }

  /** Scales the mean ticks between two faults of one kind. */
  double scaleFaultInterval(double ticks) {
    return hasFeature(Feature.SPARSE_FAULTS) ? 3 * ticks : ticks;
  }

  boolean hasFeature(Feature feature) {
    return features.contains(feature);
  }

  /** How far a commit time may lie outside the interval between a write's start and its ack. */
  long getUncertaintyMillis() {
    return skewMillis + MAX_RAISE_MILLIS;
  }
}
