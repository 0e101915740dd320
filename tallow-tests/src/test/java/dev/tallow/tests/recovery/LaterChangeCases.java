package dev.tallow.tests.recovery;

import static dev.tallow.tests.recovery.RevertCases.formatRow;
import static dev.tallow.tests.recovery.RevertCases.markTime;
import static dev.tallow.tests.recovery.RevertCases.newFamily;
import static dev.tallow.tests.recovery.RevertCases.putRows;
import static dev.tallow.tests.recovery.RevertCases.readValues;
import static org.apache.hadoop.hbase.util.Bytes.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallow.devcluster.Site;
import dev.tallow.tests.Compactions;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.assertj.core.api.SoftAssertions;

/** Reverts of tables that change after the range: before the job, or while it runs. */
record LaterChangeCases(ClusterFixture fixture, RevertCases reverts) {
  private static final byte[] ROW = formatRow(0);
  private static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final int TTL_SECONDS = 3600;
  private static final int BATCH_ROW_COUNT = 1000;
  private static final int ROW_COUNT = BATCH_ROW_COUNT + 4;

  /** Each column of one row has the history that its qualifier names. */
  void checkChangesBeforeTheJob() throws Exception {
    try (Admin admin = fixture.getConnection(Site.SOURCE).getAdmin();
        Connection tagged = reverts.connectWithTags();
        Table table =
            reverts.createTable(
                "altered",
                newFamily("d"),
                newFamily("ttl").setTimeToLive(TTL_SECONDS),
                newFamily("raisedTtl").setTimeToLive(TTL_SECONDS),
                newFamily("raisedVersions"),
                newFamily("ordered").setNewVersionBehavior(true))) {
      table.delete(new Delete(ROW).addFamily(toBytes("ordered"), Long.MAX_VALUE - 1));
      long expiryTime = System.currentTimeMillis() + 20_000;
      long oldTimestamp = expiryTime - TTL_SECONDS * 1000L;
      table.put(createPut("d:expired", oldTimestamp - 1, "replaced"));
      table.put(createPut("d:expired", oldTimestamp, "expiring").setTTL(TTL_SECONDS * 1000L));
      table.put(createPut("raisedTtl:q", oldTimestamp, "expected"));
      List<String> overwritten = List.of("d:versionDeleted", "raisedVersions:q", "ordered:q");
      for (String column : overwritten) {
        table.put(createPut(column, markTime(), "expected"));
      }
      table.put(createPut("d:givenTtl", markTime(), "expected"));
      table.put(createPut("ttl:counter", markTime(), "00000000"));
      admin.flush(table.getName());
      long from = markTime();
      for (String column : overwritten) {
        table.put(createPut(column, markTime(), "mistaken"));
      }
      table.put(createPut("raisedTtl:q", markTime(), "mistaken"));
      table.put(createPut("d:givenTtl", markTime(), "expected").setTTL(TTL_SECONDS * 1000L));
      table.delete(
          new Delete(ROW).addColumns(toBytes("d"), toBytes("expired")).addFamily(toBytes("ttl")));
      long to = markTime();
      admin.modifyTable(
          TableDescriptorBuilder.newBuilder(table.getDescriptor())
              .modifyColumnFamily(newFamily("raisedTtl").build())
              .modifyColumnFamily(newFamily("raisedVersions").setMaxVersions(3).build())
              .build());
      admin.majorCompact(table.getName(), toBytes("d"));
      admin.majorCompact(table.getName(), toBytes("raisedTtl"));
      Compactions.waitUntilIdle(admin, table.getName());
      table.delete(new Delete(ROW).addColumn(toBytes("d"), toBytes("versionDeleted")));
      await().atMost(TIMEOUT).until(() -> System.currentTimeMillis() > expiryTime);

      reverts.requireRevert(table, from, to, "--yes");
      table.incrementColumnValue(ROW, toBytes("ttl"), toBytes("counter"), 1);
      admin.flush(table.getName());

      SoftAssertions checks = new SoftAssertions();
      checks
          .assertThat(readValues(table))
          .isEqualTo(
              Map.of(
                  "row00000/d:givenTtl", List.of("expected"),
                  "row00000/ordered:q", List.of("expected"),
                  "row00000/raisedTtl:q", List.of("expected"),
                  "row00000/raisedVersions:q", List.of("expected"),
                  "row00000/ttl:counter", List.of("00000001")));
      Get get = new Get(ROW).addFamily(toBytes("d")).addFamily(toBytes("ttl"));
      for (Cell cell : tagged.getTable(table.getName()).get(get).rawCells()) {
        checks.assertThat(cell.getTagsLength()).as("tags of %s", cell).isZero();
      }
      checks.assertAll();
    }
  }

