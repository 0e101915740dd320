package dev.tallow.common.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.ColumnResets;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.RunFormat;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TypedValuesTest {
  private static final List<String> FRAGMENTS =
      List.of(
          "\"id\":",
          "\"name\":",
          "\":",
          "\"",
          ":",
          "{",
          "}",
          ",",
          "\"\":",
          "\"a\\\"b\":",
          "é",
          "12345",
          "x".repeat(60));
  private static final double[] SPECIAL_DOUBLES = {
    -0.0,
    Double.NaN,
    Double.POSITIVE_INFINITY,
    Double.MIN_VALUE,
    1e300,
    0.1 + 0.2,
    9.007199254740993e15
  };

  /** The block that release 0.1.0 writes for {@link #createEvents}. */
  private static final String VERSION_1_EVENTS =
      "4YABzQIAEEUKAPQS6QckDADrBwECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8gISIjJCUmJygpKiss"
          + "LS4vMDEyMzQ1Njc4OTo7PD0+P0BBQkNERUZHSElKS0xNTk9QUVJTVFVWV1hZWltcXV5fYGFiY2RlZmdoaWpr"
          + "bG1ub3BxcnN0dXZ3eHl6e3x9fn+AgYKDhIWGh4iJiouMjY6PkJGSk5SVlpeYmZqbnJ2en6ChoqOkpaanqKmq"
          + "q6ytrq+wsbKztLW2t7i5uru8vb6/wMHCw8TFxsfIycrLzM3Oz9DR0tPU1dbX2Nna29zd3t/g4eLj5OXm5+jp"
          + "6uvs7e7v8PHy8/T19vf4+fr7/P3+/wEAAgMHAAEAAAEAAQECAAIBFAAHImtpbmQiOgkic3RhdHVzIjoAAAAA"
          + "BwC4kZS7utbLgGJ9oAQCPsGi5vgKEAHxfBkACKUAADADAQICAwEDAM0HiArkA5XkpzoswbsBDwAQVQAAGAEC"
          + "AAEAstN3Q4F9DgAITQAAEHsAAQDL9zsswZ0LJAAo/QAAuCJwYWdlIHZpZXcgb2YgYSB1c2VyIiwAAQB9M91n"
          + "E8G7ARUAEIUAAEgwfQAxfQAyfQABAKyjX44IzYtW";

  private static List<Cell> generateCells(Random random) {
    int oddOneIn = random.nextBoolean() ? 500 : Integer.MAX_VALUE;
    List<Cell> cells = new ArrayList<>();
    for (int row = 0; row < 600; row++) {
      boolean odd = random.nextInt(oddOneIn) == 0;
      String text =
          IntStream.range(0, random.nextInt(20))
              .mapToObj(index -> FRAGMENTS.get(random.nextInt(FRAGMENTS.size())))
              .collect(Collectors.joining("", "{", odd ? "\0" : ""));
      double measurement =
          odd
              ? SPECIAL_DOUBLES[random.nextInt(SPECIAL_DOUBLES.length)]
              : random.nextInt(-5000, 5000) / 100.0;
      List<byte[]> values =
          List.of(
              row % 97 == 0 ? Cell.EMPTY : text.getBytes(StandardCharsets.UTF_8),
              Longs.toByteArray(Double.doubleToRawLongBits(measurement)),
              Longs.toByteArray(odd ? Long.MIN_VALUE : Long.MAX_VALUE - row),
              HexFormat.of().toHexDigits(random.nextLong()).getBytes(StandardCharsets.UTF_8),
              "{\"hash\":\"%016x\",\"run\":%s,\"kind\":%d}"
                  .formatted(
                      random.nextLong(),
                      "a".repeat(random.nextInt(2, 5)),
                      random.nextInt(odd ? 1000 : 3))
                  .getBytes(StandardCharsets.UTF_8));
      for (int column = 0; column < values.size(); column++) {
        cells.add(
            new Cell(
                Ints.toByteArray(row),
                new byte[1],
                new byte[] {(byte) column},
                row,
                CellType.PUT,
                values.get(column),
                Cell.EMPTY,
                random.nextInt(3),
                random.nextInt(3)));
      }
    }
    return cells;
  }

  private static List<Cell> decode(byte[] block, List<Cell> cells) throws CorruptObjectException {
    RunFormat.Block entry =
        new RunFormat.Block(
            "t", cells.get(0).row(), Cell.EMPTY, cells.stream().mapToInt(Cell::rawSize).sum());
    BlockDecoder decoder =
        new BlockDecoder(new ByteInput("run", block, 0, block.length - Integer.BYTES), entry);
    List<Cell> decoded = new ArrayList<>();
    for (Cell cell = decoder.readCell(Cell.EMPTY);
        cell != null;
        cell = decoder.readCell(Cell.EMPTY)) {
      decoded.add(cell);
    }
    return decoded;
  }

  @Property(tries = 200)
  void textAndNumbersDecodeToTheSameBytes(@ForAll long seed) throws IOException {
    List<Cell> cells = generateCells(new Random(seed));
    assertThat(decode(BlockEncoder.encode(cells, 6), cells)).isEqualTo(cells);
  }

  @Property(tries = 500)
  void malformedTypedBlockFailsOnlyAsCorrupt(@ForAll long seed) {
    Random random = new Random(seed);
    List<Cell> cells = generateCells(random);
    byte[] block = BlockEncoder.encode(cells, 6);
    block[random.nextInt(block.length - Integer.BYTES)] = (byte) random.nextInt();

    assertThat(catchThrowable(() -> decode(block, cells)))
        .satisfiesAnyOf(
            failure -> assertThat(failure).isNull(),
            failure -> assertThat(failure).isInstanceOf(CorruptObjectException.class));
  }

  private static List<List<Cell>> createTypedColumns() {
    Random random = new Random(1);
    List<Cell> events = new ArrayList<>();
    List<Cell> measurements = new ArrayList<>();
    int level = 10_000;
    for (int row = 0; row < 5000; row++) {
      level += random.nextInt(-5, 6);
      String json =
          "{\"id\":\"%x\",\"status\":%d,\"duration\":%d}"
              .formatted(random.nextLong(), random.nextInt(3) * 100, random.nextInt(1000));
      events.add(createPut(row, json.getBytes(StandardCharsets.UTF_8)));
      measurements.add(createPut(row, Longs.toByteArray(Double.doubleToLongBits(level / 100.0))));
    }

    return List.of(events, measurements);
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETE_VERSION", "DELETE_COLUMN", "COLUMN_RESET"})
  void cellsOfOtherTypesKeepTheTypedEncodingOfPuts(CellType type) throws IOException {
    byte[] value =
        type == CellType.COLUMN_RESET ? ColumnResets.encodeSurvivors(new long[] {1}) : Cell.EMPTY;
    for (List<Cell> puts : createTypedColumns()) {
      List<Cell> cells = new ArrayList<>(puts);
      cells.add(
          new Cell(
              Ints.toByteArray(puts.size()),
              new byte[1],
              new byte[1],
              1,
              type,
              value,
              Cell.EMPTY,
              0,
              0));

      byte[] block = BlockEncoder.encode(cells, 6);

      assertThat(block.length).isLessThan(BlockEncoder.encode(puts, 6).length + 100);
      assertThat(decode(block, cells)).isEqualTo(cells);
    }
  }

  @Test
  void typedEncodingsAreSmallerThanPlainValues() {
    for (List<Cell> cells : createTypedColumns()) {
      List<Cell> untypable = new ArrayList<>(cells);
      untypable.add(createPut(cells.size(), new byte[1]));
      assertThat(BlockEncoder.encode(cells, 6).length)
          .isLessThan(BlockEncoder.encode(untypable, 6).length - 1000);
    }
  }

  private static List<Cell> createEvents() {
    return IntStream.range(0, 1000)
        .mapToObj(
            row ->
                createPut(
                    row,
                    "{\"kind\":\"page view of a user\",\"status\":%d}"
                        .formatted(row % 3)
                        .getBytes(StandardCharsets.UTF_8)))
        .toList();
  }

  @Test
  void readsFieldsOfFormatVersion1() throws IOException {
    assertThat(decode(Base64.getDecoder().decode(VERSION_1_EVENTS), createEvents()))
        .isEqualTo(createEvents());
  }

  private static Cell createPut(int row, byte[] value) {
    return new Cell(
        Ints.toByteArray(row), new byte[1], new byte[1], 1, CellType.PUT, value, Cell.EMPTY, 0, 0);
  }
}
