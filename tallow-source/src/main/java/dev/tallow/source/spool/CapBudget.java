package dev.tallow.source.spool;

/**
 * The division of {@code log.cap}. Each holder enforces its own share, so the sum stays under the
 * cap whatever is down. The remaining 5% is for commit logs and breach records.
 */
public record CapBudget(long capBytes) {
  /** The parts of one tenant that an agent may write at once. */
  public static final int UNRESERVED_PART_COUNT = 4;

  private static final long MAX_IN_FLIGHT_BYTES = 8L << 30;

  /** WALs and bulk-loaded files whose deletion the plugin vetoes. */
  public long getHeldFileBytes() {
    return capBytes / 100 * 15;
  }

  /** Capture batches of all shards. */
  public long getBatchBytes() {
    return capBytes / 100 * 10;
  }

  /** Descriptors and settings that are captured and not sealed. Their copies take 4% of the cap. */
  public long getDefinitionBytes() {
    return Math.min(
        OperationSizes.MAX_QUEUE_BYTES, capBytes / 100 * 4 / OperationSizes.STORED_COPY_COUNT);
  }

  /** Segments of all tenants. */
  public long getSegmentBytes() {
    return capBytes / 100 * 70;
  }

  /**
   * The sum of all tenants' quotas, at which eviction starts. The rest of the segments' share is
   * for the parts that a paused or just evicted owner may still write without a quota.
   */
  public long getQuotaBytes() {
    return getSegmentBytes() - getInFlightBytes();
  }

  /** The limit of the parts that all agents write at once for one tenant. */
  public long getInFlightBytes() {
    return Math.min(MAX_IN_FLIGHT_BYTES, capBytes / 100 * UNRESERVED_PART_COUNT);
  }

  /** The part of {@link #getQuotaBytes} that held files may borrow until segments need it. */
  public long getLoanBytes() {
    return getQuotaBytes() / 2;
  }

  /** The largest sum of quotas at which a loan is offered. */
  long getLendingThresholdBytes() {
    return getQuotaBytes() / 4;
  }

  /** The largest raw size of one batch or segment part. */
  public long getMaxObjectBytes() {
    return Math.min(32 << 20, capBytes / 100);
  }
}
