package dev.tallow.remote.primary;

import dev.tallow.common.model.Drain;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.PrimaryRecord.Phase;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.Switchover;
import dev.tallow.common.primary.Term;
import dev.tallow.common.work.Failures;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.CatalogUpdate;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.primary.PrimaryCoordinator.Outcome;
import dev.tallow.remote.standby.StandbyStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;

/**
 * Takes a {@link Switchover} from its request to its drain, and records its result. Whatever can be
 * slow or can fail happens here, while clients still write. Any server may call any method.
 */
public record Switchovers(PrimaryCoordinator coordinator, Flusher flusher) {
  /** A drain waits for the standby, so it begins only when that is this close to the log's end. */
  private static final long MAX_STANDBY_LAG_MILLIS = 3_000;

  /** One slow reply must not cost a promotion its drain, so the log must have stopped too. */
  static final long SILENCE_TIMEOUT_MILLIS = 8_000;

  /** Shortens the closing of regions. */
  @FunctionalInterface
  public interface Flusher {
    void flushTables(Site site) throws IOException;
  }

  /**
   * Returns whether a request for {@code target} would start one, or throws {@link
   * RefusedException}.
   */
  public static boolean checkRequest(TenantId tenant, CatalogState state, Site target) {
    Controls controls = state.controls();
    Switchover pending = controls.findPendingSwitchover().orElse(null);
    if (pending != null && pending.target() != target) {
      throw new RefusedException(
          "tenant %s is switching over to the %s site; wait until that ends or times out"
              .formatted(tenant.name(), pending.target()));
    }
    if (pending != null || controls.getWritableSite() == target) {
      return false;
    }
    if (controls.failover() != null || state.standby().promotionRequested()) {
      throw new RefusedException(
          "tenant %s was promoted, so the source is not its standby; run 'tallow standby failback %1$s'"
              .formatted(tenant.name()));
    }
    TermChanges.checkSwitchover(tenant, state);
    return true;
  }

  /** Requests a switchover to {@code target}, unless that site is primary or one is pending. */
  public static void requestSwitchover(
      CatalogUpdate update, TenantId tenant, Site target, Duration timeout) {
    if (checkRequest(tenant, update.getState(), target)) {
      // The new revision makes both sites store a record, which proves that they can.
      Controls controls = update.getState().controls();
      update.setControls(
          controls
              .withPrimary(controls.getPrimary().advanceRevision())
              .withSwitchover(
                  Switchover.create(target, update.getTime() + timeout.toMillis())
                      .withRequestTime(update.getTime())));
    }
  }

  /**
   * Whether the new primary must stay read-only, because its capture could still give a change a
   * commit time that the previous primary's log covers.
   */
  static boolean awaitsTargetLog(Controls controls) {
    PrimaryRecord record = controls.getPrimary();
    return record.isChangingSite()
        && record.getTerm().cause() == Term.Cause.SWITCHOVER
        && controls
            .findPendingSwitchover()
            .filter(request -> request.targetLogTime() < record.getLogBoundary())
            .isPresent();
  }

  /**
   * Records that {@code site}, whose log is not accepted, has sealed {@code segment}. Only an idle
   * one proves that the site's capture has no loss left to report.
   */
  public static void recordTargetLog(TenantCatalog catalog, Site site, Segment segment)
      throws IOException {
    if (needsTargetLog(catalog.getRecent().controls(), site, segment)) {
      catalog.commit(
          update -> {
            if (needsTargetLog(update.getState().controls(), site, segment)) {
              TermChanges.updateSwitchover(
                  update, request -> request.withTargetLogTime(segment.to()));
            }
          });
    }
  }

  private static boolean needsTargetLog(Controls controls, Site site, Segment segment) {
    Switchover request = controls.findPendingSwitchover().orElse(null);
    if (request == null || request.target() != site) {
      return false;
    }
    return awaitsTargetLog(controls)
        ? segment.to() >= controls.getPrimary().getLogBoundary()
        : request.targetLogTime() == 0
            && segment.isIdle()
            // A stalled capture repeats its last range, which may precede the request.
            && segment.to() >= request.requestTime();
  }

