package dev.tallow.bench.faults;

import dev.tallow.workload.CheckResult;
import dev.tallow.workload.Cut;
import dev.tallow.workload.RecordedTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.io.hfile.HFileContextBuilder;
import org.apache.hadoop.hbase.tool.BulkLoadHFiles;
import org.apache.hadoop.hbase.util.Bytes;

/** A table that one thread changes by bulk loads and schema changes, with the record of both. */
final class LoadedTable {
  static final String NAME = "loaded";
  private static final byte[] FAMILY = Bytes.toBytes("d");
  private static final String REVISION = "revision";
  private static final int ROWS_PER_LOAD = 20;

  /** A request whose outcome is unknown keeps the acknowledgement time {@link Long#MAX_VALUE}. */
  private record Request(long beginTime, AtomicLong acknowledgedTime) {
    Request() {
      this(System.currentTimeMillis(), new AtomicLong(Long.MAX_VALUE));
    }
  }

  private final Connection source;
  private final TableName name;
  private final List<Request> loads = new CopyOnWriteArrayList<>();

  /** The request at index i sets revision i + 1. */
  private final List<Request> schemaChanges = new CopyOnWriteArrayList<>();

  private final long creationTime;

  LoadedTable(Connection source, String tenant) throws IOException {
    this.source = source;
    name = TableName.valueOf(tenant, NAME);
    RecordedTable.create(source, buildDescriptor(0), 2);
    creationTime = System.currentTimeMillis();
  }

  /** Odd revisions have a second family. */
  private TableDescriptor buildDescriptor(int revision) {
    TableDescriptorBuilder builder =
        TableDescriptorBuilder.newBuilder(name)
            .setValue(REVISION, Integer.toString(revision))
            .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY));
    if (revision % 2 == 1) {
      builder.setColumnFamily(ColumnFamilyDescriptorBuilder.of("extra"));
    }
    return builder.build();
  }

  void changeSchema() throws IOException {
    Request request = new Request();
    schemaChanges.add(request);
    try (Admin admin = source.getAdmin()) {
      admin.modifyTable(buildDescriptor(schemaChanges.size()));
    }
    request.acknowledgedTime().set(System.currentTimeMillis());
  }

  void loadRows() throws IOException {
    Configuration configuration = source.getConfiguration();
    FileSystem fileSystem = FileSystem.get(configuration);
    Path directory = fileSystem.makeQualified(new Path("/tmp/" + UUID.randomUUID()));
    try (HFile.Writer writer =
        HFile.getWriterFactoryNoCache(configuration)
            .withPath(fileSystem, new Path(directory, Bytes.toString(FAMILY) + "/rows"))
            .withFileContext(new HFileContextBuilder().build())
            .create()) {
      for (String key : listKeys(loads.size())) {
        writer.append(new KeyValue(Bytes.toBytes(key), FAMILY, FAMILY, 1, Bytes.toBytes(key)));
      }
    }
    Request request = new Request();
    loads.add(request);
    try {
      BulkLoadHFiles.create(configuration).bulkLoad(name, directory);
    } catch (IllegalStateException e) {
      throw new IOException("the regions of " + name + " changed during a bulk load", e);
    }
    request.acknowledgedTime().set(System.currentTimeMillis());
  }

  private static List<String> listKeys(int loadIndex) {
    return new SplittableRandom(loadIndex)
        .longs(ROWS_PER_LOAD)
        .mapToObj(prefix -> HexFormat.of().toHexDigits(prefix) + "-" + loadIndex)
        .sorted()
        .toList();
  }

  CheckResult checkCopy(Connection connection, String namespace, Cut cut) throws IOException {
    TableName copy = TableName.valueOf(namespace, NAME);
    List<String> violations = new ArrayList<>();
    Set<String> keys = new HashSet<>();
    try (Admin admin = connection.getAdmin();
        Table table = connection.getTable(copy)) {
      if (!admin.tableExists(copy)) {
        return cut.requires(creationTime)
            ? new CheckResult(0, List.of(copy + " is missing at " + cut))
            : CheckResult.EMPTY;
      }
      checkSchema(table.getDescriptor(), cut, violations);
      try (ResultScanner scanner = table.getScanner(RecordedTable.createScan())) {
        for (Result row : scanner) {
          keys.add(Bytes.toString(row.getRow()));
          if (row.size() != 1 || !Bytes.equals(row.value(), row.getRow())) {
            violations.add("no load wrote " + row);
          }
        }
      }
    }
    int rowCount = keys.size();
    checkKeys(keys, cut, violations);
    return new CheckResult(
        rowCount, violations.stream().map(text -> copy + " at " + cut + ": " + text).toList());
  }

  private void checkKeys(Set<String> keys, Cut cut, List<String> violations) {
    for (int index = 0;
        index < loads.size() && cut.permits(loads.get(index).beginTime());
        index++) {
      for (String key : listKeys(index)) {
        if (!keys.remove(key) && cut.requires(loads.get(index).acknowledgedTime().get())) {
          violations.add("loaded row " + key + " is missing");
        }
      }
    }
    keys.forEach(key -> violations.add("no load begun by the cut has row " + key));
  }

  private void checkSchema(TableDescriptor descriptor, Cut cut, List<String> violations) {
    int revision = Integer.parseInt(descriptor.getValue(REVISION));
    long appliedBy =
        revision == 0 ? creationTime : schemaChanges.get(revision - 1).acknowledgedTime().get();
    if (revision > 0 && !cut.permits(schemaChanges.get(revision - 1).beginTime())) {
      violations.add("schema revision " + revision + " began after the cut");
    }
    if (schemaChanges.stream()
        .anyMatch(
            later ->
                later.beginTime() > appliedBy && cut.requires(later.acknowledgedTime().get()))) {
      violations.add("schema revision " + revision + " was replaced before the cut");
    }
    if (!descriptor
        .getColumnFamilyNames()
        .equals(buildDescriptor(revision).getColumnFamilyNames())) {
      violations.add("schema revision " + revision + " has the wrong families: " + descriptor);
    }
  }
}
