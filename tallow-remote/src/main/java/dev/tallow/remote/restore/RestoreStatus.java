package dev.tallow.remote.restore;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A restore job as an operator sees it.
 *
 * @param tables the qualifiers of the target tables
 * @param rowCount the visible rows loaded so far, without those of clones
 * @param progress the loaded share of the key ranges, from 0 to 1
 * @param paths how each table is built; empty until the job has chosen
 */
public record RestoreStatus(
    String id,
    String tenant,
    State state,
    long cut,
    @Nullable Long cutUncertaintyMillis,
    RestoreRequest.Site site,
    String namespace,
    List<String> tables,
    long rowCount,
    long rawBytes,
    double progress,
    long bytesPerSecond,
    @Nullable Long etaSeconds,
    long started,
    @Nullable Long finished,
    List<String> warnings,
    @Nullable String error,
    List<TablePath> paths) {
  /** Only RUNNING changes. */
  public enum State {
    RUNNING,
    COMPLETE,
    FAILED,
    CANCELLED
  }
}
