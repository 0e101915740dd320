package dev.tallow.core.capture;

import dev.tallow.core.spool.CapBudget;
import java.util.Arrays;

/**
 * One shard's part of {@link CapBudget#getBatchBytes}.
 *
 * @param batchBytes the usual limit of one batch
 */
public record ShardBudget(long totalBytes, long batchBytes) {
  static ShardBudget of(CapBudget cap, int shardCount) {
    long totalBytes = cap.getBatchBytes() / shardCount;
    return new ShardBudget(totalBytes, Math.min(cap.getMaxObjectBytes(), totalBytes / 4));
  }

  /**
   * Returns the limit on one stream's read at which all streams together fill a batch. Busy streams
   * share what the quiet ones leave.
   */
  long computeReadLimit(long[] unreadBytes) {
    long[] sorted = Arrays.stream(unreadBytes).sorted().toArray();
    long remainingBytes = batchBytes;
    int index = 0;
    while (index < sorted.length - 1 && sorted[index] < remainingBytes / (sorted.length - index)) {
      remainingBytes -= sorted[index++];
    }
    return remainingBytes / Math.max(1, sorted.length - index);
  }

  /** What capture may fill. The rest is for copying stragglers, or a former owner's last batch. */
  public long getCaptureBytes() {
    return totalBytes - batchBytes;
  }

  /** Above this, tenants are sealed without waiting for the seal interval. */
  public long getSealPressureBytes() {
    return totalBytes / 4;
  }

  /** The most that stalled tenants, streams ahead in a backlog, or a single entry may occupy. */
  public long getPinnedBytes() {
    return totalBytes / 2;
  }
}