  /** Describes what the pending {@code request} waits for before its drain; empty if nothing. */
  public static Optional<String> describePreparation(CatalogState state, Switchover request) {
    if (request.targetLogTime() == 0) {
      return Optional.of(
          "capture at the %s site has not reported the tenant, which must not be paused or excluded there, nor the plugin disabled"
              .formatted(request.target()));
    }
    if (state.logEnd() < request.targetLogTime()) {
      return Optional.of("the primary's log has not reached the repository");
    }
    if (StandbyStatus.compute(state).syncPoint() < state.logEnd() - MAX_STANDBY_LAG_MILLIS) {
      return Optional.of("the standby is catching up");
    }
    return Optional.empty();
  }

  /** Takes at most one step of the coordinator, and one of the pending request. */
  public Outcome runOnce() throws IOException {
    TenantCatalog catalog = coordinator.catalog();
    CatalogState state = catalog.refresh();
    Controls controls = state.controls();
    Switchover request = controls.findPendingSwitchover().orElse(null);
    if (request == null) {
      Outcome outcome = coordinator.runOnce();
      if (outcome.kind() == Outcome.Kind.SETTLED && DeposedPrimaries.awaitsDrain(controls)) {
        DeposedPrimaries.recordRole(coordinator, controls.getPrimary());
      }
      return outcome;
    }
    long now = coordinator.clock().millis();
    if (request.isForced()
        && !hasLostCopy(state)
        && !Promotions.mayDrain(catalog.getTenant(), state, request, now)) {
      return Promotions.forceRequest(coordinator, state, request);
    }
    if (findEnd(state, now).isPresent()) {
      catalog.commit(
          update ->
              TermChanges.updateSwitchover(
                  update, current -> findEnd(update.getState(), update.getTime()).orElse(current)));
      return Outcome.PROGRESSED;
    }
    Outcome outcome;
    try {
      outcome = coordinator.runOnce();
    } catch (IOException | RefusedException e) {
      recordError(Failures.describeFailure(e));
      throw e;
    }
    PrimaryRecord record = controls.getPrimary();
    boolean isPrimary = record.getPrimarySite() == request.target();
    boolean isPrimaryLost = !isPrimary && outcome.isFault() && isPrimarySilent(state);
    if (request.isForced() && (isPrimaryLost || outcome.kind() == Outcome.Kind.NEEDS_OPERATOR)) {
      return Promotions.forceRequest(coordinator, state, request);
    }
    if (request.isForced() && isPrimary && outcome.isFault()) {
      Optional<Outcome> forced =
          Promotions.tryReplaceLostTerm(coordinator, record, request.target());
      if (forced.isPresent()) {
        return forced.get();
      }
    }
    if (isPrimary
        && record.phase() == Phase.ACTIVE
        && (outcome.kind() == Outcome.Kind.SETTLED || outcome.isFault())) {
      // Only the sites can tell whether the promotion of the present primary needs a new term.
      catalog.commit(
          update -> {
            if (TermChanges.getRecord(update).equals(record)) {
              TermChanges.updateSwitchover(
                  update,
                  current ->
                      current.target() == request.target()
                          ? current.withEndTime(update.getTime()).withError(null)
                          : current);
            }
          });
      return Outcome.PROGRESSED;
    }
    if (outcome.kind() == Outcome.Kind.SETTLED && !request.hasDrainStarted()) {
      return maybeStartDrain(record, request);
    }
    if (outcome.isFault()) {
      recordError(outcome.message());
    }
    return outcome;
  }

  /** A new primary's log waits for its activation, so until then only its replies count. */
  private boolean isPrimarySilent(CatalogState state) {
    PrimaryRecord record = state.controls().getPrimary();
    long silenceMillis =
        record.isChangingSite()
            ? coordinator.sites().apply(record.getPrimarySite()).getFailureDuration().toMillis()
            : coordinator.clock().millis() - state.logEnd();
    return silenceMillis >= SILENCE_TIMEOUT_MILLIS;
  }

