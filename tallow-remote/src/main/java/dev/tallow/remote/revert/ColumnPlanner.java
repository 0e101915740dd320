package dev.tallow.remote.revert;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.resolve.CellTtl;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plans the revert of one column.
 *
 * <p>A version keeps its timestamp unless a tombstone masks it, and then gets the lowest one above
 * that tombstone. Only exact versions are deleted. A concurrent write with the server's timestamp
 * therefore wins whether it arrives before or after the revert's own.
 */
final class ColumnPlanner {
  private final RowHistory.Column history;
  private final TableSchema.Family family;
  private final List<Cell> visible;
  private final List<Cell> stored;
  private final Bounds bounds;

  /**
   * What is common to all columns.
   *
   * @param rangeEnd the end of the reverted range
   * @param logEnd the columns' later logs have every change up to this time
   */
  record Bounds(long rangeEnd, long logEnd, long now, long maxCellBytes) {}

  private ColumnPlanner(
      RowHistory.Column history,
      TableSchema.Family family,
      List<Cell> visible,
      List<Cell> stored,
      Bounds bounds) {
    this.history = history;
    this.family = family;
    this.visible = visible;
    this.stored = stored;
    this.bounds = bounds;
  }

  /** Plans the columns of {@code history} whose families are in {@code schema}. */
  static RowRevert planRow(
      RowHistory history, RevertTarget.CurrentRow current, TableSchema schema, Bounds bounds) {
    ColumnIndex visible = new ColumnIndex(current.visible());
    ColumnIndex stored = new ColumnIndex(current.stored());
    List<ColumnRevert> columns = new ArrayList<>();
    for (RowHistory.Column column : history.columns()) {
      schema
          .findFamily(column.family())
          .flatMap(
              family ->
                  new ColumnPlanner(
                          column,
                          family,
                          visible.listCells(column.family(), column.qualifier()),
                          stored.listCells(column.family(), column.qualifier()),
                          bounds)
                      .planColumn())
          .ifPresent(columns::add);
    }
    return new RowRevert(history.row(), columns);
  }

  private Optional<ColumnRevert> planColumn() {
    List<Cell> laterTombstones = listLaterTombstones();
    List<Cell> expected = listExpectedVersions(laterTombstones);
    if (listContents(expected).equals(listContents(visible))) {
      return Optional.empty();
    }
    ColumnRevert plan =
        hasLaterWrite() || wasEmptiedByVersionDelete(laterTombstones)
            ? planBelowLaterWrite()
            : planVersions(expected);
    boolean breaksReads =
        !canDeleteVersions(family, history.qualifier()) && !plan.deletedTimestamps().isEmpty();
    return Optional.of(
        breaksReads || plan.puts().stream().anyMatch(put -> put.rawSize() > bounds.maxCellBytes())
            ? createPlan(ColumnRevert.Outcome.UNWRITABLE, List.of(), Set.of())
            : plan);
  }

  /** Under NEW_VERSION_BEHAVIOR, HBase cannot read a version tombstone of the empty qualifier. */
  static boolean canDeleteVersions(TableSchema.Family family, byte[] qualifier) {
    return !family.newVersionBehavior() || qualifier.length > 0;
  }

  /** Returns the earlier versions that later deletes and the family's current rules leave. */
  private List<Cell> listExpectedVersions(List<Cell> laterTombstones) {
    long minTimestamp =
        family.ttlSeconds() == Integer.MAX_VALUE
            ? Long.MIN_VALUE
            : bounds.now() - family.ttlSeconds() * 1000L;
    List<Cell> versions = new ArrayList<>();
    for (Cell put : history.earlier()) {
      if (!isMasked(put.timestamp(), laterTombstones)
          && !CellTtl.isExpired(put, bounds.now())
          && versions.size()
              < (put.timestamp() < minTimestamp ? family.minVersions() : family.maxVersions())) {
        versions.add(put);
      }
    }
    return versions;
  }

