package dev.tallow.remote.primary;

import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.Switchover;
import dev.tallow.common.primary.Term;
import dev.tallow.common.work.Failures;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogChange;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.CatalogUpdate;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.Damage;
import dev.tallow.remote.catalog.RunningFulls;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.standby.CopyEligibility;
import dev.tallow.remote.standby.StandbyControl;
import dev.tallow.remote.standby.StandbyStatus;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Changes a {@link PrimaryRecord} in one commit with what follows for the log and the standby. */
public final class TermChanges {
  private TermChanges() {}

  /** Throws {@link RefusedException} unless the standby can become the primary. */
  static void checkSwitchover(TenantId tenant, CatalogState state) {
    state.controls().requireNoHold(tenant, "a switchover");
    state.controls().getPrimary().startDrain(0);
    if (state.standby().phase() != StandbyState.Phase.FOLLOWING) {
      throw new RefusedException(
          "the standby of tenant %s does not follow its log; run 'tallow status %1$s'"
              .formatted(tenant.name()));
    }
    CopyEligibility.checkHistory(tenant, state);
  }

  /** Returns the message of {@link #checkSwitchover}'s refusal. */
  static Optional<String> findRefusal(TenantId tenant, CatalogState state) {
    try {
      checkSwitchover(tenant, state);
      return Optional.empty();
    } catch (RefusedException e) {
      return Optional.of(Failures.describeFailure(e));
    }
  }

  /** Changes the pending switchover, if there is one. */
  public static void updateSwitchover(CatalogUpdate update, UnaryOperator<Switchover> change) {
    Controls controls = update.getState().controls();
    controls
        .findPendingSwitchover()
        .map(change)
        .map(controls::withSwitchover)
        .ifPresent(update::setControls);
  }

  /** Whether the standby has applied all of the log, and the log reaches {@code time}. */
  static boolean isAppliedThrough(CatalogState state, long time) {
    return state.logEnd() >= time
        && state.standby().phase() == StandbyState.Phase.FOLLOWING
        && !state.standby().hasPendingStep()
        && StandbyStatus.compute(state).syncPoint() >= state.logEnd();
  }

  /**
   * Starts a tentative term of the standby. The drained site has the same data, so it follows the
   * log from the boundary, and the chains continue.
   */
  static void completeDrain(
      CatalogUpdate update, long minNumber, long termId, long maxStaleTimestamp) {
    long boundary = update.getState().logEnd() + 1;
    StandbyControl.recordCopy(update, boundary);
    StandbyState standby = update.getState().standby();
    // The drained site may still have the stale tombstones of an earlier time as the standby.
    long timestamp = Math.max(boundary, maxStaleTimestamp);
    var tombstones =
        standby.replica().tombstones().merge(new StandbyState.Tombstones(timestamp, timestamp));
    StandbyState.Replica content =
        standby.replica().withFencedEpoch(0).withCompletedWrites(tombstones, 0, 0);
    update.add(
        new CatalogChange.SetStandby(
            standby
                .withEpoch(standby.epoch() + 1)
                .withPromotionCancelled()
                .withProgress(boundary - 1, boundary - 1, content)));
    failRunningFulls(update);
    setRecord(update, getRecord(update).completeDrain(minNumber, termId, boundary));
  }

  /**
   * Ends the previous primary's log, and lets the sites get the term's record.
   *
   * @param invalidatedTables those whose cells at the standby differ from the log's in a way that
   *     later writes can reveal
   */
  static void confirmActivation(CatalogUpdate update, Set<String> invalidatedTables) {
    long boundary = getRecord(update).getLogBoundary();
    String cause = "its tombstones at the new primary differ under NEW_VERSION_BEHAVIOR";
    List<TimedOperation> invalidations =
        invalidatedTables.stream()
            .sorted()
            .map(table -> new TimedOperation(boundary, new Operation.InvalidateTable(table, cause)))
            .toList();
    update.append(new Segment(boundary - 1, boundary, List.of(), invalidations, null));
    setRecord(update, getRecord(update).confirmActivation(), "after a switchover");
  }

  /** Records the master to which the new primary's record is sent. */
  static void recordActivationMaster(CatalogUpdate update, SiteView target) {
    setRecord(update, getRecord(update).withActivationMaster(target.state().masterStartTime()));
  }

