package dev.tallow.hbase.snapshot;

import dev.tallow.common.full.TableSnapshot;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.KeyRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.util.Bytes;

/** Reads a snapshot's cutoffs and divides its regions into ranges. */
final class SnapshotPlanner {
  /** A table has about this many ranges, so that several agents and workers share it. */
  private static final int TARGET_RANGE_COUNT = 32;

  private static final long MAX_RANGE_BYTES = 1L << 30;

  private final SnapshotFiles files;
  private final long rangeBytes;
  private final long mobBytesPerRegion;
  private final List<FullManifest.Cutoff> cutoffs = new ArrayList<>();
  private final List<TableSnapshot.Range> ranges = new ArrayList<>();

  private SnapshotPlanner(SnapshotFiles files, long chunkBytes) {
    this.files = files;
    long tableBytes = files.getRegions().stream().mapToLong(region -> sum(region.files())).sum();
    rangeBytes = Math.max(chunkBytes, Math.min(MAX_RANGE_BYTES, tableBytes / TARGET_RANGE_COUNT));
    mobBytesPerRegion = sum(files.getMobFiles()) / files.getRegions().size();
  }

  static TableSnapshot plan(SnapshotFiles files, String name, boolean enabled, long chunkBytes)
      throws IOException {
    SnapshotPlanner planner = new SnapshotPlanner(files, chunkBytes);
    for (SnapshotFiles.Region region : files.getRegions()) {
      planner.addRegion(region);
    }
    List<byte[]> splitKeys =
        files.getRegions().stream().skip(1).map(region -> region.keys().start()).toList();
    return new TableSnapshot(
        name, files.getSchema(), enabled, splitKeys, planner.cutoffs, planner.ranges);
  }

  private static long sum(List<SnapshotFiles.StoreFile> storeFiles) {
    return storeFiles.stream().mapToLong(SnapshotFiles.StoreFile::size).sum();
  }

  private void addRegion(SnapshotFiles.Region region) throws IOException {
    Map<byte[], Long> maxSequenceIds = new TreeMap<>(Arrays::compareUnsigned);
    NavigableMap<byte[], Long> blockSizes = new TreeMap<>(Arrays::compareUnsigned);
    long regionBytes = sum(region.files()) + mobBytesPerRegion;
    for (SnapshotFiles.StoreFile storeFile : region.files()) {
      HStoreFile file = files.openFile(storeFile.link());
      try {
        // A bulk-loaded file's id says nothing about which WAL entries were flushed.
        byte[] sequenceId = file.getMetadataValue(HStoreFile.MAX_SEQ_ID_KEY);
        if (sequenceId != null && !file.isBulkLoadResult()) {
          maxSequenceIds.merge(storeFile.family(), Bytes.toLong(sequenceId), Math::max);
        }
        if (regionBytes > rangeBytes) {
          addBlockSizes(file, storeFile.keys(), blockSizes);
        }
      } finally {
        file.closeStoreFile(false);
      }
    }
    maxSequenceIds.forEach(
        (family, id) -> cutoffs.add(new FullManifest.Cutoff(region.keys(), family, id)));
    addRanges(region.keys(), regionBytes, blockSizes);
  }

  private static void addBlockSizes(HStoreFile file, KeyRange keys, Map<byte[], Long> blockSizes) {
    List<byte[]> rows = listRootIndexRows(file);
    rows.stream()
        .filter(keys::contains)
        .forEach(row -> blockSizes.merge(row, file.getReader().length() / rows.size(), Long::sum));
  }

  /** A file's root index divides it about evenly. The class that holds it is not public. */
  private static List<byte[]> listRootIndexRows(HStoreFile file) {
    Object index = file.getReader().getHFileReader().getDataBlockIndexReader();
    List<byte[]> rows = new ArrayList<>();
    try {
      int count = (Integer) MethodUtils.invokeMethod(index, true, "getRootBlockCount");
      for (int i = 0; i < count; i++) {
        rows.add(
            CellUtil.cloneRow((Cell) MethodUtils.invokeMethod(index, true, "getRootBlockKey", i)));
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("the index of " + file.getPath() + " is not HBase 2.6's", e);
    }
    return rows;
  }

  private void addRanges(KeyRange keys, long regionBytes, Map<byte[], Long> blockSizes) {
    byte[] start = keys.start();
    long bytes = 0;
    long remainingBytes = regionBytes;
    for (Map.Entry<byte[], Long> block : blockSizes.entrySet()) {
      if (bytes >= rangeBytes) {
        ranges.add(new TableSnapshot.Range(new KeyRange(start, block.getKey()), bytes));
        start = block.getKey();
        remainingBytes -= bytes;
        bytes = 0;
      }
      bytes += block.getValue();
    }
    ranges.add(
        new TableSnapshot.Range(new KeyRange(start, keys.end()), Math.max(bytes, remainingBytes)));
  }
}
