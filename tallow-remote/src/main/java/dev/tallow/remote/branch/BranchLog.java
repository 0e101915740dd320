package dev.tallow.remote.branch;

import dev.tallow.common.format.LogFrame;
import dev.tallow.common.group.FrameReceipt;
import dev.tallow.common.link.Shipment;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.remote.catalog.Catalog;
import dev.tallow.remote.catalog.CatalogChange;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.catalog.TenantLoops;
import dev.tallow.remote.receive.LogReceiver;
import dev.tallow.remote.standby.Predecessors;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Appends the log that servers capture from the remote HBase to the active branch of each
 * namespace. Capture registers tenant ids of its own, as at the source, and they never reach the
 * repository. Log without a branch is dropped: a branch's chain begins with a baseline, which comes
 * later.
 */
public record BranchLog(Catalog catalog, LogReceiver receiver) {
  private static final Gap NOT_CAPTURED =
      new Gap(Gap.Cause.PROMOTION, "the promoted copy was not captured yet");

  /** Returns the id of a namespace that is promoted, or whose sites have records. */
  private Optional<TenantId> findBranch(String namespace) throws IOException {
    Optional<TenantId> branch = Optional.empty();
    for (TenantId tenant : Predecessors.listIncarnations(catalog, namespace)) {
      Controls controls = catalog.findControls(tenant);
      if (controls.getStandbySite() == Site.SOURCE) {
        return Optional.of(tenant);
      }
      branch = controls.isActiveBranch() ? Optional.of(tenant) : branch;
    }
    if (branch.isPresent()) {
      return branch;
    }
    TenantId current = catalog.findTenant(namespace).orElse(null);
    // Log without a tenant is dropped, so a cached state cannot decide that.
    return current != null
            && (catalog.findControls(current).primary() != null
                || catalog.open(current).refresh().controls().primary() != null)
        ? Optional.of(current)
        : Optional.empty();
  }

  /**
   * Returns the branch that the log of {@code captured} continues. An id that was registered after
   * the branch's log had ended is that of a new spool or a new namespace, and continues nothing.
   */
  public Optional<TenantId> findContinuedBranch(TenantId captured) throws IOException {
    TenantId branch = findBranch(captured.name()).orElse(null);
    return branch != null && catalog.open(branch).getState().logEnd() >= captured.incarnation()
        ? Optional.of(branch)
        : Optional.empty();
  }

  public Shipment.Receipt receiveShipment(Shipment shipment, byte[] payload) throws IOException {
    TenantId branch = findBranch(shipment.tenant().name()).orElse(null);
    List<Segment> segments = shipment.segments();
    if (branch == null || shipment.isConfirmedDrop()) {
      return new Shipment.Receipt(segments.stream().mapToLong(Segment::to).max().orElse(0), false);
    }
    // Capture's range before the promotion, or since an earlier failback, is an exclusion.
    long excludedTo =
        segments.stream().takeWhile(BranchLog::isExclusion).mapToLong(Segment::to).max().orElse(0);
    skipUncapturedLog(branch, shipment.tenant(), shipment.releasedTo(), excludedTo);
    return receiver.receiveShipment(
        new Shipment(
            branch,
            shipment.releasedTo(),
            shipment.uploads(),
            segments.stream().map(BranchLog::convertSegment).toList()),
        payload);
  }

  public CompletableFuture<?> receiveIdleRanges(Map<TenantId, Segment> ranges) throws IOException {
    Map<TenantId, Segment> branchRanges = new TreeMap<>();
    // A range that is skipped here is part of the tenant's next one.
    TenantLoops.readEach(
            ranges.keySet(),
            captured -> prepareIdleRange(captured, Objects.requireNonNull(ranges.get(captured))))
        .forEach(
            (captured, branch) ->
                branch.ifPresent(id -> branchRanges.put(id, ranges.get(captured))));
    return receiver.receiveIdleRanges(branchRanges);
  }

  /** Returns the branch that {@code range} extends. */
  private Optional<TenantId> prepareIdleRange(TenantId captured, Segment range) throws IOException {
    TenantId branch = findBranch(captured.name()).orElse(null);
    // A switchover relies on the range's end, and needs the log to pass the id's registration.
    if (branch == null || range.to() < captured.incarnation()) {
      return Optional.empty();
    }
    skipUncapturedLog(branch, captured, range.from(), 0);
    return Optional.of(branch);
  }

  /** A frame that is refused here follows as a shipment. */
  public CompletableFuture<Map<TenantId, FrameReceipt>> receiveFrames(
      Map<TenantId, LogFrame> frames) throws IOException {
    Map<TenantId, LogFrame> branchFrames = new TreeMap<>();
    Map<TenantId, TenantId> capturedIds = new TreeMap<>();
    Map<TenantId, FrameReceipt> receipts = new TreeMap<>();
    Map<TenantId, Optional<TenantId>> branches =
        TenantLoops.readEach(frames.keySet(), this::findContinuedBranch);
    for (Map.Entry<TenantId, LogFrame> frame : frames.entrySet()) {
      TenantId branch = branches.getOrDefault(frame.getKey(), Optional.empty()).orElse(null);
      if (branch == null) {
        receipts.put(frame.getKey(), FrameReceipt.DETACHED);
      } else {
        branchFrames.put(branch, frame.getValue());
        capturedIds.put(branch, frame.getKey());
      }
    }
    return receiver
        .receiveFrames(branchFrames)
        .thenApply(
            results -> {
              results.forEach((branch, receipt) -> receipts.put(capturedIds.get(branch), receipt));
              return receipts;
            });
  }

  private static boolean isExclusion(Segment segment) {
    Gap gap = segment.gap();
    return gap != null
        && (gap.cause() == Gap.Cause.OPERATOR || gap.cause() == Gap.Cause.TENANT_REMOVED);
  }

  /** A branch outlives its namespace, because only a failback ends it. */
  private static Segment convertSegment(Segment segment) {
    return new Segment(
        segment.from(),
        segment.to(),
        segment.parts(),
        segment.operations().stream()
            .filter(timed -> !(timed.operation() instanceof Operation.DropNamespace))
            .toList(),
        isExclusion(segment) ? NOT_CAPTURED : segment.gap(),
        segment.superseded(),
        segment.clockErrorMillis());
  }

  /** Appends a gap without an event, because no log was promised for that range. */
  private void skipUncapturedLog(
      TenantId branch, TenantId captured, long releasedTo, long excludedTo) throws IOException {
    TenantCatalog log = catalog.open(branch);
    long minEnd = Math.max(captured.incarnation(), excludedTo);
    if (findGapEnd(log.getState(), minEnd, releasedTo) > log.getState().logEnd()) {
      log.commit(
          update -> {
            update.appendIdleRange();
            long logEnd = update.getState().logEnd();
            long gapEnd = findGapEnd(update.getState(), minEnd, releasedTo);
            if (gapEnd > logEnd) {
              update.add(
                  new CatalogChange.AppendSegment(Segment.ofGap(logEnd, gapEnd, NOT_CAPTURED)));
            }
          });
    }
  }

  /** Once log has arrived, a difference from {@code releasedTo} is a loss, and is reported. */
  private static long findGapEnd(CatalogState state, long minEnd, long releasedTo) {
    if (!state.controls().getPrimary().acceptsLog(Site.REMOTE)) {
      return 0;
    }
    boolean awaitsLog =
        state.listSegments(state.logEnd() - 1, state.logEnd()).stream()
            .allMatch(last -> last.gap() != null && last.gap().cause() == Gap.Cause.PROMOTION);
    return awaitsLog ? Math.max(minEnd, releasedTo) : minEnd;
  }
}
