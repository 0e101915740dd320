package dev.tallow.source.spool;

import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Builds the changes that turn a tenant's log into a reported gap. */
public final class Evictions {
  private static final Gap LOST_DROP =
      new Gap(Gap.Cause.CAPTURE_LOSS, "an older copy of the spool lacks the namespace's drop");

  private static final Set<Gap.Cause> REQUESTED_CAUSES =
      Set.of(Gap.Cause.OPERATOR, Gap.Cause.TENANT_REMOVED, Gap.Cause.FAILBACK);

  private Evictions() {}

  /** See {@link TenantSpool#endTenant}. */
  static List<SpoolChange> listLostDropChanges(SpoolState state, TenantId tenant, long now) {
    boolean isCurrent = tenant.equals(state.tenant());
    if (!isCurrent && state.queue().stream().noneMatch(queued -> queued.tenant().equals(tenant))) {
      return List.of();
    }
    List<SpoolChange> changes = new ArrayList<>(listEvictionChanges(state, LOST_DROP, now));
    if (isCurrent) {
      long gapEnd = state.sealedTo() + 1;
      listGapSegments(gapEnd, gapEnd + 1, LOST_DROP, true)
          .forEach(drop -> changes.add(new SpoolChange.Append(drop)));
    }
    return changes;
  }

  /** Replaces the queue by gaps and starts discarding. The events precede any deletion. */
  static List<SpoolChange> listEvictionChanges(SpoolState state, Gap cause, long now) {
    Gap gap = cause.assignId(now, state.sealedTo());
    Gap current = state.eviction();
    if (current != null && current.cause() == gap.cause() && gap.cause() == Gap.Cause.CAP_BREACH) {
      // Several threads or agents can find one breach.
      return List.of(new SpoolChange.AdvancePartEpoch());
    }
    List<SpoolChange> changes =
        listReplacementChanges(state, tenant -> isEvicted(state, tenant, gap), gap, now);
    changes.add(new SpoolChange.AdvancePartEpoch());
    if (state.tenant() != null) {
      changes.add(new SpoolChange.SetEviction(gap));
      // An empty queue still yields a gap, and a segment that is being sealed no longer fits.
      changes.addAll(
          listAppendChanges(
              state.tenant(), Segment.ofGap(state.sealedTo(), state.sealedTo() + 1, gap), now));
    }
    return changes;
  }

  /**
   * As {@link #listEvictionChanges}, for a removed or excluded tenant. Its own gap keeps its cause,
   * and the log of its predecessors is lost to {@code cause}.
   */
  static List<SpoolChange> listUnprotectedEvictionChanges(SpoolState state, Gap cause, long now) {
    Gap removal = state.eviction();
    if (removal == null) {
      return listEvictionChanges(state, cause, now);
    }
    List<SpoolChange> changes =
        listReplacementChanges(
            state,
            tenant -> isEvicted(state, tenant, cause) && !isEvicted(state, tenant, removal),
            cause.assignId(now, state.releasedTo()),
            now);
    changes.addAll(listEvictionChanges(state, removal, now));
    return changes;
  }

  /** Replaces the backfill and the segments of the ids that {@code selection} accepts by gaps. */
  private static List<SpoolChange> listReplacementChanges(
      SpoolState state, Predicate<TenantId> selection, Gap gap, long now) {
    List<SpoolChange> changes = new ArrayList<>();
    boolean freesSpace =
        gap.cause() == Gap.Cause.CAP_BREACH || gap.cause() == Gap.Cause.TENANT_REMOVED;
    for (Backfill backfill : state.backfills()) {
      if (backfill.loss() == null
          && selection.test(backfill.tenant())
          && (freesSpace || backfill.to() > state.releasedTo())) {
        changes.addAll(backfill.listLossChanges(gap, now));
      }
    }
    Map<TenantId, List<Segment>> segmentsByTenant = new LinkedHashMap<>();
    state.queue().stream()
        .filter(queued -> selection.test(queued.tenant()))
        .forEach(
            queued ->
                segmentsByTenant
                    .computeIfAbsent(queued.tenant(), id -> new ArrayList<>())
                    .add(queued.segment()));
    segmentsByTenant.forEach(
        (tenant, segments) -> {
          Segment last = segments.get(segments.size() - 1);
          for (Segment replacement :
              listGapSegments(segments.get(0).from(), last.to(), gap, last.dropsNamespace())) {
            changes.add(new SpoolChange.Replace(new SpoolState.Queued(tenant, replacement, 0)));
            addGapEvent(changes, tenant, replacement, now);
          }
        });
    return changes;
  }

