package dev.tallow.source.sequence;

/**
 * When one tenant is sealed by age. Ticks divide its sealable time, so a seal that capture delays
 * takes place as soon as capture continues, and not an interval later. Not thread-safe.
 */
final class SealSchedule {
  private final int offsetMillis;
  private long sealedTick = Long.MIN_VALUE;
  private long sealTime;

  /** Schedules with the same {@code offsetMillis} are due together. */
  SealSchedule(int offsetMillis) {
    this.offsetMillis = offsetMillis;
  }

  long computeTick(long time, long intervalMillis) {
    return Math.floorDiv(time + offsetMillis, intervalMillis);
  }

  /** While {@code sealableTime} is stalled, the log before it is due by the clock. */
  boolean isDue(long sealableTime, long now, long intervalMillis) {
    return computeTick(sealableTime, intervalMillis) != sealedTick
        || Math.abs(now - sealTime) >= intervalMillis + intervalMillis / 4;
  }

  void recordSeal(long sealableTime, long now, long intervalMillis) {
    sealedTick = computeTick(sealableTime, intervalMillis);
    sealTime = now;
  }
}
