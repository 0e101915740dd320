package dev.tallow.plugin.source;

import java.util.regex.Pattern;
import org.apache.hadoop.hbase.client.SnapshotDescription;
import org.apache.hadoop.hbase.security.AccessDeniedException;

/** Keeps Tallow's snapshots out of the tenants' space quotas. */
public final class SnapshotQuotas {

  private static final String QUOTA_CHORE =
      "org.apache.hadoop.hbase.quotas.SnapshotQuotaObserverChore";

  /** Those of fulls and seeds, of a rejoin, of a table's replacement, and for clones. */
  private static final Pattern EXEMPT_NAME =
      Pattern.compile(
          StuckSnapshots.TALLOW_SNAPSHOT.pattern()
              + "|before_rejoin_\\d+_\\d+_\\d+_.+|tallow_(standby|recent)_[0-9a-f-]{36}_.+");

  private SnapshotQuotas() {}

  /**
   * Makes HBase omit a snapshot of Tallow from the listing by which it charges snapshots to tables.
   * That chore calls its own master without an RPC, so it is on this thread's stack.
   */
  public static void hideSnapshot(SnapshotDescription snapshot) throws AccessDeniedException {
    if (EXEMPT_NAME.matcher(snapshot.getName()).matches()
        && StackWalker.getInstance()
            .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(QUOTA_CHORE)))) {
      throw new AccessDeniedException(
          "snapshot " + snapshot.getName() + " counts against no space quota");
    }
  }
}
