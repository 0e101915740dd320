package dev.tallow.hbase.snapshot;

import com.google.common.io.Closer;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.store.IoFutures;
import dev.tallow.hbase.CellConverter;
import java.io.Closeable;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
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
      if (cell != null && !keys.endsAfter(cell.row())) {
        cell = null;
      }
      return cell != null;
    }
  }

  private RegionCursor(long readPoint) {
    this.readPoint = readPoint;
  }

  static RegionCursor open(SnapshotFiles files, KeyRange keys, long readPoint) throws IOException {
    RegionCursor cursor = new RegionCursor(readPoint);
    try {
      List<SnapshotFiles.StoreFile> overlapping =
          files.getRegion(keys.start()).files().stream()
              .filter(file -> file.keys().overlaps(keys))
              .toList();
      // Each file takes about ten round trips to open and seek.
      IoFutures.mapAll(
              overlapping,
              file -> cursor.openScan(files.openFile(file.link()), file.keys().intersect(keys)))
          .stream()
          .filter(scan -> scan.cell != null)
          .forEach(cursor.scans::add);
      return cursor;
    } catch (IOException | RuntimeException e) {
      cursor.close();
      throw e;
    }
  }

  private FileScan openScan(HStoreFile file, KeyRange keys) throws IOException {
    registerResource(() -> file.closeStoreFile(false));
    StoreFileScanner scanner = file.getStreamScanner(false, false, false, Long.MAX_VALUE, 0, false);
    registerResource(scanner);
    FileScan scan = new FileScan(scanner, keys, file.getMaxSequenceId());
    if (scanner.seek(KeyValueUtil.createFirstOnRow(keys.start()))) {
      scan.advance();
    }
    return scan;
  }

  private synchronized void registerResource(Closeable resource) {
    resources.register(resource);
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
