package dev.tallow.tests.full;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Operation;
import dev.tallow.common.resolve.CellResolver;
import dev.tallow.remote.catalog.Backup;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A table full that runs beside a full of every table. */
class ConcurrentTableFullTest extends FullSimulationTestBase {
  private static final String CLONE = "clone";

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0.05", "3, 0.05"})
  void bothFullsCompleteAndTheCloneCrossesTheLinkOnce(long seed, double faultProbability)
      throws Exception {
    start(seed, Map.of("full.chunk-size", "64KiB"));
    putRows(table, 10, 1, 100);
    Backup anchor = simulation.runFull(catalog);
    TreeSet<Cell> added = new TreeSet<>(table.comparator());
    putRows(added, 2000, 1, 500);
    table.addAll(added);
    simulation.appendCells(catalog, TABLE, List.copyOf(added));
    Backup full = startAndStall(2);

    TreeSet<Cell> clone = simulation.source.getTable("acme", CLONE);
    putRows(clone, 500, 1, 500);
    simulation.appendOperation(catalog, new Operation.InvalidateTable(CLONE, "cloned"));
    simulation.faultProbability = faultProbability;
    Backup first = simulation.runDueFull(catalog);
    assertThat(first.anchor()).isEqualTo(anchor.id());
    assertRestores(simulation.runToEnd(catalog, full));
    Backup second = simulation.runDueFull(catalog);

    assertThat(second.anchor()).isEqualTo(full.id());
    assertThat(second.linkBytes()).isLessThan(first.linkBytes() / 10);
    for (Backup tableFull : List.of(first, second)) {
      assertRestores(tableFull);
      assertThat(simulation.restoreTable(catalog, tableFull, CLONE))
          .isEqualTo(clone.stream().map(CellResolver::clearPosition).toList());
    }
    assertThat(catalog.refresh().events())
        .extracting(Event::type)
        .doesNotContain(Event.Type.CHAIN_MISMATCH, Event.Type.SNAPSHOT_RESTART);
  }
}
