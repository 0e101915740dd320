package dev.tallow.plugin.source;

import dev.tallow.plugin.source.ServerRecords.LoadIntent;
import java.io.IOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellComparator;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.io.HFileLink;
import org.apache.hadoop.hbase.io.TimeRange;
import org.apache.hadoop.hbase.io.hfile.CacheConfig;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.io.hfile.HFileScanner;
import org.apache.hadoop.hbase.ipc.RpcCall;
import org.apache.hadoop.hbase.ipc.RpcServer;
import org.apache.hadoop.hbase.regionserver.BloomType;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.StoreFileInfo;
import org.apache.hadoop.hbase.regionserver.TimeRangeTracker;
import org.apache.hadoop.hbase.shaded.protobuf.generated.ClientProtos.BulkLoadHFileRequest;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.Pair;
import org.apache.hadoop.hbase.wal.WALEdit;

/**
 * A bulk load in progress. HBase orders its cells at the flush that begins it, and the log orders
 * them at the marker that ends it, so the two disagree about a write in between with an equal key.
 */
final class RunningLoad {
  private static final int MAX_KEY_BYTES = 16 << 20;
  private static final int MAX_FLUSH_ATTEMPTS = 20;

  /** The scan delays the reply to the load. */
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(10);

  private final HRegion region;
  private final List<LoadIntent> intents = new ArrayList<>();
  private final TreeSet<Cell> writtenKeys = new TreeSet<>(CellComparator.getInstance());
  private final Set<String> familiesWithDeletes = new HashSet<>();
  private long keyBytes;
  private long sequenceId = -1;
  private long maxTimestampAtDelete = Long.MAX_VALUE;
  private boolean outOfOrder;
  private boolean overlapsOtherLoad;

  /** The least timestamp of the written cells beyond {@link #MAX_KEY_BYTES}. */
  private long minUntrackedTimestamp = Long.MAX_VALUE;

  RunningLoad(HRegion region) {
    this.region = region;
  }

  /** Returns the modifiable list of the load's files. Only the loading thread may use it. */
  List<LoadIntent> getIntents() {
    return intents;
  }

  /** Returns the sequence id in a loaded file's name, or -1. */
  static long parseSequenceId(String fileName) {
    return StoreFileInfo.getBulkloadSeqId(new Path(fileName)).orElse(-1);
  }

  synchronized void markOverlap() {
    overlapsOtherLoad = true;
  }

  /**
   * Fixes the load's order among the region's changes, before its first file is committed. HBase
   * gives a load that meets a running flush no sequence id, and overlapping loads can commit
   * against the order of theirs. Such a load takes one from another flush, as if it had arrived
   * now.
   *
   * @param previousSequenceId the id of the load that committed last
   * @return the id of this load; -1 if it has none
   */
  long assignSequenceId(Path firstFile, long previousSequenceId)
      throws IOException, ReflectiveOperationException {
    sequenceId = parseSequenceId(firstFile.getName());
    for (int attempt = 0;
        sequenceId < previousSequenceId && attempt < MAX_FLUSH_ATTEMPTS && requestsSequenceId();
        attempt++) {
      region.waitForFlushes();
      // The id is -1 if the region cannot flush.
      Field field = HRegion.FlushResultImpl.class.getDeclaredField("flushSequenceId");
      field.setAccessible(true);
      sequenceId = Math.max(sequenceId, field.getLong(region.flush(true)));
    }
    outOfOrder = sequenceId < previousSequenceId;
    return sequenceId;
  }

  /** Only the request of an HBase 1 client can decline one. */
  private static boolean requestsSequenceId() {
    return !(RpcServer.getCurrentCall().map(RpcCall::getParam).orElse(null)
            instanceof BulkLoadHFileRequest request)
        || request.hasBulkToken()
        || request.getAssignSeqNum();
  }

  /** Under NEW_VERSION_BEHAVIOR, no cell that precedes a delete is above {@code timestamp}. */
  void setMaxTimestampAtDelete(long timestamp) {
    maxTimestampAtDelete = timestamp;
  }