  void checkWiderSecondRevert() throws Exception {
    try (Table table = reverts.createTable("twice", newFamily("d"))) {
      putRows(table, 0, 10, "expected");
      long beforeDelete = markTime();
      deleteRows(table, 0);
      long beforePut = markTime();
      putRows(table, 0, 10, "mistaken");
      long to = markTime();

      reverts.requireRevert(table, beforePut, to, "--yes");
      reverts.requireRevert(table, beforeDelete, to, "--yes");

      assertThat(readValues(table).values()).hasSize(10).containsOnly(List.of("expected"));
    }
  }

  void checkTableThatBecameWritable() throws Exception {
    try (Admin admin = fixture.getConnection(Site.SOURCE).getAdmin();
        Table table = reverts.createTable("readonly", newFamily("d"))) {
      putRows(table, 0, 10, "expected");
      setReadOnly(admin, table, true);
      long from = markTime();
      truncateTable(admin, table);
      long to = markTime();

      reverts.requireRevert(table, from, to, "--yes", "--stop-row", "row00005");
      assertThat(table.getDescriptor().isReadOnly()).isTrue();
      setReadOnly(admin, table, false);
      reverts.requireRevert(table, from, to, "--yes");

      assertThat(readValues(table)).hasSize(10);
      assertThat(table.getDescriptor().isReadOnly()).isFalse();
    }
  }

  /** Three jobs wait for the link's budget in their second batch while their tables change. */
  void checkChangesDuringTheJob() throws Exception {
    try (Admin admin = fixture.getConnection(Site.SOURCE).getAdmin();
        Table compacted = reverts.createTable("compacted", newFamily("d"));
        Table truncated = reverts.createTable("truncated", newFamily("d"));
        Table cancelled = reverts.createTable("cancelled", newFamily("d"))) {
      List<String> ids = new ArrayList<>();
      fixture.getCluster().updateSetting("link.return-bandwidth", "30kB/s");
      try {
        for (Table table : List.of(compacted, truncated, cancelled)) {
          putRows(table, 0, BATCH_ROW_COUNT, "small");
          putRows(table, BATCH_ROW_COUNT, ROW_COUNT, "large".repeat(200_000));
          long from = markTime();
          deleteRows(table, 0);
          ids.add(
              reverts
                  .requireRevert(table, from, markTime(), "--yes", "--detach")
                  .path("id")
                  .asText());
        }
        for (String id : ids) {
          await().atMost(TIMEOUT).until(() -> reverts.countRevertedRows(id) == BATCH_ROW_COUNT);
        }
        deleteRows(compacted, BATCH_ROW_COUNT);
        admin.flush(compacted.getName());
        Compactions.compactTable(admin, compacted.getName());
        truncateTable(admin, truncated);
        fixture.runJson("reverts", "cancel", ids.get(2));
      } finally {
        fixture.getCluster().updateSetting("link.return-bandwidth", "400Mbps");
      }
      await()
          .atMost(TIMEOUT)
          .until(
              () -> fixture.runJson("events", "--tenant", RevertCases.TENANT).toString(),
              events -> ids.stream().allMatch(events::contains));

      SoftAssertions checks = new SoftAssertions();
      checks.assertThat(readValues(compacted).size()).as("compacted").isEqualTo(BATCH_ROW_COUNT);
      checks.assertThat(readValues(truncated).size()).as("truncated").isZero();
      checks.assertThat(readValues(cancelled).size()).as("cancelled").isEqualTo(BATCH_ROW_COUNT);
      checks
          .assertThat(fixture.runCommand("reverts", "show", ids.get(1)).stdout())
          .contains("after the range");
      checks.assertAll();
    }
  }

  private static Put createPut(String column, long timestamp, String value) {
    String[] names = column.split(":", -1);
    return new Put(ROW).addColumn(toBytes(names[0]), toBytes(names[1]), timestamp, toBytes(value));
  }

  private static void deleteRows(Table table, int from) throws IOException {
    table.delete(
        IntStream.range(from, ROW_COUNT)
            .mapToObj(row -> new Delete(formatRow(row)))
            .collect(Collectors.toList()));
  }

  private static void truncateTable(Admin admin, Table table) throws IOException {
    admin.disableTable(table.getName());
    admin.truncateTable(table.getName(), false);
  }

  private static void setReadOnly(Admin admin, Table table, boolean readOnly) throws IOException {
    admin.modifyTable(
        TableDescriptorBuilder.newBuilder(table.getDescriptor()).setReadOnly(readOnly).build());
  }
}
