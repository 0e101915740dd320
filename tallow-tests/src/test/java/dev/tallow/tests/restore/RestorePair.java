package dev.tallow.tests.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Sets;
import dev.tallow.common.model.KeyRange;
import dev.tallow.remote.restore.RestoreRequest;
import dev.tallow.remote.restore.TablePath;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.filter.FirstKeyOnlyFilter;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Two restores of one table and cut: by the path that the servers choose, and from the repository.
 */
final class RestorePair {
  private final RestoreClient client;
  private final Connection connection;
  private final TableName chosen;
  private final TableName expected;
  private final String chosenId;
  private final String expectedId;

  /** Submits both restores. */
  RestorePair(RestoreClient client, TableName source, long cut, String name) throws IOException {
    this.client = client;
    this.connection = client.getSite().getConnection();
    this.chosen = TableName.valueOf(name + "_chosen", source.getQualifierAsString());
    this.expected = TableName.valueOf(name + "_expected", source.getQualifierAsString());
    this.chosenId = submitRestore(source, cut, chosen, false);
    this.expectedId = submitRestore(source, cut, expected, true);
  }

  private String submitRestore(TableName source, long cut, TableName target, boolean fromRepository)
      throws IOException {
    return client
        .submit(
            new RestoreRequest(
                source.getNamespaceAsString(),
                null,
                cut,
                target.getNamespaceAsString(),
                source.getQualifierAsString(),
                null,
                KeyRange.ALL,
                false,
                RestoreRequest.Site.REMOTE,
                false,
                false,
                fromRepository))
        .id();
  }

  /** Waits for both restores, and returns the chosen path. */
  TablePath waitForPath() {
    assertThat(client.waitUntilComplete(expectedId).paths())
        .extracting(TablePath::method)
        .containsExactly(TablePath.Method.REPOSITORY);
    return client.waitUntilComplete(chosenId).paths().get(0);
  }

  void assertCloned() {
    assertThat(waitForPath()).isEqualTo(TablePath.ofClone(chosen.getQualifierAsString()));
  }

  void assertEqualCells(String stage) throws IOException {
    assertEqualScans(stage, new Scan());
  }

  /** Compares scans and gets that end before each of {@code timestamps}. */
  void assertEqualTimeRanges(List<Long> timestamps) throws IOException {
    for (long timestamp : timestamps) {
      Scan scan = new Scan().setTimeRange(0, timestamp);
      assertEqualScans("before " + timestamp, scan);
      assertEqualScans(
          "first keys before " + timestamp,
          new Scan(scan).setReversed(true).setFilter(new FirstKeyOnlyFilter()));
      assertThat(getRows(chosen, timestamp)).isEqualTo(getRows(expected, timestamp));
    }
  }

  private List<String> getRows(TableName name, long maxTimestamp) throws IOException {
    List<Get> gets = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      gets.add(
          new Get(Bytes.toBytes(RandomHistory.formatRow(index))).setTimeRange(0, maxTimestamp));
    }
    List<String> cells = new ArrayList<>();
    try (Table table = connection.getTable(name)) {
      for (Result row : table.get(gets)) {
        for (Cell cell : row.isEmpty() ? List.<Cell>of() : row.listCells()) {
          cells.add(CellUtil.getCellKeyAsString(cell).replaceAll("/seqid=.*", ""));
        }
      }
    }
    return cells;
  }

  private void assertEqualScans(String stage, Scan scan) throws IOException {
    Set<String> actualCells =
        new TreeSet<>(RestoreClient.scanCells(connection, chosen, new Scan(scan)));
    Set<String> expectedCells =
        new TreeSet<>(RestoreClient.scanCells(connection, expected, new Scan(scan)));
    assertThat(expectedCells).as("cells of %s, %s", expected, stage).isNotEmpty();
    assertThat(
            List.of(
                Sets.difference(actualCells, expectedCells),
                Sets.difference(expectedCells, actualCells)))
        .as("extra and missing cells of %s, %s", chosen, stage)
        .allMatch(Set::isEmpty);
  }

  void writeToBoth(List<? extends Mutation> mutations) throws IOException, InterruptedException {
    for (TableName name : List.of(chosen, expected)) {
      try (Table table = connection.getTable(name)) {
        table.batch(mutations, new Object[mutations.size()]);
      }
    }
  }

  /** Returns a delete of each column's newest version, which would uncover an excess one. */
  List<Delete> createVersionDeletes() throws IOException {
    List<Delete> deletes = new ArrayList<>();
    try (Table table = connection.getTable(expected);
        ResultScanner rows = table.getScanner(new Scan())) {
      for (Result row : rows) {
        Delete delete = new Delete(row.getRow());
        for (Cell cell : row.rawCells()) {
          delete.addColumn(
              CellUtil.cloneFamily(cell), CellUtil.cloneQualifier(cell), cell.getTimestamp());
        }
        deletes.add(delete);
      }
    }
    return deletes;
  }

  /** Major-compacts both tables, and compares all that they store. */
  void assertEqualAfterCompaction() throws IOException {
    try (Admin admin = connection.getAdmin()) {
      for (TableName name : List.of(chosen, expected)) {
        admin.flush(name);
        // HBase skips a requested major compaction of a store that is compacting.
        await()
            .atMost(RestoreClient.TIMEOUT)
            .until(
                () -> {
                  admin.majorCompact(name);
                  return !hasTombstones(name);
                });
      }
    }
    assertEqualScans("after a major compaction", new Scan().setRaw(true));
  }

  private boolean hasTombstones(TableName name) throws IOException {
    try (Table table = connection.getTable(name);
        ResultScanner rows = table.getScanner(new Scan().setRaw(true).readAllVersions())) {
      for (Result row : rows) {
        if (row.listCells().stream().anyMatch(CellUtil::isDelete)) {
          return true;
        }
      }
      return false;
    }
  }
}
