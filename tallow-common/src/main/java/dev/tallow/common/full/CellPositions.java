package dev.tallow.common.full;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tallow.common.format.ByteInput;
import dev.tallow.common.format.ByteOutput;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.resolve.LayeredHistory;
import dev.tallow.common.resolve.MaskedCells;
import dev.tallow.common.store.CorruptObjectException;
import java.util.ArrayList;
import java.util.List;

/**
 * The sequence ids that a chunk stores: those of its tombstones and {@link MaskedCells}. Later
 * purges refer to them, and equal cells have other ids in a table that was rebuilt.
 */
final class CellPositions {
  private final ByteOutput output = new ByteOutput();
  private int skippedCount;

  /** Must receive every cell of the chunk, in order. */
  void addCell(Cell cell) {
    boolean marked = MaskedCells.isMarked(cell);
    if (marked || (cell.type() != CellType.PUT && cell.sequenceId() > 0)) {
      output.writeUnsigned(2L * skippedCount + (marked ? 1 : 0));
      output.writeSigned(cell.sequenceId());
      skippedCount = 0;
    } else {
      skippedCount++;
    }
  }

  byte[] packPositions() {
    return output.toArray();
  }

  long computeDigest() {
    return Hashing.xxh3_64().hashBytesToLong(packPositions());
  }

  /** Returns {@code cells} with the {@code packed} positions instead of their own. */
  static List<Cell> applyPositions(List<Cell> cells, byte[] packed) throws CorruptObjectException {
    List<Cell> result = new ArrayList<>(cells);
    result.replaceAll(cell -> cell.withPosition(0, LayeredHistory.getLayer(cell)));
    ByteInput input = new ByteInput("cell positions", packed, 0, packed.length);
    for (int index = 0; input.getRemaining() > 0; index++) {
      int header = input.readBounded("cell offset", 2 * (cells.size() - index) - 1);
      index += header / 2;
      Cell cell = result.get(index).withPosition(0, input.readSigned());
      result.set(index, header % 2 == 0 ? cell : MaskedCells.markCell(cell));
    }
    return result;
  }
}
