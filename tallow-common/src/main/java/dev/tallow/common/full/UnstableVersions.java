package dev.tallow.common.full;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.resolve.CellTtl;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the versions whose presence at the source depends on when HBase flushed and compacted. A
 * chain and a snapshot may differ in them without either being wrong.
 */
final class UnstableVersions {
  private UnstableVersions() {}

  /**
   * Lists the rows of {@code history} with a live put below a version that was deleted, or whose
   * own TTL ended before {@code ttlTime}. HBase may have dropped that put as an excess version
   * first.
   */
  static Set<ByteBuffer> listRows(CellCursor history, long ttlTime) throws IOException {
    Set<ByteBuffer> rows = new HashSet<>();
    Cell removedVersion = null;
    Cell removedFamilyVersion = null;
    try (history) {
      for (Cell cell = history.next(); cell != null; cell = history.next()) {
        if (cell.type() == CellType.DELETE_FAMILY_VERSION) {
          if (removedFamilyVersion == null || !isSameFamily(removedFamilyVersion, cell)) {
            removedFamilyVersion = cell;
          }
        } else if (cell.type() == CellType.DELETE_VERSION || CellTtl.isExpired(cell, ttlTime)) {
          if (removedVersion == null || !isSameColumn(removedVersion, cell)) {
            removedVersion = cell;
          }
        } else if (cell.type() == CellType.PUT
            && (isBelow(cell, removedVersion) || isBelow(cell, removedFamilyVersion))) {
          rows.add(ByteBuffer.wrap(cell.row()));
        }
      }
    }
    return rows;
  }

  /**
   * Returns {@code snapshot} without the puts below a version of {@code history} whose own TTL
   * ended before {@code ttlTime}. A full omits such a put while that version hides it, and the
   * source shows it again after the expiry unless a compaction has dropped it.
   */
  static Rows omitUncoveredVersions(Rows snapshot, CellCursor history, long ttlTime)
      throws IOException {
    List<Cell> kept = new ArrayList<>();
    try (history) {
      Cell next = history.next();
      Cell expired = null;
      for (Cell cell : snapshot.getCells()) {
        for (; next != null && Cell.compareKeys(next, cell) <= 0; next = history.next()) {
          expired = CellTtl.isExpired(next, ttlTime) ? next : expired;
        }
        if (!isBelow(cell, expired)) {
          kept.add(cell);
        }
      }
    }
    return new Rows(kept);
  }

  /** A tombstone deletes the put with its own timestamp, which an expired put only displaces. */
  private static boolean isBelow(Cell put, @Nullable Cell removed) {
    return removed != null
        && (removed.type() == CellType.DELETE_FAMILY_VERSION
            ? isSameFamily(removed, put)
            : isSameColumn(removed, put))
        && (removed.type() == CellType.PUT || put.timestamp() < removed.timestamp());
  }

  /**
   * Returns {@code snapshot} without the puts of NEW_VERSION_BEHAVIOR that are older than all that
   * {@code chain} has in their column. There, an excess version can return after an overwrite.
   */
  static Rows omitReturnedVersions(Rows snapshot, Rows chain, TableSchema schema) {
    List<Cell> known = chain.getCells();
    List<Cell> kept = new ArrayList<>();
    for (Cell cell : snapshot.getCells()) {
      boolean canReturn =
          schema
              .findFamily(cell.family())
              .filter(TableSchema.Family::newVersionBehavior)
              .isPresent();
      int next = canReturn ? -Collections.binarySearch(known, cell, Cell::compareKeys) - 1 : 0;
      boolean followsColumn =
          next > 0
              && isSameColumn(known.get(next - 1), cell)
              && (next == known.size() || !isSameColumn(known.get(next), cell));
      if (!followsColumn) {
        kept.add(cell);
      }
    }
    return new Rows(kept);
  }

  private static boolean isSameFamily(Cell first, Cell second) {
    return Arrays.equals(first.row(), second.row())
        && Arrays.equals(first.family(), second.family());
  }

  private static boolean isSameColumn(Cell first, Cell second) {
    return isSameFamily(first, second) && Arrays.equals(first.qualifier(), second.qualifier());
  }
}
