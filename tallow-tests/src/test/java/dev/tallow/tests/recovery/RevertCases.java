package dev.tallow.tests.recovery;

import static org.apache.hadoop.hbase.util.Bytes.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.tests.Compactions;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.harness.CommandResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.PrivateCellUtil;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.codec.KeyValueCodecWithTags;
import org.apache.hadoop.hbase.util.Bytes;

/** Reverts through the command, on tables of one tenant. */
final class RevertCases {
  static final String TENANT = "undo";
  private static final byte[] FAMILY = toBytes("d");
  private static final byte[] QUALIFIER = toBytes("q");
  private static final Duration TIMEOUT = Duration.ofMinutes(4);

  private final ClusterFixture fixture;
  private final Connection source;

  RevertCases(ClusterFixture fixture) throws Exception {
    this.fixture = fixture;
    this.source = fixture.getConnection(Site.SOURCE);
    try (Admin admin = source.getAdmin()) {
      admin.createNamespace(NamespaceDescriptor.create(TENANT).build());
    }
    waitUntilCurrent();
  }

  void checkDeletedRows() throws Exception {
    try (Table table = createTable("orders", newFamily("d"))) {
      putRows(table, 0, 5000, "first");
      long from = markTime();
      table.delete(
          IntStream.range(1000, 1500)
              .mapToObj(row -> new Delete(formatRow(row)))
              .collect(Collectors.toList()));
      long to = markTime();
      putRows(table, 5000, 5100, "later");

      assertThat(runRevert(table, from, to).exitCode()).isEqualTo(2);
      assertThat(runRevert(table, to, from, "--yes").exitCode()).isEqualTo(2);
      JsonNode dryRun = requireRevert(table, from, to, "--dry-run");
      assertThat(dryRun.path("row_count").asInt()).isEqualTo(500);
      assertThat(dryRun.at("/samples/0/row").asText()).isEqualTo("row01000");
      assertThat(dryRun.at("/samples/0/earlier_value").asText()).isEqualTo("first");
      assertThat(readValues(table)).hasSize(4600);

      requireRevert(
          table, from, to, "--yes", "--start-row", "row01100", "--stop-row", "row\\x301200");
      assertThat(readValues(table)).hasSize(4700);
      JsonNode job = requireRevert(table, from, to, "--yes");
      assertThat(job.path("row_count").asInt()).isEqualTo(400);
      assertThat(job.path("conflict_count").asInt()).isZero();
      assertThat(readValues(table)).hasSize(5100);
      assertThat(fixture.runJson("audit").toString()).contains("POST /v1/reverts");
      assertCopiesMatch(table);
      assertThat(fixture.runJson("events", "--tenant", TENANT).findValuesAsText("type"))
          .contains("revert_ended")
          .doesNotContain("rebaseline_started");
    }
  }

  /** Each row has random writes before, in and after the range, in every kind of family. */
  void checkRandomHistories() throws Exception {
    Random random = new Random(5);
    try (Admin admin = source.getAdmin();
        Table table =
            createTable(
                "mixed",
                newFamily("one"),
                newFamily("three").setMaxVersions(3),
                newFamily("kept").setMaxVersions(2).setKeepDeletedCells(KeepDeletedCells.TRUE),
                newFamily("ordered").setMaxVersions(2).setNewVersionBehavior(true),
                newFamily("layered")
                    .setMaxVersions(2)
                    .setNewVersionBehavior(true)
                    .setKeepDeletedCells(KeepDeletedCells.TRUE),
                newFamily("mob").setMobEnabled(true).setMobThreshold(2))) {
      writeRandomly(table, random, "before", 6, 0.9);
      Map<String, List<String>> expected = readValues(table);
      admin.flush(table.getName());
      long from = markTime();
      writeRandomly(table, random, "wrong", 3, 0.5);
      Compactions.compactTable(admin, table.getName());
      writeRandomly(table, random, "wrong", 3, 0.5);
      long to = markTime();
      Set<String> laterColumns = writeRandomly(table, random, "later", 2, 0.15);
      Map<String, List<String>> damaged = readValues(table);

      assertThat(requireRevert(table, from, to, "--yes").path("conflict_count").asInt())
          .isPositive();

      Map<String, List<String>> actual = readValues(table);
      Predicate<String> isUntouched = column -> !laterColumns.contains(column);
      assertThat(
              Maps.difference(
                  Maps.filterKeys(actual, isUntouched::test),
                  Maps.filterKeys(expected, isUntouched::test)))
          .hasToString("equal");
      for (String column : laterColumns) {
        assertThat(actual.getOrDefault(column, List.of()))
            .as(column)
            .filteredOn(value -> !value.startsWith("before"))
            .isEqualTo(
                damaged.getOrDefault(column, List.of()).stream()
                    .filter(value -> value.startsWith("later"))
                    .toList());
      }
      assertThat(requireRevert(table, from, to, "--yes").path("row_count").asInt()).isZero();
      assertCopiesMatch(table);
    }
  }

