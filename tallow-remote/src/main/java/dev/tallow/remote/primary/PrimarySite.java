package dev.tallow.remote.primary;

import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.SiteRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One site's HBase, as the holder of {@link SiteRecord}s. Implementations are thread-safe. */
public interface PrimarySite {
  /**
   * What a site reports about a tenant. The source may lie.
   *
   * @param recordText null if the site has no record
   * @param masterStartTime changes with every rollback of the site, which restarts its master
   * @param isApplied whether {@link #applyRecord} has completed for {@code recordText}. It is
   *     stored after the regions have closed, so a state that has it has their last writes too.
   * @param mark the applier's mark, which a rollback of the site lowers; read after the text. Like
   *     the next two, it is known only for a standby.
   * @param clockTime a lower bound of the clocks of the site's servers
   * @param versionOrderedTables the tables with a family that has NEW_VERSION_BEHAVIOR
   */
  record State(
      @Nullable String recordText,
      long masterStartTime,
      boolean isApplied,
      long mark,
      long clockTime,
      Set<String> versionOrderedTables) {}

  State readState(TenantId tenant) throws IOException;

  /** Returns for how long this process's calls of {@link #readState} have all failed. */
  default Duration getFailureDuration() {
    return Duration.ZERO;
  }

  /**
   * What a primary stores that its log does not show.
   *
   * @param maxSequenceId lies below the same term floors as the greatest id of its regions. A table
   *     that was cloned from another tenant has the ids of that tenant's term.
   * @param maxStaleTimestamp bounds the stale tombstones from its time as a standby; negative if it
   *     has none
   */
  record StoredBounds(long maxSequenceId, long maxStaleTimestamp) {}

  default StoredBounds readBounds(TenantId tenant) throws IOException {
    return new StoredBounds(0, -1);
  }

  /**
   * Returns whether the files of the site's standby are readable. Otherwise it has the damaged
   * tables loaded again, or throws if a table cannot be read for now.
   */
  boolean verifyStandby(TenantId tenant) throws IOException;

  /**
   * Gives the site's copy the attributes and quotas of a primary, unless the catalog no longer has
   * {@code record}. The copy stays read-only. Returns the standby's epoch under which it did that.
   */
  long prepareActivation(TenantId tenant, PrimaryRecord record) throws IOException;

  /**
   * Replaces the site's record by {@code text}, if it and the master's start are still those of
   * {@code expected}, and throws otherwise. A rollback can bring the record back, and a late
   * request must not activate the site a second time.
   *
   * <p>Returns once no write, compaction or DDL of an earlier role is running, and every region has
   * the new role. A region of the primary opens above its term's sequence id floor.
   */
  void applyRecord(TenantId tenant, State expected, String text) throws IOException;

  /**
   * Starts a capture barrier, unless one was started for {@code recordText} since the master's
   * start, and returns its time once it is known. That is an upper bound of the commit times of all
   * changes before its start, and of the clocks of the site's servers at its start.
   */
  OptionalLong pollBarrier(TenantId tenant, String recordText) throws IOException;
}
