package dev.tallow.tests.restore;

import static org.awaitility.Awaitility.await;

import dev.tallow.core.model.Cell;
import dev.tallow.core.model.CellCursor;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.restore.TableLoader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.CompactionState;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Random writes to one table, with few timestamps so that they collide and arrive out of order.
 * Each row and family is an independent trial.
 */
final class RandomHistory {
  static final int TIMESTAMP_COUNT = 10;
  private static final int ROW_COUNT = 120;
  private static final List<String> QUALIFIERS = List.of("a", "b");
  private static final int TTL_SECONDS = (int) Duration.ofDays(1).toSeconds();

  private final Connection connection;
  private final TableName name;
  private final Random random;
  private final long baseTimestamp = System.currentTimeMillis() - Duration.ofHours(1).toMillis();

  /** What was done to each row and family, for failure messages. */
  private final Map<String, List<String>> traces = new HashMap<>();

  private final Map<String, Set<Long>> writtenTimestamps = new HashMap<>();
  private final Map<String, Set<Long>> deletedTimestamps = new HashMap<>();
  private int valueCount;

  RandomHistory(Connection connection, TableName name, long seed) {
    this.connection = connection;
    this.name = name;
    this.random = new Random(seed);
  }

  static ColumnFamilyDescriptorBuilder createFamily(String family, int maxVersions) {
    return ColumnFamilyDescriptorBuilder.newBuilder(Bytes.toBytes(family))
        .setMaxVersions(maxVersions);
  }

  TableDescriptor createDescriptor() {
    return TableDescriptorBuilder.newBuilder(name)
        .setColumnFamilies(
            Stream.of(
                    createFamily("one", 1),
                    createFamily("two", 2),
                    createFamily("keep", TIMESTAMP_COUNT)
                        .setKeepDeletedCells(KeepDeletedCells.TRUE),
                    createFamily("ordered", 2).setNewVersionBehavior(true),
                    createFamily("mob", 2).setMobEnabled(true).setMobThreshold(3),
                    createFamily("ttl", 3).setTimeToLive(TTL_SECONDS),
                    createFamily("minimum", 3).setTimeToLive(TTL_SECONDS).setMinVersions(1))
                .map(ColumnFamilyDescriptorBuilder::build)
                .toList())
        .build();
  }

  /** Returns a timestamp with half of the chosen timestamps below it. */
  long getMiddleTimestamp() {
    return baseTimestamp + TIMESTAMP_COUNT / 2;
  }

  List<String> getTrace(String rowAndFamily) {
    return traces.getOrDefault(rowAndFamily, List.of());
  }

  void recordStep(String step) {
    traces.values().forEach(trace -> trace.add(step));
  }

  /** Applies one mutation to each row and family, {@code roundCount} times. */
  void mutate(int roundCount) throws IOException, InterruptedException {
    try (Table table = connection.getTable(name)) {
      for (int round = 0; round < roundCount; round++) {
        for (ColumnFamilyDescriptor family : table.getDescriptor().getColumnFamilies()) {
          List<Mutation> batch = new ArrayList<>();
          for (int row = 0; row < ROW_COUNT; row++) {
            batch.add(createMutation(formatRow(row), family));
          }
          table.batch(batch, new Object[batch.size()]);
        }
      }
    }
  }

  /** Bulk-loads one put into some rows of {@code family}. */
  void bulkLoad(HBaseSite site, String family) throws IOException {
    List<Cell> cells = new ArrayList<>();
    for (int row = 0; row < ROW_COUNT; row += 1 + random.nextInt(3)) {
      long timestamp = baseTimestamp + random.nextInt(TIMESTAMP_COUNT);
      String store = formatRow(row) + family;
      if (deletedTimestamps.getOrDefault(store, Set.of()).contains(timestamp)) {
        continue;
      }
      writtenTimestamps.computeIfAbsent(store, key -> new HashSet<>()).add(timestamp);
      String value = "load" + valueCount++;
      cells.add(
          ChainBuilder.createPut(formatRow(row), family, "a", timestamp, Bytes.toBytes(value)));
      trace(formatRow(row), family, "load a", timestamp);
    }
    new TableLoader(site).load(name, CellCursor.of(cells));
  }

