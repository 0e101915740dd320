package dev.tallow.tests.plugin;

import dev.tallow.common.model.CellCursor;
import dev.tallow.hbase.CellConverter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.io.hfile.HFileContextBuilder;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.RegionScanner;
import org.apache.hadoop.hbase.util.Bytes;

/** Writes HFiles, and gives the cells of a region and of a cursor one text form. */
public final class LocalFiles {
  private LocalFiles() {}

  /** Writes the sorted {@code cells}, and returns {@code path}. */
  public static Path writeFile(Configuration configuration, Path path, List<? extends Cell> cells)
      throws IOException {
    try (HFile.Writer writer =
        HFile.getWriterFactoryNoCache(configuration)
            .withPath(path.getFileSystem(configuration), path)
            .withFileContext(new HFileContextBuilder().withIncludesTags(true).build())
            .create()) {
      for (Cell cell : cells) {
        writer.append(cell);
      }
    }
    return path;
  }

  public static List<String> scanCells(HRegion region, Scan scan) throws IOException {
    List<Cell> cells = new ArrayList<>();
    try (RegionScanner scanner = region.getScanner(scan.readAllVersions())) {
      for (boolean hasMore = true; hasMore; ) {
        List<Cell> row = new ArrayList<>();
        hasMore = scanner.next(row);
        cells.addAll(row);
      }
      return cells.stream().map(LocalFiles::formatCell).toList();
    }
  }

  /** Closes {@code cursor}, and omits its tombstones. */
  public static List<String> readPuts(CellCursor cursor) throws IOException {
    List<String> puts = new ArrayList<>();
    try (cursor) {
      for (var cell = cursor.next(); cell != null; cell = cursor.next()) {
        Cell converted = CellConverter.toHBase(cell);
        if (!CellUtil.isDelete(converted)) {
          puts.add(formatCell(converted));
        }
      }
    }
    return puts;
  }

  private static String formatCell(Cell cell) {
    return "%s/%s:%s/%d=%s"
        .formatted(
            Bytes.toStringBinary(CellUtil.cloneRow(cell)),
            Bytes.toStringBinary(CellUtil.cloneFamily(cell)),
            Bytes.toStringBinary(CellUtil.cloneQualifier(cell)),
            cell.getTimestamp(),
            Bytes.toStringBinary(CellUtil.cloneValue(cell)));
  }
}