  /**
   * Prepares a file that is about to be committed. Without a sequence id, every other cell with an
   * equal key wins. If there is no such cell, the file is named after sequence id zero, which has
   * the same effect and makes it an ordinary load.
   *
   * @param file the staged path and the path in the store, which this method may change
   */
  void addFile(byte[] family, Pair<Path, Path> file) throws IOException {
    Path target = file.getSecond();
    if (sequenceId >= 0 || isOrderIrrelevant(region.getStore(family), file.getFirst())) {
      String suffix = StoreFileInfo.formatBulkloadSeqId(Math.max(0, sequenceId));
      file.setSecond(
          new Path(target.getParent(), target.getName().replaceFirst("_SeqId_\\d+_", "") + suffix));
    }
    RegionInfo info = region.getRegionInfo();
    intents.add(
        new LoadIntent(
            info.getTable(),
            info.getEncodedName(),
            Bytes.toString(family),
            file.getSecond().getName()));
  }

  private boolean isOrderIrrelevant(HStore store, Path path) throws IOException {
    // Writes that began before this load are not tracked, so they must be in the memstore.
    region.getMVCC().await();
    HStoreFile file =
        new HStoreFile(
            StoreFileInfo.createStoreFileInfoForHFile(
                store.getReadOnlyConfiguration(), region.getFilesystem(), path, true),
            BloomType.NONE,
            CacheConfig.DISABLED);
    try {
      file.initReader();
      List<HStoreFile> storeFiles = List.copyOf(store.getStorefiles());
      return file.getMaxSequenceId() <= 0
          && file.getMaxMemStoreTS() <= 0
          && !LoadedKeys.mayConflict(file, store, storeFiles)
          // A flush may have moved cells from the memstore to a file that was not compared.
          && storeFiles.containsAll(store.getStorefiles());
    } finally {
      file.closeStoreFile(false);
    }
  }

  synchronized void trackEdit(WALEdit edit) {
    for (Cell cell : edit.getCells()) {
      if (CellUtil.isDelete(cell)) {
        familiesWithDeletes.add(Bytes.toString(CellUtil.cloneFamily(cell)));
      }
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
    if (outOfOrder && overlapsOtherLoad) {
      return Optional.of("a bulk load overlapped another load of a region that cannot flush");
    }
    long deadline = System.nanoTime() + SCAN_TIMEOUT.toNanos();
    for (LoadIntent intent : intents) {
      HStore store = region.getStore(Bytes.toBytes(intent.family()));
      if (store.getColumnFamilyDescriptor().isNewVersionBehavior()
          && hasOtherCells(store)
          && (familiesWithDeletes.contains(intent.family())
              || !hasOnlyNewPuts(intent, store, deadline))) {
        return Optional.of(
            "a bulk load may have met a delete in family %s, which has NEW_VERSION_BEHAVIOR"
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

  /** Whether {@link OrderedColumns} would log each of the file's cells without a reset. */
  private boolean hasOnlyNewPuts(LoadIntent intent, HStore store, long deadline)
      throws IOException {
    try (HFile.Reader reader = openFile(intent, store);
        HFileScanner scanner = reader.getScanner(store.getReadOnlyConfiguration(), false, true)) {
      for (boolean hasCell = scanner.seekTo(); hasCell; hasCell = scanner.next()) {
        Cell cell = scanner.getCell();
        if (CellUtil.isDelete(cell)
            || cell.getTimestamp() <= maxTimestampAtDelete
            || System.nanoTime() - deadline > 0) {
          return false;
        }
        scanner.shipped();
      }
      return true;
    }
  }

  private HFile.Reader openFile(LoadIntent intent, HStore store) throws IOException {
    Configuration configuration = store.getReadOnlyConfiguration();
    FileSystem fileSystem = region.getFilesystem();
    HFileLink link =
        HFileLink.build(
            configuration,
            intent.table(),
            intent.encodedRegion(),
            intent.family(),
            intent.fileName());
    return HFile.createReader(
        fileSystem, link.getAvailablePath(fileSystem), CacheConfig.DISABLED, true, configuration);
  }

  private boolean containsWrittenKey(LoadIntent intent, HStore store) throws IOException {
    try (HFile.Reader reader = openFile(intent, store);
        HFileScanner scanner = reader.getScanner(store.getReadOnlyConfiguration(), false, true)) {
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
