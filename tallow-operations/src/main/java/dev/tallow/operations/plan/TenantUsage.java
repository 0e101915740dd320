package dev.tallow.operations.plan;

/** The input of a {@link CapacityPlan} for one namespace. */
public record TenantUsage(String name, LogRates log, TableSizes tables) {
  /** Bytes of cells per second, before and after encoding. */
  public record LogRates(double rawRate, double storedRate) {
    public static final LogRates IDLE = new LogRates(0, 0);
  }

  /**
   * The namespace's tables.
   *
   * @param rawBytes of their cells
   * @param storedBytes of a full
   * @param diskBytes in HBase, before HDFS replication
   */
  public record TableSizes(long rawBytes, long storedBytes, long diskBytes, int tableCount) {
    public static final TableSizes EMPTY = new TableSizes(0, 0, 0, 0);

    public TableSizes plus(TableSizes other) {
      return new TableSizes(
          rawBytes + other.rawBytes,
          storedBytes + other.storedBytes,
          diskBytes + other.diskBytes,
          tableCount + other.tableCount);
    }
  }
}
