package dev.tallow.remote.catalog;

import dev.tallow.common.store.FactAdvancedLog;
import java.util.List;

/**
 * A short step {@code (from, to]} that the standby has acknowledged in {@code epoch}. The other
 * components are those of the {@link StandbyState.Replica} after it.
 */
public record CompletedStep(
    long epoch, long from, long to, StandbyState.Tombstones tombstones, long indexedFrom)
    implements FactAdvancedLog.Fact<CatalogState, CatalogChange> {

  /** Returns the state after this step, given the one before it. */
  public StandbyState advanceStandby(StandbyState before) {
    return before.withProgress(
        to,
        to,
        before.replica().withCompletedWrites(tombstones, to, indexedFrom).withFencedEpoch(epoch));
  }

  /** Whether {@code state} is at the start of this step. An older repository may lack its log. */
  public boolean follows(CatalogState state) {
    StandbyState standby = state.standby();
    return standby.phase() == StandbyState.Phase.FOLLOWING
        && standby.epoch() == epoch
        && standby.watermark() == from
        && !standby.hasPendingStep()
        && standby.progress() == null
        && Chains.findContiguousEnd(state, from) >= to;
  }

  @Override
  public List<CatalogChange> listChanges(CatalogState state) {
    return follows(state)
        ? List.of(new CatalogChange.SetStandby(advanceStandby(state.standby())))
        : List.of();
  }
}
