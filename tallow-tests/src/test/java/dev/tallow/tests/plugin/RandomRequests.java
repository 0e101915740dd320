package dev.tallow.tests.plugin;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.filter.BinaryComparator;
import org.apache.hadoop.hbase.filter.ColumnRangeFilter;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.filter.FirstKeyOnlyFilter;
import org.apache.hadoop.hbase.filter.SingleColumnValueFilter;
import org.apache.hadoop.hbase.filter.TimestampsFilter;
import org.apache.hadoop.hbase.filter.ValueFilter;
import org.apache.hadoop.hbase.io.TimeRange;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Seeded requests with few rows, columns and timestamps, so that they collide. Two instances with
 * equal arguments give equal requests. Every value is a long.
 */
public final class RandomRequests {
  public static final int TIMESTAMP_COUNT = 10;
  private static final List<String> QUALIFIERS = List.of("a", "b", "");

  private final Random random;
  private final int rowCount;
  private final List<byte[]> families;

  public RandomRequests(long seed, int rowCount, List<byte[]> families) {
    this.random = new Random(seed);
    this.rowCount = rowCount;
    this.families = families;
  }

  public static byte[] formatRow(int index) {
    return Bytes.toBytes("row%03d".formatted(index));
  }

  /** Omits a tombstone's value, and the timestamp of a cell that a server's clock has set. */
  public static String formatCell(Cell cell) {
    return "%s/%s:%s/%s/%s"
        .formatted(
            Bytes.toString(CellUtil.cloneRow(cell)),
            Bytes.toString(CellUtil.cloneFamily(cell)),
            Bytes.toString(CellUtil.cloneQualifier(cell)),
            cell.getTimestamp() > TIMESTAMP_COUNT ? "now" : cell.getTimestamp(),
            CellUtil.isDelete(cell) ? cell.getType() : Bytes.toHex(CellUtil.cloneValue(cell)));
  }

  public byte[] selectRow() {
    return formatRow(random.nextInt(rowCount));
  }

  private byte[] selectFamily() {
    return families.get(random.nextInt(families.size()));
  }

  private byte[] selectQualifier() {
    return Bytes.toBytes(QUALIFIERS.get(random.nextInt(QUALIFIERS.size())));
  }

  private long selectTimestamp() {
    return 1 + random.nextInt(TIMESTAMP_COUNT);
  }

  private TimeRange selectTimeRange() {
    long end = 1 + selectTimestamp();
    return TimeRange.between(random.nextBoolean() ? 0 : random.nextInt((int) end), end);
  }

  private byte[] createValue() {
    return Bytes.toBytes((long) random.nextInt(Integer.MAX_VALUE));
  }

  public Put createPut(byte[] row) {
    return new Put(row)
        .addColumn(selectFamily(), selectQualifier(), selectTimestamp(), createValue());
  }

  /** Returns a put, or any kind of delete with an explicit timestamp. */
  public Mutation createWrite(byte[] row) {
    Delete delete = new Delete(row);
    return switch (random.nextInt(20)) {
      case 0 -> delete.addFamily(selectFamily(), selectTimestamp());
      case 1 -> delete.addFamilyVersion(selectFamily(), selectTimestamp());
      case 2 -> delete.addColumns(selectFamily(), selectQualifier(), selectTimestamp());
      case 3, 4, 5 -> delete.addColumn(selectFamily(), selectQualifier(), selectTimestamp());
      default -> createPut(row);
    };
  }

  /** The server reads the column to find the version. */
  public Delete createNewestVersionDelete(byte[] row) {
    return new Delete(row).addColumn(selectFamily(), selectQualifier());
  }

  public CheckAndMutate createConditionalPut(byte[] row) {
    CheckAndMutate.Builder write = CheckAndMutate.newBuilder(row).timeRange(selectTimeRange());
    return (random.nextBoolean()
            ? write.ifNotExists(selectFamily(), selectQualifier())
            : write.ifMatches(createValueFilter()))
        .build(createPut(row));
  }

  public Append createAppend(byte[] row) {
    TimeRange range = selectTimeRange();
    return new Append(row)
        .addColumn(selectFamily(), selectQualifier(), new byte[0])
        .setTimeRange(range.getMin(), range.getMax());
  }

  public Increment createIncrement(byte[] row) throws IOException {
    TimeRange range = selectTimeRange();
    return new Increment(row)
        .addColumn(selectFamily(), selectQualifier(), 1)
        .setTimeRange(range.getMin(), range.getMax());
  }

  public Get createGet(byte[] row) throws IOException {
    Get get = new Get(row).readVersions(1 + random.nextInt(4));
    if (random.nextBoolean()) {
      get.addColumn(selectFamily(), selectQualifier());
    }
    TimeRange range = random.nextInt(4) > 0 ? selectTimeRange() : TimeRange.allTime();
    return get.setTimeRange(range.getMin(), range.getMax());
  }

  /** Returns a scan that is not raw. */
  public Scan createScan() throws IOException {
    Scan scan = new Scan().readVersions(1 + random.nextInt(4)).setReversed(random.nextBoolean());
    scan.setReadType(random.nextBoolean() ? Scan.ReadType.PREAD : Scan.ReadType.STREAM);
    if (random.nextBoolean()) {
      scan.withStartRow(selectRow());
    }
    if (random.nextInt(3) == 0) {
      scan.addColumn(selectFamily(), selectQualifier());
    }
    TimeRange range = selectTimeRange();
    switch (random.nextInt(3)) {
      case 0 -> scan.setTimeRange(range.getMin(), range.getMax());
      case 1 -> scan.setColumnFamilyTimeRange(selectFamily(), range.getMin(), range.getMax());
      default -> {}
    }
    return random.nextBoolean() ? scan : scan.setFilter(createFilter());
  }

  private Filter createFilter() {
    return switch (random.nextInt(5)) {
      case 0 -> new FirstKeyOnlyFilter();
      case 1 -> new ColumnRangeFilter(selectQualifier(), true, null, true);
      case 2 -> new TimestampsFilter(List.of(selectTimestamp(), selectTimestamp()), true);
      case 3 ->
          new SingleColumnValueFilter(
              selectFamily(), selectQualifier(), CompareOperator.LESS, createValue());
      default -> createValueFilter();
    };
  }

  private Filter createValueFilter() {
    return new ValueFilter(CompareOperator.LESS, new BinaryComparator(createValue()));
  }
}