  /** Writers put, delete and increment while the job is cancelled, resumed and loses its server. */
  void checkLiveWriters() throws Exception {
    int rowCount = 6000;
    try (Table table = createTable("live", newFamily("d"))) {
      putRows(table, 0, rowCount, "expected");
      long from = markTime();
      putRows(table, 0, rowCount, "mistaken");
      long to = markTime();
      fixture.getCluster().updateSetting("link.return-bandwidth", "50kB/s");
      Map<String, List<String>> expected =
          new TreeMap<>(Maps.transformValues(readValues(table), values -> List.of("expected")));
      AtomicBoolean stopped = new AtomicBoolean();
      FutureTask<Integer> writer =
          new FutureTask<>(() -> writeUntil(stopped, table.getName(), rowCount, expected));
      new Thread(writer).start();
      try {
        String id = requireRevert(table, from, to, "--yes", "--detach").path("id").asText();
        assertThat(fixture.runJson("reverts", "cancel", id).path("state").asText())
            .isEqualTo("cancelled");
        int cancelledCount = countRevertedRows(id);
        FutureTask<JsonNode> resumed =
            new FutureTask<>(() -> fixture.runJson("reverts", "resume", id));
        new Thread(resumed).start();
        await().atMost(TIMEOUT).until(() -> countRevertedRows(id) > cancelledCount);
        fixture.getCluster().killNode("remote-server-1");
        fixture.getCluster().updateSetting("link.return-bandwidth", "400Mbps");
        fixture.getCluster().startNode("remote-server-1");
        assertThat(resumed.get().path("state").asText()).isEqualTo("complete");
      } finally {
        stopped.set(true);
      }
      assertThat(writer.get()).isPositive();
      assertThat(Maps.difference(readValues(table), expected)).hasToString("equal");
    }
  }

  void checkDropAndTruncation() throws Exception {
    try (Admin admin = source.getAdmin();
        Table table =
            createTable("dropped", newFamily("d").setTimeToLive(86_400).setMaxVersions(2))) {
      putRows(table, 0, 300, "older");
      markTime();
      putRows(table, 0, 200, "newer");
      TableDescriptor descriptor = table.getDescriptor();
      Map<String, List<String>> expected = readValues(table);
      long from = markTime();
      admin.disableTable(table.getName());
      admin.truncateTable(table.getName(), false);
      long to = markTime();
      putRows(table, 0, 1, "later");
      expected.put("row00000/d:q", List.of("later"));
      requireRevert(table, from, to, "--yes");
      assertThat(readValues(table)).isEqualTo(expected);

      long beforeDrop = markTime();
      admin.disableTable(table.getName());
      admin.deleteTable(table.getName());
      long afterDrop = markTime();
      assertThat(runRevert(table, from, to, "--yes").stderr()).contains("after the range");
      assertThat(requireRevert(table, beforeDrop, afterDrop, "--dry-run").path("row_count").asInt())
          .isEqualTo(300);
      assertThat(admin.tableExists(table.getName())).isFalse();
      fixture.runJson(
          "revert", TENANT, "--table", "dropped", "--from", Long.toString(beforeDrop), "--yes");
      assertThat(readValues(table)).isEqualTo(expected);
      assertThat(table.getDescriptor()).isEqualTo(descriptor);
    }
  }

