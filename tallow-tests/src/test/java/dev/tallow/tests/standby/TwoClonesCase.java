package dev.tallow.tests.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Operation;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.standby.StandbyControl;

/** A second clone is made while the table full of the first one crosses the link. */
final class TwoClonesCase {
  private TwoClonesCase() {}

  static void checkPromotion(ScriptedTenant tenant) throws Exception {
    tenant.sealSegment();
    tenant.runApplier();
    tenant.logOperation(new Operation.InvalidateTable(ScriptedTenant.TABLE, "cloned"));
    ScriptedTenant.PendingFull full = tenant.cutTableFull("r1", "r2");
    tenant.logOperation(new Operation.InvalidateTable("second", "cloned"));
    tenant.sealSegment();
    tenant.runApplier();
    full.commitFull();

    StandbyControl.requestPromotion(tenant.catalog);
    tenant.runApplier();

    assertThat(tenant.getState().phase()).isEqualTo(StandbyState.Phase.PROMOTED);
    assertThat(tenant.getState().replica().tables()).containsOnlyKeys(ScriptedTenant.TABLE);
    assertThat(tenant.scanStandby()).hasSize(2);
  }
}
