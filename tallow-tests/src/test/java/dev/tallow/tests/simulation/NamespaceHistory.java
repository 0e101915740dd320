package dev.tallow.tests.simulation;

import com.google.common.primitives.Ints;
import dev.tallow.core.model.Cell;
import dev.tallow.core.model.CellType;
import dev.tallow.core.model.NamespaceSettings;
import dev.tallow.core.model.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * What clients did to one lifetime of a namespace, in true time. Each write puts a column of its
 * own and overwrites a shared column at a fixed timestamp, so a row shows exactly which writes it
 * has and which of them came last.
 */
final class NamespaceHistory {
  static final String TABLE = "t";
  static final byte[] FAMILY = {'f'};
  static final int ROW_COUNT = 8;
  static final TableSchema SCHEMA =
      new TableSchema(
          TABLE,
          Cell.EMPTY,
          List.of(
              new TableSchema.Family(
                  FAMILY, 1, 0, Integer.MAX_VALUE, TableSchema.KeepDeleted.FALSE, false)));
  private static final String SERIAL = "serial";

  final String name;
  final int serial;
  private final List<List<Change>> rows = new ArrayList<>();
  private int writeCount;

  /** A durable write, or with no cells, the removal of every earlier write. */
  record Change(int id, List<Cell> cells, long startTime, long durableTime) {}

  NamespaceHistory(String name, int serial) {
    this.name = name;
    this.serial = serial;
    IntStream.range(0, ROW_COUNT).forEach(row -> rows.add(new ArrayList<>()));
  }

  NamespaceSettings getSettings() {
    return new NamespaceSettings(Map.of(SERIAL, Integer.toString(serial)), Cell.EMPTY, Cell.EMPTY);
  }

  static int parseSerial(NamespaceSettings settings) {
    return Integer.parseInt(settings.properties().get(SERIAL));
  }

  /** Returns the sorted cells of a new write. */
  List<Cell> createCells(int row, long sequenceId, Random random) {
    byte[] id = Ints.toByteArray(writeCount++);
    byte[] value = new byte[Scenario.VALUE_BYTES];
    random.nextBytes(value);
    System.arraycopy(Ints.toByteArray(serial), 0, value, 0, Integer.BYTES);
    byte[] key = {(byte) row};
    return List.of(
        new Cell(key, FAMILY, Cell.EMPTY, 1, CellType.PUT, id, Cell.EMPTY, 0, sequenceId),
        new Cell(key, FAMILY, id, 1, CellType.PUT, value, Cell.EMPTY, 0, sequenceId));
  }

  static boolean isOwnColumn(Cell cell) {
    return cell.qualifier().length > 0;
  }

  /** Returns the id of the write that a cell belongs to. */
  static int parseWriteId(Cell cell) {
    return Ints.fromByteArray(isOwnColumn(cell) ? cell.qualifier() : cell.value());
  }

  static int parseSerial(Cell ownColumn) {
    return Ints.fromByteArray(ownColumn.value());
  }

  void recordWrite(List<Cell> cells, long startTime, long durableTime) {
    Cell cell = cells.get(0);
    rows.get(cell.row()[0]).add(new Change(parseWriteId(cell), cells, startTime, durableTime));
  }

  void recordTruncation(long time) {
    rows.forEach(row -> row.add(new Change(-1, List.of(), time, time)));
  }

  /** Lists a row's changes in commit order. */
  List<Change> listChanges(int row) {
    return rows.get(row);
  }

  /** Returns the sorted cells of a row after its first {@code changeCount} changes. */
  List<Cell> computeRow(int row, int changeCount) {
    List<Change> changes = rows.get(row);
    List<Cell> cells = new ArrayList<>();
    for (int i = changeCount - 1; i >= 0 && !changes.get(i).cells().isEmpty(); i--) {
      cells.addAll(changes.get(i).cells().subList(cells.isEmpty() ? 0 : 1, 2));
    }

    cells.sort(Cell.ORDER);
    return cells;
  }
}
