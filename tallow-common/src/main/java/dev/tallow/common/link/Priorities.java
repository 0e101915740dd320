package dev.tallow.common.link;

import com.google.common.math.LongMath;
import dev.tallow.common.config.CaptureSettings;
import dev.tallow.common.config.LinkSettings;
import dev.tallow.common.config.PolicySettings;
import dev.tallow.common.config.Settings;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Ranks one agent's transfers. A lower rank goes first, and ranks of different agents are
 * comparable. A rank of log is a tier, then a number of bytes. The tiers are:
 *
 * <ol>
 *   <li>tenants that keep pace within their fair share: those that are caught up, and those that
 *       are about to leave their target;
 *   <li>backlogs that have made no progress for too long;
 *   <li>all other backlogs, in one tier for each value of {@code policy.priority}.
 * </ol>
 *
 * <p>The bytes are the tenant's recent usage, which makes a tier max-min fair, plus what it must
 * send to be inside its target. Sending the least of that first minimizes the total time outside
 * targets. See journal/link-target-order.md. Thread-safe.
 */
public final class Priorities {
  /** A waiting tenant's recovery point advances at least one second in this many. */
  static final int MIN_PROGRESS_DIVISOR = 10;

  static final long MIN_STARVATION_MILLIS = 60_000;

  /** The first tier takes tenants whose bytes the link could carry in this time. */
  private static final int LIVE_BACKLOG_SECONDS = 15;

  /** The queue of a caught-up tenant covers at most this many seal intervals. */
  private static final int LIVE_INTERVAL_COUNT = 3;

  /** A backlog inside its target overtakes one outside only if it is this many times smaller. */
  private static final int IN_TARGET_WEIGHT = 1024;

  private static final int TIER_SHIFT = 54;
  private static final long MAX_RANK_BYTES = (1L << TIER_SHIFT) - 1;
  private static final int STARVED_TIER = 1;
  private static final Duration USAGE_DECAY = Duration.ofSeconds(60);

  /** How many bytes of a baseline are sent for each byte of another full. */
  private static final int BASELINE_WEIGHT = 16;

  private static final int BACKFILL_WEIGHT = 4;

  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final Map<String, Usage> tenants = new HashMap<>();
  private long linkDownTime;

  private static final class Usage {
    final RateMeter log = new RateMeter(USAGE_DECAY);
    final RateMeter full = new RateMeter(USAGE_DECAY);
    QueuedLog queue = QueuedLog.EMPTY;
    long progressTime;
  }

  /** A queue's age, compared with the tenant's target. */
  private enum Urgency {
    CAUGHT_UP,
    IN_TARGET,
    /** In the last quarter of the target, which is the margin for sending. */
    DUE,
    OUTSIDE_TARGET
  }

  public Priorities(Supplier<Settings> settings, InstantSource clock) {
    this.settings = settings;
    this.clock = clock;
  }

  public synchronized void setBacklog(String tenant, QueuedLog queue) {
    Usage usage = getUsage(tenant);
    if (!queue
        .findOldest()
        .map(QueuedLog.Range::from)
        .equals(usage.queue.findOldest().map(QueuedLog.Range::from))) {
      usage.progressTime = clock.millis();
    }
    usage.queue = queue;
  }

  /** Time without a link does not count as waiting behind other tenants. */
  public synchronized void recordLinkDown() {
    linkDownTime = clock.millis();
  }

  public synchronized void recordSent(String tenant, Lane lane, long byteCount) {
    Usage usage = getUsage(tenant);
    (lane == Lane.LOG ? usage.log : usage.full).add(byteCount, clock.millis());
    if (lane == Lane.LOG && getOldestSegmentBytes(usage) > getLiveLimitBytes()) {
      // A bulk load is one segment for hours, so its progress is its share of the link.
      long linkMillis =
          LongMath.divide(
              byteCount * MIN_PROGRESS_DIVISOR * 1000,
              Math.max(1, getLinkRate()),
              RoundingMode.CEILING);
      usage.progressTime =
          Math.min(clock.millis(), Math.max(usage.progressTime, linkDownTime) + linkMillis);
    }
  }

  private static long getOldestSegmentBytes(Usage usage) {
    return usage
        .queue
        .findOldest()
        .map(range -> usage.queue.getBytesUntil(range.from() + 1))
        .orElse(0L);
  }

  public synchronized TrafficClass classifyLog(String tenant) {
    Urgency urgency = getUrgency(tenant);
    return (urgency == Urgency.CAUGHT_UP || urgency == Urgency.DUE)
            && getWeightedBacklog(tenant, urgency) <= getLiveLimitBytes()
        ? TrafficClass.LIVE_LOG
        : TrafficClass.BACKLOG;
  }

  public synchronized long getLogRank(String tenant) {
    Usage usage = getUsage(tenant);
    long now = clock.millis();
    long byteCount =
        getWeightedBacklog(tenant, getUrgency(tenant)) + (long) usage.log.getWeightedBytes(now);
    if (byteCount <= getLiveLimitBytes() && classifyLog(tenant) == TrafficClass.LIVE_LOG) {
      return byteCount;
    }
    return isStarved(usage, now)
        ? combineRank(STARVED_TIER, byteCount)
        : computeBacklogRank(settings.get().get(PolicySettings.PRIORITY, tenant), byteCount);
  }

