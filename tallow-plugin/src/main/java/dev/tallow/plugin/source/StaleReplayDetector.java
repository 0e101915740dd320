package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HRegionFileSystem;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALKey;

/**
 * Finds recovered edits that bring back cells which DDL has removed. HBase replays every edit above
 * the greatest sequence id of a store's files, which a drop of the family, a snapshot restore or a
 * truncation of the region lowers.
 */
public final class StaleReplayDetector {
  private final Map<byte[], Long> storedSequenceIds = new TreeMap<>(Bytes.BYTES_COMPARATOR);

  /** Every edit up to this one was flushed before the region last opened or closed. */
  private final long flushedSequenceId;

  /** An earlier edit is of a former region with this name, whose sequence ids were unrelated. */
  private final long minWriteTime;

  /** {@code region} must have opened its stores, and replayed nothing. */
  public StaleReplayDetector(HRegion region) throws IOException {
    for (HStore store : region.getStores()) {
      storedSequenceIds.put(
          store.getColumnFamilyDescriptor().getName(), store.getMaxSequenceId().orElse(0));
    }
    this.flushedSequenceId = new SequenceIdFile(region).readFlushedSequenceId();
    Path regionInfoFile =
        new Path(region.getRegionFileSystem().getRegionDir(), HRegionFileSystem.REGION_INFO_FILE);
    this.minWriteTime = region.getFilesystem().getFileStatus(regionInfoFile).getModificationTime();
  }

  /** Whether a store file has held the edit, so that no crash can make its replay necessary. */
  public boolean wasFlushed(WALKey key) {
    return key.getSequenceId() <= flushedSequenceId;
  }

  boolean isStale(WALKey key, WALEdit edit) {
    if (!wasFlushed(key) && key.getWriteTime() >= minWriteTime) {
      return false;
    }
    for (Cell cell : edit.getCells()) {
      Long storedSequenceId = storedSequenceIds.get(CellUtil.cloneFamily(cell));
      if (storedSequenceId != null && key.getSequenceId() > storedSequenceId) {
        return true;
      }
    }
    return false;
  }
}
