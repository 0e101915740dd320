package dev.tallow.tests.encoding;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.client.Put;

/** One table's log, cut into the sorted cells of consecutive segments. */
final class LogSample {
  private static final int REGION_COUNT = 4;
  private static final int SEAL_MILLIS = 12_000;

  private final LongFunction<List<Put>> batches;
  private final Random random = new Random(1);
  private final long[] sequenceIds = random.longs(REGION_COUNT, 0, 1_000_000).toArray();
  private double time = 1_800_000_000_000L;

  /** {@code batches} returns the next puts of a client, given the time. */
  LogSample(LongFunction<List<Put>> batches) {
    this.batches = batches;
  }

  /** Returns a source of batches that writes each of {@code lines} once, in a row of its own. */
  static LongFunction<List<Put>> readLines(List<String> lines) {
    Iterator<String> remaining = lines.iterator();
    byte[] name = {'d'};
    return time -> {
      String line = remaining.next();
      byte[] row =
          HexFormat.of().toHexDigits(line.hashCode() * 0x9E3779B1).getBytes(StandardCharsets.UTF_8);
      return List.of(
          new Put(row, time).addColumn(name, name, line.getBytes(StandardCharsets.UTF_8)));
    };
  }

  static long countWalBytes(List<Cell> cells) {
    return cells.stream().mapToLong(cell -> Integer.BYTES + cell.rawSize()).sum();
  }

  /** Returns the whole batches that first reach {@code walBytes}, spread over one seal interval. */
  List<Cell> generateSegment(long walBytes) {
    List<Cell> cells = new ArrayList<>();
    for (long byteCount = 0; byteCount < walBytes; ) {
      List<Cell> batch = commitBatch(batches.apply((long) time));
      long batchBytes = countWalBytes(batch);
      time += random.nextExponential() * SEAL_MILLIS * batchBytes / walBytes;
      byteCount += batchBytes;
      cells.addAll(batch);
    }
    cells.sort(Cell.ORDER);
    return cells;
  }

  /** A batch becomes one WAL entry in each region. */
  private List<Cell> commitBatch(List<Put> puts) {
    long[] commitTimes = new long[REGION_COUNT];
    List<Cell> cells = new ArrayList<>();
    for (Put put : puts) {
      int region = Character.digit(put.getRow()[0], 16) * REGION_COUNT / 16;
      if (commitTimes[region] == 0) {
        commitTimes[region] = put.getTimestamp() + 1 + random.nextInt(3);
        sequenceIds[region]++;
      }
      for (org.apache.hadoop.hbase.Cell cell : put.getFamilyCellMap().firstEntry().getValue()) {
        cells.add(
            new Cell(
                put.getRow(),
                CellUtil.cloneFamily(cell),
                CellUtil.cloneQualifier(cell),
                cell.getTimestamp(),
                CellType.PUT,
                CellUtil.cloneValue(cell),
                Cell.EMPTY,
                commitTimes[region],
                sequenceIds[region]));
      }
    }
    return cells;
  }
}
