package dev.tallow.common.link;

import dev.tallow.common.config.LinkSettings;
import dev.tallow.common.config.Settings;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Ranks one agent's transfers. A lower rank goes first, and ranks of different agents are
 * comparable. Thread-safe.
 */
public final class Priorities {
  /** A tenant is caught up while the link could carry its queue in this time. */
  private static final int LIVE_BACKLOG_SECONDS = 15;

  private static final Duration USAGE_DECAY = Duration.ofSeconds(60);
  private static final long BACKLOG_RANK = 1L << 48;

  /** How many bytes of a baseline are sent for each byte of another full. */
  private static final int BASELINE_WEIGHT = 16;

  private static final int BACKFILL_WEIGHT = 4;

  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final Map<String, Usage> tenants = new HashMap<>();

  private static final class Usage {
    final RateMeter log = new RateMeter(USAGE_DECAY);
    final RateMeter full = new RateMeter(USAGE_DECAY);
    long backlogBytes;
  }

  public Priorities(Supplier<Settings> settings, InstantSource clock) {
    this.settings = settings;
    this.clock = clock;
  }

  /** Records the bytes of a tenant's queue that the remote site does not have yet. */
  public synchronized void setBacklog(String tenant, long backlogBytes) {
    getUsage(tenant).backlogBytes = backlogBytes;
  }

  public synchronized void recordSent(String tenant, Lane lane, long byteCount) {
    Usage usage = getUsage(tenant);
    (lane == Lane.LOG ? usage.log : usage.full).add(byteCount, clock.millis());
  }

  public synchronized TrafficClass classifyLog(String tenant) {
    long limit =
        settings.get().get(LinkSettings.BANDWIDTH).getRate(clock.millis()) * LIVE_BACKLOG_SECONDS;
    return getUsage(tenant).backlogBytes <= limit ? TrafficClass.LIVE_LOG : TrafficClass.BACKLOG;
  }

  /**
   * Caught-up tenants go in order of recent usage, which is max-min fair: a tenant waits only for
   * tenants that use less. Backlogged tenants follow, smallest backlog first.
   */
  public synchronized long getLogRank(String tenant) {
    Usage usage = getUsage(tenant);

    return usage.backlogBytes
        + (classifyLog(tenant) == TrafficClass.LIVE_LOG
            ? (long) usage.log.getWeightedBytes(clock.millis())
            : BACKLOG_RANK);
  }

  /** Fulls share their lane by weighted recent usage, so none of them starves. */
  public synchronized long getFullRank(String tenant, TrafficClass trafficClass) {
    long recentBytes = 1 + (long) getUsage(tenant).full.getWeightedBytes(clock.millis());
    return switch (trafficClass) {
      case BASELINE -> recentBytes;
      case BACKFILL -> recentBytes * (BASELINE_WEIGHT / BACKFILL_WEIGHT);
      default -> recentBytes * BASELINE_WEIGHT;
    };
  }

  /** Returns the part of a rank that orders it within its traffic class. */
  static long getRankInClass(long rank) {
    return rank % BACKLOG_RANK;
  }

  private Usage getUsage(String tenant) {
    return tenants.computeIfAbsent(tenant, name -> new Usage());
  }
}
