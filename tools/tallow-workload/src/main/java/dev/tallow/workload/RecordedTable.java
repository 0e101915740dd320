package dev.tallow.workload;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.NamespaceExistException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.util.Bytes;
import org.slf4j.LoggerFactory;

/** A table that a workload created, with the times between which it came to exist. */
public final class RecordedTable {
  private final TableDescriptor descriptor;
  private final long beginTime;
  private final long acknowledgedTime;

  /** Compares the rows of a table that exists with the record. */
  public interface RowChecker {
    CheckResult checkRows(Table table) throws IOException;
  }

  private RecordedTable(TableDescriptor descriptor, long beginTime) {
    this.descriptor = descriptor;
    this.beginTime = beginTime;
    this.acknowledgedTime = System.currentTimeMillis();
  }

  /**
   * Creates the namespace and the table if absent; checks report rows of earlier runs as extra.
   * Regions divide keys that start with hex digits evenly.
   */
  public static RecordedTable create(
      Connection connection, TableDescriptor descriptor, int regionCount) throws IOException {
    try (Admin admin = connection.getAdmin()) {
      String namespace = descriptor.getTableName().getNamespaceAsString();
      try {
        if (!List.of(admin.listNamespaces()).contains(namespace)) {
          admin.createNamespace(NamespaceDescriptor.create(namespace).build());
        }
      } catch (NamespaceExistException e) {
        LoggerFactory.getLogger(RecordedTable.class)
            .debug("namespace {} was created concurrently", namespace);
      }
      long beginTime = System.currentTimeMillis();
      if (admin.tableExists(descriptor.getTableName())) {
        return new RecordedTable(descriptor, Long.MIN_VALUE);
      }
      admin.createTable(descriptor, computeSplitKeys(regionCount));
      return new RecordedTable(descriptor, beginTime);
    }
  }

  /** Returns the boundaries of ranges that divide keys starting with hex digits evenly. */
  public static byte[][] computeSplitKeys(int rangeCount) {
    return IntStream.range(1, rangeCount)
        .mapToObj(
            index ->
                Bytes.toBytes(HexFormat.of().toHexDigits((short) (65536L * index / rangeCount))))
        .toArray(byte[][]::new);
  }

  /** Returns a scan of every version that leaves the block cache alone. */
  public static Scan createScan() {
    return new Scan().readAllVersions().setCacheBlocks(false);
  }

  public TableName getName() {
    return descriptor.getTableName();
  }

  /** Checks the existence and the families of the copy in {@code namespace}, then its rows. */
  public CheckResult check(Connection connection, String namespace, Cut cut, RowChecker checker)
      throws IOException {
    TableName name = TableName.valueOf(namespace, getName().getQualifierAsString());
    try (Admin admin = connection.getAdmin();
        Table table = connection.getTable(name)) {
      if (!admin.tableExists(name)) {
        return cut.requires(acknowledgedTime)
            ? reportViolation(
                name, "is missing, but its creation was acknowledged at " + acknowledgedTime, cut)
            : CheckResult.EMPTY;
      }
      if (!cut.permits(beginTime)) {
        return reportViolation(name, "exists, but its creation began at " + beginTime, cut);
      }
      List<String> families = describeFamilies(table.getDescriptor());
      if (!families.equals(describeFamilies(descriptor))) {
        return reportViolation(
            name, "has families " + families + ", expected " + describeFamilies(descriptor), cut);
      }
      CheckResult result = checker.checkRows(table);
      return new CheckResult(
          result.rowCount(),
          result.violations().stream().map(text -> name + " at " + cut + ": " + text).toList());
    }
  }

  private static CheckResult reportViolation(TableName name, String problem, Cut cut) {
    return new CheckResult(0, List.of(name + " at " + cut + ": the table " + problem));
  }

  private static List<String> describeFamilies(TableDescriptor descriptor) {
    return Stream.of(descriptor.getColumnFamilies())
        .map(family -> family.getNameAsString() + " VERSIONS=" + family.getMaxVersions())
        .toList();
  }
}
