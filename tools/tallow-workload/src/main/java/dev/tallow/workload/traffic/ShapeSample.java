package dev.tallow.workload.traffic;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.util.Bytes;

/** The puts that a {@link TrafficWorkload} sends to one table, for use without a cluster. */
public final class ShapeSample {
  private final List<RowStream> streams;
  private final Random random;

  /** Each batch has about {@code batchBytes} of WAL, and at least one row. */
  public ShapeSample(Shape shape, long seed, int batchBytes) {
    int rowsPerBatch = (int) Math.max(1, batchBytes / RowStream.estimateRowBytes(shape));
    random = new Random(seed);
    streams =
        IntStream.range(0, TrafficWorkload.WRITER_COUNT)
            .mapToObj(writer -> new RowStream(shape, seed, writer, rowsPerBatch, Mutations.PUTS))
            .toList();
  }

  /** Returns a random writer's next batch, whose timestamp is at least {@code time}. */
  public List<Put> generateBatch(long time) {
    RowStream stream = streams.get(random.nextInt(streams.size()));
    List<RowStream.Row> rows = stream.generateRows(stream.beginBatch(time));
    stream.acknowledgeBatch(time, 0);
    return rows.stream().map(RowStream.Row::put).toList();
  }

  /**
   * Generates {@code walBytes} of puts evenly over {@code duration}, and returns the last put or
   * delete of each row.
   */
  public Collection<Mutation> generateNetChanges(long walBytes, Duration duration) {
    Map<byte[], Mutation> lastMutations = new TreeMap<>(Bytes.BYTES_COMPARATOR);
    long startTime = System.currentTimeMillis();
    for (long byteCount = 0; byteCount < walBytes; ) {
      long time = startTime + duration.toMillis() * byteCount / walBytes;
      RowStream stream = streams.get(random.nextInt(streams.size()));
      RowStream.Batch batch = stream.beginBatch(time);
      stream.acknowledgeBatch(time, 0);
      List<RowStream.Row> rows = stream.generateRows(batch);
      rows.forEach(row -> lastMutations.put(row.put().getRow(), row.put()));
      stream.buildDeletes(batch).forEach(delete -> lastMutations.put(delete.getRow(), delete));
      byteCount += RowStream.countWalBytes(rows);
    }
    return lastMutations.values();
  }
}
