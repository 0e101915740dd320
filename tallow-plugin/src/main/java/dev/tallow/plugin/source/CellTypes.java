package dev.tallow.plugin.source;

import java.util.List;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.PrivateCellUtil;
import org.apache.hadoop.hbase.client.Mutation;

/**
 * HBase stores any type byte, and reads as a put each cell that is no tombstone. The type still
 * orders the cell among those with its timestamp, which a copy cannot reproduce.
 */
public final class CellTypes {
  private CellTypes() {}

  /** Whether HBase reads {@code cell} as a put although it has another type. */
  @SuppressWarnings("deprecation") // getType throws for such a cell.
  public static boolean isUntypedPut(Cell cell) {
    byte type = cell.getTypeByte();
    return type != KeyValue.Type.Put.getCode() && !PrivateCellUtil.isDelete(type);
  }

  /** Gives each such cell of {@code mutation} the type of a put. */
  public static void normalizePuts(Mutation mutation) {
    for (List<Cell> cells : mutation.getFamilyCellMap().values()) {
      for (int index = 0; index < cells.size(); index++) {
        if (isUntypedPut(cells.get(index))) {
          cells.set(index, copyAsPut(cells.get(index)));
        }
      }
    }
  }

  private static Cell copyAsPut(Cell cell) {
    return new KeyValue(
        CellUtil.cloneRow(cell),
        CellUtil.cloneFamily(cell),
        CellUtil.cloneQualifier(cell),
        cell.getTimestamp(),
        KeyValue.Type.Put,
        CellUtil.cloneValue(cell),
        PrivateCellUtil.cloneTags(cell));
  }
}
