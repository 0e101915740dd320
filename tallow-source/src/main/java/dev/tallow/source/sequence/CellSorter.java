package dev.tallow.source.sequence;

import dev.tallow.common.model.Cell;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.work.HeapBudget;
import dev.tallow.source.capture.CellCodec;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the cells of one part. It keeps them serialized in recycled buffers and sorts whole rows,
 * because copying millions of cell objects cost the garbage collector a fifth of an agent's time.
 * Not thread-safe.
 */
final class CellSorter {
  private static final int BUFFER_BYTES = 256 << 10;
  private static final int GROUP_HEAP_BYTES = 64;

  /** A decoded cell without its fields' bytes, which the size of a part bounds. */
  private static final long CELL_HEAP_BYTES = 128;

  private static final BlockingQueue<ByteBuffer> IDLE_BUFFERS = new ArrayBlockingQueue<>(512);

  private final Map<String, List<RowGroup>> groupsByTable = new TreeMap<>();
  private final List<ByteBuffer> buffers = new ArrayList<>();
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private List<RowGroup> groups = new ArrayList<>();
  private @Nullable Cell previous;
  private long heapBytes;

  /** Consecutive cells with one row and one position in the commit order. */
  private static final class RowGroup {
    final ByteBuffer buffer;
    final int offset;
    final int rowLength;
    final long firstRowWord;
    final long secondRowWord;
    final long commitTime;
    final long sequenceId;
    int cellCount;

    RowGroup(ByteBuffer buffer, Cell first) {
      this.buffer = buffer;
      this.offset = buffer.position();
      this.rowLength = first.row().length;
      ByteBuffer rowPrefix = ByteBuffer.wrap(Arrays.copyOf(first.row(), 2 * Long.BYTES));
      this.firstRowWord = rowPrefix.getLong();
      this.secondRowWord = rowPrefix.getLong();
      this.commitTime = first.commitTime();
      this.sequenceId = first.sequenceId();
    }

    int compareRows(RowGroup other) {
      if (firstRowWord != other.firstRowWord) {
        return Long.compareUnsigned(firstRowWord, other.firstRowWord);
      }
      if (secondRowWord != other.secondRowWord) {
        return Long.compareUnsigned(secondRowWord, other.secondRowWord);
      }
      int start = offset + CellCodec.ROW_OFFSET;
      int otherStart = other.offset + CellCodec.ROW_OFFSET;
      return Arrays.compareUnsigned(
          buffer.array(),
          start,
          start + rowLength,
          other.buffer.array(),
          otherStart,
          otherStart + other.rowLength);
    }

    void readCells(List<Cell> target) {
      buffer.position(offset);
      Cell cell = null;
      for (int index = 0; index < cellCount; index++) {
        cell = CellCodec.readCell(buffer, cell, commitTime, sequenceId);
        target.add(cell);
      }
    }
  }

  /** Selects the table of the cells that follow. */
  void setTable(String table) {
    groups = groupsByTable.computeIfAbsent(table, name -> new ArrayList<>());
    previous = null;
  }

  void add(Cell cell) {
    int maxBytes = CellCodec.computeMaxBytes(cell);
    if (buffer.remaining() < maxBytes) {
      ByteBuffer idle = maxBytes <= BUFFER_BYTES ? IDLE_BUFFERS.poll() : null;
      buffer = idle != null ? idle : ByteBuffer.allocate(Math.max(BUFFER_BYTES, maxBytes));
      buffers.add(buffer);
      heapBytes += buffer.capacity();
      previous = null;
    }
    if (previous == null
        || Cell.compareCommitOrder(previous, cell) != 0
        || !Arrays.equals(previous.row(), cell.row())) {
      groups.add(new RowGroup(buffer, cell));
      heapBytes += GROUP_HEAP_BYTES;
      previous = null;
    }
    CellCodec.writeCell(buffer, cell, previous);
    groups.get(groups.size() - 1).cellCount++;
    previous = cell;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  /** Appends all cells in the order of a run. The sorter cannot be used afterwards. */
  void drainTo(RunFormat.Writer writer) {
    groupsByTable.forEach((table, tableGroups) -> appendTable(table, tableGroups, writer));
    groupsByTable.clear();
    groups = List.of();
    for (ByteBuffer used : buffers) {
      if (used.capacity() == BUFFER_BYTES && !IDLE_BUFFERS.offer(used.clear())) {
        break;
      }
    }
    buffers.clear();
  }

  private static void appendTable(String table, List<RowGroup> groups, RunFormat.Writer writer) {
    groups.sort(RowGroup::compareRows);
    List<Cell> row = new ArrayList<>();
    int rowStart = 0;
    long cellCount = 0;
    for (int index = 0; index < groups.size(); index++) {
      RowGroup group = groups.get(index);
      cellCount += group.cellCount;
      if (index + 1 == groups.size() || group.compareRows(groups.get(index + 1)) != 0) {
        try (var unused = HeapBudget.SEALED_ROWS.reserveBytes(cellCount * CELL_HEAP_BYTES)) {
          while (rowStart <= index) {
            groups.get(rowStart++).readCells(row);
          }
          row.sort(Cell.ORDER);
          for (Cell cell : row) {
            writer.append(table, cell);
          }
          row.clear();
        } catch (InterruptedIOException e) {
          throw new UncheckedIOException(e);
        }
        cellCount = 0;
      }
    }
  }
}
