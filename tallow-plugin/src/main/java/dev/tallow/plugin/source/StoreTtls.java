package dev.tallow.plugin.source;

import dev.tallow.plugin.OutlivingVersions;
import dev.tallow.plugin.discard.DiscardMarkers;
import dev.tallow.plugin.discard.MarkerRelocation;
import java.util.Collection;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.PrivateCellUtil;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionRequest;

/**
 * What is known about the cell TTLs and timestamps of one store, and which of its cells a {@link
 * StoreSweep} must examine because they did not pass {@link VersionDiscards}. Thread-safe.
 */
final class StoreTtls {
  private static final long NOT_ORDERED = Long.MIN_VALUE;

  final HStore store;
  final byte[] family;

  /** Held during a sweep, which has taken its scope from this object. */
  final Lock sweepLock = new ReentrantLock();

  private volatile TtlRange ttls = TtlRange.EMPTY;
  private final LongAccumulator maxWrittenTimestamp = new LongAccumulator(Math::max, -1);

  /** Bounds the files that were opened or loaded, apart from {@link #unreadFiles}. */
  private long maxReadFileTimestamp = -1;

  private long maxUnreadFileTimestamp = -1;
  private volatile long maxFileTimestamp = -1;

  /** The files whose TTLs or greatest timestamp only a read reveals. */
  private final Set<String> unreadFiles = new HashSet<>();

  private volatile boolean hasUnreadFiles;

  /** The files whose rows may have displaced versions. */
  private final Set<String> unsweptFiles = new HashSet<>();

  private volatile boolean needsFullSweep;

  /** Bounds the writes that {@link RecentWrites} lacks; NOT_ORDERED if it receives none. */
  private volatile long maxUnorderedTimestamp = NOT_ORDERED;

  private final LongAccumulator maxDeletedFamilyVersion = new LongAccumulator(Math::max, -1);
  private final LongAccumulator maxTombstoneTimestamp = new LongAccumulator(Math::max, -1);
  private volatile long maxFlushedTombstoneTimestamp = -1;

  /** The first file with a greater sequence id has the last version tombstone that was written. */
  private final LongAccumulator versionDeleteWritePoint = new LongAccumulator(Math::max, -1);

  private volatile boolean hadFileToRead;

  /** The rows that one sweep examines: all, or else those of {@code files}. */
  record SweepScope(boolean hasAllRows, Set<String> files) {}

  StoreTtls(HStore store) {
    this.store = store;
    this.family = store.getColumnFamilyDescriptor().getName();
  }

  static boolean mayHaveMarkers(HStore store, HStoreFile file) {
    return hasReservedTimestamp(file) || MarkerRelocation.usesAdjacentTimestamps(store);
  }

  static boolean hasReservedTimestamp(HStoreFile file) {
    return file.getMaximumTimestamp().orElse(0) >= DiscardMarkers.MIN_RESERVED_TIMESTAMP;
  }

  private static boolean needsRead(HStoreFile file) {
    return OutlivingVersions.mayHaveTtls(file) || hasReservedTimestamp(file);
  }

  /** Accounts for the files of the opening. */
  void trackOpenedFiles() {
    Collection<HStoreFile> files = store.getStorefiles();
    files.forEach(this::trackUnknownFile);
    hadFileToRead = files.stream().anyMatch(StoreTtls::needsRead);
    Optional<SweepRecord> record = hadFileToRead ? SweepRecord.findRecord(store) : Optional.empty();
    for (HStoreFile file : files) {
      String name = file.getPath().getName();
      record
          .filter(known -> known.files().contains(name))
          .ifPresentOrElse(known -> addRecordedFile(name, known), () -> addFile(file));
    }
  }

  /** No metadata says whether a file has a version tombstone. */
  private void trackUnknownFile(HStoreFile file) {
    versionDeleteWritePoint.accumulate(file.getMaxSequenceId() - 1);
  }

  private synchronized void addRecordedFile(String name, SweepRecord record) {
    addContent(record.ttls(), record.maxTimestamp());
    if (!record.limits().equals(SweepRecord.formatLimits(store))) {
      unsweptFiles.add(name);
    }
  }

  /** Accounts for a file whose cells may not have passed the write hooks. */
  synchronized void addFile(HStoreFile file) {
    // The greatest timestamp may be that of a version tombstone.
    long maxTimestamp =
        Math.min(file.getMaximumTimestamp().orElse(Long.MAX_VALUE), Long.MAX_VALUE - 1) + 1;
    trackUnknownFile(file);
    clearScopeIfUniform();
    unsweptFiles.add(file.getPath().getName());
    if (needsRead(file)) {
      unreadFiles.add(file.getPath().getName());
      hasUnreadFiles = true;
      hadFileToRead = true;
      maxUnreadFileTimestamp = Math.max(maxUnreadFileTimestamp, maxTimestamp);
      addContent(TtlRange.EMPTY, -1);
    } else {
      addContent(TtlRange.WITHOUT_TTLS, maxTimestamp);
    }
  }

  private void addContent(TtlRange fileTtls, long maxTimestamp) {
    ttls = ttls.add(fileTtls);
    maxReadFileTimestamp = Math.max(maxReadFileTimestamp, maxTimestamp);
    maxFileTimestamp = Math.max(maxReadFileTimestamp, maxUnreadFileTimestamp);
  }

  synchronized Set<String> listUnreadFiles() {
    return Set.copyOf(unreadFiles);
  }

