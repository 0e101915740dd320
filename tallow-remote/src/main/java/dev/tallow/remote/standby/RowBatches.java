package dev.tallow.remote.standby;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.TableSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Groups sorted cells into batches of whole rows. It does not close its cursor. */
final class RowBatches {
  private static final int BATCH_BYTES = 4 << 20;
  private static final int BATCH_ROW_COUNT = 4000;

  private final CellCursor cursor;
  private final TableSchema schema;
  private @Nullable Cell nextCell;

  /** Omits the cells of families that {@code schema} lacks. */
  RowBatches(CellCursor cells, TableSchema schema) throws IOException {
    this.cursor = CellCursors.filter(cells, cell -> schema.findFamily(cell.family()).isPresent());
    this.schema = schema;
    this.nextCell = cursor.next();
  }

  boolean hasNext() {
    return nextCell != null;
  }

  List<RowChange> readBatch() throws IOException {
    List<RowChange> changes = new ArrayList<>();
    long rawBytes = 0;
    Cell cell = nextCell;
    while (cell != null && rawBytes < BATCH_BYTES && changes.size() < BATCH_ROW_COUNT) {
      byte[] row = cell.row();
      List<Cell> cells = new ArrayList<>();
      for (; cell != null && Arrays.equals(cell.row(), row); cell = cursor.next()) {
        cells.add(cell);
        rawBytes += cell.rawSize();
      }
      changes.add(new RowChange(cells, schema));
    }
    nextCell = cell;
    return changes;
  }
}
