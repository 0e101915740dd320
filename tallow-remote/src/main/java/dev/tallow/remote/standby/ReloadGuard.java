package dev.tallow.remote.standby;

import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.CopyConflict;
import dev.tallow.remote.catalog.RepositoryLayout;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.Suspects;
import dev.tallow.remote.catalog.Window;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Decides whether a baseline may replace the standby's copy, whatever has requested it. A copy with
 * a {@link CopyConflict} stays until the primary has sent a later cut of the same history, or an
 * operator has accepted its replacement.
 */
final class ReloadGuard {
  private ReloadGuard() {}

  /**
   * Whether {@code cut} may replace the copy. It reads the standby's own records, because the
   * catalog may have lost or discarded what it knew, and commits a conflict that they reveal.
   */
  static boolean tryAdmitLoad(StandbyContext context, long cut) throws IOException {
    TenantId tenant = context.catalog().getTenant();
    long copyTime =
        context
            .cluster()
            .inspect(tenant.name())
            .filter(holder -> holder.incarnation() == tenant.incarnation())
            .filter(holder -> !holder.tables().isEmpty())
            .map(ReloadGuard::getAppliedTime)
            .orElse(0L);
    CatalogState state = context.catalog().refresh();
    CopyConflict conflict = state.standby().replica().conflict();
    if (copyTime <= Math.max(findStoredEnd(state), conflict == null ? 0 : conflict.copyTime())) {
      return admitsCut(state, cut);
    }
    StandbyControl.recordEvent(
        context.catalog(),
        context.clock().millis(),
        Event.Type.STANDBY_REBASELINE,
        describeKeptCopy(copyTime));
    context.catalog().updateStandby(standby -> CopyConflict.addEvidence(standby, copyTime, false));
    return false;
  }

  /**
   * Throws {@link RefusedException} if {@code holder} is the copy of an earlier id that the
   * repository has lost, and that no operator has released. The claim of a later id ends the
   * records by which {@link #tryAdmitLoad} would recognize that copy.
   */
  static void checkEarlierCopy(
      StandbyContext context, CatalogState state, StandbyCluster.Holder holder) throws IOException {
    CopyConflict conflict = state.standby().replica().conflict();
    TenantId tenant = context.catalog().getTenant();
    TenantId earlier = new TenantId(tenant.name(), holder.incarnation());
    if (holder.incarnation() < tenant.incarnation()
        && !holder.promoted()
        && !holder.tables().isEmpty()
        && getAppliedTime(holder) > 0
        && state.controls().divergences().isEmpty()
        && (conflict == null || !conflict.accepted())
        && context
            .storage()
            .objects()
            .list(RepositoryLayout.getTenantDirectory(earlier))
            .isEmpty()) {
      // That id's times say nothing about this id's log, so the conflict only records the release.
      context
          .catalog()
          .updateStandby(
              standby ->
                  standby.replica().conflict() == null
                      ? CopyConflict.addEvidence(standby, 0, false)
                      : standby);
      throw new RefusedException(
          "the standby keeps the copy of %s, which the repository lacks; save the tables that you need, and run 'tallow release %s' to let the new namespace replace it"
              .formatted(earlier, tenant.name()));
    }
  }

  /** Returns the end of the last step or load that {@code holder} has completed, or zero. */
  static long getAppliedTime(StandbyCluster.Holder holder) {
    return Math.min(holder.mark(), holder.target().time());
  }

  static String describeKeptCopy(long copyTime) {
    return "the standby's copy may hold writes up to %s, and is kept until the repository has a later cut"
        .formatted(Instant.ofEpochMilli(copyTime));
  }

  /** Returns the last time whose writes a chain holds, even if only as a suspect cut. */
  static long findStoredEnd(CatalogState state) {
    return Chains.listChains(Suspects.includeSuspectCuts(state)).stream()
        .mapToLong(chain -> chain.window().to())
        .max()
        .orElse(0);
  }

