package dev.tallow.hbase.standby;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.TenantId;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.remote.standby.MaskedPutIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * A {@link MaskedPutIndex} in the rows of {@link StandbyMarks#TABLE} that begin with {@code
 * prefix}. The row key continues with the family and the start of the entry's row, and the
 * qualifier holds the other fields. The timestamp is the epoch, so a late delete cannot remove a
 * later epoch's entry.
 */
record HBaseMaskedPutIndex(HBaseSite site, String prefix, long epoch) implements MaskedPutIndex {
  /** Keeps the row key within HBase's limit, which a tenant's row may reach by itself. */
  private static final int MAX_ROW_PREFIX_BYTES = 1024;

  static HBaseMaskedPutIndex of(HBaseSite site, TenantId tenant, String table, long epoch) {
    return new HBaseMaskedPutIndex(
        site, StandbyMarks.formatRecordPrefix(tenant) + "masked/" + table + "/", epoch);
  }

  @Override
  public void addEntries(List<Cell> entries) throws IOException {
    List<Put> puts = new ArrayList<>();
    for (Cell entry : entries) {
      puts.add(
          new Put(formatRow(entry.family(), entry.row()))
              .addColumn(StandbyMarks.FAMILY, formatQualifier(entry), epoch, entry.value())
              .setDurability(Durability.FSYNC_WAL));
    }
    try (Table table = site.getConnection().getTable(StandbyMarks.TABLE)) {
      table.put(puts);
    }
  }

  @Override
  public CellCursor scanEntries(byte[] family, KeyRange range) throws IOException {
    byte[] familyPrefix = formatRow(family, Cell.EMPTY);
    Scan scan =
        new Scan()
            .setStartStopRowForPrefixScan(familyPrefix)
            .withStartRow(formatRow(family, range.start()))
            .setAllowPartialResults(true);
    if (range.end().length > 0) {
      scan.withStopRow(formatRow(family, range.end()), true);
    }
    try (Table table = site.getConnection().getTable(StandbyMarks.TABLE)) {
      return CellCursors.filter(
          CellCursors.map(
              CellClient.toCursor(table.getScanner(scan)),
              stored -> parseEntry(stored, family, familyPrefix.length)),
          entry -> range.contains(entry.row()));
    }
  }

  @Override
  public void removeEntries(List<Cell> entries) throws IOException {
    List<Delete> deletes = new ArrayList<>();
    for (Cell entry : entries) {
      deletes.add(
          new Delete(formatRow(entry.family(), entry.row()))
              .addColumns(StandbyMarks.FAMILY, formatQualifier(entry), epoch));
    }
    try (Table table = site.getConnection().getTable(StandbyMarks.TABLE)) {
      table.delete(deletes);
    }
  }

  void removeAllEntries() throws IOException {
    StandbyMarks.deleteRecords(site.getConnection(), prefix, epoch);
  }

  /** No family name has a colon. */
  private byte[] formatRow(byte[] family, byte[] row) {
    return Bytes.add(
        new byte[][] {
          Bytes.toBytes(prefix),
          family,
          {':'},
          Arrays.copyOf(row, Math.min(row.length, MAX_ROW_PREFIX_BYTES))
        });
  }

  private static byte[] formatQualifier(Cell entry) {
    int suffixLength = Math.max(0, entry.row().length - MAX_ROW_PREFIX_BYTES);
    return ByteBuffer.allocate(
            3 * Long.BYTES + Integer.BYTES + suffixLength + entry.qualifier().length)
        .putLong(entry.commitTime())
        .putLong(entry.sequenceId())
        .putLong(entry.timestamp())
        .putInt(suffixLength)
        .put(entry.row(), entry.row().length - suffixLength, suffixLength)
        .put(entry.qualifier())
        .array();
  }

  private static Cell parseEntry(Cell stored, byte[] family, int prefixLength) {
    ByteBuffer fields = ByteBuffer.wrap(stored.qualifier());
    long commitTime = fields.getLong();
    long sequenceId = fields.getLong();
    long timestamp = fields.getLong();
    int suffixLength = fields.getInt();
    byte[] row = Arrays.copyOfRange(stored.row(), prefixLength, stored.row().length + suffixLength);
    fields.get(row, row.length - suffixLength, suffixLength);
    byte[] qualifier = new byte[fields.remaining()];
    fields.get(qualifier);
    return new Cell(
        row,
        family,
        qualifier,
        timestamp,
        CellType.PUT,
        stored.value(),
        Cell.EMPTY,
        commitTime,
        sequenceId);
  }
}