  /** No later cut of the chains would have the writes of an activation that the site has lost. */
  static void recordLostActivation(CatalogUpdate update, SiteView target) {
    PrimaryRecord record = getRecord(update);
    Gap gap =
        new Gap(
            Gap.Cause.CAPTURE_LOSS,
            "the master of the %s site restarted during its activation; if that HBase was rolled back, it lacks the writes that it acknowledged between %s and %s"
                .formatted(
                    record.getPrimarySite(),
                    Instant.ofEpochMilli(record.getLogBoundary()),
                    Instant.ofEpochMilli(target.state().masterStartTime())));
    long logEnd = update.getState().logEnd();
    update.append(Segment.ofGap(logEnd, logEnd + 1, gap.assignId(update.getTime(), logEnd)));
    recordActivationMaster(update, target);
  }

  /** An activation may have changed the standby, which is then loaded again. */
  static void cancelSwitchover(CatalogUpdate update, long termId, String cause) {
    PrimaryRecord record = getRecord(update);
    long logEnd = update.getState().logEnd();
    if (record.isTentative()) {
      StandbyControl.revokeCopy(update);
      failRunningFulls(update);
    }
    updateSwitchover(
        update,
        request ->
            request.withError(request.error() == null ? cause : cause + "; " + request.error()));
    setRecord(
        update,
        record.isTentative()
            ? record.cancelActivation(termId, logEnd)
            : record.cancelDrain(termId, logEnd),
        "again, because the switchover was cancelled: " + cause);
  }

  /** Nothing proves that the site holds exactly the log's content, so the chains end. */
  public static void forceTerm(
      CatalogUpdate update, long minNumber, long termId, Site site, Term.Cause cause) {
    boolean isPromotion = cause == Term.Cause.PROMOTION;
    String reason =
        isPromotion ? "after a promotion" : "according to a record that the repository had lost";
    update.appendIdleRange();
    CatalogState previous = update.getState();
    long logEnd = previous.logEnd();
    Gap gap =
        new Gap(
            isPromotion ? Gap.Cause.PROMOTION : Gap.Cause.REPOSITORY_LOSS,
            "the %s site is primary %s".formatted(site, reason));
    update.append(Segment.ofGap(logEnd, logEnd + 1, gap.assignId(update.getTime(), logEnd)));
    failRunningFulls(update);
    StandbyControl.revokeCopy(update);
    if (!isPromotion) {
      updateSwitchover(
          update,
          request ->
              request
                  .withEndTime(update.getTime())
                  .withError("the repository was replaced by an older copy"));
    }
    PrimaryRecord record = getRecord(update);
    long number = Math.max(minNumber, record.getTerm().number() + 1);
    Term term = new Term(number, termId, site, logEnd + 1, cause);
    setRecord(update, record.forceTerm(term), reason);
    DeposedPrimaries.recordForcedTerm(update, previous, term);
  }

  /**
   * The site that the catalog took for the primary has reported the tenant idle in {@code
   * lostTerm}.
   */
  static void revokeStandbyLog(CatalogUpdate update, Term lostTerm) {
    if (lostTerm.primary() != getRecord(update).getPrimarySite()) {
      String message =
          "the repository lost the term in which the %s site became primary"
              .formatted(lostTerm.primary());
      Damage.revokeLog(
          update, lostTerm.boundaryTime(), new Gap(Gap.Cause.REPOSITORY_LOSS, message));
    }
  }

  /** Keeps the applier from a standby that may hold the only copy of some writes. */
  public static void fenceStandby(CatalogUpdate update, long termId, String cause) {
    if (getRecord(update).phase() == PrimaryRecord.Phase.DRAINING) {
      cancelSwitchover(update, termId, cause);
    }
    StandbyControl.fenceCopy(update, cause);
  }

  /** A full's snapshots and its log must come from one site. */
  private static void failRunningFulls(CatalogUpdate update) {
    for (Backup full : update.getState().listRunningFulls()) {
      update.abort(full, Backup.State.FAILED, "a new term began, so it starts again");
      Backup.Full request = full.full();
      // No schedule would repeat it.
      if (request != null
          && request.reason() == Backup.Reason.OPERATOR
          && update.getState().findRunningFull().isEmpty()) {
        RunningFulls.addFull(update, request.reason(), request.resend());
      }
    }
  }

  static PrimaryRecord getRecord(CatalogUpdate update) {
    return update.getState().controls().getPrimary();
  }

  static void setRecord(CatalogUpdate update, PrimaryRecord record) {
    if (!record.equals(getRecord(update))) {
      update.setControls(update.getState().controls().withPrimary(record));
    }
  }

  private static void setRecord(CatalogUpdate update, PrimaryRecord record, String reason) {
    setRecord(update, record);
    update.addEvent(
        Event.Type.PRIMARY_CHANGED,
        "term %d: the %s site is primary %s"
            .formatted(record.getTerm().number(), record.getPrimarySite(), reason));
  }
}
