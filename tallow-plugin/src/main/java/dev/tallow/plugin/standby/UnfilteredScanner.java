package dev.tallow.plugin.standby;

import dev.tallow.plugin.PrivateField;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.regionserver.InternalScanner;
import org.apache.hadoop.hbase.regionserver.KeyValueHeap;
import org.apache.hadoop.hbase.regionserver.ScannerContext;
import org.apache.hadoop.hbase.regionserver.StoreScanner;

/** Returns every cell under a MemStore's unread {@link StoreScanner}; no scan option does that. */
final class UnfilteredScanner implements InternalScanner {
  private final InternalScanner original;
  private final KeyValueHeap heap;

  /**
   * @throws IllegalArgumentException if another coprocessor has replaced HBase's scanner
   */
  UnfilteredScanner(InternalScanner original) throws ReflectiveOperationException {
    this.original = original;
    this.heap = (KeyValueHeap) PrivateField.SCANNER_HEAP.getField().get(original);
  }

  @Override
  public boolean next(List<Cell> result, ScannerContext context) throws IOException {
    Cell cell = heap.next();
    if (cell != null) {
      result.add(cell);
    }
    return cell != null;
  }

  @Override
  public void close() throws IOException {
    original.close();
  }
}
