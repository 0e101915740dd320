package dev.tallow.plugin.source;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.function.Predicate;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.StoreFile;
import org.apache.hadoop.hbase.regionserver.StoreFileScanner;

/** Searches store files for tombstones, which their metadata does not describe. */
final class TombstoneSearch {
  /** A search delays a region's opening or closing. After this time, it presumes a match. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private TombstoneSearch() {}

  /** Reads only the files that have a cell above {@code readPoint}. */
  static boolean mayHaveTombstoneAbove(Collection<? extends StoreFile> files, long readPoint)
      throws IOException {
    return mayHaveCell(
        files.stream()
            .filter(file -> Math.max(file.getMaxMemStoreTS(), file.getMaxSequenceId()) > readPoint)
            .toList(),
        cell -> CellUtil.isDelete(cell) && cell.getSequenceId() > readPoint);
  }

  static boolean mayHaveVersionTombstone(Collection<? extends StoreFile> files) throws IOException {
    return mayHaveCell(files, ColumnReset::isVersionDelete);
  }

  static boolean mayHaveCell(Collection<? extends StoreFile> files, Predicate<Cell> condition)
      throws IOException {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    for (StoreFile file : files) {
      try (StoreFileScanner scanner =
          ((HStoreFile) file).getStreamScanner(false, false, true, Long.MAX_VALUE, 0, false)) {
        scanner.seek(KeyValue.LOWESTKEY);
        for (Cell cell = scanner.next(); cell != null; cell = scanner.next()) {
          if (condition.test(cell) || System.nanoTime() - deadline > 0) {
            return true;
          }
          scanner.shipped();
        }
      }
    }
    return false;
  }
}
