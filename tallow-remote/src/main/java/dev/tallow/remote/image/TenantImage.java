package dev.tallow.remote.image;

import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.SourceFile;
import dev.tallow.common.model.TableSchema;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** A tenant's content at one cut, computed from a full and the log. Thread-safe. */
public interface TenantImage extends Closeable {
  NamespaceSettings getSettings();

  List<TableImage> getTables();

  default Optional<TableImage> findTable(String name) {
    return getTables().stream().filter(table -> table.getSchema().name().equals(name)).findAny();
  }

  /** Frees the local disk space that reads used. */
  @Override
  void close() throws IOException;

  /** What a table is, without its cells. */
  interface TableDefinition {
    TableSchema getSchema();

    boolean isEnabled();
  }

  /** One table at the cut. */
  interface TableImage extends TableDefinition {

    /** Returns the source's region boundaries, as of the full or the table's creation. */
    List<byte[]> getSplitKeys();

    /** Divides all rows into ordered ranges of about {@code rawBytes} of input each. */
    default List<KeyRange> divide(long rawBytes) throws IOException {
      return divide(KeyRange.ALL, rawBytes, Long.MAX_VALUE);
    }

    /** Divides {@code rows} likewise, and returns the first {@code maxCount} ranges. */
    List<KeyRange> divide(KeyRange rows, long rawBytes, long maxCount) throws IOException;

    /**
     * Returns the canonical cells of {@code range}: the puts that HBase keeps and the tombstones
     * that still mask, with distinct keys. Cells whose TTL ended before {@code ttlTime} are
     * omitted.
     */
    default CellCursor read(KeyRange range, long ttlTime) throws IOException {
      return read(range, KeyRange.ALL, ttlTime);
    }

    /**
     * As {@link #read(KeyRange, long)}, for a caller whose reads all lie in {@code span}. The log
     * outside {@code span} is not merged.
     */
    CellCursor read(KeyRange range, KeyRange span, long ttlTime) throws IOException;

    /**
     * As {@link #read}, with the excess versions that a cell's own TTL can uncover later, and the
     * covered tombstones that a later purge can.
     */
    CellCursor readForStandby(KeyRange range, KeyRange span, long ttlTime) throws IOException;

    /** Returns the cells from which {@link #read} selects, with the deleted and expired ones. */
    CellCursor readHistory(KeyRange range, KeyRange span) throws IOException;

    /**
     * As {@link #read}, but as the snapshot {@code snapshot} saw the table: of the log after its
     * {@code logFrom}, only what its cutoffs cover, with TTLs evaluated at that time.
     *
     * @param chunkCells the cells of {@link #getChunks} in {@code range}
     */
    CellCursor readAsOf(
        FullManifest.TableBaseline snapshot, CellCursor chunkCells, KeyRange range, KeyRange span)
        throws IOException;

    /**
     * As {@link #readAsOf}, with the cells that are not canonical and that a full must hold: a
     * later compaction or expiry can make them visible.
     */
    CellCursor readForFull(FullManifest.TableBaseline snapshot, KeyRange range, KeyRange span)
        throws IOException;

    /** Returns the raw size of the largest block in the log's parts that overlap {@code range}. */
    long measureLargestLogBlock(KeyRange range) throws IOException;

    /** Estimates the heap of a cursor whose largest block has {@code blockBytes} raw bytes. */
    long estimateCursorHeap(long blockBytes);

    /** Frees the merged log of the spans that will not be read again. */
    void releaseSpans(Predicate<KeyRange> finished) throws IOException;

    /** Returns the table's chunks in the full; none if the log holds the whole table. */
    TableChunks getChunks();

    /** Returns the store files whose cells {@link #getChunks} holds, if they are known. */
    Optional<List<SourceFile>> findSourceFiles();

    /** Returns the full's {@link MaskedCells}; none if {@code purge} covers its whole snapshot. */
    CellCursor readMaskedCells(Operation.PurgeTombstones purge, KeyRange range) throws IOException;
  }
}