  /** The deleted cells are an hour old, so a TTL that began again would outlast the test. */
  void checkExpiryTimes() throws Exception {
    try (Table table =
        createTable("expiring", newFamily("d"), newFamily("t").setTimeToLive(7200))) {
      long timestamp = System.currentTimeMillis() - 3_600_000;
      table.put(
          new Put(formatRow(0))
              .addColumn(FAMILY, QUALIFIER, timestamp, QUALIFIER)
              .setTTL(7_200_000));
      table.put(new Put(formatRow(0)).addColumn(toBytes("t"), QUALIFIER, timestamp, QUALIFIER));
      long from = markTime();
      table.delete(new Delete(formatRow(0)));
      requireRevert(table, from, markTime(), "--yes");

      try (Connection tagged = connectWithTags();
          ResultScanner scanner = tagged.getTable(table.getName()).getScanner(new Scan())) {
        assertThat(scanner.next().listCells())
            .extracting(
                cell ->
                    cell.getTimestamp()
                        + Bytes.toLong(Bytes.tail(PrivateCellUtil.cloneTags(cell), Long.BYTES)))
            .containsExactly(timestamp + 7_200_000, timestamp + 7_200_000);
      }
    }
  }

  Connection connectWithTags() throws IOException {
    Configuration configuration = fixture.getCluster().loadConfiguration(Site.SOURCE);
    configuration.set(HConstants.RPC_CODEC_CONF_KEY, KeyValueCodecWithTags.class.getName());
    return ConnectionFactory.createConnection(configuration);
  }

  int countRevertedRows(String id) throws Exception {
    return fixture.runCommand("reverts", "show", id).parseJson().path("row_count").asInt();
  }

  /** Writes each row at most once, and records its result in {@code expected}. */
  private int writeUntil(
      AtomicBoolean stopped, TableName name, int rowCount, Map<String, List<String>> expected)
      throws Exception {
    int writeCount = 0;
    try (Table table = source.getTable(name)) {
      for (; !stopped.get() && writeCount < rowCount / 3; writeCount++) {
        byte[] row = formatRow(writeCount * 601 % rowCount);
        String column = Bytes.toString(row) + "/d:q";
        switch (writeCount % 3) {
          case 0 -> {
            table.delete(new Delete(row));
            expected.remove(column);
          }
          case 1 -> {
            table.put(new Put(row).addColumn(FAMILY, QUALIFIER, toBytes("later")));
            expected.put(column, List.of("later"));
          }
          default ->
              expected.put(
                  column,
                  List.of(
                      Bytes.toString(
                          toBytes(table.incrementColumnValue(row, FAMILY, QUALIFIER, 1)))));
        }
        Thread.sleep(10);
      }
    }
    return writeCount;
  }

  /** Returns the columns that were written or deleted. */
  private static Set<String> writeRandomly(
      Table table, Random random, String prefix, int roundCount, double rowShare) throws Exception {
    Set<String> columns = new TreeSet<>();
    Set<byte[]> families = table.getDescriptor().getColumnFamilyNames();
    for (int round = 0; round < roundCount; round++) {
      List<Mutation> mutations = new ArrayList<>();
      for (int index = 0; index < 200; index++) {
        byte[] row = formatRow(index);
        for (byte[] family : families) {
          if (random.nextDouble() < rowShare) {
            String store = Bytes.toString(row) + "/" + Bytes.toString(family) + ":";
            String qualifier = random.nextBoolean() ? "a" : "b";
            int kind = random.nextInt(8);
            columns.addAll(
                kind == 0 ? List.of(store + "a", store + "b") : List.of(store + qualifier));
            if (kind == 0) {
              mutations.add(new Delete(row).addFamily(family));
            } else if (kind == 1) {
              mutations.add(new Delete(row).addColumns(family, toBytes(qualifier)));
            } else if (kind == 2 && prefix.equals("wrong")) {
              mutations.add(new Delete(row).addColumn(family, toBytes(qualifier)));
            } else {
              mutations.add(
                  new Put(row)
                      .addColumn(
                          family, toBytes(qualifier), toBytes(prefix + random.nextInt(1_000_000))));
            }
          }
        }
      }
      table.batch(mutations, new Object[mutations.size()]);
      markTime();
    }
    return columns;
  }

