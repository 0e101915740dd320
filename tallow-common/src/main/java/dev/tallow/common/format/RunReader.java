package dev.tallow.common.format;

import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.Futures;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.RunFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Holds a run's index and fetches blocks on demand. Thread-safe; its cursors are not. */
final class RunReader implements RunFormat.Reader {
  /**
   * A cursor decodes this much at once. A merge of hundreds of runs would otherwise miss the CPU's
   * caches for each stream of each cell.
   */
  private static final int DECODED_BYTES = 8 << 10;

  private final String name;
  private final Source source;
  private final Executor prefetcher;
  private final List<RunFormat.Block> blocks;

  /** The offset of each block, with one more for the end of the last. */
  private final List<Long> offsets = new ArrayList<>(List.of(0L));

  /** The blocks that cursors hold, so that adjacent key ranges share the one at their boundary. */
  private final Map<Integer, Future<byte[]>> blockReads =
      new MapMaker().concurrencyLevel(1).weakValues().makeMap();

  /** Random access to the run's bytes. */
  @FunctionalInterface
  interface Source {
    byte[] read(long offset, int length) throws IOException;
  }

  /**
   * Opens a run of {@code size} bytes that ends with {@code tail}. {@code prefetcher} reads a new
   * cursor's first block, and its next one while it decodes.
   */
  RunReader(String name, long size, byte[] tail, Source source, Executor prefetcher)
      throws IOException {
    this.prefetcher = prefetcher;
    this.name = name;
    this.source = source;
    int footerEnd = tail.length - Integer.BYTES;
    int footerLength = footerEnd < 0 ? -1 : ByteBuffer.wrap(tail).getInt(footerEnd);
    long footerOffset = size - Integer.BYTES - footerLength;
    if (footerLength < 0 || footerLength > ColumnarRunFormat.MAX_INDEX_BYTES || footerOffset < 0) {
      throw new CorruptObjectException(
          name, "footer length " + footerLength + " is invalid for a run of " + size + " bytes");
    }
    byte[] footerBytes =
        footerLength <= footerEnd
            ? Arrays.copyOfRange(tail, footerEnd - footerLength, footerEnd)
            : source.read(footerOffset, footerLength);
    ByteInput footer = Crc.verify(name, "the footer", footerBytes);
    footer.expectHeader(ColumnarRunFormat.buildHeader(ColumnarRunFormat.VERSION), "run");
    blocks = readIndex(StreamCodec.read(footer, ColumnarRunFormat.MAX_INDEX_BYTES), footerOffset);
  }

  private List<RunFormat.Block> readIndex(ByteInput index, long footerOffset)
      throws CorruptObjectException {
    List<RunFormat.Block> entries = new ArrayList<>();
    byte[] table = Cell.EMPTY;
    byte[] lastRow = Cell.EMPTY;
    long offset = 0;
    long keyBytes = 0;
    while (index.getRemaining() > 0 && offset < footerOffset) {
      table = index.readPrefixCoded(table, ColumnarRunFormat.MAX_ROW_LENGTH);
      byte[] firstRow = index.readPrefixCoded(lastRow, ColumnarRunFormat.MAX_ROW_LENGTH);
      lastRow = index.readPrefixCoded(firstRow, ColumnarRunFormat.MAX_ROW_LENGTH);
      int rawBytes = index.readBounded("block raw size", ColumnarRunFormat.MAX_BLOCK_RAW_BYTES);
      offset += index.readBounded("block length", BlockDecoder.getMaxEncodedBytes(rawBytes));
      keyBytes += 64 + table.length + firstRow.length + lastRow.length;
      if (keyBytes > ColumnarRunFormat.MAX_INDEX_BYTES) {
        throw index.newError("the index exceeds " + ColumnarRunFormat.MAX_INDEX_BYTES + " bytes");
      }
      entries.add(
          new RunFormat.Block(
              new String(table, StandardCharsets.UTF_8), firstRow, lastRow, rawBytes));
      offsets.add(offset);
    }
    if (offset != footerOffset || index.getRemaining() > 0) {
      throw index.newError("the index does not match the " + footerOffset + " bytes of blocks");
    }
    return List.copyOf(entries);
  }

