package dev.tallow.common.model;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The content of a full backup: a snapshot of each table.
 *
 * <p>The snapshots hold every change up to {@code logFrom} and none after {@code cut}. No table is
 * created, truncated, dropped or invalidated between its own {@code logFrom} and {@code cut}.
 *
 * @param logFrom the least {@code logFrom} of any table, and the time of {@code settings} and of
 *     the table list: later operations create and drop tables
 */
public record FullManifest(
    long logFrom, long cut, NamespaceSettings settings, List<TableBaseline> tables) {

  /**
   * One table's snapshot. Log of the table up to {@code logFrom} is skipped. A log cell in {@code
   * (logFrom, cut]} is skipped if a cutoff covers it.
   *
   * @param splitKeys the region boundaries
   * @param chunks ordered by range and disjoint; rows outside every chunk do not exist
   * @param renewals ordered by range and disjoint
   * @param files the store files whose cells the chunks hold; null if they are unknown
   */
  public record TableBaseline(
      TableSchema schema,
      boolean enabled,
      long logFrom,
      long cut,
      List<byte[]> splitKeys,
      List<Cutoff> cutoffs,
      List<Chunk> chunks,
      List<Renewal> renewals,
      @Nullable List<SourceFile> files) {
    /** A manifest before format version 3 lacks {@code renewals}. */
    public TableBaseline {
      renewals = Objects.requireNonNullElse(renewals, List.of());
    }

    public TableBaseline(
        TableSchema schema,
        boolean enabled,
        long logFrom,
        long cut,
        List<byte[]> splitKeys,
        List<Cutoff> cutoffs,
        List<Chunk> chunks) {
      this(schema, enabled, logFrom, cut, splitKeys, cutoffs, chunks, List.of(), null);
    }
  }

  /**
   * Rows that were read from a later snapshot, whose {@code logFrom} and {@code cut} replace the
   * table's. Purges are the only operations on the table from its own {@code logFrom} to this
   * {@code cut}.
   */
  public record Renewal(KeyRange range, long logFrom, long cut) {}

  /** The snapshot holds exactly the cells of this store with sequence ids up to the maximum. */
  public record Cutoff(KeyRange range, byte[] family, long maxSequenceId) {}

  /**
   * The canonical cells of one key range, as runs in the full's directory. There are several runs
   * only if one row exceeds the chunk size.
   *
   * @param index set if this stands for the chunks that a {@link ChunkIndex} lists; there are then
   *     no runs
   * @param extent set unless the runs are whole objects of this full with only this chunk's cells
   */
  public record Chunk(
      KeyRange range,
      List<ObjectRef> runs,
      ChunkIndex.@Nullable Reference index,
      @Nullable Extent extent) {
    public Chunk(KeyRange range, List<ObjectRef> runs) {
      this(range, runs, null, null);
    }

    /**
     * Returns the directory of the runs, for a chunk that the full in {@code fullDirectory} lists.
     */
    public String resolveDirectory(String fullDirectory) {
      return extent == null || extent.backupId() == null
          ? fullDirectory
          : fullDirectory.substring(0, fullDirectory.lastIndexOf('/') + 1) + extent.backupId();
    }

    /** Returns the offset of each run in its object. */
    public long getOffset() {
      return extent == null ? 0 : extent.offset();
    }

    /** Returns the extent of a chunk of one run, also if that run is a whole object. */
    public Extent resolveExtent() {
      return extent == null ? new Extent(null, 0, getRawBytes(), range, getRawBytes()) : extent;
    }

    /**
     * Returns one chunk for this and the adjacent {@code next}, if both are empty or use one run.
     */
    public Optional<Chunk> joinChunk(Chunk next) {
      KeyRange joined = new KeyRange(range.start(), next.range.end());
      if (isEmpty() && next.isEmpty()) {
        return Optional.of(new Chunk(joined, List.of()));
      }
      return extent != null
              && next.extent != null
              && runs.equals(next.runs)
              && extent.offset() == next.extent.offset()
          ? Optional.of(
              new Chunk(
                  joined,
                  runs,
                  null,
                  extent.withCells(extent.backupId(), getRawBytes() + next.getRawBytes())))
          : Optional.empty();
    }

    public boolean isEmpty() {
      return runs.isEmpty() && index == null;
    }

    public long getRawBytes() {
      if (extent != null) {
        return extent.rawBytes();
      }
      return index == null ? runs.stream().mapToLong(ObjectRef::rawBytes).sum() : index.rawBytes();
    }

    /** A chunk that uses part of a run counts that share of it. */
    public long getStoredBytes() {
      if (extent != null) {
        return runs.get(0).size() * extent.rawBytes() / runs.get(0).rawBytes();
      }
      return index == null ? runs.stream().mapToLong(ObjectRef::size).sum() : index.storedBytes();
    }
  }

  /**
   * Locates a chunk's only run. The run's name is that of its object, which may hold other runs.
   * The run may hold rows outside the chunk's range, which do not belong to the chunk.
   *
   * @param backupId the full whose directory holds the object; null for the full that lists the
   *     chunk
   * @param rawBytes of the cells in the chunk's range
   * @param objectRange bounds the rows of all runs in the object
   * @param objectRawBytes of all runs in the object
   */
  public record Extent(
      @Nullable String backupId,
      long offset,
      long rawBytes,
      KeyRange objectRange,
      long objectRawBytes) {
    /** Returns the extent of other cells of the same run. */
    public Extent withCells(@Nullable String holderId, long cellBytes) {
      return new Extent(holderId, offset, cellBytes, objectRange, objectRawBytes);
    }
  }

  /** A document with consecutive chunks, which keeps them out of a manifest and out of memory. */
  public record ChunkIndex(List<Chunk> chunks) {
    /** The document's name in the full's directory, its checksum, and the sizes of its chunks. */
    public record Reference(String name, long checksum, long storedBytes, long rawBytes) {}
  }
}