  /**
   * A command or a failback concerns the current id. No baseline can replace the log of a dropped
   * predecessor, so that stays queued.
   */
  private static boolean isEvicted(SpoolState state, TenantId tenant, Gap gap) {
    return state.tenant() == null
        || tenant.equals(state.tenant())
        || !REQUESTED_CAUSES.contains(gap.cause());
  }

  /** Appends a segment, with an event if it is a gap. */
  static List<SpoolChange> listAppendChanges(TenantId tenant, Segment segment, long now) {
    List<SpoolChange> changes = new ArrayList<>(List.of(new SpoolChange.Append(segment)));
    addGapEvent(changes, tenant, segment, now);
    return changes;
  }

  /** Covers {@code (from, to]} with a gap. A drop survives, because it ends the tenant id. */
  public static List<Segment> listGapSegments(
      long from, long to, Gap gap, boolean namespaceDropped) {
    if (!namespaceDropped) {
      return List.of(Segment.ofGap(from, to, gap));
    }
    Segment drop =
        new Segment(
            to - 1,
            to,
            List.of(),
            List.of(new TimedOperation(to, new Operation.DropNamespace())),
            null);
    return from == drop.from()
        ? List.of(drop)
        : List.of(Segment.ofGap(from, drop.from(), gap), drop);
  }

  /**
   * Gives the gap of {@code segment}, if any, the id of the loss that it continues, or a new one.
   */
  static Segment assignGapId(SpoolState state, Segment segment, long now) {
    Gap gap = segment.gap();
    if (gap == null) {
      return segment;
    }
    OpenGap open = state.openGap();
    return Segment.ofGap(
        segment.from(),
        segment.to(),
        open != null && open.isContinuedBy(gap, segment.to())
            ? new Gap(gap.cause(), gap.message(), open.id())
            : gap.assignId(now, segment.from()));
  }

  /** Whether the log ends with a gap for which no baseline was admitted yet. */
  static boolean endsWithOpenGap(SpoolState state) {
    return state.openGap() != null && state.openGap().admittedAt() == null;
  }

  /** Lists the changes that end an eviction or an open gap. */
  static List<SpoolChange> listAdmissionChanges(SpoolState state, long now) {
    List<SpoolChange> changes = new ArrayList<>();
    changes.add(new SpoolChange.AdmitBaseline(now));
    TenantId tenant = state.tenant();
    if (tenant != null) {
      changes.add(
          new SpoolChange.AddEvent(
              Event.of(
                  now,
                  Event.Type.REBASELINE_STARTED,
                  tenant.name(),
                  "the log is kept again, for a new baseline")));
    }
    return changes;
  }

  /** Removes the events of capture losses, but not their gaps; see {@link Spool#isStandby}. */
  static List<SpoolChange> omitStandbyLosses(List<SpoolChange> changes, BooleanSupplier isStandby) {
    Predicate<SpoolChange> isLoss =
        change ->
            change instanceof SpoolChange.AddEvent add
                && add.event().type() == Event.Type.CAPTURE_LOSS;
    return changes.stream().anyMatch(isLoss) && isStandby.getAsBoolean()
        ? changes.stream().filter(isLoss.negate()).toList()
        : changes;
  }

  private static void addGapEvent(
      List<SpoolChange> changes, TenantId tenant, Segment segment, long now) {
    if (segment.gap() != null) {
      changes.add(
          new SpoolChange.AddEvent(
              Event.ofGap(now, tenant.name(), segment.from(), segment.to(), segment.gap())));
    }
  }
}
