package dev.tallow.tests.full;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.remote.catalog.Backup;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Differential fulls of a table that has its former cells with other sequence ids. */
class RebuiltTableTest extends FullSimulationTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void fullStoresTheSequenceIdsOfTheSnapshotsTombstones(boolean hasGap)
      throws IOException, InterruptedException {
    start(1, Map.of());
    putRows(table, 1000, 1, 1000);
    for (int index = 0; index < 100; index++) {
      table.add(
          createCell(
              createBytes(12), Cell.EMPTY, simulation.now, CellType.DELETE_FAMILY, Cell.EMPTY));
    }
    Backup first = simulation.runFull(catalog);
    List<Cell> rebuilt = table.stream().map(cell -> cell.withPosition(0, 3)).toList();
    table.clear();
    table.addAll(rebuilt);
    if (hasGap) {
      simulation.appendGap(catalog, simulation.now + HOUR);
    }

    Backup second = simulation.runFull(catalog);

    assertRestores(second);
    assertThat(second.linkBytes()).isLessThan(first.linkBytes() / 50);
  }
}
