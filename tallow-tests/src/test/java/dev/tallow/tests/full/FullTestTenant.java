package dev.tallow.tests.full;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.tallow.devcluster.Site;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/** A namespace that a test fills through the stock client and backs up through the CLI. */
final class FullTestTenant {
  static final byte[] FAMILY = {'f'};
  static final Duration TIMEOUT = Duration.ofMinutes(4);

  final String name;
  final Admin admin;
  private final ClusterFixture fixture;
  private final Connection source;
  private final Random random = new Random(1);
  private int restoreCount;

  FullTestTenant(ClusterFixture fixture, String name) throws IOException {
    this.fixture = fixture;
    this.name = name;
    source = fixture.getConnection(Site.SOURCE);
    admin = source.getAdmin();
    admin.createNamespace(NamespaceDescriptor.create(name).build());
  }

  static byte[] getRow(int index) {
    return Bytes.toBytes("%08x".formatted(index * 0x9e3779b1));
  }

  TableName createTable(String table, ColumnFamilyDescriptor... families) throws IOException {
    TableName tableName = TableName.valueOf(name, table);
    admin.createTable(
        TableDescriptorBuilder.newBuilder(tableName).setColumnFamilies(List.of(families)).build());
    return tableName;
  }

  Put createPut(int index, byte[] family, int valueLength) {
    byte[] value = new byte[valueLength];
    random.nextBytes(value);
    return new Put(getRow(index)).addColumn(family, Bytes.toBytes("q"), value);
  }

  void putRows(TableName table, IntStream indexes, int valueLength) throws Exception {
    write(table, indexes.mapToObj(index -> createPut(index, FAMILY, valueLength)).toList());
  }

  void write(TableName name, List<? extends Row> mutations) throws Exception {
    try (Table table = source.getTable(name)) {
      for (var batch : Lists.partition(mutations, 2000)) {
        table.batch(batch, new Object[batch.size()]);
      }
    }
  }

  JsonNode runFull() throws IOException, InterruptedException {
    return fixture.runJson("backup", "start", name, "--full", "--wait");
  }

  JsonNode showBackup(String id) throws IOException, InterruptedException {
    return fixture.runJson("backup", "show", id);
  }

  List<JsonNode> listFulls() throws IOException, InterruptedException {
    List<JsonNode> fulls = new ArrayList<>();
    fixture.runJson("backup", "list", name).forEach(fulls::add);
    fulls.removeIf(backup -> !backup.get("type").asText().equals("full"));
    fulls.sort(Comparator.comparing(backup -> backup.get("started").asText()));
    return fulls;
  }

  JsonNode waitUntilComplete(String id) {
    JsonNode backup =
        await()
            .atMost(TIMEOUT)
            .until(() -> showBackup(id), shown -> !shown.get("state").asText().equals("running"));
    assertThat(backup.get("state").asText()).isEqualTo("complete");
    return backup;
  }

  void waitUntilBackedUp() throws IOException, InterruptedException {
    fixture.runJson(
        "wait", name, "--time", "" + System.currentTimeMillis(), "--consumer", "backup");
  }

  List<String> listEventTypes() throws IOException, InterruptedException {
    return fixture.runJson("events", "--tenant", name).findValuesAsText("type");
  }

  long countSnapshots() throws IOException {
    return admin.listSnapshots().stream()
        .filter(snapshot -> snapshot.getTableName().getNamespaceAsString().equals(name))
        .count();
  }

  /** Restores a backup, and compares every version of every cell with the idle source. */
  void assertRestores(JsonNode backup) throws IOException, InterruptedException {
    String target = name + "_restored" + restoreCount++;
    fixture.runJson(
        "restore", name, "--backup", backup.get("id").asText(), "--to-namespace", target);
    Connection remote = fixture.getConnection(Site.REMOTE);
    try (Admin remoteAdmin = remote.getAdmin()) {
      TableName[] tables = admin.listTableNamesByNamespace(name);
      assertThat(remoteAdmin.listTableNamesByNamespace(target)).hasSameSizeAs(tables);
      for (TableName table : tables) {
        TableName restored = TableName.valueOf(target, table.getQualifierAsString());
        assertThat(remoteAdmin.isTableEnabled(restored)).isEqualTo(admin.isTableEnabled(table));
        if (admin.isTableDisabled(table)) {
          admin.enableTable(table);
          remoteAdmin.enableTable(restored);
        }
        Set<String> expected = scanCells(source, table);
        Set<String> actual = scanCells(remote, restored);
        assertThat(Sets.symmetricDifference(expected, actual).stream().limit(5))
            .as("cells that only one of %s and %s has", table, restored)
            .isEmpty();
      }
    }
  }

  private static Set<String> scanCells(Connection connection, TableName name) throws IOException {
    Set<String> cells = new HashSet<>();
    try (Table table = connection.getTable(name);
        ResultScanner scanner = table.getScanner(new Scan().readAllVersions())) {
      for (Result result : scanner) {
        for (Cell cell : result.rawCells()) {
          cells.add(
              "%s/%s:%s/%d=%d"
                  .formatted(
                      Bytes.toStringBinary(CellUtil.cloneRow(cell)),
                      Bytes.toStringBinary(CellUtil.cloneFamily(cell)),
                      Bytes.toStringBinary(CellUtil.cloneQualifier(cell)),
                      cell.getTimestamp(),
                      Arrays.hashCode(CellUtil.cloneValue(cell))));
        }
      }
    }
    return cells;
  }

  /** Starts a full that sends everything, and waits until it has stored a chunk. */
  String startResend() throws Exception {
    await().atMost(TIMEOUT).until(() -> countSnapshots() == 0);
    String id = fixture.runJson("backup", "start", name, "--full", "--resend").get("id").asText();
    await().atMost(TIMEOUT).until(() -> showBackup(id).get("link_bytes").asLong() > 0);
    return id;
  }
}
