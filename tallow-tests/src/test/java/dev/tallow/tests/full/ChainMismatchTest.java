package dev.tallow.tests.full;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A full reports a write that the log lacks, and no difference that a correct chain has. */
class ChainMismatchTest extends FullSimulationTestBase {
  private static final byte[] QUALIFIER = {'q'};

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void candidateAboveTheSizeLimitIsComparedInParts(boolean losesWrite) throws Exception {
    start(1, Map.of("full.chunk-size", "16KiB"));
    putRows(table, 20, 1, 10);
    simulation.runFull(catalog);
    // The source has purged these, and they precede its rows.
    simulation.appendCells(
        catalog,
        TABLE,
        IntStream.range(0, 10_000)
            .mapToObj(index -> ByteBuffer.allocate(12).putInt(8, index).array())
            .map(row -> createCell(row, QUALIFIER, 1, CellType.DELETE_COLUMN, Cell.EMPTY))
            .toList());

    assertMismatch(losesWrite, createPut(1, simulation.now));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void versionBelowAnExpiredCellOfThePreviousFullIsNoMismatch(boolean losesWrite) throws Exception {
    start(1, Map.of());
    long timestamp = simulation.now;
    byte[] ttlTag = ByteBuffer.allocate(11).putShort((short) 9).put((byte) 8).putLong(HOUR).array();
    Cell put = createPut(1, timestamp);
    Cell expiring =
        new Cell(
            put.row(),
            put.family(),
            QUALIFIER,
            timestamp,
            CellType.PUT,
            put.value(),
            ttlTag,
            0,
            put.sequenceId());
    table.add(expiring);
    simulation.runFull(catalog);
    simulation.now += 2 * HOUR;
    simulation.step();
    table.remove(expiring);
    table.add(createPut(1, timestamp - 1));

    // Another column of the same row.
    assertMismatch(losesWrite, createCell(put.row(), Cell.EMPTY, 1, CellType.PUT, put.value()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cellThatARaisedLimitOfADisabledTableUncoversIsNoMismatch(boolean losesWrite)
      throws Exception {
    start(1, Map.of());
    simulation.source.ttlSeconds = 24 * 3600;
    putRows(table, 20, 1, 10);
    simulation.runFull(catalog);
    simulation.source.enabled = false;
    simulation.appendOperation(catalog, new Operation.SetTableEnabled(TABLE, false));
    simulation.source.ttlSeconds = Integer.MAX_VALUE;
    simulation.appendOperation(
        catalog, new Operation.AlterTable(SimulatedSource.createSchema(TABLE)));
    table.add(createPut(1, simulation.now - 48 * HOUR));

    assertMismatch(losesWrite, createPut(2, simulation.now));
  }

  private Cell createPut(int row, long timestamp) {
    return createCell(new byte[] {(byte) row}, QUALIFIER, timestamp, CellType.PUT, createBytes(8));
  }

  private void assertMismatch(boolean losesWrite, Cell unloggedPut)
      throws IOException, InterruptedException {
    if (losesWrite) {
      table.add(unloggedPut);
    }
    assertRestores(simulation.runFull(catalog));
    assertThat(listEventTypes())
        .isEqualTo(losesWrite ? List.of(Event.Type.CHAIN_MISMATCH.toString()) : List.of());
  }
}
