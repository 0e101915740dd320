package dev.tallow.common.format;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.RunFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decompresses one block, then builds its cells one at a time. */
final class BlockDecoder {
  private static final CellType[] TYPES = CellType.values();

  /** {@link Cell#rawSize()} of a cell whose arrays are all empty. */
  private static final int MIN_CELL_BYTES = 20;

  private final ByteInput block;
  private final ByteInput flags;
  private final ByteInput rowLengths;
  private final ByteInput rowSuffixes;
  private final ByteInput tags;
  private final List<Column> columns = new ArrayList<>();
  private final int[] columnIds;
  private final Positions.Reader positions;
  private final BlockValues.Source[] values;
  private int cellIndex;
  private byte[] row;

  private record Column(byte[] family, byte[] qualifier) {}

  /**
   * Decodes {@code block}, whose checksum is verified, within the size that {@code entry} declares.
   */
  BlockDecoder(ByteInput block, RunFormat.Block entry) throws CorruptObjectException {
    this.block = block;
    int rawBytes = (int) entry.rawBytes();
    StreamSet.Reader streams = new StreamSet.Reader(block, getMaxEncodedBytes(rawBytes));
    row = entry.firstRow();
    flags = streams.readStream();
    if (flags.getRemaining() > rawBytes / MIN_CELL_BYTES) {
      throw block.newError(
          "a block of " + rawBytes + " raw bytes has " + flags.getRemaining() + " cells");
    }
    columnIds = new int[flags.getRemaining()];
    rowLengths = streams.readStream();
    rowSuffixes = streams.readStream();
    readColumnNames(streams.readStream(), rawBytes);
    int[] cellCounts = readColumnIds(streams.readStream());
    tags = streams.readStream();
    positions = new Positions.Reader(block, streams, columnIds.length);
    values = BlockValues.read(streams, cellCounts, rawBytes);
  }

  /**
   * A cell's integers take under 80 bytes, and it has at least {@link #MIN_CELL_BYTES} raw bytes.
   */
  static int getMaxEncodedBytes(int rawBytes) {
    return 4 * rawBytes + 256;
  }

  private void readColumnNames(ByteInput names, int rawBytes) throws CorruptObjectException {
    byte[] family = Cell.EMPTY;
    byte[] qualifier = Cell.EMPTY;
    int remainingBytes = rawBytes;
    while (names.getRemaining() > 0) {
      if (columns.size() == columnIds.length) {
        throw block.newError("a block has more columns than its " + columnIds.length + " cells");
      }
      family = names.readPrefixCoded(family, remainingBytes);
      qualifier = names.readPrefixCoded(qualifier, remainingBytes - family.length);
      remainingBytes -= family.length + qualifier.length;
      columns.add(new Column(family, qualifier));
    }
  }

  /** Returns the number of cells in each column. */
  private int[] readColumnIds(ByteInput jumps) throws CorruptObjectException {
    int[] cellCounts = new int[columns.size()];
    ByteInput allFlags = flags.duplicate();
    long id = -1;
    for (int index = 0; index < columnIds.length; index++) {
      int cellFlags = allFlags.readByte();
      id = (cellFlags & BlockEncoder.NEW_ROW) != 0 ? 0 : id + 1;
      id += (cellFlags & BlockEncoder.COLUMN_JUMP) != 0 ? jumps.readSigned() : 0;
      if (id < 0 || id >= columns.size()) {
        throw block.newError("column id " + id + " is not below " + columns.size());
      }
      columnIds[index] = (int) id;
      cellCounts[(int) id]++;
    }
    return cellCounts;
  }

  /** Returns the next cell whose row is at least {@code startRow}, or null at the block's end. */
  @Nullable Cell readCell(byte[] startRow) throws CorruptObjectException {
    while (cellIndex < columnIds.length) {
      int cellFlags = flags.readByte();
      int type = cellFlags & BlockEncoder.TYPE_MASK;
      if (type >= TYPES.length) {
        throw block.newError("cell type " + type + " is unknown");
      }
      if ((cellFlags & BlockEncoder.NEW_ROW) != 0) {
        row = rowLengths.readPrefixCoded(row, ColumnarRunFormat.MAX_ROW_LENGTH, rowSuffixes);
      }
      if ((cellFlags & BlockEncoder.NEW_POSITION) != 0) {
        positions.advance();
      }
      byte[] cellTags =
          (cellFlags & BlockEncoder.HAS_TAGS) == 0
              ? Cell.EMPTY
              : tags.readBytes(tags.readBounded("tags length", Integer.MAX_VALUE));
      int columnId = columnIds[cellIndex++];
      byte[] value = values[columnId].read();
      if (startRow.length == 0 || Arrays.compareUnsigned(row, startRow) >= 0) {
        Column column = columns.get(columnId);
        return new Cell(
            row,
            column.family(),
            column.qualifier(),
            positions.getTimestamp(),
            TYPES[type],
            value,
            cellTags,
            positions.getCommitTime(),
            positions.getSequenceId());
      }
    }
    return null;
  }
}
