package dev.tallow.common.resolve;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.ColumnResets;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Superseded;
import dev.tallow.common.model.TableSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SupersededPutsTest {
  private static final byte[] ROW = {'r'};
  private static final byte[] FAMILY = {'f'};
  private static final List<byte[]> QUALIFIERS = List.of(Cell.EMPTY, new byte[] {'q'});
  private static final int SEED_COUNT = Integer.getInteger("superseded.seeds", 30_000);
  private static final long END_TIME = 30_000;

  /** The cells and compactions of one row, a second apart, as the plugin logs them. */
  private static final class History {
    final TableSchema schema;
    final List<Cell> cells = new ArrayList<>();
    final List<Purge> purges = new ArrayList<>();
    long purgedSequenceId;

    History(Random random, int maxLeadSeconds) throws IOException {
      int maxVersions = 1 + random.nextInt(2);
      schema =
          TableSchema.ofFamily(
              new TableSchema.Family(
                  FAMILY,
                  maxVersions,
                  random.nextInt(maxVersions + 1),
                  random.nextInt(4) == 0 ? 15 : Integer.MAX_VALUE,
                  random.nextInt(10) == 0
                      ? TableSchema.KeepDeleted.TRUE
                      : TableSchema.KeepDeleted.FALSE,
                  random.nextInt(10) == 0));
      int deletePercent = 2 + random.nextInt(30);
      for (long time = 1000; time <= END_TIME; time += 1000) {
        long timestamp =
            random.nextBoolean()
                ? time
                : Math.max(0, time + 1000L * random.nextInt(-6, maxLeadSeconds + 1));
        byte[] qualifier = QUALIFIERS.get(Math.min(1, random.nextInt(4)));
        if (random.nextInt(12) == 0) {
          purgedSequenceId = Math.max(purgedSequenceId, time - 1000L * random.nextInt(20));
          purges.add(
              new Purge(
                  time, new Operation.PurgeTombstones("", KeyRange.ALL, FAMILY, purgedSequenceId)));
        } else if (random.nextInt(100) < deletePercent) {
          addTombstone(CellType.values()[random.nextInt(4)], qualifier, timestamp, time);
        } else {
          byte[] tags =
              random.nextInt(10) == 0
                  ? ByteBuffer.allocate(11).putShort((short) 9).put((byte) 8).putLong(3000).array()
                  : Cell.EMPTY;
          cells.add(
              new Cell(
                  ROW,
                  FAMILY,
                  qualifier,
                  timestamp,
                  CellType.PUT,
                  Longs.toByteArray(time),
                  tags,
                  time,
                  time));
        }
      }
      cells.sort(Cell.ORDER);
    }

    private void addTombstone(CellType type, byte[] qualifier, long timestamp, long time)
        throws IOException {
      cells.sort(Cell.ORDER);
      List<Cell> stored =
          readAll(CellResolver.resolve(CellCursor.of(cells), createSchema(100), purges, 0));
      for (byte[] column : QUALIFIERS) {
        List<Cell> versions =
            stored.stream()
                .filter(
                    cell -> cell.type() == CellType.PUT && Arrays.equals(cell.qualifier(), column))
                .toList();
        if ((type == CellType.DELETE_VERSION && Arrays.equals(column, qualifier))
            || (type == CellType.DELETE_FAMILY_VERSION
                && versions.stream().anyMatch(cell -> cell.timestamp() == timestamp))) {
          byte[] survivors =
              ColumnResets.encodeSurvivors(versions.stream().mapToLong(Cell::timestamp).toArray());
          cells.add(
              new Cell(
                  ROW,
                  FAMILY,
                  column,
                  Long.MAX_VALUE,
                  CellType.COLUMN_RESET,
                  survivors,
                  Cell.EMPTY,
                  time,
                  time));
          versions.forEach(cell -> cells.add(cell.withPosition(time, time)));
        }
      }
      cells.add(
          new Cell(
              ROW,
              FAMILY,
              type.isFamilyTombstone() ? Cell.EMPTY : qualifier,
              timestamp,
              type,
              Cell.EMPTY,
              Cell.EMPTY,
              time,
              time));
    }

    List<Cell> resolveCells(CellCursor raw) throws IOException {
      return readAll(CellResolver.resolve(raw, schema, purges, END_TIME));
    }
  }

  private static TableSchema createSchema(int maxVersions) {
    return TableSchema.ofFamily(
        new TableSchema.Family(
            FAMILY, maxVersions, 0, Integer.MAX_VALUE, TableSchema.KeepDeleted.FALSE, false));
  }

  private static List<Cell> readAll(CellCursor cursor) throws IOException {
    List<Cell> cells = new ArrayList<>();
    for (Cell cell = cursor.next(); cell != null; cell = cursor.next()) {
      cells.add(cell);
    }
    return cells;
  }

  private static List<Cell> listSuperseded(
      List<Cell> cells, TableSchema schema, long from, long to) {
    return cells.stream()
        .sorted(Cell.ORDER)
        .filter(cell -> cell.commitTime() > from && cell.commitTime() <= to)
        .filter(new SupersededPuts(schema, from)::isSuperseded)
        .toList();
  }

  /** Removes the superseded puts, and returns whether the division needs a proof. */
  private static boolean divideRange(List<Cell> cells, TableSchema schema, long from, long to) {
    SupersededPuts classifier = new SupersededPuts(schema, from);
    cells.removeIf(
        cell ->
            cell.commitTime() > from && cell.commitTime() <= to && classifier.isSuperseded(cell));
    return classifier.hasExcessVersions();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void provenNetCellsResolveAsTheWholeLog(int maxLeadSeconds) throws IOException {
    int omittedCount = 0;
    int refusalCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      History history = new History(random, maxLeadSeconds);
      long from = 1000L * random.nextInt(10);
      long middle = from + 1000L * random.nextInt(1, 10);
      long to = middle + 1000L * random.nextInt(1, 10);
      List<Cell> net = new ArrayList<>(history.cells);
      boolean needsProof = divideRange(net, history.schema, from, middle);
      needsProof |= divideRange(net, history.schema, middle, to);
      if (random.nextBoolean()) {
        needsProof |= divideRange(net, history.schema, from, to);
      }
      // Some of the backfill has arrived.
      List<Cell> received =
          history.cells.stream()
              .filter(cell -> net.contains(cell) || random.nextInt(8) == 0)
              .toList();
      omittedCount += history.cells.size() - received.size();
      if (needsProof
          && net.stream()
              .anyMatch(
                  cell -> cell.commitTime() <= to && Superseded.canExposeVersion(cell, from))) {
        refusalCount++;
      } else {
        assertThat(history.resolveCells(CellCursor.of(received)))
            .as("seed %d", seed)
            .isEqualTo(history.resolveCells(CellCursor.of(history.cells)));
      }
    }
    assertThat(omittedCount).isGreaterThan(SEED_COUNT);
    if (maxLeadSeconds == 0) {
      assertThat(refusalCount).isZero();
    } else {
      assertThat(refusalCount).isBetween(1, SEED_COUNT / 4);
    }
  }

  private static Cell createCell(CellType type, long timestamp, long commitTime) {
    return new Cell(
        ROW, FAMILY, Cell.EMPTY, timestamp, type, Cell.EMPTY, Cell.EMPTY, commitTime, commitTime);
  }

  @Test
  void onlyVersionsBeyondTheLimitAreSuperseded() {
    List<Cell> puts =
        LongStream.rangeClosed(1, 5)
            .mapToObj(time -> createCell(CellType.PUT, time, time))
            .toList();

    assertThat(listSuperseded(puts, createSchema(3), 0, 5))
        .containsExactly(puts.get(1), puts.get(0));
  }

  @ParameterizedTest
  @EnumSource(names = "DELETE.*", mode = EnumSource.Mode.MATCH_ALL)
  void tombstoneSupersedesOnlyEarlierPuts(CellType type) {
    Cell put = createCell(CellType.PUT, 7, 2);

    assertThat(listSuperseded(List.of(put, createCell(type, 7, 3)), createSchema(1), 0, 5))
        .containsExactly(put);
    assertThat(listSuperseded(List.of(put, createCell(type, 7, 1)), createSchema(1), 0, 5))
        .isEmpty();
  }
}
