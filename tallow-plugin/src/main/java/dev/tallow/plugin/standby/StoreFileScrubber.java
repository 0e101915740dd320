package dev.tallow.plugin.standby;

import dev.tallow.plugin.StoreFileContent;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.text.ParseException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.io.FileLink;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.io.hfile.HFileBlock;
import org.apache.hadoop.hbase.mob.MobFileName;
import org.apache.hadoop.hbase.mob.MobUtils;
import org.apache.hadoop.hbase.regionserver.HMobStore;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;
import org.apache.hbase.thirdparty.com.google.common.base.Throwables;
import org.jspecify.annotations.Nullable;

/**
 * Searches one open region for a store file or MOB file that cannot be read. An applier only
 * writes, so nothing else would notice one before a promotion. Each probe asks the NameNode about
 * every file, and reads the next part of the region's content from disk.
 */
public final class StoreFileScrubber {
  /** A Get with this attribute runs one probe. Its reply is empty, or a status and a message. */
  public static final String ATTRIBUTE = "tallow.standby.scrub";

  /** The status of a file that is missing or corrupt. */
  public static final String DAMAGED = "damaged:";

  /** The status of a file whose read may succeed later, as when its DataNodes return. */
  public static final String UNAVAILABLE = "unavailable:";

  private static final long MIN_BYTES_PER_PROBE = 1 << 20;

  /** Bounds the time for which a probe occupies an RPC handler. */
  private static final long MAX_BYTES_PER_PROBE = 512 << 20;

  /** Probes read a region once in this time, at any interval within the limit above. */
  private static final long PERIOD_MILLIS = TimeUnit.DAYS.toMillis(7);

  /** What opening a file counts for. */
  private static final long OPEN_COST_BYTES = 64 << 10;

  /** The next block to read. It stays at a failure, so that the next probe repeats that. */
  private @Nullable Cursor periodicCursor;

  private long lastProbeTime;

  /**
   * A later loss is recorded by a region that opens or closes. It, or its successor, reads that.
   */
  private boolean hasReadLossMarker;

  /** A file that {@code owner} is, links to or refers to. */
  private record StoredFile(HStore store, HStoreFile owner, Location location) {
    /** A compaction or the region's close removes a file from its store before it archives it. */
    boolean isLive() {
      return store.getStorefiles().contains(owner);
    }
  }

  @FunctionalInterface
  private interface Location {
    FileStatus getStatus() throws IOException;
  }

  /** A block's position. The name's successor takes the place of a file that no longer exists. */
  private static final class Cursor {
    String file;
    long offset;

    /** Whether {@code offset} may lie within a block. */
    boolean isUnaligned;

    Cursor(String file, long offset) {
      this.file = file;
      this.offset = offset;
    }
  }

  /**
   * Returns the reply to one probe. If {@code argument} is a {@link ReadPosition}, the probe reads
   * from there, and otherwise it continues the periodic pass.
   */
  synchronized String scrubRegion(HRegion region, String argument) throws IOException {
    if (!hasReadLossMarker) {
      Optional<String> loss =
          StoreInventory.findRecordedLoss(
              region.getReadOnlyConfiguration(), region.getRegionInfo().getTable());
      if (loss.isPresent()) {
        return DAMAGED + loss.get();
      }
      hasReadLossMarker = true;
    }
    ReadPosition request = ReadPosition.tryParse(argument).orElse(null);
    NavigableMap<String, StoredFile> files = listFiles(region);
    NavigableMap<String, Long> lengths = new TreeMap<>();
    Cursor cursor = new Cursor("", 0);
    boolean isReading = false;
    try {
      for (Map.Entry<String, StoredFile> file : files.entrySet()) {
        cursor.file = file.getKey();
        FileStatus status = file.getValue().location().getStatus();
        StoreFileContent.checkBlocks(file.getValue().store().getFileSystem(), status);
        lengths.put(file.getKey(), status.getLen());
      }
      isReading = true;
      if (request != null) {
        cursor = new Cursor(request.file(), request.offset());
        readFiles(files, cursor, Math.min(request.byteCount(), MAX_BYTES_PER_PROBE));
        long remainingBytes = sumLengths(lengths.tailMap(cursor.file)) - cursor.offset;
        return new ReadPosition(Math.max(0, remainingBytes), cursor.offset, cursor.file).format();
      }
      long now = EnvironmentEdgeManager.currentTime();
      long maxBytes =
          computeProbeBytes(sumLengths(lengths), lastProbeTime == 0 ? 0 : now - lastProbeTime);
      cursor = periodicCursor == null ? findClockPosition(region, lengths, now) : periodicCursor;
      periodicCursor = cursor;
      boolean hasStartedAtFirstFile = cursor.offset == 0 && files.lowerKey(cursor.file) == null;
      long remainingBytes = readFiles(files, cursor, maxBytes);
      if (files.ceilingKey(cursor.file) == null) {
        cursor.file = "";
        readFiles(files, cursor, hasStartedAtFirstFile ? 0 : remainingBytes);
      }
      lastProbeTime = now;
      return "";
    } catch (IOException | RuntimeException e) {
      StoredFile file = files.get(cursor.file);
      if (file == null || !file.isLive()) {
        // A requested pass repeats its position, because other files may be unread.
        return request == null ? "" : request.format();
      }
      if (isReading) {
        periodicCursor = cursor;
      }
      return (isDamage(e) ? DAMAGED : UNAVAILABLE) + describeFailure(file.owner().getPath(), e);
    }
  }

