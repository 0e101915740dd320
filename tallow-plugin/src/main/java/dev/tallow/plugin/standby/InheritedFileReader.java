package dev.tallow.plugin.standby;

import dev.tallow.plugin.FamilyTombstoneReader;
import dev.tallow.plugin.discard.DiscardMarkers;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.io.hfile.HFileScanner;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.StoreFile;
import org.apache.hadoop.hbase.regionserver.StoreFileReader;
import org.apache.hadoop.hbase.regionserver.StoreFileScanner;
import org.jspecify.annotations.Nullable;

/**
 * Reads a link of a {@link ClonedTable}, or a reference to one. If the table has inherited that
 * file, it omits the cells that an {@link ExtraCellFinder} selects. Every read, conditional write
 * and compaction of a region gets a file's cells from its reader, so none of them sees those cells.
 */
public final class InheritedFileReader extends FamilyTombstoneReader {
  /** After this many extra cells, a scanner stops at the next row. */
  private static final int MAX_SKIPPED_CELL_COUNT = 32;

  /** Creates a finder over all inherited files of this file's store. */
  interface FinderFactory {
    ExtraCellFinder createFinder(boolean cachesBlocks);
  }

  /** May be the reader of a split's half, which restricts the rows. */
  private final StoreFileReader original;

  private final FinderFactory finders;
  private final String name;

  /** Replaces the unused {@code original} of the store file {@code name}. */
  InheritedFileReader(
      StoreFileReader original, String name, Configuration configuration, FinderFactory finders)
      throws IOException, ReflectiveOperationException {
    super(original, configuration);
    this.original = original;
    this.name = name;
    this.finders = finders;
  }

  /** Returns the reader of {@code file} if that is open, and is read without its extra cells. */
  public static Optional<InheritedFileReader> findReader(StoreFile file) {
    return ((HStoreFile) file).getReader() instanceof InheritedFileReader reader
            && reader.isInherited()
        ? Optional.of(reader)
        : Optional.empty();
  }

  /** HBase sets the sequence id after it has opened the reader. */
  private boolean isInherited() {
    return ClonedTable.isInherited(name, getSequenceID());
  }

  StoreFileScanner openUnfilteredScanner(boolean cachesBlocks) {
    return super.getStoreFileScanner(cachesBlocks, true, false, Long.MAX_VALUE, 0, false);
  }

  @Override
  public StoreFileScanner getStoreFileScanner(
      boolean cacheBlocks,
      boolean pread,
      boolean isCompaction,
      long readPoint,
      long scannerOrder,
      boolean canOptimizeForNonNullColumn) {
    if (!isInherited()) {
      return super.getStoreFileScanner(
          cacheBlocks, pread, isCompaction, readPoint, scannerOrder, canOptimizeForNonNullColumn);
    }
    return new FilteringScanner(
        getScanner(cacheBlocks, pread, isCompaction),
        finders.createFinder(cacheBlocks),
        isCompaction,
        readPoint,
        scannerOrder,
        canOptimizeForNonNullColumn);
  }

  private final class FilteringScanner extends TombstoneScanner {
    private final HFileScanner cells;
    private final ExtraCellFinder finder;
    private int maxSkippedCellCount = MAX_SKIPPED_CELL_COUNT;

    /** The cell that a running {@link #next} is leaving. */
    private @Nullable Cell origin;

    FilteringScanner(
        HFileScanner cells,
        ExtraCellFinder finder,
        boolean isCompaction,
        long readPoint,
        long scannerOrder,
        boolean canOptimizeForNonNullColumn) {
      // For a file with sequence ids, HBase calls skipKVsNewerThanReadpoint after every move.
      super(
          cells,
          isCompaction,
          /* hasSequenceIds= */ true,
          readPoint,
          scannerOrder,
          canOptimizeForNonNullColumn);
      this.cells = cells;
      this.finder = finder;
    }

    @Override
    public boolean shouldUseScanner(Scan scan, HStore store, long oldestUnexpiredTimestamp) {
      boolean isUsed = super.shouldUseScanner(scan, store, oldestUnexpiredTimestamp);
      if (isUsed && scan.isGetScan()) {
        finder.restrictToRow(scan.getStartRow(), store);
      }
      if (scan.isReversed()) {
        // The rows after the current one have been read.
        maxSkippedCellCount = 0;
      }
      return isUsed;
    }

    @Override
    public Cell next() throws IOException {
      origin = peek();
      try {
        return super.next();
      } finally {
        origin = null;
      }
    }

    /**
     * All remaining cells of a file can be extra, and a read must not pay for those beyond its last
     * row. So the scanner can stop at a discard marker without a scope, which every reader ignores.
     * It does so only in a later row than it started in, where the marker follows any sought key.
     */
    @Override
    protected boolean skipKVsNewerThanReadpoint() throws IOException {
      Cell previous = origin;
      for (int skippedCount = 0; super.skipKVsNewerThanReadpoint(); skippedCount++) {
        Cell cell = peek();
        if (!finder.isExtra(cell)) {
          return true;
        }
        if (skippedCount >= maxSkippedCellCount
            && previous != null
            && !CellUtil.matchingRows(previous, cell)
            && cell.getTimestamp() < DiscardMarkers.MIN_RESERVED_TIMESTAMP) {
          setCurrentCell(
              DiscardMarkers.createMarker(cell, DiscardMarkers.MIN_RESERVED_TIMESTAMP, List.of()));
          return true;
        }
        previous = cell;
        cells.next();
        setCurrentCell(cells.getCell());
      }
      return false;
    }

    @Override
    public void shipped() throws IOException {
      super.shipped();
      finder.releaseBlocks();
    }

    @Override
    public void close() {
      finder.close();
      super.close();
    }
  }

  @Override
  @SuppressWarnings("deprecation")
  public HFileScanner getScanner(boolean cacheBlocks, boolean pread, boolean isCompaction) {
    return original.getScanner(cacheBlocks, pread, isCompaction);
  }

  @Override
  public boolean passesKeyRangeFilter(Scan scan) {
    return original.passesKeyRangeFilter(scan);
  }

  @Override
  public Optional<Cell> getFirstKey() {
    return original.getFirstKey();
  }

  @Override
  public Optional<Cell> getLastKey() {
    return original.getLastKey();
  }

  @Override
  public Optional<Cell> midKey() throws IOException {
    return original.midKey();
  }

  /** HBase deletes an expired file without a compaction, but the other inherited files need it. */
  @Override
  public long getMaxTimestamp() {
    return isInherited() ? Long.MAX_VALUE : super.getMaxTimestamp();
  }

  @Override
  public long getEntries() {
    return original.getEntries();
  }

  @Override
  public void close(boolean evictOnClose) throws IOException {
    original.close(evictOnClose);
  }
}
