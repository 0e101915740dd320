package dev.tallow.plugin.standby;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Query;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.filter.ColumnRangeFilter;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.filter.FilterBase;
import org.apache.hadoop.hbase.filter.FilterList;
import org.apache.hadoop.hbase.io.TimeRange;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.Region;
import org.apache.hadoop.hbase.regionserver.RegionScannerImpl;
import org.apache.hadoop.hbase.regionserver.Store;

/**
 * The versions beyond a family's limit in the files of a {@link ClonedTable}. A restore from the
 * repository has none. HBase returns one to a read with a time range, and after a version delete.
 */
final class ExcessVersions {
  private static final int SCAN_BATCH_SIZE = 100;

  private ExcessVersions() {}

  /** Makes {@code read} count a column's versions before it applies its time ranges. */
  static void hideFromRead(Region region, Query read) throws IOException {
    TimeRange range = read instanceof Get get ? get.getTimeRange() : ((Scan) read).getTimeRange();
    Map<byte[], TimeRange> rangesByFamily = read.getColumnFamilyTimeRange();
    if ((range.getMax() == Long.MAX_VALUE && rangesByFamily.isEmpty())
        || (read instanceof Scan scan && scan.isRaw())
        || ClonedTable.find(region.getTableDescriptor()).isEmpty()) {
      return;
    }
    for (Store store : region.getStores()) {
      byte[] family = store.getColumnFamilyDescriptor().getName();
      TimeRange familyRange = rangesByFamily.getOrDefault(family, range);
      if (familyRange.getMax() < Long.MAX_VALUE && mayHaveExcessVersions(store)) {
        read.setColumnFamilyTimeRange(family, familyRange.getMin(), Long.MAX_VALUE);
        Filter filter = new MaxTimestampFilter(family, familyRange.getMax());
        filter.setReversed(read.getFilter() != null && read.getFilter().isReversed());
        read.setFilter(
            read.getFilter() == null ? filter : new FilterList(filter, read.getFilter()));
      }
    }
  }

  /** A major compaction of the clone ends them. The name of a link to a standby's file has '='. */
  private static boolean mayHaveExcessVersions(Store store) {
    ColumnFamilyDescriptor family = store.getColumnFamilyDescriptor();
    return family.getKeepDeletedCells() == KeepDeletedCells.FALSE
        && !family.isNewVersionBehavior()
        && store.getStorefiles().stream()
            .noneMatch(
                file -> file.isMajorCompactionResult() && !file.getPath().getName().contains("="));
  }

  /** Whether one of {@code cells} deletes a version of a column that has an excess one. */
  static boolean mayUncoverVersion(HRegion region, Store store, List<Cell> cells)
      throws IOException {
    for (Cell cell : cells) {
      boolean isOfColumn = cell.getType() == Cell.Type.Delete;
      if ((isOfColumn || cell.getType() == Cell.Type.DeleteFamilyVersion)
          && ClonedTable.find(region.getTableDescriptor()).isPresent()
          && mayHaveExcessVersions(store)) {
        byte[] row = CellUtil.cloneRow(cell);
        byte[] qualifier = CellUtil.cloneQualifier(cell);
        Scan scan = new Scan().withStartRow(row).withStopRow(row, true);
        if (isOfColumn) {
          scan.setFilter(new ColumnRangeFilter(qualifier, true, qualifier, true));
        }
        if (hasExcessVersion(region, store.getColumnFamilyDescriptor(), scan)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Counts the puts that no client of the clone wrote, masked ones included. */
  private static boolean hasExcessVersion(HRegion region, ColumnFamilyDescriptor family, Scan scan)
      throws IOException {
    scan.addFamily(family.getName()).setRaw(true).readAllVersions().setBatch(SCAN_BATCH_SIZE);
    try (RegionScannerImpl scanner = region.getScanner(scan)) {
      byte[] qualifier = null;
      long versionCount = 0;
      boolean hasMore = true;
      while (hasMore) {
        List<Cell> cells = new ArrayList<>();
        hasMore = scanner.nextRaw(cells);
        for (Cell cell : cells) {
          if (qualifier == null || !CellUtil.matchingQualifier(cell, qualifier)) {
            qualifier = CellUtil.cloneQualifier(cell);
            versionCount = 0;
          }
          if (!CellUtil.isDelete(cell)
              && !StaleTombstones.hasClientId(cell)
              && ++versionCount > family.getMaxVersions()) {
            return true;
          }
        }
        scanner.shipped();
      }
      return false;
    }
  }

  /** Skips the cells of {@code family} from {@code maxTimestamp} on. */
  private static final class MaxTimestampFilter extends FilterBase {
    private final byte[] family;
    private final long maxTimestamp;

    MaxTimestampFilter(byte[] family, long maxTimestamp) {
      this.family = family;
      this.maxTimestamp = maxTimestamp;
    }

    @Override
    public ReturnCode filterCell(Cell cell) {
      return cell.getTimestamp() >= maxTimestamp && CellUtil.matchingFamily(cell, family)
          ? ReturnCode.SKIP
          : ReturnCode.INCLUDE;
    }
  }
}
