package dev.tallow.workload.history;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a request writes if it is applied.
 *
 * @param settles whether a copy must afterwards agree with the source about a cell
 */
record RequestEffect(List<PutCell> puts, List<Tombstone> tombstones, Predicate<String> settles) {
  static final RequestEffect NONE = new RequestEffect(List.of(), List.of(), cell -> false);

  /** {@code timestamp} and {@code value} are null if the server chooses them. */
  record PutCell(String column, @Nullable Long timestamp, @Nullable String value) {
    boolean matches(String cell) {
      return cell.startsWith(column)
          && (timestamp == null || timestamp == CellText.parseTimestamp(cell))
          && (value == null || value.equals(CellText.parseValue(cell)));
    }
  }

  /**
   * A delete of the columns that start with {@code columnPrefix}.
   *
   * @param singleVersion whether it masks only {@code timestamp}, and not also every lower one
   */
  record Tombstone(String columnPrefix, long timestamp, boolean singleVersion) {
    boolean appliesTo(String column) {
      return column.startsWith(columnPrefix);
    }
  }

  boolean writesColumn(String column) {
    return puts.stream().anyMatch(put -> put.column().equals(column))
        || tombstones.stream().anyMatch(tombstone -> tombstone.appliesTo(column));
  }
}
