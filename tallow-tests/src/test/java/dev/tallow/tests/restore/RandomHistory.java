package dev.tallow.tests.restore;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.io.Closer;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.restore.TableLoader;
import dev.tallow.tests.Compactions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionConfiguration;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Random writes to one table, with few timestamps so that they collide and arrive out of order.
 * Each row and family is an independent trial.
 */
final class RandomHistory {
  static final int TIMESTAMP_COUNT = 10;
  private static final int ROW_COUNT = Integer.getInteger("history.rows", 120);
  private static final List<String> QUALIFIERS = List.of("a", "b", "");
  private static final int TTL_SECONDS = (int) Duration.ofDays(1).toSeconds();

  private final Connection connection;
  private final TableName name;
  private final Random random;
  private final long baseTimestamp = System.currentTimeMillis() - Duration.ofHours(1).toMillis();

  /** What was done to each row and family, for failure messages. */
  private final Map<String, List<String>> traces = new HashMap<>();

  /** The source's cells by column, as of the last scan. */
  private final SetMultimap<String, String> columns = HashMultimap.create();

  /** The other answers that the source gave for a column since its last write. */
  private final SetMultimap<String, Set<String>> earlierAnswers = HashMultimap.create();

  /** Rows and families with such a column. They take no more writes, so both answers stay known. */
  private final Set<String> unstableStores = new HashSet<>();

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
    // Only requested compactions run, so that none coincides with a write.
    return TableDescriptorBuilder.newBuilder(name)
        .setValue(CompactionConfiguration.HBASE_HSTORE_COMPACTION_MIN_KEY, "100")
        .setValue(CompactionConfiguration.HBASE_HSTORE_COMPACTION_MAX_KEY, "100")
        .setColumnFamilies(
            Stream.of(
                    createFamily("one", 1),
                    createFamily("two", 2),
                    createFamily("keep", TIMESTAMP_COUNT)
                        .setKeepDeletedCells(KeepDeletedCells.TRUE),
                    createFamily("keep2", 2).setKeepDeletedCells(KeepDeletedCells.TRUE),
                    createFamily("layered", TIMESTAMP_COUNT)
                        .setKeepDeletedCells(KeepDeletedCells.TRUE)
                        .setNewVersionBehavior(true),
                    createFamily("layered2", 2)
                        .setKeepDeletedCells(KeepDeletedCells.TRUE)
                        .setNewVersionBehavior(true),
                    createFamily("ordered", 2).setNewVersionBehavior(true),
                    createFamily("ordered3", 3)
                        .setNewVersionBehavior(true)
                        .setMobEnabled(true)
                        .setMobThreshold(3),
                    createFamily("delayed", 2)
                        .setConfiguration(
                            "hbase.hstore.time.to.purge.deletes",
                            "" + Duration.ofDays(1).toMillis()),
                    createFamily("mob", 2).setMobEnabled(true).setMobThreshold(3),
                    createFamily("ttl", 3).setTimeToLive(TTL_SECONDS),
                    createFamily("minimum", 3).setTimeToLive(TTL_SECONDS).setMinVersions(1))
                // Before a file's last block, HBase's scans can skip a family tombstone.
                .map(family -> family.setBlocksize(8 << 20).build())
                .toList())
        .build();
  }

  List<String> getTrace(String rowAndFamily) {
    return traces.getOrDefault(rowAndFamily, List.of());
  }

  private void recordStep(String step) {
    traces.values().forEach(trace -> trace.add(step));
  }

  /** Applies one mutation to each row and family, {@code roundCount} times. */
  void mutate(int roundCount) throws IOException, InterruptedException {
    mutate(roundCount, 1);
  }

  /** Sends {@code mutationCount} mutations of each row and family in one request. */
  void mutate(int roundCount, int mutationCount) throws IOException, InterruptedException {
    try (Table table = connection.getTable(name)) {
      for (int round = 0; round < roundCount; round++) {
        for (ColumnFamilyDescriptor family : table.getDescriptor().getColumnFamilies()) {
          List<Mutation> batch = new ArrayList<>();
          for (int row = 0; row < ROW_COUNT; row++) {
            if (!unstableStores.contains(formatRow(row) + "/" + family.getNameAsString())) {
              for (int index = 0; index < mutationCount; index++) {
                batch.add(createMutation(formatRow(row), family));
              }
            }
          }
          table.batch(batch, new Object[batch.size()]);
        }
      }
    }
    if (mutationCount > 1) {
      recordStep("(requests of " + mutationCount + ")");
    }
    recordWrite();
  }

  /** Mutates, flushes and compacts while each region has a scanner from before those mutations. */
  void compactDuringScans(Admin admin) throws IOException, InterruptedException {
    try (Closer resources = Closer.create()) {
      Table table = resources.register(connection.getTable(name));
      for (RegionInfo region : admin.getRegions(name)) {
        Scan scan = new Scan().withStartRow(region.getStartKey()).setCaching(1);
        resources.register(table.getScanner(scan)).next();
      }
      recordStep("SCAN");
      mutate(3);
      flush(admin);
      compact(admin);
    }
  }

  /** Bulk-loads one put into some rows of {@code family}. */
  void bulkLoad(HBaseSite site, String family) throws IOException {
    List<Cell> cells = new ArrayList<>();
    for (int row = 0; row < ROW_COUNT; row += 1 + random.nextInt(3)) {
      long timestamp = baseTimestamp + random.nextInt(TIMESTAMP_COUNT);
      if (unstableStores.contains(formatRow(row) + "/" + family)) {
        continue;
      }
      String value = "load" + valueCount++;
      cells.add(
          ChainBuilder.createPut(formatRow(row), family, "a", timestamp, Bytes.toBytes(value)));
      trace(formatRow(row), family, "load a", timestamp);
    }
    new TableLoader(site).load(name, CellCursor.of(cells));
    recordWrite();
  }

  void flush(Admin admin) throws IOException {
    admin.flush(name);
    recordStep("FLUSH");
    recordChangesWithoutWrite();
  }

  void truncate(Admin admin) throws IOException {
    admin.disableTable(name);
    admin.truncateTable(name, true);
    traces.clear();
    earlierAnswers.clear();
    unstableStores.clear();
    recordWrite();
  }

  /** Drops family "one" and adds it again, and lowers the VERSIONS of family "two" to 1. */
  void alter(Admin admin) throws IOException {
    flush(admin);
    admin.deleteColumnFamily(name, Bytes.toBytes("one"));
    admin.addColumnFamily(name, createFamily("one", 1).build());
    admin.modifyColumnFamily(name, createFamily("two", 1).build());
    recordStep("ALTER");
    earlierAnswers.keySet().removeIf(column -> column.contains("/one:"));
    limitEarlierAnswers("two");
    recordWrite();
  }

  /** Lowers VERSIONS under the default rules, and moves family "keep2" into MOB. */
  void lowerLimitsAndEnableMob(Admin admin) throws IOException {
    flush(admin);
    modifyFamilies(
        admin,
        Map.of(
            "mob", family -> family.setMaxVersions(1),
            "delayed", family -> family.setMaxVersions(1),
            "ttl", family -> family.setMaxVersions(1),
            "keep2", family -> family.setMobEnabled(true).setMobThreshold(3)));
    List.of("mob", "delayed", "ttl").forEach(this::limitEarlierAnswers);
  }

  /**
   * Lowers VERSIONS under NEW_VERSION_BEHAVIOR, and disables MOB without a compaction. No MOB
   * family follows that family, so every read returns its references.
   */
  void lowerOrderedLimitAndDisableMob(Admin admin) throws IOException {
    flush(admin);
    modifyFamilies(
        admin, Map.of("ordered3", family -> family.setMaxVersions(2).setMobEnabled(false)));
  }

  private void modifyFamilies(
      Admin admin, Map<String, UnaryOperator<ColumnFamilyDescriptorBuilder>> changes)
      throws IOException {
    TableDescriptor before = admin.getDescriptor(name);
    TableDescriptorBuilder after = TableDescriptorBuilder.newBuilder(before);
    changes.forEach(
        (family, change) -> {
          var builder =
              ColumnFamilyDescriptorBuilder.newBuilder(
                  before.getColumnFamily(Bytes.toBytes(family)));
          after.modifyColumnFamily(change.apply(builder).build());
        });
    admin.modifyTable(after.build());
    recordStep("MODIFY " + changes.keySet());
    recordWrite();
  }

  /** Returns a backdated put for each column with one valid answer, which reveals tombstones. */
  List<Put> createProbes(TableDescriptor table) {
    List<Put> puts = new ArrayList<>();
    for (int row = 0; row < ROW_COUNT; row++) {
      for (ColumnFamilyDescriptor family : table.getColumnFamilies()) {
        if (!family.isNewVersionBehavior()
            && !unstableStores.contains(formatRow(row) + "/" + family.getNameAsString())) {
          Put put = new Put(Bytes.toBytes(formatRow(row)));
          for (String column : QUALIFIERS) {
            long timestamp = baseTimestamp + random.nextInt(TIMESTAMP_COUNT);
            put.addColumn(
                family.getName(), Bytes.toBytes(column), timestamp, Bytes.toBytes("probe"));
            trace(formatRow(row), family.getNameAsString(), "probe " + column, timestamp);
          }
          puts.add(put);
        }
      }
    }
    return puts;
  }

  /** Keeps the newest version of each earlier answer in {@code family}. */
  private void limitEarlierAnswers(String family) {
    for (String column : List.copyOf(earlierAnswers.keySet())) {
      if (column.contains("/" + family + ":")) {
        earlierAnswers.replaceValues(
            column,
            earlierAnswers.get(column).stream()
                .map(
                    cells ->
                        cells.stream().max(Comparator.naturalOrder()).map(Set::of).orElse(Set.of()))
                .toList());
      }
    }
  }

  /** Makes every family without NEW_VERSION_BEHAVIOR keep more, or no longer keep deleted cells. */
  void raiseLimits(Admin admin) throws IOException {
    TableDescriptor table = admin.getDescriptor(name);
    TableDescriptorBuilder raised = TableDescriptorBuilder.newBuilder(table);
    for (ColumnFamilyDescriptor before : table.getColumnFamilies()) {
      ColumnFamilyDescriptorBuilder family = ColumnFamilyDescriptorBuilder.newBuilder(before);
      switch (before.getNameAsString()) {
        case "one" ->
            family.setMaxVersions(TIMESTAMP_COUNT).setKeepDeletedCells(KeepDeletedCells.TRUE);
        case "keep" -> family.setKeepDeletedCells(KeepDeletedCells.FALSE);
        case "ttl" -> family.setTimeToLive(3 * TTL_SECONDS);
        case "minimum" -> family.setMinVersions(3);
        default ->
            family.setMaxVersions(
                before.getMaxVersions() + (before.isNewVersionBehavior() ? 0 : 2));
      }
      raised.modifyColumnFamily(family.build());
    }
    admin.modifyTable(raised.build());
    recordStep("RAISE");
    recordWrite();
  }

  /** Returns the answers besides the current one that are valid for each column. */
  SetMultimap<String, Set<String>> getEarlierAnswers() {
    return ImmutableSetMultimap.copyOf(earlierAnswers);
  }

  /** Returns every visible version, and what a time-range scan sees behind later tombstones. */
  SetMultimap<String, String> scanColumns(Connection site, TableName table) throws IOException {
    List<String> cells = RestoreClient.scanCells(site, table, new Scan());
    Scan past = new Scan().setTimeRange(0, baseTimestamp + TIMESTAMP_COUNT / 2);
    try (Table client = site.getTable(table)) {
      Stream.of(client.getDescriptor().getColumnFamilies())
          .filter(family -> family.getMaxVersions() == TIMESTAMP_COUNT)
          .forEach(family -> past.addFamily(family.getName()));
    }
    RestoreClient.scanCells(site, table, past).forEach(cell -> cells.add(cell + " (past)"));
    SetMultimap<String, String> result = HashMultimap.create();
    cells.forEach(cell -> result.put(cell.substring(0, cell.lastIndexOf('/')), cell));
    return result;
  }

  private void recordWrite() throws IOException {
    columns.clear();
    columns.putAll(scanColumns(connection, name));
  }

  private void recordChangesWithoutWrite() throws IOException {
    SetMultimap<String, String> before = ImmutableSetMultimap.copyOf(columns);
    recordWrite();
    for (String column : Sets.union(before.keySet(), columns.keySet())) {
      if (!before.get(column).equals(columns.get(column))) {
        earlierAnswers.put(column, before.get(column));
        unstableStores.add(column.substring(0, column.indexOf(':')));
      }
    }
  }

  void compact(Admin admin) throws IOException {
    Compactions.compactTable(admin, name);
    recordStep("MAJOR");
    recordChangesWithoutWrite();
  }

  static String formatRow(int index) {
    return "row%03d".formatted(index);
  }

  private Mutation createMutation(String rowText, ColumnFamilyDescriptor descriptor) {
    byte[] row = Bytes.toBytes(rowText);
    byte[] family = descriptor.getName();
    int kind = random.nextInt(20);
    // Under NEW_VERSION_BEHAVIOR, HBase's own scans fail on the empty qualifier's tombstones.
    boolean skipsEmpty = descriptor.isNewVersionBehavior() && kind >= 2 && kind <= 5;
    String column = QUALIFIERS.get(random.nextInt(QUALIFIERS.size() - (skipsEmpty ? 1 : 0)));
    byte[] qualifier = Bytes.toBytes(column);
    int offset = random.nextInt(TIMESTAMP_COUNT);
    boolean expired =
        (descriptor.getTimeToLive() == TTL_SECONDS
                || descriptor.getNameAsString().equals("delayed"))
            && offset < TIMESTAMP_COUNT / 2;
    long timestamp = baseTimestamp + offset - (expired ? 2000L * TTL_SECONDS : 0);
    Mutation mutation =
        switch (kind) {
          case 0 -> new Delete(row).addFamily(family, timestamp);
          case 1 -> new Delete(row).addFamilyVersion(family, timestamp);
          case 2 -> new Delete(row).addColumns(family, qualifier, timestamp);
          case 3, 4 -> new Delete(row).addColumn(family, qualifier, timestamp);
          case 5 -> new Delete(row).addColumn(family, qualifier);
          default ->
              new Put(row)
                  .addColumn(family, qualifier, timestamp, Bytes.toBytes("v" + valueCount++));
        };
    var cell = mutation.getFamilyCellMap().get(family).get(0);
    trace(
        rowText, descriptor.getNameAsString(), cell.getType() + " " + column, cell.getTimestamp());
    return mutation;
  }

  private void trace(String row, String family, String operation, long timestamp) {
    String time = timestamp == Long.MAX_VALUE ? "latest" : Long.toString(timestamp % 1000);
    traces
        .computeIfAbsent(row + "/" + family, key -> new ArrayList<>())
        .add(operation + "@" + time);
  }
}
