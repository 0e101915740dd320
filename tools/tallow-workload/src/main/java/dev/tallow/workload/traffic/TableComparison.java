package dev.tallow.workload.traffic;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.tallow.workload.CheckResult;
import dev.tallow.workload.Cut;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
 * <p>The unit is a version: the cells of one row with one timestamp. Settled versions, whose
 * timestamp belongs to a required batch, are compared through sums of digests per bucket of keys; a
 * second pass over one differing bucket names the rows. Newer versions and temporary rows are kept,
 * and matched one by one with the batches in doubt.
 */
final class TableComparison {
  private static final int BUCKET_COUNT = 4096;

  /** A repeatable scan of the table, which may call {@code consumer} concurrently. */
  interface Scanner {
    void scanRows(Consumer<List<Cell>> consumer) throws IOException;
  }

  /** A stream with the number of its batches that the cut requires. */
  private record Prefix(RowStream stream, int batchCount, long lastTimestamp) {}

  private record Version(String key, long timestamp, long digest) {
    Version(List<Cell> cells) {
      this(getKey(cells), cells.get(0).getTimestamp(), computeDigest(cells));
    }
  }

  private final List<Prefix> prefixes = new ArrayList<>();
  private final Cut cut;
  private final AtomicLongArray bucketDifferences = new AtomicLongArray(BUCKET_COUNT);
  private final Map<String, List<Version>> unsettledRows = new ConcurrentHashMap<>();
  private final Map<String, Long> counters = new ConcurrentHashMap<>();
  private final LongAdder rowCount = new LongAdder();

