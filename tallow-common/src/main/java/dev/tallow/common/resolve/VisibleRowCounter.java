package dev.tallow.common.resolve;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.TableSchema;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts the rows of canonical cells that a scan returns. Under KEEP_DELETED_CELLS canonical cells
 * include masked puts, so a put alone does not make its row visible.
 */
public final class VisibleRowCounter {
  private final FamilyResolver resolver =
      new TimestampOrderResolver(
          new TableSchema.Family(
              Cell.EMPTY, 1, 0, Integer.MAX_VALUE, TableSchema.KeepDeleted.FALSE, false),
          List.of(),
          0);
  private @Nullable Cell previous;
  private boolean rowCounted;
  private long count;

  public void add(Cell cell) {
    Cell last = previous;
    boolean sameRow = last != null && Arrays.equals(last.row(), cell.row());
    if ((sameRow && rowCounted) || LayeredHistory.getLayer(cell) < 0) {
      return;
    }
    if (last == null || !sameRow || !Arrays.equals(last.family(), cell.family())) {
      resolver.startRow();
      resolver.startColumn();
    } else if (!Arrays.equals(last.qualifier(), cell.qualifier())) {
      resolver.startColumn();
    }
    previous = cell;
    rowCounted = resolver.accept(cell) && cell.type() == CellType.PUT;
    if (rowCounted) {
      count++;
    }
  }

  public long getCount() {
    return count;
  }
}
