package dev.tallow.rpc.api;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.resolve.CellTtl;
import dev.tallow.operations.status.Times;
import dev.tallow.remote.history.RowChanges;
import dev.tallow.remote.history.RowHistoryReader;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One slice of a row's history, as the API and the CLI show it. Bytes are written as {@link
 * RowKeys} does.
 *
 * @param tenant the tenant's id
 * @param cells the row at {@code from}; null if it was not requested, or is not restorable there
 * @param cellsTruncated whether the row had more cells
 * @param remaining the ends of the later slices, of which the first starts at {@code to}
 */
public record HistoryView(
    String tenant,
    Instant from,
    Instant to,
    @Nullable List<CellView> cells,
    boolean cellsTruncated,
    List<Change> changes,
    List<Instant> remaining) {
  /** The body of a request. With {@code changesOnly}, the row's state is not computed. */
  public record Request(
      String table, String row, @Nullable Instant from, @Nullable Instant to, boolean changesOnly) {
    public Request {
      if (table == null || row == null || row.isEmpty()) {
        throw new ConfigException("a history needs a table and a row that is not empty");
      }
    }
  }

  /** See {@link RowChanges.Change}. */
  public record Change(
      Instant time,
      RowChanges.Type type,
      @Nullable Instant endTime,
      @Nullable Instant restoreTime,
      List<CellView> cells) {}

  /**
   * A put or a tombstone.
   *
   * @param value null for a tombstone, and if it is withheld
   */
  public record CellView(
      CellType type,
      String family,
      String qualifier,
      long timestamp,
      @Nullable String value,
      boolean valueTruncated) {
    /** Unless {@code showsTagged}, withholds a value that a cell ACL or a label may protect. */
    static CellView of(Cell cell, boolean showsTagged) {
      int length = Math.min(cell.value().length, RowHistoryReader.MAX_VALUE_BYTES);
      boolean hasValue =
          cell.type() == CellType.PUT
              && (showsTagged || CellTtl.removeTtl(cell).tags().length == 0);
      return new CellView(
          cell.type(),
          RowKeys.formatBytes(cell.family()),
          RowKeys.formatBytes(cell.qualifier()),
          cell.timestamp(),
          hasValue ? RowKeys.formatBytes(Arrays.copyOf(cell.value(), length)) : null,
          hasValue && length < cell.value().length);
    }
  }

  public static HistoryView of(
      TenantId tenant, @Nullable List<Cell> cells, RowChanges slice, boolean showsTagged) {
    Function<List<Cell>, List<CellView>> convert =
        list ->
            list.stream()
                .limit(RowHistoryReader.countFittingCells(list))
                .map(cell -> CellView.of(cell, showsTagged))
                .toList();
    return new HistoryView(
        tenant.toString(),
        Instant.ofEpochMilli(slice.from()),
        Instant.ofEpochMilli(slice.to()),
        cells == null ? null : convert.apply(cells),
        cells != null && cells.size() > RowHistoryReader.countFittingCells(cells),
        slice.changes().stream()
            .map(
                change ->
                    new Change(
                        Instant.ofEpochMilli(change.time()),
                        change.type(),
                        Times.toInstant(change.endTime()),
                        Times.toInstant(change.restoreTime()),
                        convert.apply(change.cells())))
            .toList(),
        slice.remaining().stream().map(Instant::ofEpochMilli).toList());
  }
}