  @Override
  public List<RunFormat.Block> getBlocks() {
    return blocks;
  }

  @Override
  public CellCursor read(String table, KeyRange range) {
    return new Cursor(table, range);
  }

  /** Returns the index of the first block that does not end before {@code row} of {@code table}. */
  private int findBlock(String table, byte[] row) {
    int low = 0;
    int high = blocks.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      RunFormat.Block block = blocks.get(middle);
      int order = block.table().compareTo(table);
      if (order < 0 || (order == 0 && Arrays.compareUnsigned(block.lastRow(), row) < 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private synchronized Future<byte[]> fetchBlock(int index) {
    return blockReads.computeIfAbsent(
        index, key -> Futures.submit(() -> readBlock(index), prefetcher));
  }

  private byte[] readBlock(int index) throws IOException {
    long offset = offsets.get(index);
    return source.read(offset, (int) (offsets.get(index + 1) - offset));
  }

  private final class Cursor implements CellCursor {
    private final String table;
    private final KeyRange range;
    private int nextBlockIndex;

    /** Keeps the block in {@code blockReads} while it is decoded. */
    private @Nullable Future<byte[]> currentBlock;

    private @Nullable Future<byte[]> nextBlock;
    private @Nullable BlockDecoder decoder;
    private final Queue<Cell> decodedCells = new ArrayDeque<>();

    /** The part of {@code range} that restricts the current block; mostly none does. */
    private KeyRange blockRange = KeyRange.ALL;

    Cursor(String table, KeyRange range) {
      this.table = table;
      this.range = range;
      this.nextBlockIndex = findBlock(table, range.start());
      prefetchBlock(nextBlockIndex);
    }

    @Override
    public @Nullable Cell next() throws IOException {
      while (true) {
        Cell cell = decodedCells.isEmpty() ? decodeCells() : decodedCells.remove();
        if (cell != null && blockRange.endsAfter(cell.row())) {
          return cell;
        }
        if (cell != null || !isInRange(nextBlockIndex)) {
          close();
          return null;
        }
        decoder = openBlock(nextBlockIndex);
        RunFormat.Block block = blocks.get(nextBlockIndex++);
        blockRange =
            range.contains(block.firstRow()) && range.contains(block.lastRow())
                ? KeyRange.ALL
                : range;
      }
    }

    /** Returns the block's next cell, if it has one, and queues some of those that follow. */
    private @Nullable Cell decodeCells() throws CorruptObjectException {
      for (long rawBytes = 0; decoder != null && rawBytes < DECODED_BYTES; ) {
        Cell cell = decoder.readCell(blockRange.start());
        if (cell == null) {
          break;
        }
        decodedCells.add(cell);
        rawBytes += cell.rawSize();
      }
      return decodedCells.poll();
    }

    private BlockDecoder openBlock(int index) throws IOException {
      Future<byte[]> read = nextBlock == null ? fetchBlock(index) : nextBlock;
      currentBlock = read;
      nextBlock = null;
      try {
        BlockDecoder opened =
            new BlockDecoder(
                Crc.verify(name, "block " + index, IoFutures.getResult(currentBlock)),
                blocks.get(index));
        prefetchBlock(index + 1);
        return opened;
      } catch (IOException | RuntimeException e) {
        blockReads.remove(index, read);
        throw e;
      }
    }

    private void prefetchBlock(int index) {
      if (isInRange(index)) {
        nextBlock = fetchBlock(index);
      }
    }

    private boolean isInRange(int index) {
      return index < blocks.size()
          && blocks.get(index).table().equals(table)
          && range.endsAfter(blocks.get(index).firstRow());
    }

    @Override
    public void close() {
      decoder = null;
      decodedCells.clear();
      currentBlock = null;
      nextBlock = null;
      nextBlockIndex = blocks.size();
    }
  }
}