  /** The error of a cancelled drain is final. */
  private void recordError(String error) throws IOException {
    coordinator
        .catalog()
        .commit(
            update -> {
              PrimaryRecord record = TermChanges.getRecord(update);
              if (record.phase() != Phase.ACTIVATING || record.isChangingSite()) {
                TermChanges.updateSwitchover(update, request -> request.withError(error));
              }
            });
  }

  /** Returns the pending request with its result, if it has one at {@code now}. */
  private Optional<Switchover> findEnd(CatalogState state, long now) {
    Switchover request = state.controls().findPendingSwitchover().orElse(null);
    PrimaryRecord record = state.controls().getPrimary();
    if (request == null) {
      return Optional.empty();
    }
    Switchover ended = request.withEndTime(now);
    if (hasLostCopy(state) && record.phase() == Phase.ACTIVE) {
      return Optional.of(ended.withError("its namespace was dropped"));
    }
    if (request.isForced()) {
      boolean hasNewTerm = request.hasDrainStarted() || request.copy() != null;
      return hasNewTerm
              && record.phase() == Phase.ACTIVE
              && record.getPrimarySite() == request.target()
          ? Optional.of(ended.withError(null))
          : Optional.empty();
    }
    if (request.hasDrainStarted()) {
      boolean hasSucceeded = record.getPrimarySite() == request.target();
      return record.phase() == Phase.ACTIVE
          ? Optional.of(
              ended.withError(
                  hasSucceeded
                      ? null
                      : Objects.requireNonNullElse(request.error(), "another term has begun")))
          : Optional.empty();
    }
    Optional<String> refusal = TermChanges.findRefusal(coordinator.catalog().getTenant(), state);
    if (refusal.isPresent()) {
      return refusal.map(ended::withError);
    }
    String cause =
        Optional.ofNullable(request.error())
            .or(() -> describePreparation(state, request))
            .orElse(
                "the standby lagged, or the sites took too long to store the record and to flush");
    return now > request.deadline()
        ? Optional.of(ended.withError("it timed out; " + cause))
        : Optional.empty();
  }

  /** Only a promotion with --keep-copy takes the copy of a dropped namespace. */
  private static boolean hasLostCopy(CatalogState state) {
    return state.dropped() && (state.standby().isFinal() || !state.standby().skipsLoads());
  }

  /** Both sites have applied {@code record}. */
  private Outcome maybeStartDrain(PrimaryRecord record, Switchover request) throws IOException {
    TenantCatalog catalog = coordinator.catalog();
    Optional<String> preparation = describePreparation(catalog.getState(), request);
    if (preparation.isPresent()) {
      catalog.commit(
          update ->
              TermChanges.updateSwitchover(
                  update,
                  current -> current.hasDrainStarted() ? current : current.withError(null)));
      return Outcome.ofWait(preparation.get());
    }
    flusher.flushTables(request.target());
    try {
      if (!coordinator.sites().apply(request.target()).verifyStandby(catalog.getTenant())) {
        return Outcome.ofWait("a damaged table of the standby is loaded again");
      }
    } catch (IOException e) {
      recordError(Failures.describeFailure(e));
      throw e;
    }
    flusher.flushTables(request.target().getOther());
    catalog.commit(
        update -> {
          CatalogState state = update.getState();
          if (state.controls().getPrimary().equals(record)
              && state
                  .controls()
                  .findPendingSwitchover()
                  .filter(current -> current.target() == request.target())
                  .isPresent()
              && findEnd(state, update.getTime()).isEmpty()) {
            TermChanges.setRecord(
                update,
                record.startDrain(
                    !request.isForced()
                        ? request.deadline()
                        : request.deadline() + Drain.TIMEOUT.toMillis()));
            TermChanges.updateSwitchover(
                update, current -> current.withDrainTime(update.getTime()));
          }
        });
    return Outcome.PROGRESSED;
  }
}
