package dev.tallow.storage.format;

import dev.tallow.core.model.Cell;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Encodes consecutive cells of one table as separate streams; {@link BlockDecoder} reads them. */
final class BlockEncoder {
  static final int TYPE_MASK = 0x07;
  static final int NEW_ROW = 0x08;
  static final int HAS_TAGS = 0x10;

  /** Block flag: commit times are stored relative to the cell's timestamp. */
  static final int RELATIVE_COMMIT_TIMES = 1;

  private static final long MAX_RELATIVE_COMMIT_TIME_MS = 60_000;

  private final List<Cell> cells;
  private final ByteOutput flags = new ByteOutput();
  private final ByteOutput rows = new ByteOutput();
  private final ByteOutput columnNames = new ByteOutput();
  private final ByteOutput columnIds = new ByteOutput();
  private final ByteOutput timestamps = new ByteOutput();
  private final ByteOutput commitTimes = new ByteOutput();
  private final ByteOutput sequenceIds = new ByteOutput();
  private final ByteOutput tags = new ByteOutput();
  private final Map<ColumnKey, Column> columns = new LinkedHashMap<>();
  private ColumnKey lastColumnKey = new ColumnKey(Cell.EMPTY, Cell.EMPTY);
  private int valueBytes;

  private BlockEncoder(List<Cell> cells) {
    this.cells = cells;
  }

  /** Encodes a non-empty list. The first row is not stored: the run's index has it. */
  static byte[] encode(List<Cell> cells, int zstdLevel) {
    return new BlockEncoder(cells).encodeStreams(zstdLevel);
  }

  private byte[] encodeStreams(int zstdLevel) {
    Cell first = cells.get(0);
    boolean relative =
        Math.abs(first.commitTime() - first.timestamp()) < MAX_RELATIVE_COMMIT_TIME_MS;
    splitKeys();
    splitTimes(relative);
    ByteOutput valueLengths = new ByteOutput();
    ByteOutput values = new ByteOutput(valueBytes);
    for (Column column : columns.values()) {
      for (byte[] value : column.values()) {
        valueLengths.writeUnsigned(value.length);
        values.writeBytes(value);
      }
    }
    ByteOutput block = new ByteOutput();
    block.writeByte(relative ? RELATIVE_COMMIT_TIMES : 0);
    for (ByteOutput stream :
        List.of(
            flags,
            rows,
            columnNames,
            columnIds,
            timestamps,
            commitTimes,
            sequenceIds,
            tags,
            valueLengths,
            values)) {
      StreamCodec.write(block, stream.toArray(), zstdLevel);
    }
    return Crc.seal(block);
  }

  private void splitKeys() {
    byte[] row = cells.get(0).row();
    int previousColumnId = -1;
    for (Cell cell : cells) {
      int cellFlags = cell.type().ordinal();
      if (!Arrays.equals(row, cell.row())) {
        cellFlags |= NEW_ROW;
        rows.writePrefixCoded(row, cell.row());
        row = cell.row();
        previousColumnId = -1;
      }
      if (cell.tags().length > 0) {
        cellFlags |= HAS_TAGS;
        tags.writeUnsigned(cell.tags().length);
        tags.writeBytes(cell.tags());
      }
      flags.writeByte(cellFlags);
      Column column =
          columns.computeIfAbsent(new ColumnKey(cell.family(), cell.qualifier()), this::addColumn);
      columnIds.writeSigned(column.id() - previousColumnId);
      previousColumnId = column.id();
      column.values().add(cell.value());
      valueBytes += cell.value().length;
    }
  }

  private Column addColumn(ColumnKey key) {
    columnNames.writePrefixCoded(lastColumnKey.family(), key.family());
    columnNames.writePrefixCoded(lastColumnKey.qualifier(), key.qualifier());
    lastColumnKey = key;
    return new Column(columns.size(), new ArrayList<>());
  }

  private void splitTimes(boolean relative) {
    long timestamp = 0;
    long commitTime = 0;
    long sequenceId = 0;
    for (Cell cell : cells) {
      long storedCommitTime = cell.commitTime() - (relative ? cell.timestamp() : 0);
      timestamps.writeSigned(cell.timestamp() - timestamp);
      commitTimes.writeSigned(storedCommitTime - commitTime);
      sequenceIds.writeSigned(cell.sequenceId() - sequenceId);
      timestamp = cell.timestamp();
      commitTime = storedCommitTime;
      sequenceId = cell.sequenceId();
    }
  }

  private record Column(int id, List<byte[]> values) {}

  private record ColumnKey(byte[] family, byte[] qualifier) implements Comparable<ColumnKey> {
    @Override
    public boolean equals(Object other) {
      return other instanceof ColumnKey key && compareTo(key) == 0;
    }

    @Override
    public int hashCode() {
      return 31 * Arrays.hashCode(family) + Arrays.hashCode(qualifier);
    }

    /** Keeps hash map look-ups logarithmic when a tenant's qualifiers collide. */
    @Override
    public int compareTo(ColumnKey other) {
      int order = Arrays.compare(qualifier, other.qualifier);
      return order != 0 ? order : Arrays.compare(family, other.family);
    }
  }
}
