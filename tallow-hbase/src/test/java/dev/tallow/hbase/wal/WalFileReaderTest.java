package dev.tallow.hbase.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.wal.WAL;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WalFileReaderTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsExactlyTheEntriesBelowEachLimit(boolean compressed) throws IOException {
    LocalWal wal = new LocalWal(directory, compressed);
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
  @ValueSource(booleans = {false, true})
  void resumesAfterAnEntry(boolean compressed) throws IOException {
    LocalWal wal = new LocalWal(directory, compressed);
    List<Long> ends = wal.writeEntries(4, 2, 10);
    try (WalFileReader reader = wal.openReader(ends.get(1))) {
      WAL.Entry entry = reader.readEntry(ends.get(3));
      assertThat(EditConverter.convertCells(entry.getKey(), entry.getEdit()))
          .extracting(cell -> Bytes.toString(cell.row()))
          .containsExactly("row-3", "row-3");
    }
  }

  @Test
  void distinguishesDamageFromAReadFailure() throws IOException {
    LocalWal wal = new LocalWal(directory, false);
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
