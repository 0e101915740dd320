package dev.tallow.workload.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.tallow.workload.CheckResult;
import dev.tallow.workload.Cut;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Batch i of each stream begins at 100 + 10i and is acknowledged at 105 + 10i. */
class TableComparisonTest {
  private static final int BATCH_COUNT = 10;
  private final List<RowStream> streams = new ArrayList<>();
  private Mutations mutations;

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

  @ParameterizedTest
  @EnumSource
  void checksDeletesVersionsAndCountersAtACut(Shape shape) throws IOException {
    createStreams(shape, Mutations.ALL);
    for (int count = 3; count <= BATCH_COUNT; count++) {
      assertThat(check(applyBatches(count), Cut.at(152)).isValid())
          .as("restore with %d batches", count)
          .isEqualTo(count == 5 || count == 6);
      assertThat(check(applyBatches(count), Cut.atLeast(152)).isValid())
          .as("standby with %d batches", count)
          .isEqualTo(count >= 5);
    }
  }

  @Test
  void rejectsEveryRowThatLacksItsLastChange() throws IOException {
    createStreams(Shape.SERIES, Mutations.ALL);
    TreeMap<String, List<Cell>> older = applyBatches(BATCH_COUNT - 1);
    TreeMap<String, List<Cell>> newer = applyBatches(BATCH_COUNT);
    List<String> changedKeys =
        Sets.union(older.keySet(), newer.keySet()).stream()
            .filter(key -> !String.valueOf(older.get(key)).equals(String.valueOf(newer.get(key))))
            .toList();
    assertThat(changedKeys)
        .contains(streams.get(0).getCounterKey())
        .anyMatch(key -> !newer.containsKey(key));
    for (String key : changedKeys) {
      TreeMap<String, List<Cell>> rows = new TreeMap<>(newer);
      rows.compute(key, (unused, cells) -> older.get(key));
      assertThat(check(rows, Cut.at(1000)).isValid()).as(key).isFalse();
    }
  }

  @Test
  void namesAMissingOlderVersion() throws IOException {
    createStreams(Shape.YCSB, Mutations.ALL);
    TreeMap<String, List<Cell>> rows = applyBatches(BATCH_COUNT);
    List<Cell> cells =
        rows.values().stream().filter(row -> row.size() == 30).findAny().orElseThrow();
    cells.subList(20, 30).clear();
    assertThat(check(rows, Cut.at(1000)).toString()).contains("is missing");
  }

  private void createStreams(Shape shape) {
    createStreams(shape, Mutations.PUTS);
  }

  private void createStreams(Shape shape, Mutations kind) {
    mutations = kind;
    for (int streamIndex = 0; streamIndex < 2; streamIndex++) {
      RowStream stream = new RowStream(shape, 7, streamIndex, 20, mutations);
      for (int index = 0; index < BATCH_COUNT; index++) {
        stream.beginBatch(100 + 10 * index);
        stream.acknowledgeBatch(105 + 10 * index, mutations == Mutations.ALL ? index + 1 : 0);
      }
      streams.add(stream);
    }
  }

  private TreeMap<String, List<Cell>> applyBatches(int batchCount) throws IOException {
    TreeMap<String, List<Cell>> rows = new TreeMap<>();
    for (RowStream stream : streams) {
      for (int index = 0; index < batchCount; index++) {
        RowStream.Batch batch = stream.getBatch(index);
        stream
            .buildRequests(batch, stream.generateRows(batch))
            .forEach(request -> applyRequest(rows, batch, request));
        if (stream.hasCounter()) {
          applyRequest(rows, batch, stream.buildIncrement());
        }
      }
    }
    return rows;
  }

  private void applyRequest(Map<String, List<Cell>> rows, RowStream.Batch batch, Row request) {
    String key = Bytes.toString(request.getRow());
    if (request instanceof RowMutations group) {
      group.getMutations().forEach(mutation -> applyRequest(rows, batch, mutation));
    } else if (request instanceof Put put) {
      List<Cell> cells = new ArrayList<>(put.getFamilyCellMap().get(RowStream.FAMILY));
      int maxCellCount = cells.size() * mutations.getVersionCount();
      cells.addAll(rows.getOrDefault(key, List.of()));
      rows.put(key, cells.subList(0, Math.min(maxCellCount, cells.size())));
    } else if (request instanceof Increment) {
      rows.put(
          key,
          List.of(
              new KeyValue(
                  request.getRow(),
                  RowStream.FAMILY,
                  RowStream.FAMILY,
                  batch.timestamp(),
                  Bytes.toBytes(batch.counter()))));
    } else {
      rows.remove(key);
    }
  }

  private CheckResult check(Map<String, List<Cell>> rows, Cut cut) throws IOException {
    return new TableComparison(streams, cut).compare(consumer -> rows.values().forEach(consumer));
  }
}