  /** Whether the conflict that {@code state} records, if any, lets {@code cut} replace the copy. */
  static boolean admitsCut(CatalogState state, long cut) {
    CopyConflict conflict = state.standby().replica().conflict();
    if (conflict == null) {
      return true;
    }
    // An earlier cut is worth loading only if it is the last way to a promotion.
    return findCause(state, cut).isEmpty()
        && (cut >= conflict.copyTime()
            || (state.standby().promotionRequested() && !hasCopy(state)));
  }

  /** Whether the copy has a sync point, and writes after the repository's recovery point. */
  static boolean isCopyNewer(CatalogState state) {
    CopyConflict conflict = state.standby().replica().conflict();
    long cut = findRecoveryPoint(state);
    return conflict != null
        && cut < conflict.copyTime()
        && hasCopy(state)
        && findCause(state, cut).isEmpty();
  }

  /** Describes the decision that the standby awaits from an operator. */
  static Optional<String> findPendingDecision(TenantId tenant, CatalogState state) {
    String commands =
        hasCopy(state)
            ? "'tallow standby promote %1$s --keep-copy' promotes that copy, and 'tallow release %1$s' lets the repository replace it"
            : "save the tables that you need, and run 'tallow release %1$s' to let the repository replace it";
    return findCause(state, findRecoveryPoint(state))
        .map(
            cause ->
                "the standby keeps its copy of %s, because %s; %s"
                    .formatted(tenant.name(), cause, commands.formatted(tenant.name())));
  }

  /** Throws {@link RefusedException} if the promotion needs a load that would await an operator. */
  static void checkPromotion(TenantId tenant, CatalogState state, boolean keepsCopy) {
    Optional<String> decision =
        keepsCopy && hasCopy(state) ? Optional.empty() : findPendingDecision(tenant, state);
    if (decision.isPresent()) {
      throw new RefusedException(decision.get());
    }
  }

  /** Returns why only an operator can choose between the copy and {@code cut}. */
  private static Optional<String> findCause(CatalogState state, long cut) {
    StandbyState standby = state.standby();
    CopyConflict conflict = standby.replica().conflict();
    if (conflict == null
        || conflict.accepted()
        || standby.isFinal()
        || (standby.phase() == StandbyState.Phase.DISABLED && !standby.promotionRequested())) {
      return Optional.empty();
    }
    if (conflict.mismatch()) {
      return Optional.of("a full found that the primary differs from it, and may have lost rows");
    }
    String writes = "its writes up to " + Instant.ofEpochMilli(conflict.copyTime());
    if (cut < conflict.copyTime()) {
      return hasCopy(state)
          ? Optional.empty()
          : Optional.of("it is incomplete, but the repository lacks " + writes);
    }
    return conflict.copyTime() > 0 && mayPrimaryLack(state, conflict.copyTime())
        ? Optional.of("the primary may have lost " + writes + " too")
        : Optional.empty();
  }

  /**
   * Whether the primary's site may have gone back to before {@code copyTime}. Its log then has a
   * capture loss at that time, or a master that started later and continues an earlier time. Log
   * that expired before the conflict was found excludes neither.
   */
  private static boolean mayPrimaryLack(CatalogState state, long copyTime) {
    List<Segment> entries = state.listLogEntries(copyTime - 1, copyTime);
    return entries.isEmpty()
        || entries.stream()
            .map(Segment::gap)
            .anyMatch(gap -> gap != null && gap.cause() == Gap.Cause.CAPTURE_LOSS)
        || state.listSegments(state.standby().watermark(), copyTime).stream()
            .flatMap(segment -> segment.listMasterStarts().stream())
            .anyMatch(
                timed ->
                    timed.commitTime() <= copyTime
                        && ((Operation.StartMaster) timed.operation()).startTime() > copyTime);
  }

  private static boolean hasCopy(CatalogState state) {
    return state.standby().replica().limitSyncPoint(state.standby().watermark()) > 0;
  }

  private static long findRecoveryPoint(CatalogState state) {
    return state.standby().replica().conflict() == null
        ? 0
        : Chains.findNewestWindow(state).map(Window::to).orElse(0L);
  }
}