  /** Returns the share of {@code totalBytes} that {@code elapsedMillis} has of the period. */
  static long computeProbeBytes(long totalBytes, long elapsedMillis) {
    long share = (long) Math.ceil((double) totalBytes * elapsedMillis / PERIOD_MILLIS);
    return Math.min(MAX_BYTES_PER_PROBE, Math.max(MIN_BYTES_PER_PROBE, share));
  }

  private static long sumLengths(Map<String, Long> lengths) {
    return lengths.values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * Returns where a pass that never stopped would be at {@code now}. A region loses its cursor when
   * it closes, and one that reopens often would otherwise never read the end of a large file.
   */
  private static Cursor findClockPosition(
      HRegion region, NavigableMap<String, Long> lengths, long now) {
    long phase =
        Math.floorMod(now + region.getRegionInfo().getEncodedName().hashCode(), PERIOD_MILLIS);
    long offset = (long) ((double) sumLengths(lengths) * phase / PERIOD_MILLIS);
    for (Map.Entry<String, Long> file : lengths.entrySet()) {
      if (offset < file.getValue()) {
        Cursor cursor = new Cursor(file.getKey(), offset);
        cursor.isUnaligned = true;
        return cursor;
      }
      offset -= file.getValue();
    }
    return new Cursor("", 0);
  }

  /**
   * Advances {@code cursor} by about {@code maxBytes}, or beyond the last file. Returns the unused
   * part of {@code maxBytes}.
   */
  private static long readFiles(
      NavigableMap<String, StoredFile> files, Cursor cursor, long maxBytes) throws IOException {
    long remainingBytes = maxBytes;
    if (!files.containsKey(cursor.file)) {
      cursor.offset = 0;
    }
    for (Map.Entry<String, StoredFile> file : files.tailMap(cursor.file).entrySet()) {
      if (remainingBytes <= 0) {
        break;
      }
      cursor.file = file.getKey();
      cursor.isUnaligned &= cursor.offset > 0;
      remainingBytes -=
          OPEN_COST_BYTES
              + (cursor.isUnaligned
                  ? readBytes(file.getValue(), cursor, remainingBytes)
                  : readBlocks(file.getValue(), cursor, remainingBytes));
      if (cursor.offset == 0) {
        // Sorts after this name and before every other file's.
        cursor.file += "!";
      }
    }
    return remainingBytes;
  }

  private static NavigableMap<String, StoredFile> listFiles(HRegion region) throws IOException {
    NavigableMap<String, StoredFile> files = new TreeMap<>();
    for (HStore store : region.getStores()) {
      FileSystem fileSystem = store.getFileSystem();
      Map<String, FileStatus> listing = new HashMap<>();
      for (HStoreFile file : store.getStorefiles()) {
        files.put(
            file.getPath().toString(),
            new StoredFile(store, file, () -> getStatus(fileSystem, file, listing)));
        byte[] references = file.getMetadataValue(HStoreFile.MOB_FILE_REFS);
        if (references != null && store instanceof HMobStore mobStore) {
          for (Map.Entry<TableName, String> mob :
              MobUtils.deserializeMobFileRefs(references).build().entries()) {
            if (isExpiredMobFile(
                store.getColumnFamilyDescriptor(),
                mob.getValue(),
                EnvironmentEdgeManager.currentTime())) {
              continue;
            }
            FileLink link =
                new FileLink(
                    mobStore.getLocations(mob.getKey()).stream()
                        .map(directory -> new Path(directory, mob.getValue()))
                        .toList());
            files.put(
                link.toString(), new StoredFile(store, file, () -> link.getFileStatus(fileSystem)));
          }
        }
      }
    }
    return files;
  }

  /**
   * HBase deletes a MOB file by the date in its name, which is that of its newest cell, although
   * store files still list it.
   */
  static boolean isExpiredMobFile(ColumnFamilyDescriptor family, String name, long now) {
    try {
      return family.getTimeToLive() != HConstants.FOREVER
          && MobUtils.parseDate(MobFileName.getDateFromName(name)).getTime()
              < now - TimeUnit.SECONDS.toMillis(family.getTimeToLive());
    } catch (ParseException e) {
      return false;
    }
  }

  /** Fills {@code listing}, so that all plain files of a store cost one call to the NameNode. */
  private static FileStatus getStatus(
      FileSystem fileSystem, HStoreFile file, Map<String, FileStatus> listing) throws IOException {
    if (file.getFileInfo().isReference() || file.getFileInfo().isLink()) {
      return file.getFileInfo().getReferencedFileStatus(fileSystem);
    }
    if (listing.isEmpty()) {
      for (var files = fileSystem.listLocatedStatus(file.getPath().getParent());
          files.hasNext(); ) {
        FileStatus status = files.next();
        listing.put(status.getPath().getName(), status);
      }
    }
    FileStatus status = listing.get(file.getPath().getName());
    return status == null ? fileSystem.getFileStatus(file.getPath()) : status;
  }

  /**
   * Advances the cursor by about {@code maxBytes}, and returns the bytes that were read. The offset
   * returns to zero at the file's end. A new reader bypasses the block cache and open descriptors.
   */
  private static long readBlocks(StoredFile file, Cursor cursor, long maxBytes) throws IOException {
    try (HFile.Reader reader =
        HFile.createReader(
            file.store().getFileSystem(),
            file.location().getStatus().getPath(),
            file.store().getReadOnlyConfiguration())) {
      long startOffset = cursor.offset;
      long endOffset = reader.getTrailer().getLoadOnOpenDataOffset();
      while (cursor.offset < endOffset && cursor.offset - startOffset < maxBytes) {
        HFileBlock block =
            reader.readBlock(
                cursor.offset,
                /* onDiskBlockSize= */ -1,
                /* cacheBlock= */ false,
                /* pread= */ true,
                /* isCompaction= */ false,
                /* updateCacheMetrics= */ false,
                /* expectedBlockType= */ null,
                /* expectedDataBlockEncoding= */ null);
        cursor.offset += block.getOnDiskSizeWithHeader();
        block.release();
      }
      long byteCount = cursor.offset - startOffset;
      if (cursor.offset >= endOffset) {
        cursor.offset = 0;
      }
      return byteCount;
    }
  }

  /** As {@link #readBlocks}, from any offset. HDFS verifies its checksums. */
  private static long readBytes(StoredFile file, Cursor cursor, long maxBytes) throws IOException {
    FileStatus status = file.location().getStatus();
    long startOffset = cursor.offset;
    long endOffset = Math.min(status.getLen(), startOffset + maxBytes);
    byte[] buffer = new byte[(int) MIN_BYTES_PER_PROBE];
    try (FSDataInputStream input = file.store().getFileSystem().open(status.getPath())) {
      while (cursor.offset < endOffset) {
        int length = (int) Math.min(buffer.length, endOffset - cursor.offset);
        input.readFully(cursor.offset, buffer, 0, length);
        cursor.offset += length;
      }
    }
    if (cursor.offset >= status.getLen()) {
      cursor.offset = 0;
    }
    return Math.max(0, endOffset - startOffset);
  }

  /**
   * HBase reports malformed content with unchecked exceptions, and HDFS its outages with others.
   */
  public static boolean isDamage(Exception failure) {
    Throwable cause = Throwables.getRootCause(failure);
    return cause instanceof FileNotFoundException
        || cause instanceof ChecksumException
        || cause instanceof RuntimeException;
  }

  public static String describeFailure(Path file, Exception failure) {
    return "store file %s: %.500s".formatted(file, Throwables.getRootCause(failure));
  }
}
