package dev.tallow.tests.recovery;

import static dev.tallow.tests.recovery.ColumnModel.NO_TTL;
import static dev.tallow.tests.recovery.ColumnModel.SHORT_TTL_MILLIS;
import static dev.tallow.tests.recovery.RevertCases.markTime;
import static dev.tallow.tests.recovery.RevertCases.newFamily;
import static org.apache.hadoop.hbase.util.Bytes.toBytes;

import dev.tallow.tests.Compactions;
import dev.tallow.tests.recovery.ColumnModel.Event;
import dev.tallow.tests.recovery.ColumnModel.Rules;
import dev.tallow.tests.recovery.ColumnModel.Type;
import dev.tallow.tests.recovery.ColumnModel.Version;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellComparator;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.PrivateCellUtil;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.Tag;
import org.apache.hadoop.hbase.TagType;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.io.hfile.HFileContextBuilder;
import org.apache.hadoop.hbase.tool.BulkLoadHFiles;
import org.apache.hadoop.hbase.util.Bytes;

/** Writes a seeded history to one table, in rounds, and records each column's events. */
final class RandomHistory {
  private static final int ROWS_PER_PROFILE = 300;
  private static final int CONCURRENT_WRITE_COUNT = 400;
  private static final List<String> QUALIFIERS = List.of("a", "b");
  private static final List<String> FAMILIES =
      List.of("one", "three", "kept", "ttl", "mob", "nvb1", "nvb2");
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  private final Connection connection;
  private final TableName name;
  private final Random random;
  private final long startTime = System.currentTimeMillis();
  private final Map<Column, List<Event>> events = new LinkedHashMap<>();
  private final Map<String, List<Rules>> rulesByFamily = new HashMap<>();
  private final List<Long> roundTimes = new ArrayList<>();
  private int putCount;

  /** The writes that a row gets. A row's key begins with its profile's name. */
  enum Profile {
    /** After the range, only deletes of columns and families. */
    DELETES,
    /** After the range, also puts and bulk loads. */
    PUTS,
    /** As PUTS, and a client writes while the job runs. */
    CONCURRENT,
    /** Also version deletes after the range, and past or future timestamps at any time. */
    ARBITRARY
  }

  /** The address of a column. */
  record Column(String row, String family, String qualifier) {
    Profile getProfile() {
      return Profile.valueOf(row.substring(0, row.indexOf('-')));
    }
  }

  /** Creates the table {@code name}; {@code connection} must return tags. */
  RandomHistory(Connection connection, TableName name, long seed) throws IOException {
    this.connection = connection;
    this.name = name;
    this.random = new Random(new Random(seed).nextLong());
    try (Admin admin = connection.getAdmin()) {
      admin.createTable(
          TableDescriptorBuilder.newBuilder(name)
              .setColumnFamilies(
                  Stream.of(
                          newFamily("one"),
                          newFamily("three").setMaxVersions(3),
                          newFamily("kept")
                              .setMaxVersions(2)
                              .setKeepDeletedCells(KeepDeletedCells.TRUE),
                          newFamily("ttl").setMaxVersions(2).setTimeToLive(3 * 3600),
                          newFamily("mob").setMobEnabled(true).setMobThreshold(2),
                          newFamily("nvb1").setNewVersionBehavior(true),
                          newFamily("nvb2").setMaxVersions(2).setNewVersionBehavior(true))
                      .map(ColumnFamilyDescriptorBuilder::build)
                      .toList())
              .build());
    }
    for (Profile profile : Profile.values()) {
      for (int index = 0; index < ROWS_PER_PROFILE; index++) {
        List<String> families = new ArrayList<>(FAMILIES);
        Collections.shuffle(families, random);
        for (String family : families.subList(0, 2)) {
          for (String qualifier : QUALIFIERS) {
            events.put(
                new Column("%s-%03d".formatted(profile, index), family, qualifier),
                new ArrayList<>());
          }
        }
      }
    }
  }

  Map<Column, List<Event>> getEvents() {
    return events;
  }

  List<Rules> getRules(Column column) {
    return rulesByFamily.get(column.family());
  }

  int getRoundCount() {
    return roundTimes.size();
  }

  /** Writes {@code roundCount} rounds, and returns a time after them. */
  long writeRounds(int roundCount, double writeProbability, boolean isAfterRange) throws Exception {
    try (Admin admin = connection.getAdmin();
        Table table = connection.getTable(name)) {
      for (int index = 0; index < roundCount; index++) {
        if (random.nextInt(5) == 0) {
          alterFamily(admin);
        }
        startRound();
        writeRound(table, writeProbability, isAfterRange);
        int choice = random.nextInt(4);
        if (choice < 2) {
          admin.flush(name);
        }
        if (choice == 0) {
          Compactions.compactTable(admin, name);
        }
      }
    }
    return markTime();
  }

  void truncateTable() throws Exception {
    startRound();
    try (Admin admin = connection.getAdmin()) {
      admin.disableTable(name);
      admin.truncateTable(name, false);
    }
    events.keySet().forEach(column -> addDelete(column, Type.TRUNCATE, 0));
  }

