package dev.tallow.plugin.source;

import org.apache.hadoop.hbase.client.SnapshotDescription;
import org.apache.hadoop.hbase.security.AccessDeniedException;

/** Keeps Tallow's snapshots out of the tenants' space quotas. */
public final class SnapshotQuotas {

  private static final String QUOTA_CHORE =
      "org.apache.hadoop.hbase.quotas.SnapshotQuotaObserverChore";

  private SnapshotQuotas() {}

  /**
   * Makes HBase omit a snapshot of Tallow from the listing by which it charges snapshots to tables.
   * That chore calls its own master without an RPC, so it is on this thread's stack.
   */
  public static void hideSnapshot(SnapshotDescription snapshot) throws AccessDeniedException {
    if (SnapshotKind.findKind(snapshot.getName()).isPresent()
        && StackWalker.getInstance()
            .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(QUOTA_CHORE)))) {
      throw new AccessDeniedException(
          "snapshot " + snapshot.getName() + " counts against no space quota");
    }
  }
}
