package dev.tallow.common.primary;

import org.jspecify.annotations.Nullable;

/**
 * An operator's last request to move a tenant's primary. It is prepared while clients still write,
 * and then drains the primary, as {@link PrimaryRecord} describes.
 *
 * @param isForced whether it is a promotion, which makes the target primary even without a drain
 * @param deadline the time after which the request is cancelled or forced, unless its drain has
 *     completed
 * @param targetLogTime every later change at the target has a greater commit time; zero until the
 *     target's capture has reported the tenant idle
 * @param drainTime when the drain began, or zero
 * @param copy set once the standby's term has begun
 * @param endTime when the target became writable or the request failed, or zero
 * @param requestTime by a server's clock; zero for a promotion, and before format 6
 * @param error what delays the request, or why it failed
 */
public record Switchover(
    Site target,
    boolean isForced,
    long deadline,
    long targetLogTime,
    long drainTime,
    @Nullable Copy copy,
    long endTime,
    long requestTime,
    @Nullable String error) {

  /**
   * What the standby held when it became the primary.
   *
   * @param maxStaleTimestamp bounds its tombstones that the previous primary lacked; negative
   *     without any
   */
  public record Copy(long syncPoint, long maxStaleTimestamp) {}

  public static Switchover create(Site target, long deadline) {
    return new Switchover(target, false, deadline, 0, 0, null, 0, 0, null);
  }

  public Switchover withRequestTime(long time) {
    return new Switchover(
        target, isForced, deadline, targetLogTime, drainTime, copy, endTime, time, error);
  }

  public boolean hasEnded() {
    return endTime != 0;
  }

  public boolean hasDrainStarted() {
    return drainTime != 0;
  }

  public Switchover withForcedDeadline(long time) {
    return new Switchover(
        target, true, time, targetLogTime, drainTime, copy, endTime, requestTime, error);
  }

  public Switchover withTargetLogTime(long time) {
    return new Switchover(
        target, isForced, deadline, time, drainTime, copy, endTime, requestTime, error);
  }

  /** The target's capture must report again, while the switchover can still be cancelled. */
  public Switchover withDrainTime(long time) {
    return new Switchover(target, isForced, deadline, 0, time, copy, endTime, requestTime, null);
  }

  public Switchover withCopy(Copy newCopy) {
    return new Switchover(
        target, isForced, deadline, targetLogTime, drainTime, newCopy, endTime, requestTime, null);
  }

  public Switchover withEndTime(long time) {
    return new Switchover(
        target, isForced, deadline, targetLogTime, drainTime, copy, time, requestTime, error);
  }

  public Switchover withError(@Nullable String newError) {
    return new Switchover(
        target, isForced, deadline, targetLogTime, drainTime, copy, endTime, requestTime, newError);
  }
}