  /**
   * HBase gives a version delete without a timestamp that of the newest version, or the current
   * time if the column is empty. Without the range, it would have deleted an earlier version.
   */
  private boolean wasEmptiedByVersionDelete(List<Cell> laterTombstones) {
    Set<Long> revertedTimestamps = listPutTimestamps(history.revertedLog());
    Set<Long> unrelatedTimestamps = listPutTimestamps(history.earlier());
    for (Cell put : history.laterLog()) {
      // A later put that displaces no earlier version, and is not a revert's copy of one.
      if (put.type() == CellType.PUT
          && family.maxVersions() > history.earlier().size()
          && history.earlier().stream().noneMatch(old -> Arrays.equals(old.value(), put.value()))) {
        unrelatedTimestamps.add(put.timestamp());
      }
    }
    Set<Cell> ofEarlierReverts = new TreeSet<>(Cell::compareKeys);
    history.laterLog().stream().filter(RowRevert::isRevertTombstone).forEach(ofEarlierReverts::add);
    return visible.isEmpty()
        && laterTombstones.stream()
            .filter(tombstone -> tombstone.type() == CellType.DELETE_VERSION)
            .filter(tombstone -> !ofEarlierReverts.contains(tombstone))
            .anyMatch(
                tombstone ->
                    revertedTimestamps.contains(tombstone.timestamp())
                        || (tombstone.commitTime() > bounds.rangeEnd()
                            && !unrelatedTimestamps.contains(tombstone.timestamp())));
  }

  /** Includes the deletes that the source stores and that have not reached the repository. */
  private List<Cell> listLaterTombstones() {
    Set<Cell> reverted = new TreeSet<>(Cell::compareKeys);
    reverted.addAll(listTombstones(history.revertedLog()));
    // Under NEW_VERSION_BEHAVIOR, a tombstone from before the range may lie above a visible put.
    Range<Long> timestamps =
        family.newVersionBehavior()
            ? Range.openClosed(Math.min(bounds.logEnd(), bounds.now()), bounds.now())
            : Range.all();
    return Stream.concat(
            listTombstones(history.laterLog()).stream(),
            listTombstones(stored).stream()
                .filter(cell -> timestamps.contains(cell.timestamp()) && !reverted.contains(cell)))
        .toList();
  }

  private boolean hasLaterWrite() {
    return !listLaterPuts().isEmpty()
        || (!visible.isEmpty()
            && !hasVersion(history.earlier(), visible.get(0))
            && !hasVersion(history.revertedLog(), visible.get(0)));
  }

  /** Omits the puts that were deleted again, and those that a column reset only repeats. */
  private List<Cell> listLaterPuts() {
    List<Cell> log = history.laterLog();
    List<Cell> resets = log.stream().filter(cell -> cell.type() == CellType.COLUMN_RESET).toList();
    List<Cell> tombstones = listTombstones(log);
    return log.stream()
        .filter(cell -> cell.type() == CellType.PUT)
        .filter(put -> resets.stream().noneMatch(reset -> Cell.compareCommitOrder(reset, put) == 0))
        .filter(
            put ->
                tombstones.stream()
                    .noneMatch(
                        tombstone ->
                            masks(tombstone, put.timestamp())
                                && Cell.compareCommitOrder(tombstone, put) >= 0))
        .toList();
  }

  /** Keeps the newest version, and deletes the older ones that the range added. */
  private ColumnRevert planBelowLaterWrite() {
    Set<Long> deleted = listRemovableTimestamps();
    Stream.of(history.earlier(), listLaterPuts())
        .flatMap(List::stream)
        .forEach(put -> deleted.remove(put.timestamp()));
    for (Cell put : visible) {
      if (put.equals(visible.get(0)) || !hasVersion(history.revertedLog(), put)) {
        deleted.remove(put.timestamp());
      }
    }
    boolean changesReads = visible.stream().anyMatch(put -> deleted.contains(put.timestamp()));
    return createPlan(
        ColumnRevert.Outcome.LATER_WRITE, List.of(), changesReads ? deleted : Set.of());
  }

