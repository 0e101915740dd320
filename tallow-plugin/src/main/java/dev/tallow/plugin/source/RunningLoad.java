package dev.tallow.plugin.source;

import dev.tallow.plugin.source.ServerRecords.LoadIntent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellComparator;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.io.HFileLink;
import org.apache.hadoop.hbase.io.TimeRange;
import org.apache.hadoop.hbase.io.hfile.CacheConfig;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.io.hfile.HFileScanner;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.TimeRangeTracker;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.wal.WALEdit;

/**
 * A bulk load in progress. HBase orders its cells at the flush that begins it, and the log orders
 * them at the marker that ends it, so the two disagree about a write in between with an equal key.
 */
final class RunningLoad {
  private static final int MAX_KEY_BYTES = 16 << 20;

  private final HRegion region;
  private final List<LoadIntent> intents = new ArrayList<>();
  private final TreeSet<Cell> writtenKeys = new TreeSet<>(CellComparator.getInstance());
  private long keyBytes;

  /** The least timestamp of the written cells beyond {@link #MAX_KEY_BYTES}. */
  private long minUntrackedTimestamp = Long.MAX_VALUE;

  RunningLoad(HRegion region) {
    this.region = region;
  }

  /** Returns the modifiable list of the load's files. Only the loading thread may use it. */
  List<LoadIntent> getIntents() {
    return intents;
  }

  synchronized void trackEdit(WALEdit edit) {
    for (Cell cell : edit.getCells()) {
      if (keyBytes < MAX_KEY_BYTES) {
        KeyValue key =
            new KeyValue(
                CellUtil.cloneRow(cell),
                CellUtil.cloneFamily(cell),
                CellUtil.cloneQualifier(cell),
                cell.getTimestamp(),
                KeyValue.Type.codeToType(cell.getType().getCode()));
        keyBytes += writtenKeys.add(key) ? key.heapSize() : 0;
      } else {
        minUntrackedTimestamp = Math.min(minUntrackedTimestamp, cell.getTimestamp());
      }
    }
  }

  /** Returns why the log may not reproduce the finished load, or empty if it does. */
  synchronized Optional<String> findConflict() throws IOException {
    for (LoadIntent intent : intents) {
      HStore store = region.getStore(Bytes.toBytes(intent.family()));
      if (store.getColumnFamilyDescriptor().isNewVersionBehavior() && hasOtherCells(store)) {
        return Optional.of(
            "a bulk load added to the versions of family %s, which has NEW_VERSION_BEHAVIOR"
                .formatted(intent.family()));
      }
      if (!writtenKeys.isEmpty() && containsWrittenKey(intent, store)) {
        return Optional.of(
            "a bulk load and a concurrent write to %s have a cell with the same key"
                .formatted(intent.table()));
      }
    }
    return Optional.empty();
  }

  private boolean hasOtherCells(HStore store) {
    return store.getMemStoreSize().getCellsCount() > 0
        || store.getStorefiles().stream()
            .map(file -> file.getPath().getName())
            .anyMatch(name -> intents.stream().noneMatch(load -> load.fileName().equals(name)));
  }

  private boolean containsWrittenKey(LoadIntent intent, HStore store) throws IOException {
    Configuration configuration = store.getReadOnlyConfiguration();
    FileSystem fileSystem = region.getFilesystem();
    HFileLink link =
        HFileLink.build(
            configuration,
            intent.table(),
            intent.encodedRegion(),
            intent.family(),
            intent.fileName());
    try (HFile.Reader reader =
            HFile.createReader(
                fileSystem,
                link.getAvailablePath(fileSystem),
                CacheConfig.DISABLED,
                true,
                configuration);
        HFileScanner scanner = reader.getScanner(configuration, false, true)) {
      byte[] timeRange = reader.getHFileInfo().get(HStoreFile.TIMERANGE_KEY);
      TimeRange range = timeRange == null ? TimeRange.allTime() : parseTimeRange(timeRange);
      if (minUntrackedTimestamp != Long.MAX_VALUE && minUntrackedTimestamp <= range.getMax()) {
        return true;
      }
      for (Cell key : writtenKeys) {
        if (key.getTimestamp() >= range.getMin()
            && key.getTimestamp() <= range.getMax()
            && CellUtil.matchingFamily(key, store.getColumnFamilyDescriptor().getName())
            && scanner.seekTo(key) == 0) {
          return true;
        }
      }
      return false;
    }
  }

  private static TimeRange parseTimeRange(byte[] bytes) throws IOException {
    TimeRangeTracker tracker = TimeRangeTracker.parseFrom(bytes);
    return TimeRange.between(tracker.getMin(), tracker.getMax());
  }
}
