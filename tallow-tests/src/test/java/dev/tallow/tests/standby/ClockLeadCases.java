package dev.tallow.tests.standby;

import static dev.tallow.common.model.CellType.DELETE_COLUMN;
import static dev.tallow.common.model.CellType.PUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Operation;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.standby.ClockLead;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The bound of a copy's timestamps, if the RegionServer that assigned them was 25 s ahead. */
interface ClockLeadCases {
  long LEAD_MILLIS = 25_000;

  ScriptedTenant createTenant(String name) throws Exception;

  @Test
  default void clockBoundCoversTheCellsOfAFull() throws Exception {
    ScriptedTenant tenant = createTenant("lead_full");
    tenant.logOperation(new Operation.InvalidateTable(ScriptedTenant.TABLE, "restored"));
    tenant.fullTimestamp = tenant.sealSegment() + LEAD_MILLIS;
    tenant.completeTableFull("r1");
    tenant.runApplier();

    assertThat(computeMaxTimestamp(tenant)).isEqualTo(tenant.fullTimestamp);
  }

  @Test
  default void clockBoundCoversOrderedCellsAndOmitsAClientsTimestamp() throws Exception {
    ScriptedTenant tenant = createTenant("lead_ordered");
    long timestamp = tenant.advanceClock(Duration.ZERO) + LEAD_MILLIS;
    tenant.logCell(DELETE_COLUMN, "r1", "n:a", timestamp - 1);
    tenant.logCell(PUT, "r1", "n:a", timestamp);
    tenant.logCell(PUT, "r1", "d:a", timestamp + LEAD_MILLIS);
    tenant.applyAndCompare();

    assertThat(computeMaxTimestamp(tenant)).isEqualTo(timestamp);
  }

  private static long computeMaxTimestamp(ScriptedTenant tenant) throws IOException {
    StandbyState standby = tenant.getState();
    return ClockLead.computeMaxTimestamp(standby, standby.watermark());
  }
}
