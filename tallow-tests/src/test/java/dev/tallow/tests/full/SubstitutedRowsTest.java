package dev.tallow.tests.full;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.tallow.common.full.Rows;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.resolve.MaskedCells;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.RestorePlan;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.image.TenantImages;
import dev.tallow.remote.schedule.ChainScheduler;
import dev.tallow.rpc.api.TimelineView;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a full holds, and what follows it, if the source cannot read one cell of a table. */
class SubstitutedRowsTest extends FullSimulationTestBase {
  private static final int DAMAGED_INDEX = 301;
  private static final String OTHER_TABLE = "other";
  private static final byte[] QUALIFIER = {'z'};

  private Cell damagedCell;

  /** A readable row in the chunk of {@link #damagedCell}. */
  private byte[] adjacentRow;

  @BeforeEach
  void createTables() throws IOException {
    start(1, Map.of("full.chunk-size", "16KB"));
    putRows(table, 1000, 1, 100);
    putRows(simulation.source.getTable("acme", OTHER_TABLE), 10, 1, 100);
    damagedCell = Iterables.get(table, DAMAGED_INDEX);
    adjacentRow = Iterables.get(table, DAMAGED_INDEX + 1).row();
  }

  private void damageCell() {
    simulation.source.unreadableCells.put(damagedCell, new FileNotFoundException("MOB file"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void maskedPutAppearsOnceACompactionPurgesItsTombstone(boolean isDamaged) throws Exception {
    Backup first = simulation.runFull(catalog);
    Cell tombstone = createCell(adjacentRow, Cell.EMPTY, 20, CellType.DELETE_FAMILY, Cell.EMPTY);
    Cell put = createCell(adjacentRow, QUALIFIER, 10, CellType.PUT, createBytes(8));
    simulation.appendCells(catalog, TABLE, List.of(tombstone, put));
    table.addAll(List.of(tombstone, MaskedCells.markCell(put)));
    if (isDamaged) {
      damageCell();
    }
    Backup second = simulation.runFull(catalog);

    simulation.appendOperation(
        catalog,
        new Operation.PurgeTombstones(
            TABLE, KeyRange.ALL, SimulatedSource.FAMILY, tombstone.sequenceId()));

    assertThat(readLatestValues(first)).containsExactly(put.value());
    assertThat(readLatestValues(second)).containsExactly(put.value());
  }

  /** A bulk load displaces a version without discarding it. */
  @Test
  void olderVersionReturnsOnceItsSuccessorExpires() throws Exception {
    Backup first = simulation.runFull(catalog);
    Cell older = createCell(adjacentRow, QUALIFIER, 10, CellType.PUT, createBytes(8));
    byte[] ttlTag = ByteBuffer.allocate(11).putShort((short) 9).put((byte) 8).putLong(HOUR).array();
    Cell newer =
        new Cell(
            adjacentRow,
            SimulatedSource.FAMILY,
            QUALIFIER,
            simulation.now,
            CellType.PUT,
            createBytes(8),
            ttlTag,
            0,
            older.sequenceId() + 1);
    simulation.appendCells(catalog, TABLE, List.of(newer, older));
    table.add(newer);
    damageCell();
    Backup second = simulation.runFull(catalog);
    assertThat(readLatestValues(second)).containsExactly(newer.value());

    simulation.now += HOUR;
    simulation.step();

    assertThat(readLatestValues(first)).containsExactly(older.value());
    assertThat(readLatestValues(second)).containsExactly(older.value());
  }

  /**
   * Reads the column {@link #QUALIFIER} at the end of the log, from the chain of {@code anchor}.
   */
  private List<byte[]> readLatestValues(Backup anchor) throws IOException {
    long cut = catalog.refresh().logEnd();
    RestorePlan plan = RestorePlan.of(catalog.getTenant(), catalog.getState(), anchor, cut);
    try (TenantImage image = TenantImages.open(simulation.repositoryStorage, catalog, plan)) {
      return Rows.readCells(
              image.findTable(TABLE).orElseThrow().read(KeyRange.ALL, cut), Long.MAX_VALUE)
          .stream()
          .filter(cell -> Arrays.equals(cell.qualifier(), QUALIFIER))
          .map(Cell::value)
          .toList();
    }
  }

  /** The chain has a row that the source lacks, in one of the chunks before the damaged one. */
  @Test
  void mismatchBeforeTheUnreadableRowsDisprovesTheChain() throws Exception {
    simulation.runFull(catalog);
    table.remove(Iterables.get(table, 10));
    damageCell();

    Backup full = simulation.runFull(catalog);

    assertThat(listEventTypes()).contains("chain_mismatch");
    assertThat(full.getReportedState()).isEqualTo(Backup.State.PARTIAL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowsAreCopiedOnceTheLogReachesTheSnapshot(boolean resend) throws Exception {
    simulation.runFull(catalog);
    damageCell();
    simulation.logLagMillis = 20_000;
    Backup full = catalog.startFull(Backup.Reason.OPERATOR, resend);
    for (int step = 0; step < 150 && catalog.refresh().findRunningFull().isPresent(); step++) {
      simulation.step();
    }

    assertRestores(catalog.refresh().findBackup(full.id()).orElseThrow());
  }

  @Test
  void timelineShowsAPartialFull() throws Exception {
    damageCell();
    simulation.runDueFull(catalog);

    assertThat(TimelineView.of(catalog.getTenant(), catalog.refresh(), 0).fulls())
        .extracting(TimelineView.Span::label)
        .containsExactly("partial");
  }

  @Test
  void gapOfAReadableTableEnds() throws Exception {
    simulation.runFull(catalog);

    assertGapOfTheOtherTableEnds();
  }

  @Test
  void gapOfAReadableTableEndsAfterAPartialBaseline() throws Exception {
    damageCell();
    simulation.runDueFull(catalog);

    assertGapOfTheOtherTableEnds();
  }

  @Test
  void partialTableFullLeavesTheUnreadableTableToTheNextOne() throws Exception {
    damageCell();
    Backup anchor = simulation.runDueFull(catalog);
    runScheduler();

    assertGapOfTheOtherTableEnds();
    assertThat(catalog.refresh().listTableFulls(anchor.id()))
        .extracting(Backup::getReportedState)
        .containsExactly(Backup.State.PARTIAL);
    assertThat(listInvalidTables()).containsExactly(TABLE);
    assertThatThrownBy(() -> readLatestValues(anchor)).hasMessageContaining("could not read");

    simulation.source.unreadableCells.clear();
    runScheduler();
    assertThat(listInvalidTables()).isEmpty();
    assertThat(catalog.refresh().conditions().unreadableTables()).isEmpty();
    assertThat(readLatestValues(anchor)).isEmpty();
  }

  private Set<String> listInvalidTables() throws IOException {
    return Chains.findLiveChain(catalog.refresh())
        .orElseThrow()
        .listInvalidTables(catalog.getState().logEnd());
  }

  private void runScheduler() throws Exception {
    ChainScheduler scheduler = new ChainScheduler(simulation.repository, () -> simulation.settings);
    for (int step = 0; step < 100; step++) {
      scheduler.runOnce(catalog.getTenant());
      simulation.step();
    }
  }

  private void assertGapOfTheOtherTableEnds() throws Exception {
    simulation.appendOperation(catalog, new Operation.InvalidateTable(OTHER_TABLE, "restored"));
    long gapStart = simulation.now;
    runScheduler();

    assertThat(Chains.planLatestTable(catalog.getTenant(), catalog.refresh(), OTHER_TABLE).cut())
        .isGreaterThan(gapStart);
  }
}
