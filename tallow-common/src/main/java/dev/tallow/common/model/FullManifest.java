package dev.tallow.common.model;

import java.util.List;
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
   */
  public record TableBaseline(
      TableSchema schema,
      boolean enabled,
      long logFrom,
      long cut,
      List<byte[]> splitKeys,
      List<Cutoff> cutoffs,
      List<Chunk> chunks) {}

  /** The snapshot holds exactly the cells of this store with sequence ids up to the maximum. */
  public record Cutoff(KeyRange range, byte[] family, long maxSequenceId) {}

  /**
   * The canonical cells of one key range, as runs in the full's directory. There are several runs
   * only if one row exceeds the chunk size.
   *
   * @param index set if this stands for the chunks that a {@link ChunkIndex} lists; there are then
   *     no runs
   */
  public record Chunk(KeyRange range, List<ObjectRef> runs, ChunkIndex.@Nullable Reference index) {
    public Chunk(KeyRange range, List<ObjectRef> runs) {
      this(range, runs, null);
    }

    public boolean isEmpty() {
      return runs.isEmpty() && index == null;
    }

    public long getRawBytes() {
      return index == null ? runs.stream().mapToLong(ObjectRef::rawBytes).sum() : index.rawBytes();
    }

    public long getStoredBytes() {
      return index == null ? runs.stream().mapToLong(ObjectRef::size).sum() : index.storedBytes();
    }
  }

  /** A document with consecutive chunks, which keeps them out of a manifest and out of memory. */
  public record ChunkIndex(List<Chunk> chunks) {
    /** The document's name in the full's directory, its checksum, and the sizes of its chunks. */
    public record Reference(String name, long checksum, long storedBytes, long rawBytes) {}
  }
}
