package dev.tallow.plugin.source;

import dev.tallow.plugin.PrivateField;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.hbase.master.procedure.SnapshotProcedure;
import org.apache.hadoop.hbase.master.procedure.SnapshotRegionProcedure;
import org.apache.hadoop.hbase.procedure2.Procedure;
import org.slf4j.LoggerFactory;

/**
 * Fails a running snapshot, which the table's DDL waits for.
 *
 * <p>{@link SnapshotRegionProcedure} refuses an abort, and retries without limit while its region
 * is offline or lacks a linked file. One that is marked as answered ends when it next runs. HBase
 * then rejects the snapshot and deletes its working directory.
 */
final class SnapshotAbort {
  private SnapshotAbort() {}

  /** The fields are not synchronized or stored, so repeat this until {@code snapshot} has ended. */
  static void abortSnapshot(SnapshotProcedure snapshot, List<Procedure<?>> children)
      throws IOException {
    List<Procedure<?>> unfinished =
        children.stream()
            .filter(child -> child instanceof SnapshotRegionProcedure && !child.isFinished())
            .toList();
    if (unfinished.isEmpty()) {
      return;
    }
    if (!snapshot.isSnapshotCorrupted()) {
      LoggerFactory.getLogger(SnapshotAbort.class)
          .warn("Tallow aborts {}, which makes no progress in {}", snapshot, unfinished.get(0));
      // With this mark, HBase cannot complete a snapshot that lacks a region.
      snapshot.markSnapshotCorrupted();
    }
    try {
      for (Procedure<?> child : unfinished) {
        PrivateField.SNAPSHOT_REGION_SUCCEEDED.getField().setBoolean(child, true);
        PrivateField.SNAPSHOT_REGION_DISPATCHED.getField().setBoolean(child, true);
      }
    } catch (ReflectiveOperationException e) {
      throw new IOException("cannot abort " + snapshot, e);
    }
  }
}
