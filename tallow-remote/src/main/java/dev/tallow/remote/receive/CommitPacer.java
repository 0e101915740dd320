package dev.tallow.remote.receive;

import dev.tallow.common.model.TenantId;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Decides when a group commit is due. A frame that misses a commit needs one of its own, so a
 * commit waits until every tenant that is sending has sent the oldest waiting capture pass, but not
 * for long. Thread-safe.
 */
final class CommitPacer {
  /** How long a frame waits for the frames of the other tenants. */
  static final long MAX_FRAME_DELAY_MILLIS = 350;

  /** How long it waits once two thirds of them have arrived. The rest are often much later. */
  static final long MAX_QUORUM_DELAY_MILLIS = 50;

  /** How long a standby's step waits for frames with which it can share a commit. */
  static final long MAX_STEP_DELAY_MILLIS = 750;

  /** How long a step waits for others if its tenant has committed frames that it lacks. */
  static final long MAX_LATE_STEP_DELAY_MILLIS = 250;

  /** How long a step waits if it trails the newest committed frame by {@link #TRAILING_MILLIS}. */
  static final long MAX_TRAILING_STEP_DELAY_MILLIS = 25;

  /** More than one capture pass. Such a step's tenant has the worst lag of this server. */
  static final long TRAILING_MILLIS = 1_000;

  /** Bounds the commits that trailing steps add, because an overloaded server has many of them. */
  static final long TRAILING_COMMIT_INTERVAL_MILLIS = 400;

  /** A tenant counts as sending for this long after its last frame. */
  static final long SENDER_TIMEOUT_MILLIS = 2_000;

  /** The frames of one capture pass end within this time of each other. */
  private static final long PASS_SPREAD_MILLIS = 100;

  /** The tenants that are sending and have no frame waiting, with their last ones. */
  private final Map<TenantId, Arrival> sendingTenants = new HashMap<>();

  private final Map<TenantId, Arrival> waitingTenants = new HashMap<>();
  private long deadline = Long.MAX_VALUE;
  private long newestCommittedEnd;
  private long lastTrailingTime;

  /**
   * {@code frameEnd} is a commit time of the source, and {@code time} is by this process's clock.
   */
  private record Arrival(long frameEnd, long time) {}

  synchronized void recordFrame(TenantId tenant, long frameEnd, long now) {
    sendingTenants.remove(tenant);
    waitingTenants.put(tenant, new Arrival(frameEnd, now));
    boolean hasQuorum = waitingTenants.size() >= 2 * sendingTenants.size();
    deadline =
        Math.min(deadline, now + (hasQuorum ? MAX_QUORUM_DELAY_MILLIS : MAX_FRAME_DELAY_MILLIS));
  }

  /**
   * Returns whether the step has advanced the deadline. A step that ends before its tenant's
   * committed frames is late: the next step could begin, and waits for this commit.
   */
  synchronized boolean recordStep(TenantId tenant, long stepEnd, long now) {
    Arrival committed = sendingTenants.get(tenant);
    boolean isLate = committed != null && committed.frameEnd() > stepEnd;
    long previous = deadline;
    long delayMillis = isLate ? MAX_LATE_STEP_DELAY_MILLIS : MAX_STEP_DELAY_MILLIS;
    if (newestCommittedEnd - stepEnd >= TRAILING_MILLIS
        && Math.abs(now - lastTrailingTime) >= TRAILING_COMMIT_INTERVAL_MILLIS) {
      lastTrailingTime = now;
      delayMillis = MAX_TRAILING_STEP_DELAY_MILLIS;
    }
    deadline = Math.min(deadline, now + delayMillis);
    return deadline < previous;
  }

  /** Makes the next commit due at once. */
  synchronized void requestCommit() {
    deadline = 0;
  }

  /** Returns {@link Long#MAX_VALUE} if nothing waits. */
  synchronized long computeDelayMillis(long now) {
    if (deadline == Long.MAX_VALUE) {
      return Long.MAX_VALUE;
    }
    // A deadline beyond the longest delay shows that the clock has gone back.
    boolean isDue =
        deadline <= now || deadline - now > MAX_STEP_DELAY_MILLIS || isOldestPassComplete();
    return isDue ? 0 : deadline - now;
  }

  private boolean isOldestPassComplete() {
    OptionalLong oldestEnd = waitingTenants.values().stream().mapToLong(Arrival::frameEnd).min();
    return oldestEnd.isPresent()
        && sendingTenants.values().stream()
            .allMatch(last -> last.frameEnd() >= oldestEnd.getAsLong() - PASS_SPREAD_MILLIS);
  }

  /** Returns whether a commit is due, which the caller then makes. */
  synchronized boolean claimCommit(long now) {
    if (computeDelayMillis(now) > 0) {
      return false;
    }
    sendingTenants.values().removeIf(last -> Math.abs(now - last.time()) > SENDER_TIMEOUT_MILLIS);
    sendingTenants.putAll(waitingTenants);
    waitingTenants.clear();
    newestCommittedEnd =
        sendingTenants.values().stream().mapToLong(Arrival::frameEnd).max().orElse(0);
    deadline = Long.MAX_VALUE;
    return true;
  }
}
