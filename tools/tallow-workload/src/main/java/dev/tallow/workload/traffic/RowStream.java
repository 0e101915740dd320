package dev.tallow.workload.traffic;

import dev.tallow.workload.Zipf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * One writer's deterministic sequence of batches for one table, with the times of each batch.
 *
 * <p>Streams share no row. A put replaces every cell of its row and carries its batch's timestamp,
 * which increases, so a retry or a late duplicate changes nothing. The content at any cut follows
 * from the seed and the record of each batch, which takes 32 bytes.
 *
 * <p>With {@link Mutations#ALL}, every tenth row is temporary: a later batch deletes it. Some
 * overwrites also delete their row's older versions, and each batch increments the stream's
 * counter.
 */
final class RowStream {
  static final byte[] FAMILY = Bytes.toBytes("d");

  /** The number of batches after which a temporary row is deleted. */
  static final int DELETE_DELAY = 2;

  private static final int HOT_KEY_COUNT = 100_000;
  private static final int MIN_OVERWRITTEN_KEY_COUNT = 200;
  private static final int MESSAGE_BYTES = 1000;
  private static final int METRIC_COUNT = 500;
  private static final int FIELD_COUNT = 10;
  private static final int VALUES_PER_BATCH = 4;
  private static final int ROWS_PER_TEMPORARY_ROW = 10;
  private static final int DELETES_PER_VERSION_DELETE = 16;
  private static final int OVERWRITES_PER_RESET = 32;
  private static final int BLOBS_PER_LARGE_BLOB = 500;
  private static final int LARGE_BLOB_BYTES = 1 << 20;
  private static final String TEMPORARY_SUFFIX = "-temporary";
  private static final String COUNTER_SUFFIX = "-counter";
  private static final Pattern STREAM_INDEX = Pattern.compile("-w(\\d{1,9})");

  /**
   * A put. {@code hotIndex} identifies a row that is overwritten; it is -1 for a row written once.
   */
  record Row(Put put, int hotIndex) {
    List<Cell> getCells() {
      return Objects.requireNonNull(put.getFamilyCellMap().get(FAMILY));
    }
  }

  /**
   * A batch's record. {@code acknowledgedTime} is {@link Long#MAX_VALUE} until it is acknowledged;
   * so is {@code counter}, the result of its increment.
   */
  record Batch(int index, long timestamp, long beginTime, long acknowledgedTime, long counter) {}

  private final Shape shape;
  private final long seed;
  private final int streamIndex;
  private final int rowsPerBatch;
  private final Mutations mutations;
  private long[] times = new long[VALUES_PER_BATCH];
  private int batchCount;

  RowStream(Shape shape, long seed, int streamIndex, int rowsPerBatch, Mutations mutations) {
    this.shape = shape;
    this.seed = seed;
    this.streamIndex = streamIndex;
    this.rowsPerBatch = rowsPerBatch;
    this.mutations = mutations;
  }

  /** Returns the WAL bytes of the cells. Entry headers add a little to this. */
  static long countWalBytes(List<Row> rows) {
    long byteCount = 0;
    for (Row row : rows) {
      for (Cell cell : row.getCells()) {
        byteCount += Integer.BYTES + cell.getSerializedSize();
      }
    }
    return byteCount;
  }

  /** Returns the index of the stream that a row key names, or -1. */
  static int parseStreamIndex(String key) {
    Matcher matcher = STREAM_INDEX.matcher(key);
    return matcher.find() ? Integer.parseInt(matcher.group(1)) : -1;
  }

  static double estimateRowBytes(Shape shape) {
    List<Row> rows =
        new RowStream(shape, 0, 0, 300, Mutations.PUTS)
            .generateRows(new Batch(0, System.currentTimeMillis(), 0, 0, 0));
    return (double) countWalBytes(rows) / rows.size();
  }

  /** Returns the last batch if it is not acknowledged, or else begins the next one. */
  synchronized Batch beginBatch(long now) {
    Batch last = batchCount == 0 ? null : getBatch(batchCount - 1);
    if (last != null && last.acknowledgedTime() == Long.MAX_VALUE) {
      return last;
    }
    int offset = batchCount * VALUES_PER_BATCH;
    if (offset == times.length) {
      times = Arrays.copyOf(times, offset * 2);
    }
    times[offset] = last == null ? now : Math.max(now, last.timestamp() + 1);
    times[offset + 1] = now;
    times[offset + 2] = Long.MAX_VALUE;
    times[offset + 3] = Long.MAX_VALUE;
    return getBatch(batchCount++);
  }

  synchronized void acknowledgeBatch(long now, long counter) {
    times[batchCount * VALUES_PER_BATCH - 2] = now;
    times[batchCount * VALUES_PER_BATCH - 1] = counter;
  }

  synchronized int getBatchCount() {
    return batchCount;
  }

  synchronized Batch getBatch(int index) {
    int offset = index * VALUES_PER_BATCH;
    return new Batch(index, times[offset], times[offset + 1], times[offset + 2], times[offset + 3]);
  }

  /** Generates a batch's puts, each to a different row. */
  List<Row> generateRows(Batch batch) {
    SplittableRandom random =
        new SplittableRandom(
            new SplittableRandom(seed + ((long) streamIndex << 32) + batch.index()).nextLong());
    List<Row> rows = new ArrayList<>(rowsPerBatch);
    Set<Integer> hotIndexes = new HashSet<>();
    for (long sequence = (long) batch.index() * rowsPerBatch;
        rows.size() < rowsPerBatch;
        sequence++) {
      if (isTemporary(sequence)) {
        rows.add(generateTemporaryRow(random, sequence, batch.timestamp()));
        continue;
      }
      Row row;
      do {
        row = generateRow(random, sequence, batch.timestamp());
      } while (row.hotIndex() >= 0 && !hotIndexes.add(row.hotIndex()));
      rows.add(row);
    }
    return rows;
  }

  /** Returns the puts and deletes of a batch with {@code rows}. */
  List<org.apache.hadoop.hbase.client.Row> buildRequests(Batch batch, List<Row> rows)
      throws IOException {
    List<org.apache.hadoop.hbase.client.Row> requests = new ArrayList<>();
    for (Row row : rows) {
      byte[] key = row.put().getRow();
      requests.add(
          row.hotIndex() >= 0 && deletesOlderVersions(Bytes.toString(key), batch.timestamp())
              ? RowMutations.of(List.of(new Delete(key, batch.timestamp() - 1), row.put()))
              : row.put());
    }
    requests.addAll(buildDeletes(batch));
    return requests;
  }

  List<Delete> buildDeletes(Batch batch) {
    if (batch.index() < DELETE_DELAY) {
      return List.of();
    }
    Batch origin = getBatch(batch.index() - DELETE_DELAY);
    return listTemporaryKeys(origin.index()).stream()
        .map(
            key ->
                key.hashCode() % DELETES_PER_VERSION_DELETE == 0
                    ? new Delete(Bytes.toBytes(key)).addFamilyVersion(FAMILY, origin.timestamp())
                    : new Delete(Bytes.toBytes(key), batch.timestamp()))
        .toList();
  }

  /** Lists the temporary rows that the batch at {@code batchIndex} puts. */
  List<String> listTemporaryKeys(int batchIndex) {
    long first = (long) batchIndex * rowsPerBatch;
    return LongStream.range(first, first + rowsPerBatch)
        .filter(this::isTemporary)
        .mapToObj(sequence -> formatKey(sequence, TEMPORARY_SUFFIX))
        .toList();
  }

  static boolean isTemporaryKey(String key) {
    return key.endsWith(TEMPORARY_SUFFIX);
  }

  boolean hasCounter() {
    return mutations == Mutations.ALL;
  }

  Increment buildIncrement() {
    return new Increment(Bytes.toBytes(getCounterKey()))
        .addColumn(FAMILY, Bytes.toBytes("count"), 1);
  }

  String getCounterKey() {
    return formatKey(streamIndex, COUNTER_SUFFIX);
  }

  /** Whether the put to a hot row at {@code timestamp} leaves the row with no older version. */
  boolean deletesOlderVersions(String key, long timestamp) {
    return mutations == Mutations.ALL && (key.hashCode() + timestamp) % OVERWRITES_PER_RESET == 0;
  }

  int getVersionCount() {
    return mutations.getVersionCount();
  }

  private boolean isTemporary(long sequence) {
    return shape == Shape.QUEUE
        ? mutations != Mutations.INSERTS
        : mutations == Mutations.ALL && sequence % ROWS_PER_TEMPORARY_ROW == 0;
  }

  private Row generateTemporaryRow(SplittableRandom random, long sequence, long timestamp) {
    Put put = createPut(sequence, TEMPORARY_SUFFIX, timestamp);
    for (Cell cell : generateRow(random, sequence, timestamp).getCells()) {
      put.addColumn(FAMILY, CellUtil.cloneQualifier(cell), CellUtil.cloneValue(cell));
    }
    return new Row(put, -1);
  }

  private Row generateRow(SplittableRandom random, long sequence, long timestamp) {
    return switch (shape) {
      case YCSB -> generateYcsbRow(random, sequence, timestamp);
      case SERIES -> generateSeriesRow(random, sequence, timestamp);
      case JSON -> {
        int user = Zipf.drawIndex(random, HOT_KEY_COUNT);
        yield createRow(
            createPut(user, "-" + sequence, timestamp),
            "event",
            Bytes.toBytes(new JsonDocuments(random).generateEvent(user, timestamp)));
      }
      case RECORDS ->
          createRow(
              createPut(sequence, "", timestamp),
              "record",
              Bytes.toBytes(new JsonDocuments(random).generateRecord(timestamp)));
      case BLOB -> {
        boolean isLarge = mutations == Mutations.ALL && random.nextInt(BLOBS_PER_LARGE_BLOB) == 0;
        byte[] value = new byte[isLarge ? LARGE_BLOB_BYTES : random.nextInt(4096, 32_769)];
        random.nextBytes(value);
        yield createRow(createPut(sequence, "", timestamp), "blob", value);
      }
      case QUEUE, APPEND -> generateCellRow(random, sequence, -1, timestamp);
      case COUNTER, HOT -> {
        // The rows of a batch differ, so there must be several keys for each.
        int keyCount = Math.max(MIN_OVERWRITTEN_KEY_COUNT, 4 * rowsPerBatch);
        yield generateCellRow(random, sequence, Zipf.drawIndex(random, keyCount), timestamp);
      }
      case MIXED ->
          generateCellRow(
              random,
              sequence,
              sequence % 2 == 0 ? -1 : (int) (sequence % rowsPerBatch),
              timestamp);
    };
  }

  /** Generates one cell, which overwrites the row {@code hotIndex}, or is a new row for -1. */
  private Row generateCellRow(
      SplittableRandom random, long sequence, int hotIndex, long timestamp) {
    byte[] value;
    if (shape == Shape.COUNTER) {
      value = Bytes.toBytes(sequence / (hotIndex + 1));
    } else {
      value = new byte[MESSAGE_BYTES];
      random.nextBytes(value);
    }
    boolean overwriting = hotIndex >= 0 && mutations != Mutations.INSERTS;
    Put put =
        overwriting ? createPut(hotIndex, "-hot", timestamp) : createPut(sequence, "", timestamp);
    return new Row(
        put.addColumn(FAMILY, Bytes.toBytes("value"), value), overwriting ? hotIndex : -1);
  }

  private Row generateYcsbRow(SplittableRandom random, long sequence, long timestamp) {
    boolean overwriting = mutations != Mutations.INSERTS;
    int hotIndex = overwriting ? Zipf.drawIndex(random, HOT_KEY_COUNT) : -1;
    Put put = createPut(overwriting ? hotIndex : sequence, "", timestamp);
    for (int field = 0; field < FIELD_COUNT; field++) {
      byte[] value = new byte[100];
      for (int index = 0; index < value.length; index++) {
        value[index] = (byte) (' ' + random.nextInt(95));
      }
      put.addColumn(FAMILY, Bytes.toBytes("field" + field), value);
    }
    return new Row(put, hotIndex);
  }

  private Row generateSeriesRow(SplittableRandom random, long sequence, long timestamp) {
    int metric = Zipf.drawIndex(random, METRIC_COUNT);
    if (mutations != Mutations.INSERTS && random.nextInt(4) == 0) {
      return new Row(
          createPut(metric, "-total", timestamp)
              .addColumn(FAMILY, Bytes.toBytes("count"), Bytes.toBytes(sequence / (metric + 1))),
          metric);
    }
    Put put = createPut(metric, "-" + sequence, timestamp);
    long hundredths = 1000 + metric * 37L + random.nextInt(200);
    for (int point = 0; point < FIELD_COUNT; point++) {
      hundredths += random.nextInt(-20, 21);
      put.addColumn(FAMILY, Bytes.toBytes((short) point), Bytes.toBytes(hundredths / 100.0));
    }
    return new Row(put, -1);
  }

  private static Row createRow(Put put, String qualifier, byte[] value) {
    return new Row(put.addColumn(FAMILY, Bytes.toBytes(qualifier), value), -1);
  }

  private Put createPut(long entity, String suffix, long timestamp) {
    return new Put(Bytes.toBytes(formatKey(entity, suffix)), timestamp);
  }

  /** Keys start with a hash of the entity, which spreads them over the regions. */
  private String formatKey(long entity, String suffix) {
    String prefix = HexFormat.of().toHexDigits((short) (entity * 40503));
    return prefix + "-" + entity + "-w" + streamIndex + suffix;
  }
}
