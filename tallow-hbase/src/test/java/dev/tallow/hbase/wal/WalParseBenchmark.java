package dev.tallow.hbase.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.apache.hadoop.hbase.wal.WAL;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Prints WAL bytes parsed and converted per second of one thread's CPU time. */
class WalParseBenchmark {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"1, 20, 1", "1, 20, 400", "10, 100, 400", "1, 1000, 400", "1, 1000, 4000"})
  void measureParseRate(int cellCount, int valueBytes, int tableCount) throws IOException {
    LocalWal wal = new LocalWal(directory, LocalWal.Encoding.PLAIN);
    wal.setTableCount(tableCount);
    int entryCount = 100_000_000 / (70 + cellCount * (valueBytes + 40));
    long limit = wal.writeEntries(entryCount, cellCount, valueBytes).get(entryCount - 1);
    for (int round = 0; round < 4; round++) {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      long parsedCount = 0;
      try (WalFileReader reader = wal.openReader(0)) {
        for (WAL.Entry entry; (entry = reader.readEntry(limit)) != null; ) {
          parsedCount += EditConverter.convertCells(entry.getKey(), entry.getEdit()).size();
        }
      }
      long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
      assertThat(parsedCount).isEqualTo((long) entryCount * cellCount);
      System.out.printf(
          "%d cells of %d B, %d tables: %d MB/s%n",
          cellCount, valueBytes, tableCount, limit * 1_000 / nanos);
    }
  }
}
