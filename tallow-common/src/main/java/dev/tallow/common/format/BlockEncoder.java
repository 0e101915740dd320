package dev.tallow.common.format;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Encodes consecutive cells of one table as separate streams; {@link BlockDecoder} reads them. */
final class BlockEncoder {
  static final int TYPE_MASK = 0x07;
  static final int NEW_ROW = 0x08;
  static final int HAS_TAGS = 0x10;
  static final int NEW_POSITION = 0x20;

  /** The cell's column does not have the id after the previous cell's in the row. */
  static final int COLUMN_JUMP = 0x40;

  /** Up to this zstd level the caller wants speed, and values are not analyzed. */
  private static final int MAX_UNTYPED_LEVEL = 1;

  private final StreamSet.Writer streams = new StreamSet.Writer();
  private final ByteOutput flags = streams.addStream();
  private final ByteOutput rowLengths = streams.addStream();
  private final ByteOutput rowSuffixes = streams.addStream();
  private final ByteOutput columnNames = streams.addStream();
  private final ByteOutput columnJumps = streams.addStream();
  private final ByteOutput tags = streams.addStream();
  private final Map<ColumnKey, Integer> columnIdsByKey = new HashMap<>();
  private final List<ColumnKey> columnKeys = new ArrayList<>();

  private BlockEncoder() {}

  /** Encodes a non-empty list. The first row is not stored: the run's index has it. */
  static byte[] encode(List<Cell> cells, int zstdLevel) {
    return new BlockEncoder().encodeStreams(cells, zstdLevel);
  }

  private byte[] encodeStreams(List<Cell> cells, int zstdLevel) {
    int[] columnIds = new int[cells.size()];
    List<Cell> positionedCells = new ArrayList<>();
    Cell previous = cells.get(0);
    int expectedColumnId = 0;
    for (int index = 0; index < columnIds.length; index++) {
      Cell cell = cells.get(index);
      int cellFlags = cell.type().ordinal();
      if (!Arrays.equals(previous.row(), cell.row())) {
        cellFlags |= NEW_ROW;
        rowLengths.writePrefixCoded(previous.row(), cell.row(), rowSuffixes);
        expectedColumnId = 0;
      }
      if (cell.tags().length > 0) {
        cellFlags |= HAS_TAGS;
        tags.writeUnsigned(cell.tags().length);
        tags.writeBytes(cell.tags());
      }
      if (index == 0 || !Positions.isShared(previous, cell)) {
        cellFlags |= NEW_POSITION;
        positionedCells.add(cell);
      }
      columnIds[index] = findColumnId(cell, expectedColumnId);
      if (columnIds[index] != expectedColumnId) {
        cellFlags |= COLUMN_JUMP;
        columnJumps.writeSigned(columnIds[index] - expectedColumnId);
      }
      flags.writeByte(cellFlags);
      expectedColumnId = columnIds[index] + 1;
      previous = cell;
    }
    Positions.write(positionedCells, streams);
    BlockValues.write(cells, columnIds, columnKeys.size(), zstdLevel > MAX_UNTYPED_LEVEL, streams);
    List<ByteOutput> frames = streams.encodeFrames(zstdLevel);
    ByteOutput block =
        new ByteOutput(frames.stream().mapToInt(ByteOutput::getSize).sum() + Integer.BYTES);
    frames.forEach(frame -> block.writeBytes(frame.getBuffer(), 0, frame.getSize()));
    return Crc.seal(block);
  }

  private int findColumnId(Cell cell, int expectedId) {
    return expectedId < columnKeys.size() && columnKeys.get(expectedId).matchesCell(cell)
        ? expectedId
        : columnIdsByKey.computeIfAbsent(
            new ColumnKey(cell.family(), cell.qualifier(), cell.type()), this::addColumn);
  }

  private int addColumn(ColumnKey key) {
    ColumnKey last =
        columnKeys.isEmpty()
            ? new ColumnKey(Cell.EMPTY, Cell.EMPTY, CellType.PUT)
            : columnKeys.get(columnKeys.size() - 1);
    columnNames.writePrefixCoded(last.family(), key.family());
    columnNames.writePrefixCoded(last.qualifier(), key.qualifier());
    columnKeys.add(key);
    return columnKeys.size() - 1;
  }

  /**
   * Each cell type has a column of its own, because the value of one tombstone or reset would
   * prevent the typed encoding of all puts with its qualifier.
   */
  private record ColumnKey(byte[] family, byte[] qualifier, CellType type)
      implements Comparable<ColumnKey> {
    boolean matchesCell(Cell cell) {
      return type == cell.type()
          && Arrays.equals(qualifier, cell.qualifier())
          && Arrays.equals(family, cell.family());
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof ColumnKey key && compareTo(key) == 0;
    }

    @Override
    public int hashCode() {
      return 31 * (31 * Arrays.hashCode(family) + Arrays.hashCode(qualifier)) + type.ordinal();
    }

    /** Keeps hash map look-ups logarithmic when a tenant's qualifiers collide. */
    @Override
    public int compareTo(ColumnKey other) {
      int order = Arrays.compare(qualifier, other.qualifier);
      order = order != 0 ? order : Arrays.compare(family, other.family);
      return order != 0 ? order : type.compareTo(other.type);
    }
  }
}