  /** Changes CONCURRENT columns as part of the last round, and compacts. */
  void writeConcurrently() throws Exception {
    List<Column> columns =
        events.keySet().stream()
            .filter(column -> column.getProfile() == Profile.CONCURRENT)
            .toList();
    try (Admin admin = connection.getAdmin();
        Table table = connection.getTable(name)) {
      for (int count = 0; count < CONCURRENT_WRITE_COUNT; count++) {
        if (count % 100 == 50) {
          admin.flush(name);
          admin.majorCompact(name);
        }
        Column column = choose(columns);
        long now = markTime();
        Mutation mutation =
            random.nextInt(3) == 0
                ? createPut(column, now, NO_TTL)
                : createDelete(column, now, random.nextBoolean());
        table.batch(List.of(mutation), new Object[1]);
      }
    }
  }

  /** Returns each column's visible versions, newest first. */
  Map<Column, List<Version>> readVersions() throws IOException {
    Map<Column, List<Version>> versions = new HashMap<>();
    for (Map.Entry<Column, List<Cell>> entry : readCells().entrySet()) {
      Rules rules = getRules(entry.getKey()).get(getRoundCount() - 1);
      versions.put(
          entry.getKey(),
          entry.getValue().stream()
              .map(
                  cell ->
                      Version.of(
                          Bytes.toString(CellUtil.cloneValue(cell)),
                          cell.getTimestamp(),
                          PrivateCellUtil.getTag(cell, TagType.TTL_TAG_TYPE)
                              .map(Tag::getValueAsLong)
                              .orElse(NO_TTL),
                          rules))
              .toList());
    }
    return versions;
  }

  private Map<Column, List<Cell>> readCells() throws IOException {
    Map<Column, List<Cell>> cells = new HashMap<>();
    events.keySet().forEach(column -> cells.put(column, new ArrayList<>()));
    try (Table table = connection.getTable(name);
        ResultScanner scanner = table.getScanner(new Scan().readAllVersions())) {
      for (Result result : scanner) {
        for (Cell cell : result.rawCells()) {
          cells
              .get(
                  new Column(
                      Bytes.toString(result.getRow()),
                      Bytes.toString(CellUtil.cloneFamily(cell)),
                      Bytes.toString(CellUtil.cloneQualifier(cell))))
              .add(cell);
        }
      }
    }
    return cells;
  }

  private void startRound() throws Exception {
    try (Admin admin = connection.getAdmin()) {
      for (ColumnFamilyDescriptor family : admin.getDescriptor(name).getColumnFamilies()) {
        long ttlSeconds = family.getTimeToLive();
        rulesByFamily
            .computeIfAbsent(family.getNameAsString(), key -> new ArrayList<>())
            .add(
                new Rules(
                    family.getMaxVersions(),
                    ttlSeconds == HConstants.FOREVER ? NO_TTL : ttlSeconds * 1000,
                    family.isNewVersionBehavior()));
      }
    }
    roundTimes.add(markTime());
  }

  /** Makes only changes that cause no gap, since a gap refuses the revert. */
  private void alterFamily(Admin admin) throws IOException {
    var builder =
        ColumnFamilyDescriptorBuilder.newBuilder(
            admin
                .getDescriptor(name)
                .getColumnFamily(toBytes(choose(List.of("one", "three", "kept", "ttl", "ttl")))));
    switch (random.nextInt(5)) {
      case 0, 1 -> builder.setMaxVersions(1 + random.nextInt(4));
      case 2, 3 -> builder.setTimeToLive(choose(List.of(3600, 3 * 3600, HConstants.FOREVER)));
      default -> builder.setKeepDeletedCells(choose(List.of(KeepDeletedCells.values())));
    }
    admin.modifyColumnFamily(name, builder.build());
  }

  private void writeRound(Table table, double writeProbability, boolean isAfterRange)
      throws Exception {
    Map<Column, List<Cell>> visible = readCells();
    boolean hasLoad = random.nextInt(3) == 0;
    List<Mutation> mutations = new ArrayList<>();
    List<Cell> loadedCells = new ArrayList<>();
    List<Column> columns = List.copyOf(events.keySet());
    // One write for each row and family, so that the order within a batch does not matter.
    for (int index = 0; index < columns.size(); index += QUALIFIERS.size()) {
      if (random.nextDouble() >= writeProbability) {
        continue;
      }
      Column column = columns.get(index + random.nextInt(QUALIFIERS.size()));
      Profile profile = column.getProfile();
      long timestamp = chooseTimestamp(profile);
      int choice = random.nextInt(10);
      if (choice < 2 || (isAfterRange && profile == Profile.DELETES)) {
        mutations.add(createDelete(column, timestamp, random.nextBoolean()));
      } else if (choice < 4 && (!isAfterRange || profile == Profile.ARBITRARY)) {
        mutations.add(createVersionDelete(column, visible.get(column)));
      } else if (choice < 6 && hasLoad && !column.family().startsWith("nvb")) {
        loadedCells.addAll(
            createPut(column, timestamp, NO_TTL)
                .get(toBytes(column.family()), toBytes(column.qualifier())));
      } else {
        long ttlMillis = choose(List.of(NO_TTL, NO_TTL, NO_TTL, 5 * HOUR_MILLIS, SHORT_TTL_MILLIS));
        // Such a put would not expire in time.
        boolean omitsTtl = timestamp > startTime + HOUR_MILLIS;
        mutations.add(createPut(column, timestamp, omitsTtl ? NO_TTL : ttlMillis));
      }
    }
    table.batch(mutations, new Object[mutations.size()]);
    if (hasLoad) {
      loadCells(connection, name, loadedCells);
    }
  }

