package dev.tallow.hbase.snapshot;

import com.google.common.io.Closer;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.KeyRange;
import dev.tallow.hbase.CellConverter;
import java.io.IOException;
import java.util.Comparator;
import java.util.Objects;
import java.util.PriorityQueue;
import org.apache.hadoop.hbase.KeyValueUtil;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.StoreFileScanner;
import org.jspecify.annotations.Nullable;

/** The raw cells of a key range in one snapshot region, with their sequence ids. */
final class RegionCursor implements CellCursor {
  private final Closer resources = Closer.create();
  private final PriorityQueue<FileScan> scans =
      new PriorityQueue<>(
          Comparator.comparing((FileScan scan) -> Objects.requireNonNull(scan.cell), Cell.ORDER)
              .thenComparingLong(scan -> -scan.fileSequenceId));
  private final long readPoint;
  private @Nullable Cell previous;

  private static final class FileScan {
    private final StoreFileScanner scanner;
    private final KeyRange keys;
    private final long fileSequenceId;
    private @Nullable Cell cell;

    FileScan(StoreFileScanner scanner, KeyRange keys, long fileSequenceId) {
      this.scanner = scanner;
      this.keys = keys;
      this.fileSequenceId = fileSequenceId;
    }

    boolean advance() throws IOException {
      org.apache.hadoop.hbase.Cell next = scanner.next();
      cell =
          next == null
              ? null
              : CellConverter.fromHBase(next, Math.max(0, next.getSequenceId()), cell);
      scanner.shipped();
      return cell != null && keys.endsAfter(cell.row());
    }
  }

  private RegionCursor(long readPoint) {
    this.readPoint = readPoint;
  }

  static RegionCursor open(SnapshotFiles files, KeyRange keys, long readPoint) throws IOException {
    RegionCursor cursor = new RegionCursor(readPoint);
    try {
      for (SnapshotFiles.StoreFile file : files.getRegion(keys.start()).files()) {
        if (file.keys().overlaps(keys)) {
          cursor.addFile(files.openFile(file.link()), file.keys().intersect(keys));
        }
      }
      return cursor;
    } catch (IOException | RuntimeException e) {
      cursor.close();
      throw e;
    }
  }

  private void addFile(HStoreFile file, KeyRange keys) throws IOException {
    resources.register(() -> file.closeStoreFile(false));
    StoreFileScanner scanner = file.getStreamScanner(false, false, false, Long.MAX_VALUE, 0, false);
    resources.register(scanner);
    FileScan scan = new FileScan(scanner, keys, file.getMaxSequenceId());
    if (scanner.seek(KeyValueUtil.createFirstOnRow(keys.start())) && scan.advance()) {
      scans.add(scan);
    }
  }

  /** Of cells with equal keys and sequence ids, HBase shows the first in the newest file. */
  @Override
  public @Nullable Cell next() throws IOException {
    for (FileScan scan = scans.poll(); scan != null; scan = scans.poll()) {
      Cell cell = Objects.requireNonNull(scan.cell);
      if (scan.advance()) {
        scans.add(scan);
      }
      if (cell.sequenceId() <= readPoint
          && (previous == null
              || previous.sequenceId() != cell.sequenceId()
              || Cell.compareKeys(previous, cell) != 0)) {
        previous = cell;
        return cell;
      }
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }
}
