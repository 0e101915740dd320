package dev.tallow.remote.revert;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a revert has changed, or would change.
 *
 * @param conflictCount the columns that keep their current value although the range changed them
 * @param samples the first changes and the first conflicts
 */
public record RevertTotals(
    long rowCount,
    long restoredCellCount,
    long deletedCellCount,
    long conflictCount,
    long rawBytes,
    List<Sample> samples) {
  static final RevertTotals NONE = new RevertTotals(0, 0, 0, 0, 0, List.of());
  private static final int SAMPLES_PER_OUTCOME = 5;
  private static final int MAX_SAMPLE_VALUE_BYTES = 64;

  /** One column; its values are the first bytes of its newest version, or null if it has none. */
  public record Sample(
      byte[] row,
      byte[] family,
      byte[] qualifier,
      ColumnRevert.Outcome outcome,
      byte @Nullable [] currentValue,
      byte @Nullable [] earlierValue) {}

  RevertTotals addRow(RowRevert row) {
    long restored = 0;
    long deleted = 0;
    long conflicts = 0;
    List<Sample> allSamples = new ArrayList<>(samples);
    for (ColumnRevert column : row.columns()) {
      restored += column.puts().size();
      deleted += column.deletedTimestamps().size();
      conflicts += column.outcome().isConflict() ? 1 : 0;
      if (allSamples.stream().filter(sample -> sample.outcome() == column.outcome()).count()
          < SAMPLES_PER_OUTCOME) {
        allSamples.add(
            new Sample(
                row.row(),
                column.family(),
                column.qualifier(),
                column.outcome(),
                truncateValue(column.currentValue()),
                truncateValue(column.earlierValue())));
      }
    }
    return new RevertTotals(
        rowCount + (row.hasWrites() ? 1 : 0),
        restoredCellCount + restored,
        deletedCellCount + deleted,
        conflictCount + conflicts,
        rawBytes + row.getRawBytes(),
        allSamples);
  }

  private static byte @Nullable [] truncateValue(byte @Nullable [] value) {
    return value == null
        ? null
        : Arrays.copyOf(value, Math.min(value.length, MAX_SAMPLE_VALUE_BYTES));
  }
}
