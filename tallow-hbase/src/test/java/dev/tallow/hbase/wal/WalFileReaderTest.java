package dev.tallow.hbase.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.io.compress.Compression.Algorithm;
import org.apache.hadoop.hbase.io.util.Dictionary;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.wal.WAL;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WalFileReaderTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void returnsExactlyTheEntriesBelowEachLimit(LocalWal.Encoding encoding) throws IOException {
    LocalWal wal = new LocalWal(directory, encoding);
    List<Long> ends = wal.writeEntries(4, 2, 10);
    List<Long> sequenceIds = new ArrayList<>();
    try (WalFileReader reader = wal.openReader(0)) {
      for (long limit = 0; limit <= Files.size(wal.getFile()); limit++) {
        WAL.Entry entry = reader.readEntry(limit);
        assertThat(entry != null).as("entry at limit %d", limit).isEqualTo(ends.contains(limit));
        if (entry != null) {
          sequenceIds.add(entry.getKey().getSequenceId());
        }
      }
    }
    assertThat(sequenceIds).containsExactly(1L, 2L, 3L, 4L);
  }

  @ParameterizedTest
  @EnumSource
  void resumesAfterAnEntry(LocalWal.Encoding encoding) throws IOException {
    LocalWal wal = new LocalWal(directory, encoding);
    List<Long> ends = wal.writeEntries(4, 2, 10);
    try (WalFileReader reader = wal.openReader(ends.get(1))) {
      WAL.Entry entry = reader.readEntry(ends.get(3));
      assertThat(EditConverter.convertCells(entry.getKey(), entry.getEdit()))
          .extracting(cell -> Bytes.toString(cell.row()))
          .containsExactly("row-3", "row-3");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"GZ", "SNAPPY", "LZ4", "ZSTD"})
  void readsCompressedValuesOfOneAndSeveralChunks(Algorithm algorithm) throws IOException {
    for (int valueBytes : List.of(0, 1, 5000, 250_000, 1_000_000)) {
      LocalWal wal = new LocalWal(directory.resolve("" + valueBytes), LocalWal.Encoding.COMPRESSED);
      wal.compressValues(algorithm);
      List<Long> ends = wal.writeEntries(2, 2, valueBytes);
      try (WalFileReader reader = wal.openReader(0)) {
        for (long end : ends) {
          assertThat(reader.readEntry(end).getEdit().getCells())
              .extracting(Cell::getValueLength)
              .containsExactly(valueBytes, valueBytes);
        }
      }
    }
  }

  @Test
  void refusesAnOversizedChunkOfACompressedValue() throws IOException {
    LocalWal wal = new LocalWal(directory, LocalWal.Encoding.COMPRESSED);
    wal.compressValues(Algorithm.SNAPPY);
    wal.writeEntries(1, 1, 100);
    assertDamagedByOverwrite(wal, Bytes.toBytes(100), Bytes.toBytes(Integer.MAX_VALUE));
  }

  @Test
  void refusesANegativeQualifierLengthInACompressedCell() throws IOException {
    LocalWal wal = new LocalWal(directory, LocalWal.Encoding.COMPRESSED);
    wal.writeEntries(1, 1, 100);
    byte[] family = {Dictionary.NOT_IN_DICTIONARY, 1, 'f', Dictionary.NOT_IN_DICTIONARY};
    byte[] minInteger = HexFormat.of().parseHex("8080808008");
    assertDamagedByOverwrite(wal, family, minInteger);
  }

  /** Overwrites the bytes that follow {@code prefix}. */
  private static void assertDamagedByOverwrite(LocalWal wal, byte[] prefix, byte[] replacement)
      throws IOException {
    byte[] bytes = Files.readAllBytes(wal.getFile());
    assertThat(bytes).containsSequence(prefix);
    ByteBuffer.wrap(bytes).put(Bytes.indexOf(bytes, prefix) + prefix.length, replacement);
    Files.write(wal.getFile(), bytes);
    try (WalFileReader reader = wal.openReader(0)) {
      assertThatThrownBy(() -> reader.readEntry(bytes.length))
          .isInstanceOf(WalFileReader.DamagedWalException.class);
    }
  }

  @Test
  void wrongMasterKeyIsNotDamage() throws IOException {
    LocalWal wal = new LocalWal(directory, LocalWal.Encoding.ENCRYPTED);
    long end = wal.writeEntries(1, 1, 10).get(0);
    wal.setMasterKey("second");
    try (WalFileReader reader = wal.openReader(0)) {
      assertThatThrownBy(() -> reader.readEntry(end))
          .isInstanceOf(WalFileReader.UnsupportedWalException.class);
      wal.setMasterKey("first");
      assertThat(reader.readEntry(end).getKey().getSequenceId()).isEqualTo(1);
    }
  }

  @Test
  void distinguishesDamageFromAReadFailure() throws IOException {
    LocalWal wal = new LocalWal(directory, LocalWal.Encoding.PLAIN);
    List<Long> ends = wal.writeEntries(2, 1, 10);
    byte[] bytes = Files.readAllBytes(wal.getFile());
    int secondEntry = ends.get(0).intValue();

    Files.write(wal.getFile(), Arrays.copyOf(bytes, secondEntry + 5));
    try (WalFileReader reader = wal.openReader(secondEntry)) {
      assertThatThrownBy(() -> reader.readEntry(bytes.length))
          .isExactlyInstanceOf(IOException.class);
    }
    Arrays.fill(bytes, secondEntry + 1, secondEntry + 9, (byte) 7);
    Files.write(wal.getFile(), bytes);
    try (WalFileReader reader = wal.openReader(secondEntry)) {
      assertThatThrownBy(() -> reader.readEntry(bytes.length))
          .isInstanceOf(WalFileReader.DamagedWalException.class);
    }
  }
}
