package dev.tallow.hbase.plan;

import dev.tallow.common.format.ColumnarRunFormat;
import dev.tallow.common.model.Cell;
import dev.tallow.common.store.RunFormat;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Cells that are encoded as the link would carry them, to measure the ratio. Thread-safe. */
public final class CellSample {
  private final Map<String, SortedSet<Cell>> tables = new TreeMap<>();
  private long rawBytes;
  private long cellCount;

  public synchronized void addCell(String table, Cell cell) {
    if (tables.computeIfAbsent(table, name -> new TreeSet<>(Cell.ORDER)).add(cell)) {
      rawBytes += cell.rawSize();
      cellCount++;
    }
  }

  synchronized long getRawBytes() {
    return rawBytes;
  }

  synchronized long getCellCount() {
    return cellCount;
  }

  public synchronized long computeStoredBytes() {
    if (cellCount == 0) {
      return 0;
    }
    RunFormat.Writer writer = new ColumnarRunFormat().newWriter(RunFormat.Effort.LINK);
    tables.forEach((table, cells) -> cells.forEach(cell -> writer.append(table, cell)));
    return writer.finish().content().length;
  }
}
