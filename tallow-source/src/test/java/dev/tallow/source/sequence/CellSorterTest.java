package dev.tallow.source.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.store.RunFormat;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CellSorterTest {
  /** Rows are prefixes of each other, end in zero bytes, and outgrow the cached prefix. */
  @Test
  void cellsLeaveInTheOrderOfARunAlsoFromRecycledBuffers() {
    Random random = new Random(1);
    for (int round = 0; round < 3; round++) {
      CellSorter sorter = new CellSorter();
      Map<String, List<Cell>> expected = new TreeMap<>();
      for (int sequenceId = 0; sequenceId < 3000; sequenceId++) {
        String table = "table" + random.nextInt(3);
        sorter.setTable(table);
        long commitTime = random.nextInt(5);
        byte[] row = Cell.EMPTY;
        for (int timestamp = random.nextInt(6); timestamp >= 0; timestamp--) {
          row = random.nextBoolean() ? row : createKey(random, 24);
          byte[] value = new byte[random.nextInt(1000) == 0 ? 400_000 : random.nextInt(300)];
          random.nextBytes(value);
          CellType type = CellType.values()[random.nextInt(CellType.values().length)];
          Cell cell =
              new Cell(
                  row,
                  createKey(random, 2),
                  createKey(random, 2),
                  timestamp,
                  type,
                  value,
                  createKey(random, 2),
                  commitTime,
                  sequenceId);
          sorter.add(cell);
          expected.computeIfAbsent(table, name -> new ArrayList<>()).add(cell);
        }
      }
      expected.values().forEach(cells -> cells.sort(Cell.ORDER));

      RecordingWriter writer = new RecordingWriter(new LinkedHashMap<>());
      sorter.drainTo(writer);

      assertThat(writer.cellsByTable()).containsExactlyEntriesOf(expected);
    }
  }

  private static byte[] createKey(Random random, int maxLength) {
    byte[] key = new byte[random.nextInt(maxLength + 1)];
    for (int index = 0; index < key.length; index++) {
      key[index] = (byte) (random.nextInt(8) == 0 ? -1 : 0);
    }
    return key;
  }

  private record RecordingWriter(Map<String, List<Cell>> cellsByTable) implements RunFormat.Writer {
    @Override
    public void append(String table, Cell cell) {
      cellsByTable.computeIfAbsent(table, name -> new ArrayList<>()).add(cell);
    }

    @Override
    public long getRawBytes() {
      throw new UnsupportedOperationException("the sorter only appends");
    }

    @Override
    public RunFormat.Encoded finish() {
      throw new UnsupportedOperationException("the sorter only appends");
    }
  }
}
