package dev.tallow.hbase.snapshot;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.hbase.CellConverter;
import dev.tallow.plugin.discard.DiscardMarkers;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hbase.TableName;
import org.jspecify.annotations.Nullable;

/** Reads the files of one bulk load by the rules of a full. */
public final class LoadedCells {
  private LoadedCells() {}

  /**
   * Returns the cell that HBase prefers for each key. Throws {@link java.io.FileNotFoundException},
   * also from the cursor, if a file or a MOB value is missing.
   *
   * @param paths each as {@code FAMILY/NAME}
   */
  public static CellCursor openCursor(
      Configuration configuration,
      FileSystem fileSystem,
      TableName table,
      String encodedRegion,
      List<String> paths)
      throws IOException {
    SnapshotFiles files =
        new SnapshotFiles(configuration, fileSystem, table, encodedRegion, KeyRange.ALL, paths);
    AtomicReference<@Nullable Cell> previous = new AtomicReference<>();
    CellCursor distinct =
        CellCursors.filter(
            CellCursors.map(
                RegionCursor.openLoad(files), cell -> convertVersionMarker(cell, previous.get())),
            cell -> {
              Cell last = previous.getAndSet(cell);
              return last == null || Cell.compareKeys(last, cell) != 0;
            });
    return MobCursor.ofLog(distinct, files);
  }

  /**
   * The store applies a version marker only to earlier puts, which a discard states in the log. A
   * discard sorts first at its timestamp, so the marker stays a tombstone behind another one there,
   * which masks the same puts.
   */
  private static Cell convertVersionMarker(Cell cell, @Nullable Cell previous) {
    if (cell.type() != CellType.DELETE_VERSION
        || !DiscardMarkers.isVersionMarker(CellConverter.toHBase(cell))) {
      return cell;
    }
    Cell discard =
        new Cell(
            cell.row(),
            cell.family(),
            cell.qualifier(),
            cell.timestamp(),
            CellType.DISCARD_VERSION,
            Cell.EMPTY,
            cell.tags(),
            cell.commitTime(),
            cell.sequenceId());
    return previous == null || Cell.compareKeys(previous, discard) <= 0 ? discard : cell;
  }
}
