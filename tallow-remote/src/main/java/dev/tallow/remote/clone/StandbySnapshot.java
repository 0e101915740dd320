package dev.tallow.remote.clone;

import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.standby.StandbyStatus;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/**
 * The record of a snapshot of one standby table. Regions are snapshotted while the applier writes,
 * so it holds the log up to {@code from}, and any part of {@code (from, to]}.
 *
 * @param takenTime follows the snapshot, by a server's clock. The standby may have dropped cells
 *     whose TTL ended by then.
 * @param indexedFrom the standby's, which identifies its last load
 * @param tombstones the standby's bounds at {@code to} or later
 */
public record StandbySnapshot(
    String name,
    String table,
    long from,
    long to,
    long takenTime,
    long indexedFrom,
    StandbyState.Tombstones tombstones) {
  /** Begins the name of every such snapshot. */
  public static final String NAME_PREFIX = "tallow_recent_";

  /** Returns what begins the names of the snapshots of {@code tenant}. */
  public static String formatPrefix(TenantId tenant) {
    return NAME_PREFIX
        + UUID.nameUUIDFromBytes(tenant.toString().getBytes(StandardCharsets.UTF_8))
        + "_";
  }

  /**
   * Whether the remote site holds a standby that follows the log. After a switchover, a copy has
   * tombstones that clients wrote, which are ordered by other rules.
   */
  static boolean hasFollowingStandby(CatalogState state) {
    Controls controls = state.controls();
    return !state.dropped()
        && state.standby().phase() == StandbyState.Phase.FOLLOWING
        && controls.primary() == null
        && controls.failover() == null;
  }

  /** Whether the standby in {@code state} continues the copy that this snapshot was taken of. */
  boolean isContinuedBy(CatalogState state) {
    StandbyState.Replica replica = state.standby().replica();
    return hasFollowingStandby(state)
        && replica.indexedFrom() == indexedFrom
        && replica.tables().containsKey(table)
        && !replica.staleTables().containsKey(table)
        && StandbyStatus.computeAppliedTime(state) >= to;
  }

  long getEarliestCut() {
    return Math.max(to, takenTime);
  }
}
