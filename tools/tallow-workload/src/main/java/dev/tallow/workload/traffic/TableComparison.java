package dev.tallow.workload.traffic;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.tallow.workload.CheckResult;
import dev.tallow.workload.Cut;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Compares a table with its streams at a cut, in memory that does not grow with the table.
 *
 * <p>Settled rows, whose timestamp belongs to a required batch, are compared through sums of row
 * digests per bucket of keys; a second pass over one differing bucket names the rows. Newer rows
 * are kept and matched one by one with the batches in doubt.
 */
final class TableComparison {
  private static final int BUCKET_COUNT = 4096;

  /** A repeatable scan of the table, which may call {@code consumer} concurrently. */
  interface Scanner {
    void scanRows(Consumer<List<Cell>> consumer) throws IOException;
  }

  /** A stream with the number of its batches that the cut requires. */
  private record Prefix(RowStream stream, int batchCount, long lastTimestamp) {}

  private final List<Prefix> prefixes = new ArrayList<>();
  private final Cut cut;
  private final AtomicLongArray bucketDifferences = new AtomicLongArray(BUCKET_COUNT);
  private final Map<String, Long> newerRows = new ConcurrentHashMap<>();
  private final LongAdder rowCount = new LongAdder();

  /** {@code streams} must be in the order of their stream indexes. */
  TableComparison(List<RowStream> streams, Cut cut) {
    this.cut = cut;
    for (RowStream stream : streams) {
      int batchCount = stream.getBatchCount();
      while (batchCount > 0 && !cut.requires(stream.getBatch(batchCount - 1).acknowledgedTime())) {
        batchCount--;
      }
      prefixes.add(
          new Prefix(
              stream,
              batchCount,
              batchCount == 0 ? Long.MIN_VALUE : stream.getBatch(batchCount - 1).timestamp()));
    }
  }

  CheckResult compare(Scanner scanner) throws IOException {
    scanner.scanRows(
        cells -> {
          rowCount.increment();
          String key = getKey(cells);
          if (isSettled(key, cells)) {
            bucketDifferences.addAndGet(getBucket(key), computeDigest(cells));
          } else {
            newerRows.put(key, computeDigest(cells));
          }
        });
    visitRequiredRows(
        (key, cells) -> bucketDifferences.addAndGet(getBucket(key), -computeDigest(cells)));
    List<String> violations = new ArrayList<>(findUnexplainedRows());
    int[] badBuckets =
        IntStream.range(0, BUCKET_COUNT)
            .filter(bucket -> bucketDifferences.get(bucket) != 0)
            .toArray();
    if (badBuckets.length > 0) {
      violations.add(
          badBuckets.length
              + " of "
              + BUCKET_COUNT
              + " buckets of rows differ; in one of them: "
              + describeBucket(scanner, badBuckets[0]));
    }
    return new CheckResult(rowCount.sum(), violations);
  }

  /** Visits, concurrently, the last required put of each row that no newer put has replaced. */
  private void visitRequiredRows(BiConsumer<String, List<Cell>> visitor) {
    prefixes.parallelStream()
        .forEach(
            prefix -> {
              BitSet overwritten = new BitSet();
              for (int index = prefix.batchCount() - 1; index >= 0; index--) {
                for (RowStream.Row row :
                    prefix.stream().generateRows(prefix.stream().getBatch(index))) {
                  if (row.hotIndex() >= 0) {
                    if (overwritten.get(row.hotIndex())) {
                      continue;
                    }
                    overwritten.set(row.hotIndex());
                  }
                  String key = getKey(row.getCells());
                  if (!newerRows.containsKey(key)) {
                    visitor.accept(key, row.getCells());
                  }
                }
              }
            });
  }

  private List<String> findUnexplainedRows() {
    Map<String, Long> unexplained = new TreeMap<>(newerRows);
    for (Prefix prefix : prefixes) {
      RowStream stream = prefix.stream();
      for (int index = prefix.batchCount();
          !unexplained.isEmpty()
              && index < stream.getBatchCount()
              && cut.permits(stream.getBatch(index).beginTime());
          index++) {
        for (RowStream.Row row : stream.generateRows(stream.getBatch(index))) {
          unexplained.remove(getKey(row.getCells()), computeDigest(row.getCells()));
        }
      }
    }
    return unexplained.keySet().stream()
        .map(key -> "row " + key + " has content that no write begun by the cut produced")
        .toList();
  }

  private String describeBucket(Scanner scanner, int bucket) throws IOException {
    Map<String, List<Cell>> expected = new ConcurrentHashMap<>();
    visitRequiredRows(
        (key, cells) -> {
          if (getBucket(key) == bucket) {
            expected.put(key, cells);
          }
        });
    List<String> problems = Collections.synchronizedList(new ArrayList<>());
    scanner.scanRows(
        cells -> {
          String key = getKey(cells);
          if (getBucket(key) == bucket) {
            List<Cell> expectedCells = expected.remove(key);
            if (isSettled(key, cells)
                && (expectedCells == null
                    || computeDigest(expectedCells) != computeDigest(cells))) {
              problems.add(
                  "row "
                      + key
                      + " has "
                      + cells
                      + ", expected "
                      + (expectedCells == null ? "no row" : expectedCells));
            }
          }
        });
    expected.forEach(
        (key, cells) ->
            problems.add(
                "row " + key + " of timestamp " + cells.get(0).getTimestamp() + " is missing"));
    return problems.stream().limit(3).collect(Collectors.joining("; "));
  }

  /** A row of no known stream counts as settled, so it shows as a difference in its bucket. */
  private boolean isSettled(String key, List<Cell> cells) {
    int streamIndex = RowStream.parseStreamIndex(key);
    return streamIndex < 0
        || streamIndex >= prefixes.size()
        || cells.get(0).getTimestamp() <= prefixes.get(streamIndex).lastTimestamp();
  }

  private static String getKey(List<Cell> cells) {
    return Bytes.toString(CellUtil.cloneRow(cells.get(0)));
  }

  private static int getBucket(String key) {
    return Math.floorMod(key.hashCode(), BUCKET_COUNT);
  }

  private static long computeDigest(List<Cell> cells) {
    Hasher hasher = Hashing.murmur3_128().newHasher().putBytes(CellUtil.cloneRow(cells.get(0)));
    for (Cell cell : cells) {
      hasher
          .putInt(cell.getQualifierLength())
          .putBytes(cell.getQualifierArray(), cell.getQualifierOffset(), cell.getQualifierLength())
          .putLong(cell.getTimestamp())
          .putInt(cell.getValueLength())
          .putBytes(cell.getValueArray(), cell.getValueOffset(), cell.getValueLength());
    }
    return hasher.hash().asLong();
  }
}
