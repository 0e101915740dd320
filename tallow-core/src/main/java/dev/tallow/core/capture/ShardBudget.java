package dev.tallow.core.capture;

import dev.tallow.core.spool.CapBudget;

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
