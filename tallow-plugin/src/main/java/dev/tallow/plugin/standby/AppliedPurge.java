package dev.tallow.plugin.standby;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotFoundException;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * A logged purge of tombstones, which a standby records instead of executing it. It is a row of
 * {@link SourcePeerFilter#RECORD_TABLE}. A store's next purge includes it, and replaces it.
 *
 * @param endRow exclusive; empty at the end of the table
 * @param minRetainedSequenceId {@link Long#MAX_VALUE} is no bound, as for the timestamp
 */
public record AppliedPurge(
    byte[] family,
    byte[] startRow,
    byte[] endRow,
    long commitTime,
    long maxSequenceId,
    long minRetainedSequenceId,
    long minRetainedTimestamp) {
  private static final byte[] COLUMN = Bytes.toBytes("m");

  /** Whether the purge drops a tombstone of its family and rows. */
  boolean drops(TombstonePosition position, long timestamp) {
    return position.commitTime() <= commitTime
        && position.sequenceId() <= maxSequenceId
        && position.sequenceId() < minRetainedSequenceId
        && (minRetainedTimestamp == Long.MAX_VALUE || timestamp < minRetainedTimestamp);
  }

  /** For a {@code table} that has no record yet. */
  public static void writeAll(Connection connection, TableName table, List<AppliedPurge> purges)
      throws IOException {
    try (Table records = connection.getTable(SourcePeerFilter.RECORD_TABLE)) {
      records.put(createPuts(table, purges));
    }
  }

  /** Replaces only earlier purges, because the write of a deposed applier can arrive late. */
  public static void advanceAll(Connection connection, TableName table, List<AppliedPurge> purges)
      throws IOException {
    List<CheckAndMutate> creations = new ArrayList<>();
    List<CheckAndMutate> replacements = new ArrayList<>();
    for (Put put : createPuts(table, purges)) {
      // The values of one store sort by their commit times.
      byte[] value = CellUtil.cloneValue(put.get(COLUMN, COLUMN).get(0));
      creations.add(CheckAndMutate.newBuilder(put.getRow()).ifNotExists(COLUMN, COLUMN).build(put));
      replacements.add(
          CheckAndMutate.newBuilder(put.getRow())
              .ifMatches(COLUMN, COLUMN, CompareOperator.GREATER, value)
              .build(put));
    }
    try (Table records = connection.getTable(SourcePeerFilter.RECORD_TABLE)) {
      records.checkAndMutate(creations);
      records.checkAndMutate(replacements);
    }
  }

  private static List<Put> createPuts(TableName table, List<AppliedPurge> purges) {
    List<Put> puts = new ArrayList<>();
    for (AppliedPurge purge : purges) {
      byte[] store = Bytes.add(encode(purge.family), encode(purge.startRow), encode(purge.endRow));
      ByteBuffer value =
          ByteBuffer.allocate(store.length + 4 * Long.BYTES)
              .put(store)
              .putLong(purge.commitTime)
              .putLong(purge.maxSequenceId)
              .putLong(purge.minRetainedSequenceId)
              .putLong(purge.minRetainedTimestamp);
      puts.add(
          new Put(Bytes.toBytes(formatPrefix(table) + UUID.nameUUIDFromBytes(store)))
              .addColumn(COLUMN, COLUMN, value.array())
              .setDurability(Durability.FSYNC_WAL));
    }
    return puts;
  }

  public static List<AppliedPurge> readAll(Connection connection, TableName table)
      throws IOException {
    return readRows(connection, formatPrefix(table));
  }

  /** Returns the greatest sequence id that a purge in {@code namespace} covers, or zero. */
  public static long readMaxSequenceId(Connection connection, String namespace) throws IOException {
    return readRows(connection, formatPrefix(namespace)).stream()
        .mapToLong(AppliedPurge::maxSequenceId)
        .max()
        .orElse(0);
  }

  private static List<AppliedPurge> readRows(Connection connection, String prefix)
      throws IOException {
    List<AppliedPurge> purges = new ArrayList<>();
    for (Result row : scanRows(connection, prefix)) {
      ByteBuffer value = ByteBuffer.wrap(row.value());
      purges.add(
          new AppliedPurge(
              decode(value),
              decode(value),
              decode(value),
              value.getLong(),
              value.getLong(),
              value.getLong(),
              value.getLong()));
    }
    return purges;
  }

  /** Lists the qualifiers of the tables of {@code namespace} that have a record. */
  public static Set<String> listTables(Connection connection, String namespace) throws IOException {
    String prefix = formatPrefix(namespace);
    Set<String> tables = new HashSet<>();
    for (Result row : scanRows(connection, prefix)) {
      String key = Bytes.toString(row.getRow());
      tables.add(key.substring(prefix.length(), key.lastIndexOf('/')));
    }
    return tables;
  }

  public static void deleteAll(Connection connection, TableName table) throws IOException {
    deleteRows(connection, formatPrefix(table));
  }

  public static void deleteAll(Connection connection, String namespace) throws IOException {
    deleteRows(connection, formatPrefix(namespace));
  }

  private static void deleteRows(Connection connection, String prefix) throws IOException {
    List<Delete> deletes = new ArrayList<>();
    for (Result row : scanRows(connection, prefix)) {
      deletes.add(
          new Delete(row.getRow(), row.rawCells()[0].getTimestamp())
              .setDurability(Durability.FSYNC_WAL));
    }
    if (!deletes.isEmpty()) {
      try (Table records = connection.getTable(SourcePeerFilter.RECORD_TABLE)) {
        records.delete(deletes);
      }
    }
  }

  private static List<Result> scanRows(Connection connection, String prefix) throws IOException {
    List<Result> rows = new ArrayList<>();
    try (Table records = connection.getTable(SourcePeerFilter.RECORD_TABLE);
        ResultScanner scanner =
            records.getScanner(new Scan().setStartStopRowForPrefixScan(Bytes.toBytes(prefix)))) {
      for (Result row = scanner.next(); row != null; row = scanner.next()) {
        rows.add(row);
      }
    } catch (TableNotFoundException expected) {
      // The site has never had a standby.
    }
    return rows;
  }

  private static String formatPrefix(String namespace) {
    return "/purges/" + namespace + "/";
  }

  private static String formatPrefix(TableName table) {
    return formatPrefix(table.getNamespaceAsString()) + table.getQualifierAsString() + "/";
  }

  private static byte[] encode(byte[] field) {
    return Bytes.add(Bytes.toBytes(field.length), field);
  }

  private static byte[] decode(ByteBuffer value) {
    byte[] field = new byte[value.getInt()];
    value.get(field);
    return field;
  }
}
