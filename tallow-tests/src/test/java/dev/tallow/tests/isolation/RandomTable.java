package dev.tallow.tests.isolation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.io.hfile.HFileContextBuilder;
import org.apache.hadoop.hbase.tool.BulkLoadHFiles;
import org.apache.hadoop.hbase.util.Bytes;

/** A table whose names, attributes and cells are drawn from the extremes that HBase accepts. */
final class RandomTable {
  private static final String TABLE_CHARACTERS = "aZ0_-.é表";
  private static final String FAMILY_CHARACTERS = "aZ0_-.é表+,=@%#?*[{$|;&\"' ２\u2028";
  private static final List<String> FAMILY_SUFFIXES = List.of("+", ",", " ", "%2", "=", "表");
  private static final List<Long> TIMESTAMPS = List.of(0L, 1L, 2L, 1L << 62, Long.MAX_VALUE - 1);
  private static final List<KeyValue.Type> PUT_TYPES =
      List.of(KeyValue.Type.Put, KeyValue.Type.Put, KeyValue.Type.Maximum);

  private final Random random;
  private final Connection connection;
  private final TableName name;
  private final List<byte[]> families = new ArrayList<>();
  private final List<byte[]> rows = new ArrayList<>();

  /** Six consecutive values of {@code index} cover each last character of a family's name. */
  RandomTable(Connection connection, String namespace, long seed, int index) {
    this.random = new Random(new Random(seed).nextLong() + index * 7919L);
    this.connection = connection;
    this.name =
        TableName.valueOf(
            namespace, createName("t" + index, TABLE_CHARACTERS, choose(List.of(5, 100)), ""));
    String suffix = FAMILY_SUFFIXES.get(index % FAMILY_SUFFIXES.size());
    families.add(Bytes.toBytes(createName("a", FAMILY_CHARACTERS, 12, suffix)));
    families.add(Bytes.toBytes(createName("z", FAMILY_CHARACTERS, Byte.MAX_VALUE, suffix)));
    IntStream.of(1, 2, 100, 30_000).forEach(length -> rows.add(createBytes(length)));
  }

  TableName getName() {
    return name;
  }

  /** Creates the table, writes to it, raises its limits, and loads a file into each family. */
  void runOperations() throws IOException {
    TableDescriptorBuilder table =
        TableDescriptorBuilder.newBuilder(name)
            .setValue(createName("k", FAMILY_CHARACTERS, 60_000, ""), "value");
    families.forEach(family -> table.setColumnFamily(describeFamily(family, 5)));
    try (Admin admin = connection.getAdmin()) {
      admin.createTable(table.build());
      writeCells();
      families.forEach(family -> table.modifyColumnFamily(describeFamily(family, 6)));
      admin.modifyTable(table.build());
    }
    writeCells();
    loadFiles(connection, name, families);
  }

  private ColumnFamilyDescriptor describeFamily(byte[] family, int maxVersions) {
    return ColumnFamilyDescriptorBuilder.newBuilder(family)
        .setMaxVersions(maxVersions)
        .setValue(createBytes(10), createBytes(10))
        .setConfiguration(createName("c", FAMILY_CHARACTERS, 10, ""), "a,b")
        .build();
  }

  private void writeCells() throws IOException {
    try (Table table = connection.getTable(name)) {
      for (int count = 0; count < 30; count++) {
        byte[] row = choose(rows);
        byte[] family = choose(families);
        byte[] qualifier = new byte[choose(List.of(1, 2, 70_000))];
        long timestamp = choose(TIMESTAMPS);
        byte[] value = createBytes(choose(List.of(0, 1, 100_000)));
        // Only a request with several mutations carries each cell's type.
        table.put(
            List.of(
                new Put(row)
                    .add(
                        new KeyValue(
                            row, family, qualifier, timestamp, choose(PUT_TYPES), value))));
        if (random.nextInt(10) == 0) {
          table.delete(new Delete(row).addColumn(family, qualifier, timestamp));
        }
      }
    }
  }

  /** Loads one cell into each family. */
  static void loadFiles(Connection connection, TableName table, List<byte[]> families)
      throws IOException {
    Configuration configuration = connection.getConfiguration();
    Path directory =
        new Path("/load/" + table.getNamespaceAsString(), table.getQualifierAsString());
    byte[] row = Bytes.toBytes("loaded");
    for (byte[] family : families) {
      try (HFile.Writer writer =
          HFile.getWriterFactoryNoCache(configuration)
              .withPath(
                  FileSystem.get(configuration), new Path(directory, Bytes.toString(family) + "/0"))
              .withFileContext(new HFileContextBuilder().build())
              .create()) {
        writer.append(new KeyValue(row, family, row, 1, row));
      }
    }
    BulkLoadHFiles.create(configuration).bulkLoad(table, directory);
  }

  /** Returns a name of exactly {@code byteCount} bytes. */
  private String createName(String prefix, String characters, int byteCount, String suffix) {
    StringBuilder text = new StringBuilder(prefix);
    int remaining = byteCount - Bytes.toBytes(prefix + suffix).length;
    while (remaining > 0) {
      char next = remaining < 3 ? 'x' : characters.charAt(random.nextInt(characters.length()));
      text.append(next);
      remaining -= Bytes.toBytes(String.valueOf(next)).length;
    }
    return text + suffix;
  }

  private byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private <T> T choose(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