  /** {@code streams} must be in the order of their stream indexes. */
  TableComparison(List<RowStream> streams, Cut cut) {
    this.cut = cut;
    for (RowStream stream : streams) {
      counters.put(stream.getCounterKey(), 0L);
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
        row -> {
          rowCount.increment();
          String key = getKey(row);
          if (counters.containsKey(key)) {
            counters.put(key, Bytes.toLong(CellUtil.cloneValue(row.get(0))));
            return;
          }
          for (List<Cell> cells : splitVersions(row)) {
            if (isSettled(key, cells)) {
              bucketDifferences.addAndGet(getBucket(key), computeDigest(cells));
            } else {
              unsettledRows
                  .computeIfAbsent(key, unused -> new ArrayList<>())
                  .add(new Version(cells));
            }
          }
        });
    visitRequiredRows(
        (key, cells) -> bucketDifferences.addAndGet(getBucket(key), -computeDigest(cells)));
    List<String> violations = new ArrayList<>(findUnexplainedRows());
    for (Prefix prefix : prefixes) {
      violations.addAll(findMissingTemporaryRows(prefix));
      findCounterViolation(prefix).ifPresent(violations::add);
    }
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

  private static Collection<List<Cell>> splitVersions(List<Cell> row) {
    return row.stream().collect(Collectors.groupingBy(Cell::getTimestamp)).values();
  }

  /** Visits, concurrently, each required version that no newer write has removed. */
  private void visitRequiredRows(BiConsumer<String, List<Cell>> visitor) {
    prefixes.parallelStream().forEach(prefix -> visitRequiredRows(prefix, visitor));
  }

  private void visitRequiredRows(Prefix prefix, BiConsumer<String, List<Cell>> visitor) {
    RowStream stream = prefix.stream();
    Map<Integer, Integer> freeVersionCounts = new HashMap<>();
    for (int index = prefix.batchCount() - 1; index >= 0; index--) {
      RowStream.Batch batch = stream.getBatch(index);
      for (RowStream.Row row : stream.generateRows(batch)) {
        String key = getKey(row.getCells());
        int freeCount =
            row.hotIndex() < 0
                ? countFreeVersions(stream, key)
                : freeVersionCounts.computeIfAbsent(
                    row.hotIndex(), unused -> countFreeVersions(stream, key));
        if (freeCount > 0 && !RowStream.isTemporaryKey(key)) {
          visitor.accept(key, row.getCells());
          freeVersionCounts.put(
              row.hotIndex(),
              stream.deletesOlderVersions(key, batch.timestamp()) ? 0 : freeCount - 1);
        }
      }
    }
  }

  /** Returns how many settled versions the row's newer versions leave visible. */
  private int countFreeVersions(RowStream stream, String key) {
    List<Version> newer = unsettledRows.getOrDefault(key, List.of());
    return newer.stream().anyMatch(version -> stream.deletesOlderVersions(key, version.timestamp()))
        ? 0
        : stream.getVersionCount() - newer.size();
  }

  private int countPermittedBatches(Prefix prefix) {
    int count = prefix.batchCount();
    while (count < prefix.stream().getBatchCount()
        && cut.permits(prefix.stream().getBatch(count).beginTime())) {
      count++;
    }
    return count;
  }

  private List<String> findUnexplainedRows() {
    Set<Version> unexplained = ConcurrentHashMap.newKeySet();
    unsettledRows.values().forEach(unexplained::addAll);
    prefixes.parallelStream()
        .forEach(
            prefix -> {
              RowStream stream = prefix.stream();
              int endIndex = countPermittedBatches(prefix);
              for (int index = Math.max(0, prefix.batchCount() - RowStream.DELETE_DELAY);
                  index < endIndex && !unexplained.isEmpty();
                  index++) {
                for (RowStream.Row row : stream.generateRows(stream.getBatch(index))) {
                  unexplained.remove(new Version(row.getCells()));
                }
              }
            });
    return unexplained.stream()
        .map(
            version ->
                "row "
                    + version.key()
                    + " has content of timestamp "
                    + version.timestamp()
                    + " that was deleted, or that no write begun by the cut produced")
        .sorted()
        .toList();
  }

  /** Finds the rows whose put the cut requires, and whose delete it does not permit. */
  private List<String> findMissingTemporaryRows(Prefix prefix) {
    return IntStream.range(
            Math.max(0, countPermittedBatches(prefix) - RowStream.DELETE_DELAY),
            prefix.batchCount())
        .mapToObj(prefix.stream()::listTemporaryKeys)
        .flatMap(List::stream)
        .filter(key -> !unsettledRows.containsKey(key))
        .map(key -> "row " + key + " is missing before its delete")
        .toList();
  }

  private Optional<String> findCounterViolation(Prefix prefix) {
    RowStream stream = prefix.stream();
    long minimum = getCounterAfter(stream, prefix.batchCount());
    long maximum = getCounterAfter(stream, countPermittedBatches(prefix));
    long value = counters.getOrDefault(stream.getCounterKey(), 0L);
    return value >= minimum && value <= maximum
        ? Optional.empty()
        : Optional.of(
            "row %s has the count %d, expected %d to %d"
                .formatted(stream.getCounterKey(), value, minimum, maximum));
  }

  private static long getCounterAfter(RowStream stream, int batchCount) {
    return batchCount == 0 ? 0 : stream.getBatch(batchCount - 1).counter();
  }

  private String describeBucket(Scanner scanner, int bucket) throws IOException {
    Set<Version> expected = ConcurrentHashMap.newKeySet();
    visitRequiredRows(
        (key, cells) -> {
          if (getBucket(key) == bucket) {
            expected.add(new Version(cells));
          }
        });
    List<String> problems = Collections.synchronizedList(new ArrayList<>());
    scanner.scanRows(
        row -> {
          String key = getKey(row);
          if (getBucket(key) == bucket && !counters.containsKey(key)) {
            for (List<Cell> cells : splitVersions(row)) {
              if (isSettled(key, cells) && !expected.remove(new Version(cells))) {
                problems.add(
                    "row " + key + " has " + cells + ", expected no row with that version");
              }
            }
          }
        });
    expected.forEach(
        version ->
            problems.add(
                "row " + version.key() + " of timestamp " + version.timestamp() + " is missing"));
    return problems.stream().limit(3).collect(Collectors.joining("; "));
  }

  /** A row of no known stream counts as settled, so it shows as a difference in its bucket. */
  private boolean isSettled(String key, List<Cell> cells) {
    int streamIndex = RowStream.parseStreamIndex(key);
    return streamIndex < 0
        || streamIndex >= prefixes.size()
        || (!RowStream.isTemporaryKey(key)
            && cells.get(0).getTimestamp() <= prefixes.get(streamIndex).lastTimestamp());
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
