package dev.tallow.plugin;

import dev.tallow.plugin.discard.DiscardedPuts;
import dev.tallow.plugin.source.StoredRow;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.KeyValueUtil;
import org.apache.hadoop.hbase.PrivateCellUtil;
import org.apache.hadoop.hbase.Tag;
import org.apache.hadoop.hbase.TagType;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.filter.FilterBase;
import org.apache.hadoop.hbase.filter.FilterList;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.KeyValueHeap;
import org.apache.hadoop.hbase.regionserver.Region;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;
import org.jspecify.annotations.Nullable;

/**
 * Omits the cells whose own TTL has ended from Tallow's raw scans, which take every stored put for
 * a version. HBase does so only before 2.6.5 (HBASE-29896).
 */
public final class ExpiredCellFilter extends FilterBase {
  /** The attribute of a raw scan that requests this filter. */
  public static final String ATTRIBUTE = "tallow.omit-expired-cells";

  private final long scanTime = EnvironmentEdgeManager.currentTime();
  private final Region region;

  /** The put that takes the place of the expired one which {@link #filterCell} has included. */
  private @Nullable Cell replacement;

  private ExpiredCellFilter(Region region) {
    this.region = region;
  }

  /** Must precede the creation of the scanner for {@code scan}. */
  public static void addIfRequested(Scan scan, Region region) {
    if (scan.getAttribute(ATTRIBUTE) != null) {
      Filter filter = new ExpiredCellFilter(region);
      scan.setFilter(scan.hasFilter() ? new FilterList(scan.getFilter(), filter) : filter);
    }
  }

  @Override
  public ReturnCode filterCell(Cell cell) throws IOException {
    boolean isExpired = isExpired(cell);
    replacement = isExpired && !CellUtil.isDelete(cell) ? findOverwrittenPut(cell) : null;
    return isExpired && replacement == null ? ReturnCode.SKIP : ReturnCode.INCLUDE;
  }

  @Override
  public Cell transformCell(Cell cell) {
    return replacement == null ? cell : replacement;
  }

  private boolean isExpired(Cell cell) {
    Tag ttl = PrivateCellUtil.getTag(cell, TagType.TTL_TAG_TYPE).orElse(null);
    return ttl != null && cell.getTimestamp() + Tag.getValueAsLong(ttl) < scanTime;
  }

  /**
   * Returns the put with the key of {@code expired} that a client reads. The scan skips it as a
   * duplicate before it calls a filter.
   */
  private @Nullable Cell findOverwrittenPut(Cell expired) throws IOException {
    // Few keys have such a put, so the markers at the start of the column are read only then.
    KeyValue key = KeyValueUtil.copyToNewKeyValue(expired);
    key.setSequenceId(Long.MAX_VALUE);
    return findUnexpiredPut(expired, key) == null
        ? null
        : findUnexpiredPut(expired, PrivateCellUtil.createFirstOnRowCol(key));
  }

  /** Applies the discard markers from {@code firstKey} on. */
  private @Nullable Cell findUnexpiredPut(Cell expired, Cell firstKey) throws IOException {
    HStore store = (HStore) region.getStore(CellUtil.cloneFamily(expired));
    DiscardedPuts discarded = new DiscardedPuts();
    try (KeyValueHeap heap = StoredRow.openHeap(store, firstKey, List.of())) {
      for (Cell cell = heap.next();
          cell != null
              && CellUtil.matchingRowColumn(cell, expired)
              && cell.getTimestamp() >= expired.getTimestamp();
          cell = heap.next()) {
        if (!discarded.consumeCell(cell)
            && CellUtil.equals(cell, expired)
            && cell.getSequenceId() <= expired.getSequenceId()
            && !isExpired(cell)) {
          return KeyValueUtil.copyToNewKeyValue(cell);
        }
      }
      return null;
    }
  }
}
