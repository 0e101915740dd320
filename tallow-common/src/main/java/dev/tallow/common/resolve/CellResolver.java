package dev.tallow.common.resolve;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TableSchema;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * HBase's retention and visibility rules: turns raw cells into canonical cells.
 *
 * <p>Canonical cells are the puts that a scan can return and the tombstones that can still mask a
 * later put. Their keys are distinct and their commit time is zero. Only tombstones keep their
 * sequence ids, which compactions at the source may reset, so comparisons should ignore them.
 * Memory does not grow with the number of puts in a row. {@link LayeredHistory} describes the
 * families that are an exception to both.
 */
public final class CellResolver implements CellCursor {
  private static final long SNAPSHOT_END_TIME = Long.MAX_VALUE - 1;

  private final CellCursor input;
  private final Rules rules;
  private final @Nullable Predicate<Cell> scope;
  private final Map<byte[], FamilyResolver> resolvers = new TreeMap<>(Arrays::compareUnsigned);
  private final List<Purge> laterPurges;
  private final Discards discards = new Discards();
  private @Nullable MaskedCells maskedCells;
  private boolean keepsOutlivingVersions;
  private boolean keepsCoveredTombstones;
  private @Nullable FamilyResolver resolver;
  private @Nullable Cell columnStart;
  private @Nullable Cell reset;

  /**
   * The rules for the cells committed before {@code endTime}; later cells pass through. Positions
   * are kept unless {@code endTime} is {@link Long#MAX_VALUE}.
   */
  public record Rules(
      TableSchema schema,
      List<Purge> purges,
      long ttlTime,
      long endTime,
      VersionTracker.@Nullable Factory trackers) {
    public Rules(TableSchema schema, List<Purge> purges, long ttlTime, long endTime) {
      this(schema, purges, ttlTime, endTime, null);
    }
  }

  /**
   * Cells outside {@code scope} pass through; null includes every cell. So do the {@link
   * MaskedCells} that one of {@code laterPurges}, which follow the end of {@code rules}, unmasks.
   */
  public CellResolver(
      CellCursor input, Rules rules, @Nullable Predicate<Cell> scope, List<Purge> laterPurges) {
    this.laterPurges = laterPurges;
    this.scope = scope;
    this.input = input;
    this.rules = rules;
    this.keepsOutlivingVersions = rules.endTime() != Long.MAX_VALUE;
    this.maskedCells =
        rules.endTime() == SNAPSHOT_END_TIME || !laterPurges.isEmpty()
            ? new MaskedCells(rules.schema(), rules.ttlTime())
            : null;
    for (TableSchema.Family family : rules.schema().families()) {
      resolvers.put(family.name(), createResolver(family, rules));
    }
  }

  private static FamilyResolver createResolver(TableSchema.Family family, Rules rules) {
    if (!family.newVersionBehavior()) {
      return new TimestampOrderResolver(family, rules.purges(), rules.ttlTime());
    }
    FamilyResolver visible =
        rules.trackers() == null
            ? new CommitOrderResolver(family, rules.ttlTime())
            : new TrackedResolver(family, rules.ttlTime(), rules.trackers().createTracker(family));
    return LayeredHistory.hasLayers(family)
        ? new KeptDeletesResolver(family, rules.ttlTime(), visible)
        : visible;
  }

  private static CellCursor resolveAll(
      CellCursor raw, Rules rules, boolean keepsOutlivingVersions) {
    CellResolver cells = new CellResolver(raw, rules, null, List.of());
    cells.keepsOutlivingVersions = keepsOutlivingVersions;
    if (keepsOutlivingVersions && rules.endTime() == Long.MAX_VALUE) {
      cells.keepsCoveredTombstones = true;
      cells.maskedCells = new MaskedCells(rules.schema(), rules.ttlTime());
    }
    return rules.schema().families().stream().anyMatch(LayeredHistory::hasLayers)
        ? new LayeredHistory(cells, rules.schema())
        : cells;
  }

  /**
   * Returns the canonical cells of {@code raw}, which the result closes. Cells of families that
   * {@code schema} lacks, and cells whose TTL ended before {@code ttlTime}, are omitted.
   */
  public static CellCursor resolve(CellCursor raw, TableSchema schema, long ttlTime) {
    return resolve(raw, schema, List.of(), ttlTime);
  }

  /** As {@link #resolve(CellCursor, TableSchema, long)}, after the compactions {@code purges}. */
  public static CellCursor resolve(
      CellCursor raw, TableSchema schema, List<Purge> purges, long ttlTime) {
    return resolveAll(raw, new Rules(schema, purges, ttlTime, Long.MAX_VALUE), false);
  }

  /**
   * As {@link #resolve(CellCursor, TableSchema, List, long)}, for a copy that follows the source:
   * the excess versions of {@link ExpiryCounter} are added, and the tombstones among the {@link
   * MaskedCells}.
   */
  public static CellCursor resolveWithOutlivingVersions(
      CellCursor raw, TableSchema schema, List<Purge> purges, long ttlTime) {
    return resolveAll(raw, new Rules(schema, purges, ttlTime, Long.MAX_VALUE), true);
  }

