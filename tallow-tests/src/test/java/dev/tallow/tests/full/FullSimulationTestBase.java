package dev.tallow.tests.full;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.resolve.CellResolver;
import dev.tallow.common.store.RunFormat;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.full.FullProgress;
import dev.tallow.remote.full.FullProgressReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;

/** A {@link FullSimulation} with one tenant and one table. */
abstract class FullSimulationTestBase {
  static final String TABLE = "t";
  static final long HOUR = 3_600_000;

  @TempDir Path directory;
  FullSimulation simulation;
  TenantCatalog catalog;
  TreeSet<Cell> table;
  private long sequenceId;

  void start(long seed, Map<String, String> settings) throws IOException {
    simulation = new FullSimulation(directory, seed, settings);
    catalog = simulation.addTenant("acme");
    table = simulation.source.getTable("acme", TABLE);
  }

  /** Starts a full and lets only {@code chunkCount} chunks cross. */
  Backup startAndStall(int chunkCount) throws IOException, InterruptedException {
    Backup full = catalog.startFull(Backup.Reason.OPERATOR, false);
    simulation.chunkBudget = chunkCount;
    while (simulation.chunkBudget >= 0) {
      simulation.step();
    }
    simulation.chunkBudget = Integer.MAX_VALUE;
    return full;
  }

  void putRows(TreeSet<Cell> cells, int rowCount, int columnCount, int valueLength) {
    for (int i = 0; i < rowCount; i++) {
      byte[] row = createBytes(12);
      long timestamp = simulation.now - simulation.random.nextLong(HOUR);
      for (int column = 0; column < columnCount; column++) {
        byte[] qualifier = ("c" + column).getBytes(StandardCharsets.UTF_8);
        cells.add(createCell(row, qualifier, timestamp, CellType.PUT, createBytes(valueLength)));
      }
    }
  }

  /** Changes random rows during a gap in the log, and returns the changes' encoded size. */
  long changeRowsInGap(double updated, double purged, boolean writeTimestamps) throws IOException {
    RunFormat.Writer changes =
        simulation
            .repositoryStorage
            .getRunFormat(catalog.getTenant())
            .newWriter(RunFormat.Effort.LINK);
    byte[] row = null;
    double draw = 1;
    for (Cell cell : List.copyOf(table)) {
      long time = simulation.now + 1 + simulation.random.nextLong(HOUR - 1);
      if (!Arrays.equals(row, cell.row())) {
        row = cell.row();
        draw = simulation.random.nextDouble();
        if (draw < purged) {
          changes.append(
              TABLE,
              createCell(row, Cell.EMPTY, time, CellType.DELETE_FAMILY, Cell.EMPTY)
                  .withPosition(0, 0));
        } else if (draw < purged + updated) {
          long timestamp = writeTimestamps ? time : cell.timestamp();
          byte[] value = createBytes(cell.value().length);
          Cell update = createCell(row, cell.qualifier(), timestamp, CellType.PUT, value);
          table.remove(cell);
          table.add(update);
          changes.append(TABLE, CellResolver.clearPosition(update));
        }
      }
      if (draw < purged) {
        table.remove(cell);
      }
    }
    simulation.appendGap(catalog, simulation.now + HOUR);
    return changes.getRawBytes() == 0 ? 0 : changes.finish().object().size();
  }

  Cell createCell(byte[] row, byte[] qualifier, long timestamp, CellType type, byte[] value) {
    return new Cell(
        row,
        SimulatedSource.FAMILY,
        qualifier,
        timestamp,
        type,
        value,
        Cell.EMPTY,
        0,
        ++sequenceId);
  }

  byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    simulation.random.nextBytes(bytes);
    return bytes;
  }

  void assertRestores(Backup full) throws IOException {
    assertThat(full.state()).isEqualTo(Backup.State.COMPLETE);
    List<Cell> restored = simulation.restoreTable(catalog, full, TABLE);
    assertThat(restored).hasSameSizeAs(table);
    assertThat(restored.equals(table.stream().map(CellResolver::clearPosition).toList()))
        .as("the restored cells are the source's")
        .isTrue();
  }

  List<String> listEventTypes() throws IOException {
    return catalog.refresh().events().stream().map(event -> event.type().toString()).toList();
  }

  /** Overwrites the cells whose indexes {@code selection} accepts, in the table and in the log. */
  void updateCells(IntPredicate selection) throws IOException {
    List<Cell> cells = List.copyOf(table);
    List<Cell> updates =
        IntStream.range(0, cells.size())
            .filter(selection)
            .mapToObj(cells::get)
            .map(
                cell ->
                    createCell(
                        cell.row(),
                        cell.qualifier(),
                        simulation.now,
                        CellType.PUT,
                        createBytes(cell.value().length)))
            .toList();
    updates.forEach(table::remove);
    table.addAll(updates);
    simulation.appendCells(catalog, TABLE, updates);
  }

  Map<String, FullProgress> readProgress() throws IOException {
    return new FullProgressReader(
            simulation.repositoryStorage,
            simulation.repository,
            () -> simulation.settings,
            () -> Instant.ofEpochMilli(simulation.now))
        .getProgress();
  }
}
