package dev.tallow.remote.branch;

import com.google.common.reflect.Reflection;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.store.CommitLog;
import dev.tallow.remote.catalog.CatalogChange;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.CatalogUpdate;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.Tails;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A tenant's catalog whose standby state and new events are in another commit log. That log
 * continues {@code base}, and accepts commits only while the repository still has that state.
 *
 * @param baseRecord if the tenant has one, that log has its controls too. It omits what a new term
 *     changes in the tenant's log and backups.
 */
record OverflowCatalog(
    TenantCatalog stored,
    StandbyState base,
    @Nullable PrimaryRecord baseRecord,
    CommitLog<CatalogState, CatalogChange> log,
    InstantSource clock)
    implements InvocationHandler {
  TenantCatalog createView() {
    return Reflection.newProxy(TenantCatalog.class, this);
  }

  /** Identifies what the standby holds under {@code state}; requests and errors do not count. */
  static String formatPosition(StandbyState state, @Nullable PrimaryRecord record) {
    return "%s:%d:%d:%d:%s%s"
        .formatted(
            state.phase(),
            state.epoch(),
            state.watermark(),
            state.target(),
            state.findJobId().orElse(""),
            record == null ? "" : ":" + record.getTerm().id() + ":" + record.revision());
  }

  @Override
  @SuppressWarnings("unchecked") // The arguments of the methods of TenantCatalog.
  public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    return switch (method.getName()) {
      case "getState" -> combineStates(stored.getState(), log.getCached());
      case "getCommittedState" -> combineStates(stored.getCommittedState(), log.getCached());
      case "getRecent" -> combineStates(stored.getRecent(), log.getRecent());
      case "refresh" -> combineStates(stored.refresh(), log.refresh());
      case "refreshLog" -> combineStates(stored.refreshLog(), log.refresh());
      case "commit" -> commit((Consumer<CatalogUpdate>) arguments[0]);
      case "updateControls" -> updateControls((UnaryOperator<Controls>) arguments[0]);
      case "updateStandby" -> updateStandby((UnaryOperator<StandbyState>) arguments[0]);
      case "recordEvent" ->
          log.commit(state -> List.of(new CatalogChange.AddEvent((Event) arguments[0])));
      case "pin", "pinWithoutFold", "unpin" -> {
        try {
          callStored(method, arguments);
        } catch (IOException e) {
          // The collector needs a commit too, before it deletes an object.
          OverflowPromotions.requireLackOfSpace(e);
        }
        yield combineStates(stored.refresh(), log.getCached());
      }
      default -> callStored(method, arguments);
    };
  }

  private @Nullable Object callStored(Method method, Object[] arguments) throws Throwable {
    try {
      return method.invoke(stored, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }

  StandbyState getStandby(CatalogState overflowState) {
    return overflowState.standby().equals(StandbyState.INITIAL) ? base : overflowState.standby();
  }

  private CatalogState combineStates(
      CatalogState state, CommitLog.Versioned<CatalogState> overflow) {
    return combineStates(state, overflow.state());
  }

  private CatalogState combineStates(CatalogState state, CatalogState overflow) {
    StandbyState standby = getStandby(overflow);
    if (standby.epoch() < state.standby().epoch()) {
      return state;
    }
    return replaceParts(
        state,
        standby,
        overflow.controls().primary() == null ? state.controls() : overflow.controls(),
        state.tails());
  }

  /** The overflow's record may be several terms ahead, so no transition leads to it. */
  private static CatalogState replaceParts(
      CatalogState state, StandbyState standby, Controls controls, Tails tails) {
    return new CatalogState(
        state.log(),
        state.logEnd(),
        state.backups(),
        state.backupPages(),
        standby,
        state.garbage(),
        state.events(),
        state.dropped(),
        controls,
        state.conditions(),
        tails,
        state.unverified(),
        state.pageStore());
  }

  boolean continuesState(CatalogState state) {
    return formatPosition(state.standby(), state.controls().primary())
        .equals(formatPosition(base, baseRecord));
  }

  private CatalogState requireBaseState() throws IOException {
    CatalogState state = stored.refresh();
    if (!continuesState(state)) {
      throw new RefusedException(
          "the repository has a later standby state of tenant " + stored.getTenant());
    }
    return state;
  }

  private Controls updateControls(UnaryOperator<Controls> change) throws IOException {
    return commit(update -> update.setControls(change.apply(update.getState().controls())))
        .controls();
  }

  private CatalogState commit(Consumer<CatalogUpdate> decision) throws IOException {
    if (baseRecord == null) {
      return stored.commit(decision);
    }
    CatalogState state = requireBaseState();
    // The decision's log is discarded, so its tails need no fold.
    CatalogState detached = replaceParts(state, state.standby(), state.controls(), Tails.NONE);
    return combineStates(state, log.commit(overflow -> listChanges(decision, detached, overflow)));
  }

  private List<CatalogChange> listChanges(
      Consumer<CatalogUpdate> decision, CatalogState state, CatalogState overflow) {
    CatalogUpdate update =
        new CatalogUpdate(stored.getTenant(), combineStates(state, overflow), null, clock.millis());
    decision.accept(update);
    if (update.getChanges().isEmpty()) {
      return List.of();
    }
    CatalogState result = update.getState();
    List<CatalogChange> changes = new ArrayList<>();
    changes.add(
        new CatalogChange.SetState(
            replaceParts(overflow, result.standby(), result.controls(), Tails.NONE)));
    for (CatalogChange change : update.getChanges()) {
      if (change instanceof CatalogChange.AddEvent add
          && add.event().type() == Event.Type.PRIMARY_CHANGED) {
        changes.add(change);
      }
    }
    return changes;
  }

  private StandbyState updateStandby(UnaryOperator<StandbyState> change) throws IOException {
    requireBaseState();
    return log.commit(
            state -> {
              StandbyState changed = change.apply(getStandby(state));
              return changed.equals(state.standby())
                  ? List.of()
                  : List.of(new CatalogChange.SetStandby(changed));
            })
        .state()
        .standby();
  }
}