  /**
   * As {@link #resolve(CellCursor, TableSchema, long)}, but for a snapshot: puts keep their
   * sequence ids, {@link MaskedCells} and outliving versions are added with a mark, and {@code
   * trackers} replace the rules of NEW_VERSION_BEHAVIOR.
   */
  public static CellCursor resolveKeepingPositions(
      CellCursor raw, TableSchema schema, long ttlTime, VersionTracker.@Nullable Factory trackers) {
    return resolveAll(
        raw, new Rules(schema, List.of(), ttlTime, SNAPSHOT_END_TIME, trackers), true);
  }

  /**
   * As {@link #resolveKeepingPositions}, for a chain's cells after the compactions {@code purges}.
   */
  public static CellCursor resolveAsSnapshot(
      CellCursor raw, TableSchema schema, List<Purge> purges, long ttlTime) {
    return resolveAll(raw, new Rules(schema, purges, ttlTime, SNAPSHOT_END_TIME), true);
  }

  /**
   * Returns the cells of {@code raw} that are canonical or outliving after {@code change}, and not
   * canonical before it.
   */
  public static CellCursor selectUncovered(
      CellCursor raw, Operation.UncoverCells change, long ttlTime) {
    Function<TableSchema.Family, CellResolver> factory =
        family ->
            new CellResolver(
                raw,
                new Rules(TableSchema.ofFamily(family), List.of(), ttlTime, Long.MAX_VALUE),
                null,
                List.of());
    CellResolver before = factory.apply(change.before());
    CellResolver after = factory.apply(change.after());
    return CellCursors.filter(
        raw,
        cell -> {
          // Both resolvers must see every cell.
          boolean wasCanonical = before.accept(cell);
          return (after.accept(cell) || after.isOutliving(cell)) && !wasCanonical;
        });
  }

  @Override
  public @Nullable Cell next() throws IOException {
    for (Cell cell = input.next(); cell != null; cell = input.next()) {
      if (cell.commitTime() >= rules.endTime() || (scope != null && !scope.test(cell))) {
        return cell;
      }
      if (discards.consumeCell(cell)) {
        continue;
      }
      boolean canonical = accept(cell);
      boolean kept = canonical || (keepsOutlivingVersions && isOutliving(cell));
      kept = kept || (maskedCells != null && isRetained(maskedCells, cell));
      if (kept && maskedCells != null) {
        maskedCells.trackCell(cell);
        if (!keepsCoveredTombstones) {
          return rules.endTime() == SNAPSHOT_END_TIME ? updateMark(cell, canonical) : cell;
        }
      }
      if (kept) {
        return rules.endTime() == Long.MAX_VALUE && !(resolver instanceof KeptDeletesResolver)
            ? clearPosition(cell)
            : cell;
      }
    }
    return null;
  }

  /** A cell of an earlier full can have the mark, and have become canonical since. */
  private static Cell updateMark(Cell cell, boolean canonical) {
    if (!canonical) {
      return MaskedCells.markCell(cell);
    }
    return MaskedCells.isMarked(cell) ? cell.withPosition(0, cell.sequenceId()) : cell;
  }

  private boolean isOutliving(Cell cell) {
    return resolver != null && resolver.isOutliving(cell);
  }

  private boolean isRetained(MaskedCells masked, Cell cell) {
    if (keepsCoveredTombstones) {
      return cell.type().isTombstone()
          && masked.outlivesTombstones(cell)
          && !(reset != null && resolver != null && resolver.isLostTombstone(reset, cell));
    }
    return masked.outlivesTombstones(cell)
        && (rules.endTime() == SNAPSHOT_END_TIME
            || laterPurges.stream().anyMatch(purge -> masked.isUnmaskedBy(purge, cell)));
  }

  /** Returns the canonical form of a cell that {@link #resolveKeepingPositions} returned. */
  public static Cell clearPosition(Cell cell) {
    long sequenceId =
        cell.type() == CellType.PUT ? LayeredHistory.getLayer(cell) : cell.sequenceId();
    return cell.commitTime() == 0 && cell.sequenceId() == sequenceId
        ? cell
        : cell.withPosition(0, sequenceId);
  }

  private boolean accept(Cell cell) {
    trackColumn(cell);
    if (cell.type() == CellType.COLUMN_RESET) {
      if (reset == null) {
        reset = cell;
      }
      return false;
    }
    if (resolver == null
        || CellTtl.isExpired(cell, rules.ttlTime())
        || (reset != null && resolver.isLostTombstone(reset, cell))) {
      return false;
    }
    if (reset == null || cell.type() != CellType.PUT) {
      return resolver.accept(cell);
    }
    int order = Cell.compareCommitOrder(cell, reset);
    if (order < 0) {
      return resolver.acceptBeforeReset(reset, cell);
    }
    return order == 0 ? resolver.acceptAtReset(reset, cell) : resolver.accept(cell);
  }

  private void trackColumn(Cell cell) {
    Cell start = columnStart;
    boolean sameFamily = start != null && Arrays.equals(start.family(), cell.family());
    boolean sameStore = start != null && sameFamily && Arrays.equals(start.row(), cell.row());
    if (start != null && sameStore && Arrays.equals(start.qualifier(), cell.qualifier())) {
      return;
    }
    columnStart = cell;
    reset = null;
    if (maskedCells != null) {
      maskedCells.startColumn(sameStore);
    }
    if (!sameFamily) {
      resolver = resolvers.get(cell.family());
    }
    if (resolver != null) {
      if (!sameStore) {
        resolver.startRow();
      }
      resolver.startColumn();
    }
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