  private void assertCopiesMatch(Table table) throws Exception {
    String restored =
        new TallowCli(fixture.getCluster().getConfigFile()).restoreTime(TENANT, waitUntilCurrent());
    for (String namespace : List.of(TENANT, restored)) {
      try (Table copy =
          fixture
              .getConnection(Site.REMOTE)
              .getTable(TableName.valueOf(namespace, table.getName().getQualifierAsString()))) {
        assertThat(Maps.difference(readValues(copy), readValues(table)))
            .as(namespace)
            .hasToString("equal");
      }
    }
  }

  private long waitUntilCurrent() throws Exception {
    long time = markTime();
    new TallowCli(fixture.getCluster().getConfigFile())
        .waitUntilCurrent(List.of(TENANT), time, TIMEOUT);
    return time;
  }

  JsonNode requireRevert(Table table, long from, long to, String... options) throws Exception {
    CommandResult result = runRevert(table, from, to, options);
    assertThat(result.exitCode()).as("%s", result).isZero();
    return result.parseJson();
  }

  private CommandResult runRevert(Table table, long from, long to, String... options)
      throws Exception {
    return fixture.runCommand(
        Stream.concat(
                Stream.of(
                    "revert",
                    TENANT,
                    "--table",
                    table.getName().getQualifierAsString(),
                    "--from",
                    Long.toString(from),
                    "--to",
                    Long.toString(to)),
                Stream.of(options))
            .toArray(String[]::new));
  }

  Table createTable(String name, ColumnFamilyDescriptorBuilder... families) throws IOException {
    TableName table = TableName.valueOf(TENANT, name);
    try (Admin admin = source.getAdmin()) {
      admin.createTable(
          TableDescriptorBuilder.newBuilder(table)
              .setColumnFamilies(
                  Stream.of(families).map(ColumnFamilyDescriptorBuilder::build).toList())
              .build(),
          new byte[][] {formatRow(100)});
    }
    return source.getTable(table);
  }

  static ColumnFamilyDescriptorBuilder newFamily(String name) {
    return ColumnFamilyDescriptorBuilder.newBuilder(toBytes(name));
  }

  static void putRows(Table table, int from, int to, String value) throws IOException {
    table.put(
        IntStream.range(from, to)
            .mapToObj(row -> new Put(formatRow(row)).addColumn(FAMILY, QUALIFIER, toBytes(value)))
            .toList());
  }

  /** Returns each column's values, newest first. */
  static Map<String, List<String>> readValues(Table table) throws IOException {
    Map<String, List<String>> values = new TreeMap<>();
    try (ResultScanner scanner = table.getScanner(new Scan().readAllVersions())) {
      for (Result result : scanner) {
        for (Cell cell : result.rawCells()) {
          String column =
              "%s/%s:%s"
                  .formatted(
                      Bytes.toString(result.getRow()),
                      Bytes.toString(CellUtil.cloneFamily(cell)),
                      Bytes.toString(CellUtil.cloneQualifier(cell)));
          values
              .computeIfAbsent(column, key -> new ArrayList<>())
              .add(Bytes.toString(CellUtil.cloneValue(cell)));
        }
      }
    }
    return values;
  }

  /** Returns a time after every earlier write and before every later one. */
  static long markTime() throws InterruptedException {
    Thread.sleep(3);
    long time = System.currentTimeMillis();
    Thread.sleep(3);
    return time;
  }

  static byte[] formatRow(int index) {
    return toBytes("row%05d".formatted(index));
  }
}
