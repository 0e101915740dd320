package dev.tallow.common.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.format.ColumnarRunFormat;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.objectstore.FileObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentMergerTest {
  private static final int PART_COUNT = 20;
  private static final int MAX_OPEN_BLOCK_COUNT = 4;

  @ParameterizedTest
  @CsvSource({"16384, 100", "8388608, 1"})
  void overlappingPartsOfOneSegmentAreMergedWithinTheMemoryLimit(
      int valueBytes, int cellCount, @TempDir Path directory) throws IOException {
    CountingFormat format = new CountingFormat();
    ObjectStore store = new FileObjectStore(directory);
    List<ObjectRef> parts = new ArrayList<>();
    byte[] key = {'k'};
    for (int time = 1; time <= PART_COUNT; time++) {
      RunFormat.Writer writer = format.newWriter(RunFormat.Effort.LINK);
      for (int index = 0; index < cellCount; index++) {
        byte[] row = {(byte) index};
        writer.append(
            "t",
            new Cell(
                row, key, key, time, CellType.PUT, new byte[valueBytes], Cell.EMPTY, time, time));
      }
      RunFormat.Encoded part = writer.finish();
      store.create("parts/" + part.object().name(), part.content());
      parts.add(part.object());
    }

    long maxOpenBytes = MAX_OPEN_BLOCK_COUNT * parts.get(0).rawBytes();
    List<Cell> cells = new ArrayList<>();
    new SegmentMerger(store, "parts", format, maxOpenBytes)
        .readCells(
            List.of(new Segment(0, PART_COUNT, parts, List.of(), null)),
            (table, cell) -> cells.add(cell));

    assertThat(cells).hasSize(PART_COUNT * cellCount).isSortedAccordingTo(Cell.ORDER);
    assertThat(format.peakBytes).isLessThanOrEqualTo(maxOpenBytes);
  }

  /** Sums the blocks of the open cursors, each of which holds one. */
  private static final class CountingFormat implements RunFormat {
    private final RunFormat format = new ColumnarRunFormat();
    private final Map<CellCursor, Long> openBytes = new HashMap<>();
    private long peakBytes;

    @Override
    public Writer newWriter(Effort effort) {
      return format.newWriter(effort);
    }

    @Override
    public Reader open(String name, byte[] content) throws IOException {
      return format.open(name, content);
    }

    @Override
    public Reader open(ObjectStore store, String directory, ObjectRef object, long runOffset)
        throws IOException {
      Reader reader = format.open(store, directory, object, runOffset);
      return new Reader() {
        @Override
        public List<Block> getBlocks() {
          return reader.getBlocks();
        }

        @Override
        public CellCursor read(String table, KeyRange range) throws IOException {
          return trackCursor(reader.read(table, range), getBlocks().get(0).rawBytes());
        }
      };
    }

    private CellCursor trackCursor(CellCursor cursor, long blockBytes) {
      openBytes.put(cursor, blockBytes);
      peakBytes = Math.max(peakBytes, openBytes.values().stream().reduce(0L, Long::sum));
      return new CellCursor() {
        @Override
        public Cell next() throws IOException {
          return cursor.next();
        }

        @Override
        public void close() throws IOException {
          openBytes.remove(cursor);
          cursor.close();
        }
      };
    }
  }
}
