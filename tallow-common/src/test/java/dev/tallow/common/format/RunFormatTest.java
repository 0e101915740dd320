package dev.tallow.common.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.RunFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunFormatTest {
  private static final List<String> TABLES = List.of("a", "ab", "ü");
  private final RunFormat format = new ColumnarRunFormat();

  private static Arbitrary<byte[]> generateKeys() {
    return Arbitraries.of((byte) 0, (byte) 'a', (byte) 0xFF).array(byte[].class).ofMaxSize(3);
  }

  @Provide
  Arbitrary<byte[]> keys() {
    return generateKeys();
  }

  @Provide
  Arbitrary<List<Cell>> cells() {
    Arbitrary<byte[]> bytes = Arbitraries.bytes().array(byte[].class).ofMaxSize(40);
    return Combinators.combine(
            generateKeys(),
            generateKeys(),
            generateKeys(),
            Arbitraries.longs().list().ofSize(3),
            Arbitraries.of(CellType.class),
            bytes,
            generateKeys())
        .as(
            (row, family, qualifier, times, type, value, tags) ->
                new Cell(
                    row,
                    family,
                    qualifier,
                    times.get(0),
                    type,
                    value,
                    tags,
                    times.get(1),
                    times.get(2)))
        .list()
        .ofMaxSize(60)
        .map(cells -> cells.stream().sorted(Cell.ORDER).toList());
  }

  private static RunFormat.Encoded encode(RunFormat.Writer writer, List<Cell> cells) {
    TABLES.forEach(table -> cells.forEach(cell -> writer.append(table, cell)));
    return writer.finish();
  }

  private static List<Cell> readCells(RunFormat.Reader reader, String table, KeyRange range)
      throws IOException {
    List<Cell> cells = new ArrayList<>();
    try (CellCursor cursor = reader.read(table, range)) {
      for (Cell cell = cursor.next(); cell != null; cell = cursor.next()) {
        cells.add(cell);
      }
    }
    return cells;
  }

  private static void readAllTables(RunFormat.Reader reader) throws IOException {
    for (String table : reader.getTables()) {
      readCells(reader, table, KeyRange.ALL);
    }
  }

  @Property(tries = 300)
  void readsExactlyTheCellsOfRange(
      @ForAll("cells") List<Cell> cells,
      @ForAll("keys") byte[] start,
      @ForAll("keys") byte[] end,
      @ForAll boolean smallBlocks)
      throws IOException {
    RunFormat.Encoded run = encode(new RunWriter(3, smallBlocks ? 200 : 1 << 20), cells);
    RunFormat.Reader reader = format.open("run", run.content());
    KeyRange range = new KeyRange(start, end);
    for (String table : TABLES) {
      assertThat(readCells(reader, table, KeyRange.ALL)).isEqualTo(cells);
      assertThat(readCells(reader, table, range))
          .isEqualTo(cells.stream().filter(cell -> range.contains(cell.row())).toList());
    }
    assertThat(readCells(reader, "aa", KeyRange.ALL)).isEmpty();
    assertThat(run.object().rawBytes())
        .isEqualTo(3L * cells.stream().mapToInt(Cell::rawSize).sum());
  }

  @Test
  void openCursorsShareABlockButNotAFailedRead() throws IOException {
    byte[] key = {1};
    Cell cell = new Cell(key, key, key, 1, CellType.PUT, key, Cell.EMPTY, 1, 1);
    byte[] content = encode(format.newWriter(RunFormat.Effort.FAST), List.of(cell)).content();
    AtomicInteger readCount = new AtomicInteger();
    RunReader.Source source =
        (offset, length) -> {
          if (readCount.incrementAndGet() == 1) {
            throw new IOException("transient failure");
          }
          return Arrays.copyOfRange(content, (int) offset, (int) offset + length);
        };
    RunReader reader = new RunReader("run", content.length, content, source, Runnable::run);

    assertThatThrownBy(reader.read("a", KeyRange.ALL)::next).hasMessage("transient failure");
    try (CellCursor first = reader.read("a", KeyRange.ALL)) {
      assertThat(first.next()).isEqualTo(cell);
      assertThat(readCells(reader, "a", KeyRange.ALL)).containsExactly(cell);
    }
    assertThat(readCount).hasValue(2);
  }

  @Property(tries = 300)
  void reportsEveryBitFlipAndTruncation(@ForAll("cells") List<Cell> cells, @ForAll int position) {
    byte[] content = encode(new RunWriter(3, 500), cells).content();
    int bit = Math.floorMod(position, content.length * 8);
    byte[] flipped = content.clone();
    flipped[bit / 8] ^= (byte) (1 << (bit % 8));
    for (byte[] damaged : List.of(flipped, Arrays.copyOf(content, bit / 8))) {
      assertThatThrownBy(() -> readAllTables(format.open("run", damaged)))
          .isInstanceOf(CorruptObjectException.class);
    }
  }

  @Property(tries = 500)
  void malformedBlockWithValidChecksumFailsOnlyAsCorrupt(
      @ForAll("cells") List<Cell> cells, @ForAll int position, @ForAll byte value) {
    net.jqwik.api.Assume.that(!cells.isEmpty());
    byte[] block = BlockEncoder.encode(cells, 1);
    block[Math.floorMod(position, block.length - 4)] = value;
    RunFormat.Block entry =
        new RunFormat.Block(
            "a", cells.get(0).row(), Cell.EMPTY, cells.stream().mapToInt(Cell::rawSize).sum());
    Throwable failure =
        catchThrowable(
            () -> {
              BlockDecoder decoder =
                  new BlockDecoder(new ByteInput("run", block, 0, block.length - 4), entry);
              for (int index = 0; index <= cells.size(); index++) {
                decoder.readCell(Cell.EMPTY);
              }
            });
    assertThat(failure == null || failure instanceof CorruptObjectException)
        .as("%s", failure)
        .isTrue();
  }

  private static Cell createPut(int row, byte[] value) {
    long time = 1_800_000_000_000L;
    byte[] key = ByteBuffer.allocate(4).putInt(row).array();
    return new Cell(
        key, new byte[1], new byte[1], time, CellType.PUT, value, Cell.EMPTY, time + 1, 1000);
  }

  @Test
  void readsLargeStoredRunAndDetectsTruncation(@TempDir Path root) throws IOException {
    Random random = new Random(1);
    List<Cell> cells = new ArrayList<>();
    for (int row = 0; row < 6000; row++) {
      byte[] value = new byte[row == 77 ? 3 << 20 : 100];
      random.nextBytes(value);
      cells.add(createPut(row, value));
    }
    ObjectStore store = new FileObjectStore(root);
    for (RunFormat.Writer writer :
        List.of(format.newWriter(RunFormat.Effort.LINK), new RunWriter(-5, 1))) {
      RunFormat.Encoded run = encode(writer, cells);
      String name = "runs/" + run.object().name();
      store.create(name, run.content());
      assertThat(readCells(format.open(store, "runs", run.object()), "ab", KeyRange.ALL))
          .isEqualTo(cells);
      store.replace(name, Arrays.copyOf(run.content(), 1000));
      assertThatThrownBy(() -> format.open(store, "runs", run.object()))
          .isInstanceOf(CorruptObjectException.class);
    }
  }

  @Test
  void runOfOneCellHasUnder48BytesOfOverhead() {
    RunFormat.Writer writer = format.newWriter(RunFormat.Effort.LINK);
    writer.append("t", createPut(1, new byte[8]));
    ObjectRef object = writer.finish().object();
    assertThat(object.size() - object.rawBytes()).isLessThan(48);
  }

  @Test
  void rejectsCellsOutOfOrder() {
    RunFormat.Writer writer = format.newWriter(RunFormat.Effort.FAST);
    writer.append("b", createPut(2, Cell.EMPTY));
    assertThatThrownBy(() -> writer.append("b", createPut(1, Cell.EMPTY)))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> writer.append("a", createPut(3, Cell.EMPTY)))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
