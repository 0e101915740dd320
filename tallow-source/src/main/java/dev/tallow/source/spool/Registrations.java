package dev.tallow.source.spool;

import dev.tallow.common.model.Event;
import dev.tallow.common.model.TenantId;
import java.util.List;

/** Builds the changes that give a namespace's queue a tenant id. */
final class Registrations {
  private Registrations() {}

  /**
   * The new tenant starts active, unless a pause keeps its predecessor's log queued. The queue is
   * sent in order, and the new tenant's log would replace that predecessor's standby.
   */
  static List<SpoolChange> listChanges(SpoolState state, TenantId tenant, long now) {
    SpoolChange register = new SpoolChange.Register(tenant);
    if (state.lastIncarnation() == 0 || state.mode() == SpoolState.Mode.ACTIVE) {
      return List.of(register);
    }
    if (!state.isPaused() || !state.hasPredecessorLog()) {
      return List.of(register, new SpoolChange.SetMode(SpoolState.Mode.ACTIVE, false));
    }
    String message =
        "the new namespace is paused, because its paused predecessor %s has unsent log; 'tallow tenant resume %s' sends that log, its drop and the new log"
            .formatted(state.queue().get(0).tenant(), tenant.name());
    return List.of(
        register,
        new SpoolChange.SetMode(SpoolState.Mode.PAUSED, false),
        new SpoolChange.AddEvent(Event.of(now, Event.Type.TENANT_PAUSED, tenant.name(), message)));
  }
}
