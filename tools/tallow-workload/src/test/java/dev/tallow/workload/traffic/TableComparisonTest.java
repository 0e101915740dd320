package dev.tallow.workload.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.workload.CheckResult;
import dev.tallow.workload.Cut;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Batch i of each stream begins at 100 + 10i and is acknowledged at 105 + 10i. */
class TableComparisonTest {
  private static final int BATCH_COUNT = 10;
  private final List<RowStream> streams = new ArrayList<>();

  @ParameterizedTest
  @EnumSource
  void acceptsABatchInDoubtEitherWayAndNothingElse(Shape shape) throws IOException {
    createStreams(shape);
    assertThat(check(applyBatches(4), Cut.at(152)).isValid()).isFalse();
    assertThat(check(applyBatches(5), Cut.at(152)).violations()).isEmpty();
    assertThat(check(applyBatches(6), Cut.at(152)).violations()).isEmpty();
    assertThat(check(applyBatches(7), Cut.at(152)).isValid()).isFalse();
    assertThat(check(applyBatches(9), Cut.atLeast(152)).violations()).isEmpty();
    assertThat(check(applyBatches(4), Cut.atLeast(152)).isValid()).isFalse();
  }

  @Test
  void namesADroppedRow() throws IOException {
    createStreams(Shape.JSON);
    TreeMap<String, List<Cell>> rows = applyBatches(BATCH_COUNT);
    String key = rows.pollFirstEntry().getKey();
    assertThat(check(rows, Cut.at(1000)).toString()).contains("row " + key, "is missing");
  }

  @Test
  void namesAnExtraRow() throws IOException {
    createStreams(Shape.JSON);
    TreeMap<String, List<Cell>> rows = applyBatches(BATCH_COUNT);
    rows.put(
        "x",
        List.of(
            new KeyValue(
                Bytes.toBytes("x"), RowStream.FAMILY, RowStream.FAMILY, 1, RowStream.FAMILY)));
    assertThat(check(rows, Cut.at(1000)).toString()).contains("row x", "expected no row");
  }

  @Test
  void namesARevertedRow() throws IOException {
    createStreams(Shape.YCSB);
    TreeMap<String, List<Cell>> rows = applyBatches(BATCH_COUNT);
    Map.Entry<String, List<Cell>> stale =
        applyBatches(2).entrySet().stream()
            .filter(
                entry ->
                    entry.getValue().get(0).getTimestamp()
                        < rows.get(entry.getKey()).get(0).getTimestamp())
            .findFirst()
            .orElseThrow();
    rows.put(stale.getKey(), stale.getValue());
    assertThat(check(rows, Cut.at(1000)).toString()).contains("row " + stale.getKey() + " has");
  }

  private void createStreams(Shape shape) {
    for (int streamIndex = 0; streamIndex < 2; streamIndex++) {
      RowStream stream = new RowStream(shape, 7, streamIndex, 20, true);
      for (int index = 0; index < BATCH_COUNT; index++) {
        stream.beginBatch(100 + 10 * index);
        stream.acknowledgeBatch(105 + 10 * index);
      }
      streams.add(stream);
    }
  }

  private TreeMap<String, List<Cell>> applyBatches(int batchCount) {
    TreeMap<String, List<Cell>> rows = new TreeMap<>();
    for (RowStream stream : streams) {
      for (int index = 0; index < batchCount; index++) {
        stream
            .generateRows(stream.getBatch(index))
            .forEach(row -> rows.put(Bytes.toString(row.put().getRow()), row.getCells()));
      }
    }
    return rows;
  }

  private CheckResult check(Map<String, List<Cell>> rows, Cut cut) throws IOException {
    return new TableComparison(streams, cut).compare(consumer -> rows.values().forEach(consumer));
  }
}
