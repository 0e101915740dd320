package dev.tallow.hbase.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.plugin.source.WalFileName;
import dev.tallow.plugin.source.WalOffset;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.conf.Configuration;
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
      assertThat(entry.getKey().getExtendedAttribute("name")).asString().isEqualTo("value");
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

  @ParameterizedTest
  @EnumSource
  void truncatedFileIsDamagedOnlyBelowItsSyncedLength(LocalWal.Encoding encoding)
      throws IOException {
    LocalWal wal = new LocalWal(directory, encoding);
    List<Long> ends = wal.writeEntries(3, 1, 100);
    byte[] bytes = Files.readAllBytes(wal.getFile());
    assertThat(countEntries(wal, bytes.length)).isEqualTo(3);
    for (long length : List.of(ends.get(1), ends.get(1) + 50)) {
      Files.write(wal.getFile(), Arrays.copyOf(bytes, (int) length));
      assertThat(countEntries(wal, ends.get(1))).isEqualTo(2);
      assertThatThrownBy(() -> countEntries(wal, ends.get(2)))
          .isInstanceOf(WalFileReader.DamagedWalException.class);
    }
  }

  @Test
  void lengthBeyondTheTrailerIsDamage() throws IOException {
    LocalWal wal = new LocalWal(directory, LocalWal.Encoding.PLAIN);
    List<Long> ends = wal.writeEntries(3, 1, 10);
    byte[] bytes = Files.readAllBytes(wal.getFile());
    ByteBuffer.wrap(bytes).put(ends.get(0).intValue(), HexFormat.of().parseHex("ffff03"));
    Files.write(wal.getFile(), bytes);

    assertThatThrownBy(() -> countEntries(wal, 0))
        .isInstanceOf(WalFileReader.DamagedWalException.class)
        .hasMessageContaining("after offset " + ends.get(0));
    try (WalFileReader reader = wal.openReader(ends.get(0))) {
      assertThat(reader.readEntry(ends.get(2))).isNull();
      assertThat(reader.hasParsed(ends.get(2))).isFalse();
    }
  }

  @ParameterizedTest
  @EnumSource
  void damagedLengthBeforeAnotherEntryIsDamageWithoutASyncedLength(LocalWal.Encoding encoding)
      throws IOException {
    LocalWal wal = new LocalWal(directory, encoding);
    List<Long> ends = wal.writeEntries(3, 1, 10);
    byte[] bytes = Arrays.copyOf(Files.readAllBytes(wal.getFile()), ends.get(2).intValue());
    ByteBuffer.wrap(bytes).put(ends.get(0).intValue(), HexFormat.of().parseHex("ffff03"));
    Files.write(wal.getFile(), bytes);

    assertThatThrownBy(() -> countEntries(wal, 0))
        .isInstanceOf(WalFileReader.DamagedWalException.class)
        .hasMessageContaining("another entry at offset " + ends.get(1));
  }

  @ParameterizedTest
  @EnumSource
  void partialLastEntryIsNotDamage(LocalWal.Encoding encoding) throws IOException {
    LocalWal wal = new LocalWal(directory, encoding);
    List<Long> ends = wal.writeEntries(2, 2, 500_000);
    byte[] bytes = Files.readAllBytes(wal.getFile());
    for (int tailBytes = 1; ends.get(0) + tailBytes < ends.get(1); tailBytes *= 3) {
      Files.write(wal.getFile(), Arrays.copyOf(bytes, ends.get(0).intValue() + tailBytes));
      assertThat(countEntries(wal, 0)).isEqualTo(1);
    }
  }

  @Test
  void fileWithoutEntriesIsComplete() throws IOException {
    LocalWal wal = new LocalWal(directory, LocalWal.Encoding.PLAIN);
    wal.writeEntries(0, 0, 0);
    assertThat(countEntries(wal, Files.size(wal.getFile()))).isZero();
  }

  @Test
  void incompleteEntryBecomesAStallAndThenDamage() throws IOException {
    AtomicLong seconds = new AtomicLong();
    var timer =
        new IncompleteEntryTimer(new Configuration(), () -> Instant.ofEpochSecond(seconds.get()));
    WalOffset start = new WalOffset(WalFileName.parse("host%2C1%2C2.3"), 100);
    timer.checkDeadline(start, 200);
    seconds.set(11);
    assertThatThrownBy(() -> timer.checkDeadline(start, 300))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("offset 100");
    seconds.set(301);
    assertThatThrownBy(() -> timer.checkDeadline(start, 400))
        .isInstanceOf(WalFileReader.DamagedWalException.class);
  }

  private static int countEntries(LocalWal wal, long syncedLength) throws IOException {
    long length = Files.size(wal.getFile());
    try (WalFileReader reader = wal.openReader(0)) {
      int count = 0;
      while (reader.readEntry(length) != null) {
        count++;
      }
      reader.requireParsed(length, syncedLength);
      return count;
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