  /** Accounts for the content of {@code files}, which were read. */
  synchronized void addReadFiles(Set<String> files, TtlRange fileTtls, long maxTimestamp) {
    unreadFiles.removeAll(files);
    maxUnreadFileTimestamp = unreadFiles.isEmpty() ? -1 : maxUnreadFileTimestamp;
    addContent(fileTtls, maxTimestamp);
    hasUnreadFiles = !unreadFiles.isEmpty();
  }

  void trackTtl(long ttl) {
    if (!ttls.contains(ttl)) {
      synchronized (this) {
        clearScopeIfUniform();
        ttls = ttls.add(ttl);
      }
    }
  }

  /** Cells with one TTL have no displaced version, whatever is added later. */
  private void clearScopeIfUniform() {
    if (!mayBeMixed()) {
      unsweptFiles.clear();
      needsFullSweep = false;
    }
  }

  void trackTombstone(Cell tombstone) {
    maxTombstoneTimestamp.accumulate(tombstone.getTimestamp());
    if (ColumnReset.isVersionDelete(tombstone)) {
      versionDeleteWritePoint.accumulate(store.getHRegion().getMVCC().getWritePoint());
    }
    if (PrivateCellUtil.isDeleteFamilyVersion(tombstone)) {
      maxDeletedFamilyVersion.accumulate(VersionDiscards.computeTimestampBound(tombstone));
    }
  }

  /** Whether a version tombstone may be newer than all input files of {@code request}. */
  boolean mayLackVersionDelete(CompactionRequest request) {
    long writePoint = versionDeleteWritePoint.get();
    return request.getFiles().stream().allMatch(file -> file.getMaxSequenceId() <= writePoint);
  }

  void trackUnknownTombstone() {
    maxTombstoneTimestamp.accumulate(Long.MAX_VALUE);
    versionDeleteWritePoint.accumulate(store.getHRegion().getMVCC().getWritePoint());
  }

  void trackFlush() {
    maxFlushedTombstoneTimestamp = maxTombstoneTimestamp.get();
  }

  /** Bounds the tombstones in the store's files, apart from markers and from a running load. */
  long getMaxFlushedTombstoneTimestamp() {
    return Math.max(maxFileTimestamp, maxFlushedTombstoneTimestamp);
  }

  void trackTimestamp(long timestamp) {
    maxWrittenTimestamp.accumulate(timestamp);
  }

  /** Returns the TTLs of the puts that were written or read. */
  TtlRange getTtls() {
    return ttls;
  }

  /** Whether {@link #getTtls} may lack some. */
  boolean hasUnreadFiles() {
    return hasUnreadFiles;
  }

  /** Whether a write may displace a version that outlives it. */
  boolean mayBeMixed() {
    // A read adds its TTLs before it clears the flag.
    return hasUnreadFiles || ttls.isMixed();
  }

  /** Bounds the timestamps in the files that were opened or loaded, apart from discard markers. */
  long getMaxFileTimestamp() {
    return maxFileTimestamp;
  }

  /** Whether {@link RecentWrites} has received every write since {@link #beginOrdering}. */
  boolean isOrdered() {
    return maxUnorderedTimestamp != NOT_ORDERED;
  }

  /** No other write to the region may be in progress. */
  void beginOrdering() {
    maxUnorderedTimestamp = maxWrittenTimestamp.get();
  }

  void endOrdering() {
    if (isOrdered()) {
      maxUnorderedTimestamp = NOT_ORDERED;
    }
  }

  /** Bounds the store's timestamps, apart from those that {@link RecentWrites} has received. */
  long getMaxStoredTimestamp() {
    long unorderedTimestamp = maxUnorderedTimestamp;
    return unorderedTimestamp == NOT_ORDERED
        ? Long.MAX_VALUE
        : Math.max(Math.max(unorderedTimestamp, maxFileTimestamp), maxDeletedFamilyVersion.get());
  }

  /** Records that a write was not examined, which matters only if the TTLs are mixed. */
  void requestFullSweep() {
    if (!needsFullSweep) {
      needsFullSweep = true;
    }
  }

  synchronized boolean needsSweep() {
    return hasUnreadFiles || (ttls.isMixed() && (needsFullSweep || !unsweptFiles.isEmpty()));
  }

  /** Removes what is unswept, unless a file is unread. {@link #returnScope} undoes that. */
  synchronized Optional<SweepScope> takeScope() {
    if (hasUnreadFiles) {
      return Optional.empty();
    }
    SweepScope scope = new SweepScope(needsFullSweep, Set.copyOf(unsweptFiles));
    needsFullSweep = false;
    unsweptFiles.clear();
    return Optional.of(scope)
        .filter(taken -> ttls.isMixed() && (taken.hasAllRows() || !taken.files().isEmpty()));
  }

  synchronized void returnScope(SweepScope scope) {
    if (scope.hasAllRows()) {
      needsFullSweep = true;
    }
    unsweptFiles.addAll(scope.files());
  }

  /** False if the metadata of the store's files says all that a {@link SweepRecord} would. */
  boolean mayHaveRecord() {
    return hadFileToRead || ttls.minTtl() != TtlRange.NO_TTL;
  }

  /** Returns empty if a sweep is due. The caller holds {@link #sweepLock}. */
  synchronized Optional<SweepRecord> createRecord(Set<String> files) {
    return needsSweep() || files.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new SweepRecord(
                SweepRecord.formatLimits(store),
                files,
                ttls,
                Math.max(maxFileTimestamp, maxWrittenTimestamp.get())));
  }
}
