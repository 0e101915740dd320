package dev.tallow.hbase.wal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.plugin.source.PluginRecords;
import dev.tallow.source.capture.WalEntry;
import dev.tallow.source.capture.WalPosition;
import dev.tallow.source.capture.WalSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.ArrayBackedTag;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TagType;
import org.apache.hadoop.hbase.shaded.protobuf.ProtobufUtil;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.wal.WAL;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALKeyImpl;
import org.apache.hadoop.hbase.wal.WALProvider;
import org.apache.hbase.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** An entry that HBase logs and capture cannot convert is a loss of its table alone. */
class InvalidEntryTest {
  private static final byte[] KEY = {'k'};
  private static final TableName TABLE = TableName.valueOf("writer:t");
  private static final TableName OTHER_TABLE = TableName.valueOf("other:t");

  @TempDir private Path directory;

  static Stream<Arguments> listInvalidCells() {
    byte[] illegalFamilyLoad =
        ProtobufUtil.toBulkLoadDescriptor(
                TABLE,
                ByteString.EMPTY,
                Map.of(new byte[0], List.of(new org.apache.hadoop.fs.Path("ab"))),
                Map.of("ab", 1L),
                1)
            .toByteArray();
    return Stream.of(
            new KeyValue(KEY, KEY, KEY, 1, KeyValue.Type.Maximum),
            new KeyValue(KEY, KEY, KEY, -1, KEY),
            new KeyValue(
                KEY,
                KEY,
                KEY,
                1,
                KEY,
                List.of(new ArrayBackedTag(TagType.ACL_TAG_TYPE, new byte[35_000]))),
            new KeyValue(KEY, WALEdit.METAFAMILY, WALEdit.BULK_LOAD, 1, KEY),
            new KeyValue(KEY, WALEdit.METAFAMILY, WALEdit.BULK_LOAD, 1, illegalFamilyLoad))
        .flatMap(
            cell ->
                Stream.of(
                        LocalWal.Encoding.PLAIN,
                        LocalWal.Encoding.COMPRESSED,
                        LocalWal.Encoding.ENCRYPTED)
                    .map(encoding -> Arguments.of(cell, encoding)));
  }

  @ParameterizedTest
  @MethodSource("listInvalidCells")
  void laterEntriesAreRead(Cell cell, LocalWal.Encoding encoding) throws IOException {
    LocalWal wal = new LocalWal(directory, encoding);
    List<WalPosition> ends = new ArrayList<>();
    try (WALProvider.Writer writer = wal.createWriter()) {
      ends.add(appendEntry(writer, TABLE, cell));
      ends.add(appendEntry(writer, OTHER_TABLE, new KeyValue(KEY, KEY, KEY, 1, KEY)));
    }
    SourceCluster cluster = wal.openCluster();
    for (TableName table : List.of(TABLE, OTHER_TABLE)) {
      PluginRecords.addPresence(
          cluster.control(), LocalWal.FILE, table.getNamespaceAsString(), getRegion(table));
    }

    WalSource.Read whole = readStream(cluster, WalPosition.START, ends.get(1));
    assertThat(whole.entries()).extracting(WalEntry::tenant).containsExactly("other");
    assertThat(whole.losses())
        .singleElement()
        .satisfies(loss -> assertThat(loss.tenants()).containsExactly("writer"))
        .satisfies(loss -> assertThat(loss.table()).isEqualTo("t"));

    WalSource.Read resumed = readStream(cluster, ends.get(0), ends.get(1));
    assertThat(resumed.entries()).extracting(WalEntry::tenant).containsExactly("other");
    assertThat(resumed.losses()).isEmpty();
  }

  @Test
  void taggedCellOfAnEncryptedWalIsValid() throws IOException {
    LocalWal wal = new LocalWal(directory, LocalWal.Encoding.ENCRYPTED);
    KeyValue cell =
        new KeyValue(
            KEY,
            KEY,
            KEY,
            1,
            KEY,
            List.of(new ArrayBackedTag(TagType.TTL_TAG_TYPE, Bytes.toBytes(60_000L))));
    WalPosition end;
    try (WALProvider.Writer writer = wal.createWriter()) {
      end = appendEntry(writer, TABLE, cell);
    }

    try (WalFileReader reader = wal.openReader(0)) {
      assertThat(reader.readEntry(end.offset()).getEdit().getCells())
          .extracting(decoded -> ((KeyValue) decoded).getBuffer())
          .containsExactly(cell.getBuffer());
    }
  }

  private static WalSource.Read readStream(SourceCluster cluster, WalPosition from, WalPosition end)
      throws IOException {
    String server = LocalWal.FILE.server();
    try (StreamReader reader =
        new StreamReader(cluster, server, new RegionEpochs(cluster.control().getServer(server)))) {
      return reader.read(from, end, Long.MAX_VALUE);
    }
  }

  private static WalPosition appendEntry(WALProvider.Writer writer, TableName table, Cell cell)
      throws IOException {
    WALKeyImpl key =
        new WALKeyImpl(Bytes.toBytes(getRegion(table)), table, 2, 1, HConstants.DEFAULT_CLUSTER_ID);
    writer.append(new WAL.Entry(key, new WALEdit().add(cell)));
    return new WalPosition(LocalWal.FILE.toString(), writer.getLength());
  }

  private static String getRegion(TableName table) {
    return "%032x".formatted(table.hashCode());
  }
}
