package dev.tallow.hbase.snapshot;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.resolve.VersionTracker;
import dev.tallow.hbase.CellConverter;
import org.apache.hadoop.hbase.CellComparator;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.regionserver.querymatcher.DeleteTracker.DeleteResult;
import org.apache.hadoop.hbase.regionserver.querymatcher.NewVersionBehaviorTracker;

/** Masks puts with the tracker of HBase's scans. */
final class HBaseVersionTracker implements VersionTracker {
  private final NewVersionBehaviorTracker tracker;

  HBaseVersionTracker(TableSchema.Family family) {
    tracker =
        new NewVersionBehaviorTracker(
            null, CellComparator.getInstance(), 0, family.maxVersions(), family.maxVersions(), 0);
  }

  @Override
  public void startRow() {
    tracker.reset();
  }

  @Override
  public boolean accept(Cell cell) {
    KeyValue converted = CellConverter.toHBase(cell);
    converted.setSequenceId(cell.sequenceId());
    if (cell.type() != CellType.PUT) {
      tracker.add(converted);
      return false;
    }
    return tracker.isDeleted(converted) == DeleteResult.NOT_DELETED;
  }
}
