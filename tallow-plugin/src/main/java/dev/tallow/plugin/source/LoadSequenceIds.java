package dev.tallow.plugin.source;

import dev.tallow.plugin.PrivateField;
import dev.tallow.plugin.source.ServerRecords.LoadIntent;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.MultiVersionConcurrencyControl;
import org.apache.hadoop.hbase.regionserver.StoreFile;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionRequest;

/**
 * Bounds the sequence ids of one region's bulk load markers. Loaded cells are logged under their
 * marker's id, which exceeds the id of their file, and which HBase stores only in the WAL.
 */
final class LoadSequenceIds {
  /** Exceeds the number of markers that a region appends between a load's flush and its marker. */
  private static final long SKIPPED_ID_COUNT = 10_000;

  private final HRegion region;

  /** By family, for the loads that this epoch logged. */
  private final Map<String, Long> markerBounds = new ConcurrentHashMap<>();

  private volatile long lastSkippedId;

  LoadSequenceIds(HRegion region) {
    this.region = region;
  }

  /**
   * After a crash, HBase reuses the ids that only markers had, so a later purge or flush would not
   * cover the last load. Must precede the region's open marker.
   */
  void skipReusableIds() {
    if (region.getStores().stream()
        .flatMap(store -> store.getStorefiles().stream())
        .anyMatch(HStoreFile::isBulkLoadResult)) {
      MultiVersionConcurrencyControl mvcc = region.getMVCC();
      lastSkippedId = mvcc.getWritePoint() + SKIPPED_ID_COUNT;
      mvcc.advanceTo(lastSkippedId);
    }
  }

  /** Must follow the marker of {@code files}. */
  void trackMarker(List<LoadIntent> files) {
    long writePoint = region.getMVCC().getWritePoint();
    files.forEach(file -> markerBounds.merge(file.family(), writePoint, Math::max));
  }

  /**
   * Makes the sequence id of the compaction's output cover the markers of the loads that it reads.
   * A full replays the logged cells above the ids of its snapshot's files, so it would restore the
   * loaded puts that the compaction drops together with their tombstones.
   *
   * <p>HBase gives the output the greatest id of the input, which it reads after the selection. WAL
   * replay skips the edits up to that id, so it is raised only if the input holds all of them.
   */
  void raiseOutputId(HStore store, CompactionRequest request) throws ReflectiveOperationException {
    long bound = getMarkerBound(store);
    long newestId =
        request.getFiles().stream().mapToLong(StoreFile::getMaxSequenceId).max().orElse(bound);
    if (newestId < bound && PurgeRecorder.computePurgeLimit(store, request) >= bound) {
      Field field = PrivateField.FILE_SEQUENCE_ID.getField();
      // The files of one load share an id, and their order decides between equal keys. Raising all
      // of them, from the last in the store's order, keeps that order for concurrent reads too.
      List<StoreFile> files = new ArrayList<>(request.getFiles());
      Collections.reverse(files);
      for (StoreFile file : files) {
        if (file.getMaxSequenceId() == newestId) {
          field.setLong(file, bound);
        }
      }
    }
  }

  /** Whether the sequence id of the compaction's output covers every finished load's marker. */
  boolean isCoveredByOutput(HStore store, CompactionRequest request) {
    long bound = getMarkerBound(store);
    return request.getFiles().stream().anyMatch(file -> file.getMaxSequenceId() >= bound);
  }

  private long getMarkerBound(HStore store) {
    return Math.max(
        Math.max(region.getOpenSeqNum(), lastSkippedId),
        markerBounds.getOrDefault(store.getColumnFamilyName(), 0L));
  }
}
