package dev.tallow.hbase.revert;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.TableSchema;
import dev.tallow.remote.revert.RowHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Table;
import org.junit.jupiter.api.Test;

class CurrentRowsTest {
  private static final byte[] NAME = {'x'};

  @Test
  void newVersionBehaviorOmitsAPutButNoDeleteThatFollowsTheVisibleCells() throws IOException {
    List<org.apache.hadoop.hbase.Cell> stored = new ArrayList<>();
    stored.add(new KeyValue(NAME, NAME, NAME, 1000, KeyValue.Type.Put));
    Table table =
        Reflection.newProxy(
            Table.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("getScanner")) {
                return createScanner(Result.create(stored));
              }
              stored.add(new KeyValue(NAME, NAME, NAME, 2000, KeyValue.Type.Put));
              stored.add(new KeyValue(NAME, NAME, NAME, 500, KeyValue.Type.Delete));
              return new Result[] {Result.EMPTY_RESULT};
            });
    var column =
        new RowHistory.Column(NAME, NAME, List.of(), List.of(), List.of(), List.of(), false);
    TableSchema schema =
        TableSchema.ofFamily(
            new TableSchema.Family(
                NAME, 1, 0, Integer.MAX_VALUE, TableSchema.KeepDeleted.FALSE, true));

    var rows =
        CurrentRows.readRows(
            table, List.of(new RowHistory(NAME, List.of(column), Map.of())), schema);

    assertThat(rows.get(0).stored()).extracting(Cell::timestamp).containsExactly(1000L, 500L);
  }

  @Test
  void rowWithTheEmptyKeyIsNotRead() throws IOException {
    var column =
        new RowHistory.Column(NAME, NAME, List.of(), List.of(), List.of(), List.of(), false);
    RowHistory row = new RowHistory(Cell.EMPTY, List.of(column), Map.of());
    TableSchema schema =
        TableSchema.ofFamily(
            new TableSchema.Family(
                NAME, 1, 0, Integer.MAX_VALUE, TableSchema.KeepDeleted.FALSE, false));

    assertThat(CurrentRows.readRows(null, List.of(row), schema).get(0).visible()).isEmpty();
  }

  private static ResultScanner createScanner(Result result) {
    return Reflection.newProxy(
        ResultScanner.class,
        (proxy, method, arguments) ->
            method.getName().equals("iterator") ? List.of(result).iterator() : null);
  }
}
