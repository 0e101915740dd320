package dev.tallow.tests.full;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.remote.catalog.Backup;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Fulls whose snapshot is deleted before all of its rows are stored. */
class SnapshotRenewalTest extends FullSimulationTestBase {
  private static final int ROW_COUNT = 10_000;

  @BeforeEach
  void createTable() throws IOException {
    start(1, Map.of("full.chunk-size", "16KB", "full.pinned-cap", "50KB"));
    putRows(table, ROW_COUNT, 1, 100);
  }

  @Test
  void sentRowsAreNeitherReadNorSentAgain() throws Exception {
    for (int round = 0; round < 3; round++) {
      startAndStall(20);
      updateCells(index -> index % 10 == 0);
      simulation.source.rangeCount++;
    }

    Backup full = simulation.runFull(catalog);

    assertRestores(full);
    assertThat(simulation.source.snapshotCount).isEqualTo(4);
    assertThat(simulation.source.readCellCount).isLessThan(ROW_COUNT * 11 / 10);
    assertThat(simulation.comparingServers).isEmpty();
    assertRestores(simulation.runFull(catalog));
    assertThat(listEventTypes()).doesNotContain("chain_mismatch");
  }

  @Test
  void logBetweenTheSnapshotsAppliesOnlyToTheSentRows() throws Exception {
    Cell sentTombstone = createTombstone(new byte[] {0});
    Cell unsentTombstone = createTombstone(new byte[] {-1});
    table.addAll(List.of(sentTombstone, unsentTombstone));
    startAndStall(20);
    // The second snapshot contradicts this log, so a restore shows whether the log was applied.
    simulation.appendCells(
        catalog,
        TABLE,
        List.of(createCell(new byte[] {-2}, Cell.EMPTY, 1, CellType.PUT, Cell.EMPTY)));
    simulation.appendOperation(
        catalog,
        new Operation.PurgeTombstones(TABLE, KeyRange.ALL, SimulatedSource.FAMILY, Long.MAX_VALUE));
    table.remove(sentTombstone);
    simulation.source.snapshots.clear();

    assertRestores(simulation.runFull(catalog));
  }

  @Test
  void onlyFilesOfSentRowsAreReleasedBelowTheCap() throws Exception {
    startAndStall(20);
    updateCells(index -> index >= ROW_COUNT - 100);
    startAndStall(5);
    assertThat(simulation.source.snapshots).containsOnlyKeys("snapshot-0");

    updateCells(index -> index < 100);
    startAndStall(5);

    assertThat(simulation.source.snapshots).containsOnlyKeys("snapshot-1");
    assertRestores(simulation.runFull(catalog));
  }

  @Test
  void truncationBetweenTheSnapshotsDiscardsTheSentRows() throws Exception {
    startAndStall(20);
    table.clear();
    simulation.appendOperation(catalog, new Operation.TruncateTable(TABLE));
    putRows(table, 100, 1, 100);
    simulation.source.snapshots.clear();

    assertRestores(simulation.runFull(catalog));
  }

  private Cell createTombstone(byte[] row) {
    return createCell(row, Cell.EMPTY, 1, CellType.DELETE_FAMILY, Cell.EMPTY);
  }

  @Test
  void unreadableSnapshotDoesNotExemptTheOthersFromThePinnedCap() throws Exception {
    start(1, Map.of("full.pinned-cap", "1MB"));
    for (String name : List.of("damaged", "large")) {
      simulation.source.snapshots.put(name, new SimulatedSource.Snapshot("acme", TABLE, List.of()));
    }
    simulation.source.unreadableSnapshots.add("damaged");
    simulation.source.extraPinnedBytes = 2_000_000;

    assertThatThrownBy(simulation::enforcePinnedCap)
        .isInstanceOf(FullSimulation.InjectedFailure.class);
    assertThat(simulation.source.snapshots).containsOnlyKeys("damaged");
  }
}
