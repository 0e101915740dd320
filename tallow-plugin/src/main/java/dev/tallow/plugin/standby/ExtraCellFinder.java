package dev.tallow.plugin.standby;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellComparator;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeyValueUtil;
import org.apache.hadoop.hbase.PrivateCellUtil;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.StoreFileScanner;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a cell of an inherited file is extra, by passing the cells that precede it in all
 * inherited files of its store to an {@link ExtraCellTracker}. The result depends on those files
 * alone, and so on no property of the read, no later write and no alter.
 *
 * <p>Its scanners keep HBase from archiving the files until {@link #close}.
 */
final class ExtraCellFinder implements AutoCloseable {
  private static final CellComparator COMPARATOR = CellComparator.getInstance();

  private final List<Input> inputs = new ArrayList<>();
  private final Supplier<ExtraCellTracker> trackers;
  private final boolean cachesBlocks;
  private ExtraCellTracker tracker;

  /** The key of the last decision. Every scanner is behind the cells with this key. */
  private @Nullable Cell lastKey;

  private boolean isLastExtra;

  private record Input(InheritedFileReader reader, StoreFileScanner scanner) {}

  ExtraCellFinder(
      List<InheritedFileReader> files, Supplier<ExtraCellTracker> trackers, boolean cachesBlocks) {
    this.trackers = trackers;
    this.cachesBlocks = cachesBlocks;
    this.tracker = trackers.get();
    files.forEach(file -> inputs.add(openInput(file)));
  }

  private Input openInput(InheritedFileReader file) {
    return new Input(file, file.openUnfilteredScanner(cachesBlocks));
  }

  /** Omits the files that lack {@code row}. Decisions about other rows are then arbitrary. */
  void restrictToRow(byte[] row, HStore store) {
    Scan scan = new Scan().withStartRow(row).withStopRow(row, true);
    for (Input input : List.copyOf(inputs)) {
      if (!input.scanner.shouldUseScanner(scan, store, Long.MIN_VALUE)) {
        inputs.remove(input);
        input.scanner.close();
      }
    }
  }

  /** Cells may come in any order, but ascending ones need the fewest seeks. */
  boolean isExtra(Cell cell) throws IOException {
    Cell previous = lastKey;
    int order = previous == null ? -1 : COMPARATOR.compare(cell, previous);
    if (order == 0) {
      return isLastExtra;
    }
    if (previous == null || order < 0) {
      seekRow(cell, /* reopens= */ previous != null);
    } else if (!CellUtil.matchingRows(cell, previous)) {
      advanceToRow(cell);
    }
    for (StoreFileScanner first = findFirst(cell); first != null; first = findFirst(cell)) {
      Cell earlier = first.peek();
      if (earlier.getQualifierLength() > 0 && !CellUtil.matchingQualifier(earlier, cell)) {
        first.reseek(PrivateCellUtil.createFirstOnRowColTS(cell, Long.MAX_VALUE));
      } else {
        if (COMPARATOR.compare(earlier, cell) < 0) {
          tracker.consumeCell(earlier);
        }
        first.next();
      }
    }
    isLastExtra = tracker.consumeCell(cell);
    lastKey = KeyValueUtil.toNewKeyCell(cell);
    return isLastExtra;
  }

  /** The scanner of a split's bottom half cannot seek back from its end. */
  private void seekRow(Cell cell, boolean reopens) throws IOException {
    for (int index = 0; index < inputs.size(); index++) {
      if (reopens) {
        inputs.set(index, openInput(inputs.get(index).reader)).scanner.close();
      }
      inputs.get(index).scanner.seek(PrivateCellUtil.createFirstOnRow(cell));
    }
    tracker = trackers.get();
  }

  private void advanceToRow(Cell cell) throws IOException {
    for (Input input : inputs) {
      Cell next = input.scanner.peek();
      if (next != null && COMPARATOR.compareRows(next, cell) < 0) {
        input.scanner.reseek(PrivateCellUtil.createFirstOnRow(cell));
      }
    }
    releaseBlocks();
    tracker = trackers.get();
  }

  /** Returns the scanner with the first cell, unless that follows {@code limit}. */
  private @Nullable StoreFileScanner findFirst(Cell limit) {
    StoreFileScanner first = null;
    Cell firstCell = limit;
    for (Input input : inputs) {
      Cell next = input.scanner.peek();
      if (next != null && COMPARATOR.compare(next, firstCell) <= 0) {
        first = input.scanner;
        firstCell = next;
      }
    }
    return first;
  }

  void releaseBlocks() throws IOException {
    for (Input input : inputs) {
      input.scanner.shipped();
    }
  }

  @Override
  public void close() {
    inputs.forEach(input -> input.scanner.close());
  }
}
