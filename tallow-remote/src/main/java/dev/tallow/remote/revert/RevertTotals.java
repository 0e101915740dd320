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

  /**
   * Adds one slice of a row.
   *
   * @param earlierWrites the job's writes to the slice in an attempt that was interrupted
   * @param addedRowCount 1 if this is the first slice of its row that has changed, and otherwise 0
   */
  RevertTotals addSlice(RowRevert row, List<RevertTag> earlierWrites, int addedRowCount) {
    long restored = earlierWrites.stream().mapToLong(RevertTag::putCount).sum();
    long deleted = earlierWrites.stream().mapToLong(RevertTag::deleteCount).sum();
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
        rowCount + addedRowCount,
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