  private ColumnRevert planVersions(List<Cell> expected) {
    // A put below a purged tombstone is valid, but would cost the standby a major compaction.
    List<Cell> tombstones =
        Stream.concat(
                listTombstones(stored).stream(),
                listTombstones(history.revertedLog()).stream()
                    .filter(cell -> cell.timestamp() <= bounds.rangeEnd()))
            .sorted(Comparator.comparingLong(Cell::timestamp))
            .toList();
    Set<Long> deleted = listRemovableTimestamps();
    List<Cell> puts = new ArrayList<>();
    long floor = -1;
    for (Cell version : Lists.reverse(expected)) {
      if (version.timestamp() > floor
          && visible.stream()
              .anyMatch(
                  put ->
                      put.timestamp() == version.timestamp()
                          && getContent(put).equals(getContent(version)))) {
        floor = version.timestamp();
      } else {
        floor = raiseFloor(Math.max(floor, version.timestamp() - 1), tombstones);
        if (floor >= Math.max(bounds.now(), version.timestamp())) {
          return createPlan(ColumnRevert.Outcome.FUTURE_TOMBSTONE, List.of(), Set.of());
        }
        puts.add(CellTtl.moveKeepingExpiry(version, ++floor, family));
      }
      deleted.remove(floor);
    }
    return createPlan(
        expected.isEmpty() ? ColumnRevert.Outcome.DELETED : ColumnRevert.Outcome.RESTORED,
        puts,
        deleted);
  }

  /** Returns the least timestamp from {@code floor} on whose successor a new put is visible at. */
  private long raiseFloor(long floor, List<Cell> ascendingTombstones) {
    if (family.newVersionBehavior()) {
      // No tombstone masks a later put, but versions deleted in the same write count against it.
      return stored.stream()
          .filter(cell -> cell.type() == CellType.PUT)
          .mapToLong(Cell::timestamp)
          .reduce(floor, Math::max);
    }
    long raised = floor;
    for (Cell tombstone : ascendingTombstones) {
      if (tombstone.timestamp() > raised && masks(tombstone, raised + 1)) {
        raised = tombstone.timestamp();
      }
    }
    return raised;
  }

  /** Includes excess versions, which HBase shows again once the newer ones are deleted. */
  private Set<Long> listRemovableTimestamps() {
    Set<Long> timestamps = listPutTimestamps(family.newVersionBehavior() ? visible : stored);
    timestamps.retainAll(
        Sets.union(listPutTimestamps(history.earlier()), listPutTimestamps(history.revertedLog())));
    if (!family.newVersionBehavior()) {
      List<Cell> tombstones = listTombstones(stored);
      timestamps.removeIf(timestamp -> isMasked(timestamp, tombstones));
    }
    return timestamps;
  }

  private ColumnRevert createPlan(
      ColumnRevert.Outcome outcome, List<Cell> puts, Set<Long> deleted) {
    return new ColumnRevert(
        history.family(),
        history.qualifier(),
        outcome,
        visible.isEmpty() ? null : visible.get(0).value(),
        history.earlier().isEmpty() ? null : history.earlier().get(0).value(),
        puts,
        deleted);
  }

  private static Set<Long> listPutTimestamps(List<Cell> cells) {
    return cells.stream()
        .filter(cell -> cell.type() == CellType.PUT)
        .map(Cell::timestamp)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static List<Cell> listTombstones(List<Cell> cells) {
    return cells.stream()
        .filter(cell -> cell.type() != CellType.PUT && cell.type() != CellType.COLUMN_RESET)
        .toList();
  }

  /** What a revert restores of a version. */
  private record Content(ByteBuffer value, long expiryTime) {}

  private Content getContent(Cell put) {
    return new Content(ByteBuffer.wrap(put.value()), CellTtl.computeExpiryTime(put, family));
  }

  private List<Content> listContents(List<Cell> puts) {
    return puts.stream().map(this::getContent).toList();
  }

  private static boolean hasVersion(List<Cell> cells, Cell put) {
    return cells.stream()
        .anyMatch(
            cell ->
                cell.type() == CellType.PUT
                    && cell.timestamp() == put.timestamp()
                    && Arrays.equals(cell.value(), put.value()));
  }

  private static boolean isMasked(long timestamp, List<Cell> tombstones) {
    return tombstones.stream().anyMatch(tombstone -> masks(tombstone, timestamp));
  }

  private static boolean masks(Cell tombstone, long timestamp) {
    return tombstone.type() == CellType.DELETE_FAMILY || tombstone.type() == CellType.DELETE_COLUMN
        ? timestamp <= tombstone.timestamp()
        : timestamp == tombstone.timestamp();
  }
}
