package dev.tallow.storage.format;

import dev.tallow.core.model.Cell;
import dev.tallow.core.model.CellType;
import dev.tallow.core.store.CorruptObjectException;
import dev.tallow.core.store.RunFormat;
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
  private final boolean relativeCommitTimes;
  private final ByteInput flags;
  private final ByteInput rows;
  private final ByteInput timestamps;
  private final ByteInput commitTimes;
  private final ByteInput sequenceIds;
  private final ByteInput tags;
  private final ByteInput values;
  private final List<Column> columns = new ArrayList<>();
  private final int[] columnIds;

  /** Offsets into {@link #values}, grouped by column, with one more for the end. */
  private final int[] valueOffsets;

  private int remainingStreamBytes;
  private int cellIndex;
  private byte[] row;
  private long timestamp;
  private long storedCommitTime;
  private long sequenceId;

  private static final class Column {
    final byte[] family;
    final byte[] qualifier;
    int cellCount;
    int nextValueIndex;

    Column(byte[] family, byte[] qualifier) {
      this.family = family;
      this.qualifier = qualifier;
    }
  }

  /**
   * Decodes {@code block}, whose checksum is verified, within the size that {@code entry} declares.
   */
  BlockDecoder(ByteInput block, RunFormat.Block entry) throws CorruptObjectException {
    this.block = block;
    int rawBytes = (int) entry.rawBytes();
    // A cell's integers take at most 60 bytes, and it has at least MIN_CELL_BYTES raw bytes.
    remainingStreamBytes = 3 * rawBytes;
    row = entry.firstRow();
    relativeCommitTimes = block.readBounded("block flags", BlockEncoder.RELATIVE_COMMIT_TIMES) != 0;
    flags = StreamCodec.read(block, rawBytes / MIN_CELL_BYTES);
    columnIds = new int[flags.getRemaining()];
    valueOffsets = new int[columnIds.length + 1];
    rows = readStream();
    readColumnNames(readStream(), rawBytes);
    readColumnIds(readStream());
    timestamps = readStream();
    commitTimes = readStream();
    sequenceIds = readStream();
    tags = readStream();
    ByteInput valueLengths = readStream();
    values = readStream();
    for (int index = 0; index < columnIds.length; index++) {
      valueOffsets[index] = values.skip(valueLengths.readBounded("value length", rawBytes));
    }
    valueOffsets[columnIds.length] = values.getPosition();
  }

  private ByteInput readStream() throws CorruptObjectException {
    ByteInput stream = StreamCodec.read(block, remainingStreamBytes);
    remainingStreamBytes -= stream.getRemaining();
    return stream;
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

  private void readColumnIds(ByteInput deltas) throws CorruptObjectException {
    long id = -1;
    for (int index = 0; index < columnIds.length; index++) {
      boolean newRow = (flags.getBuffer()[flags.getPosition() + index] & BlockEncoder.NEW_ROW) != 0;
      id = (newRow ? -1 : id) + deltas.readSigned();
      if (id < 0 || id >= columns.size()) {
        throw block.newError("column id " + id + " is not below " + columns.size());
      }
      columnIds[index] = (int) id;
      columns.get((int) id).cellCount++;
    }
    int valueIndex = 0;
    for (Column column : columns) {
      column.nextValueIndex = valueIndex;
      valueIndex += column.cellCount;
    }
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
        row = rows.readPrefixCoded(row, ColumnarRunFormat.MAX_ROW_LENGTH);
      }
      byte[] cellTags =
          (cellFlags & BlockEncoder.HAS_TAGS) == 0
              ? Cell.EMPTY
              : tags.readBytes(tags.readBounded("tags length", Integer.MAX_VALUE));
      timestamp += timestamps.readSigned();
      storedCommitTime += commitTimes.readSigned();
      sequenceId += sequenceIds.readSigned();
      Column column = columns.get(columnIds[cellIndex++]);
      int valueIndex = column.nextValueIndex++;
      if (startRow.length == 0 || Arrays.compareUnsigned(row, startRow) >= 0) {
        return new Cell(
            row,
            column.family,
            column.qualifier,
            timestamp,
            TYPES[type],
            Arrays.copyOfRange(
                values.getBuffer(), valueOffsets[valueIndex], valueOffsets[valueIndex + 1]),
            cellTags,
            storedCommitTime + (relativeCommitTimes ? timestamp : 0),
            sequenceId);
      }
    }
    return null;
  }
}