  /** Returns how many of the tenant's oldest bytes its present rank applies to. */
  public synchronized long getRankedBytes(String tenant) {
    Usage usage = getUsage(tenant);
    Urgency urgency = getUrgency(tenant);
    if (isStarved(usage, clock.millis()) && classifyLog(tenant) == TrafficClass.BACKLOG) {
      return Math.min(getOldestSegmentBytes(usage), getLiveLimitBytes());
    }
    return urgency == Urgency.DUE || urgency == Urgency.OUTSIDE_TARGET
        ? getWeightedBacklog(tenant, urgency)
        : Long.MAX_VALUE;
  }

  static long computeBacklogRank(int priority, long byteCount) {
    return combineRank(STARVED_TIER + 1 + PolicySettings.MAX_PRIORITY - priority, byteCount);
  }

  static long weighInTargetBytes(long byteCount) {
    return byteCount * IN_TARGET_WEIGHT;
  }

  private static long combineRank(int tier, long byteCount) {
    return (long) tier << TIER_SHIFT | Math.min(byteCount, MAX_RANK_BYTES);
  }

  private Urgency getUrgency(String tenant) {
    QueuedLog queue = getUsage(tenant).queue;
    long ageMillis = queue.getAgeMillis(clock.millis());
    if (ageMillis <= LIVE_INTERVAL_COUNT * getSealMillis()) {
      return Urgency.CAUGHT_UP;
    }
    if (ageMillis > getTargetMillis(tenant)) {
      return Urgency.OUTSIDE_TARGET;
    }
    return ageMillis > getDueAgeMillis(tenant) ? Urgency.DUE : Urgency.IN_TARGET;
  }

  private long getWeightedBacklog(String tenant, Urgency urgency) {
    QueuedLog queue = getUsage(tenant).queue;
    return switch (urgency) {
      case CAUGHT_UP -> queue.getBytes();
      case IN_TARGET -> weighInTargetBytes(queue.getBytes());
      case DUE, OUTSIDE_TARGET -> queue.getBytesUntil(clock.millis() - getDueAgeMillis(tenant));
    };
  }

  private boolean isStarved(Usage usage, long now) {
    long spanMillis = usage.queue.findOldest().map(range -> range.to() - range.from()).orElse(0L);
    return now - Math.max(usage.progressTime, linkDownTime)
        > Math.max(MIN_STARVATION_MILLIS, MIN_PROGRESS_DIVISOR * spanMillis);
  }

  private long getSealMillis() {
    return settings
        .get()
        .get(CaptureSettings.SEAL_INTERVAL)
        .plus(settings.get().get(CaptureSettings.INTERVAL))
        .toMillis();
  }

  private long getTargetMillis(String tenant) {
    return settings.get().get(PolicySettings.TARGET, tenant).toMillis();
  }

  private long getDueAgeMillis(String tenant) {
    return getTargetMillis(tenant) / 4 * 3;
  }

  private long getLiveLimitBytes() {
    return getLinkRate() * LIVE_BACKLOG_SECONDS;
  }

  /** Returns the bytes per second that {@code link.bandwidth} allows now. */
  public long getLinkRate() {
    return settings.get().get(LinkSettings.BANDWIDTH).getRate(clock.millis());
  }

  /** Describes a tenant's queue for {@link CatchUpForecast}; a caught-up tenant has no backlog. */
  public synchronized AgentLinkReport.TenantLoad describeLoad(String tenant, long writeRate) {
    QueuedLog queue = getUsage(tenant).queue;
    if (queue.ranges().size() <= 1
        && getUrgency(tenant) == Urgency.CAUGHT_UP
        && classifyLog(tenant) == TrafficClass.LIVE_LOG) {
      return new AgentLinkReport.TenantLoad(0, writeRate, 0, 0, 0, 0);
    }
    long now = clock.millis();
    return new AgentLinkReport.TenantLoad(
        queue.getBytes(),
        writeRate,
        settings.get().get(PolicySettings.PRIORITY, tenant),
        queue.getBytesUntil(now - getTargetMillis(tenant)),
        // Under a short target, a tenant that has sent its due log is caught up.
        getDueAgeMillis(tenant) <= (LIVE_INTERVAL_COUNT + 1) * getSealMillis()
                && queue.getAgeMillis(now) > getDueAgeMillis(tenant)
            ? queue.getBytes()
            : queue.getBytesUntil(now - getDueAgeMillis(tenant)),
        Math.max(0, getDueAgeMillis(tenant) - queue.getAgeMillis(now)) / 1000);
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

  /** Whether a rank of log is in the first tier. */
  static boolean isLiveRank(long rank) {
    return rank <= MAX_RANK_BYTES;
  }

  /** Returns the part of a rank that orders it within its tier. */
  static long getRankInTier(long rank) {
    return rank & MAX_RANK_BYTES;
  }

  private Usage getUsage(String tenant) {
    return tenants.computeIfAbsent(tenant, name -> new Usage());
  }
}
