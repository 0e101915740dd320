package dev.tallow.remote.full;

import dev.tallow.common.model.TenantId;
import org.jspecify.annotations.Nullable;

/**
 * How far a running full is. Sizes are those of the source's store files.
 *
 * @param totalBytes null until an agent has measured the tenant
 * @param linkBytes what the stored chunks cost, in both directions
 * @param bytesPerSecond the average of about the last minute
 * @param etaSeconds null until some full has made progress, and while the full waits for log
 */
public record FullProgress(
    String backupId,
    TenantId tenant,
    Phase phase,
    @Nullable Long totalBytes,
    long doneBytes,
    long linkBytes,
    long bytesPerSecond,
    @Nullable Long etaSeconds) {
  /** What the full waits for. */
  public enum Phase {
    /** Its turn, or its snapshots. */
    QUEUED,
    TRANSFERRING,
    /** Every chunk is stored, but the log has not reached the cut. */
    AWAITING_LOG
  }
}