  void flush(Admin admin) throws IOException {
    admin.flush(name);
    recordStep("FLUSH");
  }

  void truncate(Admin admin) throws IOException {
    admin.disableTable(name);
    admin.truncateTable(name, true);
    traces.clear();
    writtenTimestamps.clear();
    deletedTimestamps.clear();
  }

  void compact(Admin admin) throws IOException {
    admin.majorCompact(name);
    await()
        .atMost(RestoreClient.TIMEOUT)
        .during(Duration.ofMillis(500))
        .until(() -> admin.getCompactionState(name) == CompactionState.NONE);
    recordStep("MAJOR");
  }

  static String formatRow(int index) {
    return "row%03d".formatted(index);
  }

  private Mutation createMutation(String rowText, ColumnFamilyDescriptor descriptor) {
    byte[] row = Bytes.toBytes(rowText);
    byte[] family = descriptor.getName();
    String column = QUALIFIERS.get(random.nextInt(QUALIFIERS.size()));
    byte[] qualifier = Bytes.toBytes(column);
    int offset = random.nextInt(TIMESTAMP_COUNT);
    boolean expired = descriptor.getTimeToLive() == TTL_SECONDS && offset < TIMESTAMP_COUNT / 2;
    long timestamp = baseTimestamp + offset - (expired ? 2000L * TTL_SECONDS : 0);
    // HBase's version counting is inconsistent when a range tombstone lies below a version
    // tombstone.
    long rangeEnd = descriptor.isNewVersionBehavior() ? baseTimestamp + TIMESTAMP_COUNT : timestamp;
    Mutation mutation =
        switch (random.nextInt(20)) {
          case 0 -> new Delete(row).addFamily(family, rangeEnd);
          case 1 -> new Delete(row).addFamilyVersion(family, timestamp);
          case 2 -> new Delete(row).addColumns(family, qualifier, rangeEnd);
          case 3, 4 -> new Delete(row).addColumn(family, qualifier, timestamp);
          case 5 -> new Delete(row).addColumn(family, qualifier);
          default ->
              new Put(row)
                  .addColumn(family, qualifier, timestamp, Bytes.toBytes("v" + valueCount++));
        };
    if (!trackVersions(rowText + descriptor.getNameAsString(), mutation, descriptor)) {
      mutation = new Delete(row).addColumn(family, qualifier, timestamp);
    }
    var cell = mutation.getFamilyCellMap().get(family).get(0);
    trace(
        rowText, descriptor.getNameAsString(), cell.getType() + " " + column, cell.getTimestamp());
    return mutation;
  }

  /**
   * Returns false for a put that a version tombstone may mask. A flush that does not see the
   * tombstone counts that put and drops a visible one, so the source's answer changes without a
   * write. Under NEW_VERSION_BEHAVIOR, an overwrite after a version delete brings back a discarded
   * version unless a major compaction came between.
   */
  private boolean trackVersions(String store, Mutation mutation, ColumnFamilyDescriptor family) {
    var cell = mutation.getFamilyCellMap().get(family.getName()).get(0);
    Set<Long> written = writtenTimestamps.computeIfAbsent(store, key -> new HashSet<>());
    Set<Long> deleted = deletedTimestamps.computeIfAbsent(store, key -> new HashSet<>());
    long timestamp = cell.getTimestamp();
    switch (cell.getType()) {
      case Put -> {
        written.add(timestamp);
        return !deleted.contains(timestamp);
      }
      case Delete, DeleteFamilyVersion ->
          deleted.addAll(
              timestamp == Long.MAX_VALUE || family.isNewVersionBehavior()
                  ? written
                  : Set.of(timestamp));
      default -> {}
    }
    return true;
  }

  private void trace(String row, String family, String operation, long timestamp) {
    String time = timestamp == Long.MAX_VALUE ? "latest" : Long.toString(timestamp % 1000);
    traces
        .computeIfAbsent(row + "/" + family, key -> new ArrayList<>())
        .add(operation + "@" + time);
  }
}
