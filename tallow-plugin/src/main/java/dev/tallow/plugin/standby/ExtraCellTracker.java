package dev.tallow.plugin.standby;

import dev.tallow.plugin.discard.DiscardedPuts;
import java.io.IOException;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellComparator;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeyValueUtil;
import org.apache.hadoop.hbase.regionserver.querymatcher.DeleteTracker;
import org.apache.hadoop.hbase.regionserver.querymatcher.ScanDeleteTracker;
import org.jspecify.annotations.Nullable;

/**
 * Follows the sorted cells that one row and family of a {@link ClonedTable} has inherited, and
 * selects the <em>extra</em> ones, which a restore from the repository lacks: the puts that no scan
 * returned at the restore, discard markers, and stale tombstones.
 *
 * <p>The caller may skip a column or its end, except for the empty qualifier, which has the family
 * tombstones.
 */
public final class ExtraCellTracker {
  /** Selects the {@link StaleTombstones}. */
  public interface StaleTest {
    boolean isStale(Cell tombstone) throws IOException;
  }

  private final int maxVersions;
  private final @Nullable StaleTest staleTest;
  private final DiscardedPuts discarded = new DiscardedPuts();
  private final DeleteTracker tombstones = new ScanDeleteTracker(CellComparator.getInstance());
  private @Nullable RemovedCells removed;

  /** The key of the newest write of the last version that no tombstone masks. */
  private @Nullable Cell version;

  private long versionCount;

  /**
   * @param maxVersions the family's limit at the restore
   * @param staleTest null to select only puts
   */
  public ExtraCellTracker(int maxVersions, @Nullable StaleTest staleTest) {
    this.maxVersions = maxVersions;
    this.staleTest = staleTest;
  }

  /** Returns whether {@code cell} is extra. It keeps no reference to {@code cell}. */
  public boolean consumeCell(Cell cell) throws IOException {
    if (discarded.consumeCell(cell)) {
      return staleTest != null || !CellUtil.isDelete(cell);
    }
    if (CellUtil.isDelete(cell)) {
      tombstones.add(KeyValueUtil.toNewKeyCell(cell));
      if (staleTest == null) {
        return false;
      }
      removed = removed == null ? new RemovedCells() : removed;
      return removed.consumeCell(cell, staleTest.isStale(cell));
    }
    if (!tombstones.isEmpty()
        && tombstones.isDeleted(cell) != DeleteTracker.DeleteResult.NOT_DELETED) {
      return true;
    }
    if (version == null || !CellUtil.matchingQualifier(version, cell)) {
      versionCount = 0;
    } else if (version.getTimestamp() == cell.getTimestamp()) {
      // HBase selects among the puts with equal sequence ids, by the order of their files.
      return versionCount > maxVersions || cell.getSequenceId() < version.getSequenceId();
    }
    version = KeyValueUtil.toNewKeyCell(cell);
    return ++versionCount > maxVersions;
  }
}
