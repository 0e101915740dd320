package dev.tallow.remote.history;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.resolve.VisiblePuts;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.RestorePlan;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.history.RowChanges.Change;
import dev.tallow.remote.history.RowChanges.Type;
import dev.tallow.remote.image.LogRange;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.image.TenantImages;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads one row's past from a state of its tenant's catalog. It pins nothing, so it throws {@link
 * CorruptObjectException} if an object of that state has been collected.
 *
 * @param executor reads the log's parts
 */
public record RowHistoryReader(
    Storage storage,
    TenantCatalog catalog,
    CatalogState state,
    String table,
    byte[] row,
    Executor executor) {
  /** The most cells of one result. */
  public static final int MAX_CELL_COUNT = 5_000;

  /** Keys and tags are not cut, so their size limits a result too. */
  private static final long MAX_RESULT_BYTES = 6 << 20;

  /** A longer value is cut to one byte more than this. */
  public static final int MAX_VALUE_BYTES = 1_024;

  /** A part costs two reads and the decoding of a block, so a slice takes about a second. */
  private static final int SLICE_PART_COUNT = 500;

  private static final Comparator<Cell> CHANGE_ORDER =
      ((Comparator<Cell>) Cell::compareCommitOrder).thenComparing(Cell::compareKeys);

  /**
   * Returns what a scan of all versions showed at {@code cut}, up to one cell more than {@link
   * #countFittingCells} accepts; empty if the table is not restorable there.
   */
  public Optional<List<Cell>> readCells(long cut) throws IOException {
    if (!isRestorable(Chains.listChains(state), cut)) {
      return Optional.empty();
    }
    RestorePlan plan = Chains.planRestore(catalog.getTenant(), state, cut, table::equals);
    List<Cell> result = new ArrayList<>();
    try (TenantImage image = TenantImages.open(storage, catalog, plan, executor)) {
      TenantImage.TableImage found = image.findTable(table).orElse(null);
      if (found != null) {
        try (CellCursor cells =
            CellCursors.filter(found.read(getRange(), getRange(), cut), new VisiblePuts())) {
          long byteCount = 0;
          for (Cell cell = cells.next();
              cell != null && fitsInResult(result.size(), byteCount);
              cell = cells.next()) {
            Cell shortened = shortenValue(cell);
            result.add(shortened);
            byteCount += shortened.rawSize();
          }
        }
      }
    }
    return Optional.of(result);
  }

  /** Returns how many of the first {@code cells} one result holds. */
  public static int countFittingCells(List<Cell> cells) {
    long byteCount = 0;
    for (int index = 0; index < cells.size(); index++) {
      byteCount += cells.get(index).rawSize();
      if (!fitsInResult(index + 1, byteCount)) {
        return index;
      }
    }
    return cells.size();
  }

  static boolean fitsInResult(int cellCount, long byteCount) {
    return cellCount <= 1 || (cellCount <= MAX_CELL_COUNT && byteCount <= MAX_RESULT_BYTES);
  }

  /** Reads the first slice of {@code (from, to]}. */
  public RowChanges readChanges(long from, long to) throws IOException {
    List<Long> remaining = divideRange(from, to);
    long end = remaining.get(0);
    OldestCells oldest = new OldestCells(CHANGE_ORDER);
    try (LogRange log = new LogRange(storage, catalog, state, from, end, executor)) {
      log.visitCells(
          table,
          getRange(),
          executor,
          cell -> {
            if (!cell.type().isDiscard()) {
              oldest.add(shortenValue(cell));
            }
          });
    }
    List<Cell> cells = new ArrayList<>(oldest.listCells());
    Cell firstOmitted = oldest.findFirstOmitted().orElse(null);
    Type mutationType = Type.MUTATION;
    if (firstOmitted != null) {
      long lastTime = firstOmitted.commitTime();
      boolean hasEarlierCells = cells.get(0).commitTime() < lastTime;
      end = hasEarlierCells ? lastTime - 1 : lastTime;
      mutationType = hasEarlierCells ? Type.MUTATION : Type.PARTIAL_MUTATION;
      cells.removeIf(cell -> hasEarlierCells && cell.commitTime() == lastTime);
    }
    remaining.remove(Long.valueOf(end));
    List<Chains.Chain> chains = Chains.listChains(state);
    List<Change> changes = new ArrayList<>();
    for (Change change : Iterables.concat(listEvents(from, end), groupCells(cells, mutationType))) {
      long cut = change.endTime() == null ? change.time() - 1 : change.time();
      changes.add(
          new Change(
              change.time(),
              change.type(),
              change.cells(),
              change.endTime(),
              isRestorable(chains, cut) ? Long.valueOf(cut) : null));
    }
    changes.sort(Comparator.comparingLong(Change::time));
    return new RowChanges(from, end, changes, remaining);
  }

  /** Returns the ends of the slices, which are those of log entries, and reads no page. */
  private List<Long> divideRange(long from, long to) {
    List<Long> ends = new ArrayList<>();
    long partCount = 0;
    for (Segment entry : state.listLogEntries(from, to)) {
      partCount += entry.countParts();
      if (partCount >= SLICE_PART_COUNT && entry.to() < to) {
        ends.add(entry.to());
        partCount = 0;
      }
    }
    ends.add(to);
    return ends;
  }

  private static List<Change> groupCells(List<Cell> cells, Type type) {
    List<Change> changes = new ArrayList<>();
    Cell previous = null;
    for (Cell cell : cells) {
      if (previous == null || Cell.compareCommitOrder(previous, cell) != 0) {
        changes.add(new Change(cell.commitTime(), type, new ArrayList<>(), null, null));
      }
      changes.get(changes.size() - 1).cells().add(cell);
      previous = cell;
    }
    return changes;
  }

  private List<Change> listEvents(long from, long to) {
    List<Change> events = new ArrayList<>();
    RangeSet<Long> gaps = TreeRangeSet.create(List.of(Range.openClosed(from, to)));
    for (Segment segment : state.listSegments(from, to)) {
      if (segment.gap() == null) {
        gaps.remove(Range.openClosed(segment.from(), segment.to()));
      }
      if (segment.isNet()) {
        events.add(
            createRangeEvent(
                Type.NET_CHANGES, Math.max(from, segment.from()), Math.min(to, segment.to())));
      }
      for (TimedOperation timed : segment.trimTo(from).operations()) {
        Type type = findType(timed.operation());
        if (type != null && timed.commitTime() <= to) {
          events.add(new Change(timed.commitTime(), type, List.of(), null, null));
        }
      }
    }
    for (Range<Long> gap : gaps.asRanges()) {
      events.add(createRangeEvent(Type.GAP, gap.lowerEndpoint(), gap.upperEndpoint()));
    }
    for (Controls.Divergence divergence : state.controls().divergences()) {
      if (divergence.from() < to && from < divergence.to()) {
        events.add(
            createRangeEvent(
                Type.PROMOTED, Math.max(from, divergence.from()), Math.min(to, divergence.to())));
      }
    }
    return events.stream().distinct().toList();
  }

  private static Change createRangeEvent(Type type, long from, long to) {
    return new Change(from, type, List.of(), to, null);
  }

  private @Nullable Type findType(Operation operation) {
    if (operation.findTable().filter(table::equals).isEmpty()) {
      return null;
    } else if (operation instanceof Operation.CreateTable) {
      return Type.CREATE_TABLE;
    } else if (operation instanceof Operation.AlterTable) {
      return Type.ALTER_TABLE;
    } else if (operation instanceof Operation.TruncateTable) {
      return Type.TRUNCATE_TABLE;
    } else if (operation instanceof Operation.DropTable) {
      return Type.DROP_TABLE;
    }
    return operation instanceof Operation.InvalidateTable ? Type.UNLOGGED_CHANGE : null;
  }

  /**
   * Whether the table existed at any time since the full on which the chain of {@code cut} rests.
   */
  public boolean isTableKnown(long cut) throws IOException {
    if (state.log().stream()
        .flatMap(entry -> entry.operations().stream())
        .anyMatch(timed -> findType(timed.operation()) != null)) {
      return true;
    }
    RestorePlan plan = Chains.planRestore(catalog.getTenant(), state, cut, table::equals);
    try (TenantImage image = TenantImages.open(storage, catalog, plan)) {
      return image.findTable(table).isPresent();
    }
  }

  private boolean isRestorable(List<Chains.Chain> chains, long cut) {
    return chains.stream().anyMatch(chain -> chain.restores(cut, table::equals));
  }

  private KeyRange getRange() {
    return new KeyRange(row, Arrays.copyOf(row, row.length + 1));
  }

  private static Cell shortenValue(Cell cell) {
    return cell.value().length <= MAX_VALUE_BYTES
        ? cell
        : new Cell(
            cell.row(),
            cell.family(),
            cell.qualifier(),
            cell.timestamp(),
            cell.type(),
            Arrays.copyOf(cell.value(), MAX_VALUE_BYTES + 1),
            cell.tags(),
            cell.commitTime(),
            cell.sequenceId());
  }
}
