package dev.tallow.common.resolve;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TableSchema;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Selects the cells of a snapshot that are not canonical, but were written after every tombstone
 * that masks or covers them. A compaction that was selected before such a write purges those
 * tombstones and leaves the cell, so a full must have it, with its sequence id.
 */
public final class MaskedCells {
  /** Marks a selected cell. It precedes the log, and a full's other cells have zero. */
  private static final long COMMIT_TIME = 1;

  private static final long NONE = -1;

  private final TableSchema schema;
  private final long ttlTime;
  private final RangeTombstones<Long> familyTombstones = new RangeTombstones<>();
  private final Map<Long, Long> familyVersionSequenceIds = new HashMap<>();
  private long columnSequenceId;
  private @Nullable Cell versionTombstone;
  private @Nullable Cell previous;

  MaskedCells(TableSchema schema, long ttlTime) {
    this.ttlTime = ttlTime;
    this.schema = schema;
  }

  /** Whether {@code cell}, of a snapshot or a full, is not canonical. */
  public static boolean isMarked(Cell cell) {
    return cell.commitTime() == COMMIT_TIME;
  }

  public static Cell markCell(Cell cell) {
    return cell.withPosition(COMMIT_TIME, cell.sequenceId());
  }

  void startColumn(boolean sameRowAndFamily) {
    if (!sameRowAndFamily) {
      familyTombstones.clear();
      familyVersionSequenceIds.clear();
    }
    columnSequenceId = NONE;
    versionTombstone = null;
  }

  /** Must receive every canonical or selected cell, in {@link Cell#ORDER}. */
  void trackCell(Cell cell) {
    previous = cell;
    switch (cell.type()) {
      case DELETE_FAMILY -> familyTombstones.add(cell.timestamp(), cell.sequenceId());
      case DELETE_FAMILY_VERSION ->
          familyVersionSequenceIds.put(cell.timestamp(), cell.sequenceId());
      case DELETE_COLUMN -> columnSequenceId = Math.max(columnSequenceId, cell.sequenceId());
      case DELETE_VERSION -> versionTombstone = cell;
      default -> {}
    }
  }

  /** Whether to select {@code cell}, which is not canonical. */
  boolean outlivesTombstones(Cell cell) {
    long sequenceId = findLastTombstone(cell);
    return sequenceId != NONE
        && cell.sequenceId() > sequenceId
        && (previous == null || Cell.compareKeys(previous, cell) != 0)
        && schema.findFamily(cell.family()).filter(family -> canUncover(family, cell)).isPresent();
  }

  /** Whether the compaction read every tombstone that masks or covers {@code cell}, and not it. */
  boolean isUnmaskedBy(Purge purge, Cell cell) {
    Operation.PurgeTombstones operation = purge.operation();
    return cell.type() != CellType.COLUMN_RESET
        && !purge.covers(cell)
        && findLastTombstone(cell) <= operation.maxSequenceId()
        && Arrays.equals(operation.family(), cell.family())
        && operation.range().contains(cell.row());
  }

  /** KEEP_DELETED_CELLS has no purges, and the MOB file of an expired put may be deleted. */
  private boolean canUncover(TableSchema.Family family, Cell cell) {
    return family.keepDeleted() == TableSchema.KeepDeleted.FALSE
        && !family.newVersionBehavior()
        && new VersionCounter(family, ttlTime).acceptsVersion(cell.timestamp());
  }

  /** Returns the greatest sequence id of the tombstones that mask or cover {@code cell}. */
  private long findLastTombstone(Cell cell) {
    long timestamp = cell.timestamp();
    long sequenceId = Objects.requireNonNullElse(familyTombstones.findLimit(timestamp), NONE);
    if (cell.type() == CellType.DELETE_FAMILY || cell.type() == CellType.DELETE_FAMILY_VERSION) {
      return sequenceId;
    }
    sequenceId = Math.max(sequenceId, columnSequenceId);
    if (cell.type() == CellType.DELETE_COLUMN) {
      return sequenceId;
    }
    sequenceId = Math.max(sequenceId, familyVersionSequenceIds.getOrDefault(timestamp, NONE));
    return versionTombstone != null && versionTombstone.timestamp() == timestamp
        ? Math.max(sequenceId, versionTombstone.sequenceId())
        : sequenceId;
  }
}
