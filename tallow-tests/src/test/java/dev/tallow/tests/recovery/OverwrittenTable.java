package dev.tallow.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * A table of two regions whose cells are overwritten continuously while it is flushed and
 * compacted. Each family keeps one version, so HBase discards the value of any cut as soon as it
 * may.
 */
final class OverwrittenTable implements AutoCloseable {
  private static final List<byte[]> FAMILIES =
      Stream.of("plain", "ordered", "mob").map(Bytes::toBytes).toList();
  private static final List<byte[]> ROWS = Stream.of("a", "z").map(Bytes::toBytes).toList();
  private static final byte[] NEW_TIMESTAMP = Bytes.toBytes("new");
  private static final byte[] SAME_TIMESTAMP = Bytes.toBytes("same");

  private final Connection connection;
  private final TableName name;
  private final List<Write> writes = new CopyOnWriteArrayList<>();
  private final ExecutorService threads = Executors.newFixedThreadPool(2);
  private final List<Future<?>> loops = new ArrayList<>();
  private volatile boolean stopped;

  /** The write whose value is its index. */
  private record Write(long beginTime, long acknowledgedTime) {}

  OverwrittenTable(Connection connection, TableName name) throws IOException {
    this.connection = connection;
    this.name = name;
    try (Admin admin = connection.getAdmin()) {
      admin.createTable(
          TableDescriptorBuilder.newBuilder(name)
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILIES.get(0)))
              .setColumnFamily(
                  ColumnFamilyDescriptorBuilder.newBuilder(FAMILIES.get(1))
                      .setNewVersionBehavior(true)
                      .build())
              .setColumnFamily(
                  ColumnFamilyDescriptorBuilder.newBuilder(FAMILIES.get(2))
                      .setMobEnabled(true)
                      .setMobThreshold(1)
                      .build())
              .build(),
          new byte[][] {Bytes.toBytes("m")});
    }
    writeNextValue();
    loops.add(threads.submit(this::writeUntilStopped));
    loops.add(threads.submit(this::compactUntilStopped));
  }

  private Void writeUntilStopped() throws Exception {
    while (!stopped) {
      writeNextValue();
      Thread.sleep(5);
    }
    return null;
  }

  private Void compactUntilStopped() throws Exception {
    try (Admin admin = connection.getAdmin()) {
      while (!stopped) {
        Thread.sleep(1500);
        synchronized (this) {
          for (RegionInfo region : admin.getRegions(name)) {
            admin.flushRegion(region.getRegionName());
            admin.majorCompactRegion(region.getRegionName());
          }
        }
      }
    }
    return null;
  }

  private void writeNextValue() throws IOException {
    byte[] value = Bytes.toBytes(writes.size());
    List<Put> puts = new ArrayList<>();
    for (byte[] row : ROWS) {
      Put put = new Put(row);
      for (byte[] family : FAMILIES) {
        put.addColumn(family, NEW_TIMESTAMP, value).addColumn(family, SAME_TIMESTAMP, 1, value);
      }
      puts.add(put);
    }
    long beginTime = System.currentTimeMillis();
    try (Table table = connection.getTable(name)) {
      table.put(puts);
    }
    writes.add(new Write(beginTime, System.currentTimeMillis()));
  }

  synchronized void reopenRegion() throws IOException {
    try (Admin admin = connection.getAdmin()) {
      byte[] region = admin.getRegions(name).get(0).getRegionName();
      admin.unassign(region);
      admin.assign(region);
    }
  }

  /** Checks that each row of the copy is one whole write, and a valid one for {@code cutTime}. */
  void assertCopyMatches(String namespace, long cutTime) throws IOException {
    int requiredIndex =
        (int) writes.stream().filter(write -> write.acknowledgedTime() < cutTime).count() - 1;
    int permittedIndex =
        (int) writes.stream().filter(write -> write.beginTime() <= cutTime).count() - 1;
    assertThat(writes.size() - 1).as("writes after the cut").isGreaterThan(permittedIndex);
    try (Table copy =
        connection.getTable(TableName.valueOf(namespace, name.getQualifierAsString()))) {
      for (byte[] row : ROWS) {
        Result result = copy.get(new Get(row));
        List<Integer> values =
            Stream.of(result.rawCells())
                .map(cell -> Bytes.toInt(cell.getValueArray(), cell.getValueOffset()))
                .toList();
        assertThat(values).hasSize(2 * FAMILIES.size()).containsOnly(values.get(0));
        assertThat(values.get(0)).isBetween(requiredIndex, permittedIndex);
      }
    }
  }

  /** Throws if a write has failed. */
  @Override
  public void close() throws IOException {
    stopped = true;
    threads.shutdown();
    for (Future<?> loop : loops) {
      com.google.common.util.concurrent.Futures.getChecked(loop, IOException.class);
    }
  }
}