  private long chooseTimestamp(Profile profile) {
    int roundIndex = getRoundCount() - 1;
    long oldTimestamp = startTime - 2 * HOUR_MILLIS;
    if (profile != Profile.ARBITRARY) {
      return roundIndex < 2 ? oldTimestamp + roundIndex : roundTimes.get(roundIndex);
    }
    return switch (random.nextInt(12)) {
      case 0, 1 -> choose(roundTimes) + random.nextInt(2);
      case 2 -> oldTimestamp + random.nextInt(3);
      case 3 -> startTime + 24 * HOUR_MILLIS + random.nextInt(3);
      default -> roundTimes.get(roundIndex);
    };
  }

  private Put createPut(Column column, long timestamp, long ttlMillis) {
    String value = "v" + putCount++;
    events.get(column).add(new Event(getRoundCount() - 1, Type.PUT, timestamp, value, ttlMillis));
    Put put =
        new Put(toBytes(column.row()))
            .addColumn(
                toBytes(column.family()), toBytes(column.qualifier()), timestamp, toBytes(value));
    return ttlMillis == NO_TTL ? put : put.setTTL(ttlMillis);
  }

  private Delete createDelete(Column column, long timestamp, boolean coversFamily) {
    Delete delete = new Delete(toBytes(column.row()));
    for (String qualifier : coversFamily ? QUALIFIERS : List.of(column.qualifier())) {
      addDelete(
          new Column(column.row(), column.family(), qualifier), Type.DELETE_COLUMN, timestamp);
    }
    return coversFamily
        ? delete.addFamily(toBytes(column.family()), timestamp)
        : delete.addColumns(toBytes(column.family()), toBytes(column.qualifier()), timestamp);
  }

  /** Passes the timestamp that HBase would choose, so that the history has it. */
  private Delete createVersionDelete(Column column, List<Cell> visible) {
    Delete delete = new Delete(toBytes(column.row()));
    int choice = random.nextInt(3);
    if (choice == 0) {
      long timestamp =
          visible.isEmpty() ? roundTimes.get(getRoundCount() - 1) : visible.get(0).getTimestamp();
      addDelete(column, Type.DELETE_NEWEST, timestamp);
      return delete.addColumn(toBytes(column.family()), toBytes(column.qualifier()), timestamp);
    }
    long timestamp = choose(roundTimes);
    for (String qualifier : choice == 1 ? QUALIFIERS : List.of(column.qualifier())) {
      addDelete(
          new Column(column.row(), column.family(), qualifier), Type.DELETE_VERSION, timestamp);
    }
    return choice == 1
        ? delete.addFamilyVersion(toBytes(column.family()), timestamp)
        : delete.addColumn(toBytes(column.family()), toBytes(column.qualifier()), timestamp);
  }

  private void addDelete(Column column, Type type, long timestamp) {
    events.get(column).add(new Event(getRoundCount() - 1, type, timestamp, "", NO_TTL));
  }

  /** Bulk-loads {@code cells}, with one file for each family. */
  static void loadCells(Connection connection, TableName table, List<Cell> cells)
      throws IOException {
    Path directory =
        new Path("/load/" + table.getNamespaceAsString(), Long.toString(System.nanoTime()));
    Map<String, List<Cell>> cellsByFamily = new HashMap<>();
    for (Cell cell : cells.stream().sorted(CellComparator.getInstance()).toList()) {
      cellsByFamily
          .computeIfAbsent(Bytes.toString(CellUtil.cloneFamily(cell)), key -> new ArrayList<>())
          .add(cell);
    }
    for (Map.Entry<String, List<Cell>> family : cellsByFamily.entrySet()) {
      try (HFile.Writer writer =
          HFile.getWriterFactoryNoCache(connection.getConfiguration())
              .withPath(
                  FileSystem.get(connection.getConfiguration()),
                  new Path(directory, family.getKey() + "/0"))
              .withFileContext(new HFileContextBuilder().build())
              .create()) {
        for (Cell cell : family.getValue()) {
          writer.append(new KeyValue(cell));
        }
      }
    }
    BulkLoadHFiles.create(connection.getConfiguration()).bulkLoad(table, directory);
  }

  private <T> T choose(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
