package dev.tallow.remote.catalog;

import dev.tallow.common.group.TailReader;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.work.HeapBudget;
import java.io.IOException;
import java.util.List;

/**
 * One tenant's catalog in a copy of the repository. Each commit replaces its state by a snapshot of
 * the source's. A snapshot has no tails, so a copy needs no group log. Not thread-safe.
 */
public final class CatalogCopy {
  /** A tail is folded at half of this. If its folds are stalled, the snapshot ends earlier. */
  private static final long MAX_UNFOLDED_BYTES = 2 * RepositoryTails.MAX_FOLD_BYTES;

  /** A merge holds about seven times its frames' size. */
  private static final int MERGE_HEAP_FACTOR = 8;

  private final TenantRepository source;
  private final TenantRepository destination;
  private final CommitLog<CatalogState, CatalogChange> log;
  private final CatalogState previous;

  /** Reads the state of {@code destination}. */
  public CatalogCopy(TenantRepository source, TenantRepository destination) throws IOException {
    this.source = source;
    this.destination = destination;
    this.log =
        destination
            .getStorage()
            .logs()
            .open(destination.getDirectory() + "/catalog", CatalogMachine.INSTANCE);
    this.previous = log.refresh().state();
  }

  /** Returns the state that the last copy committed. */
  public CatalogState getPrevious() {
    return previous;
  }

  /**
   * Returns the source's state with every frame that was acknowledged before this call, and the
   * standby's progress. It stores those frames as parts in the destination, and writes nothing to
   * the source.
   */
  public CatalogState takeSnapshot(HeapBudget heap) throws IOException {
    try (HeapBudget.Reservation reservation =
        heap.reserveBytes(MERGE_HEAP_FACTOR * MAX_UNFOLDED_BYTES)) {
      // The steps are read first, so that the frames include those that they have applied.
      List<byte[]> steps = source.getLog().readStandbySteps(source.getLog().refreshCommitted());
      TailReader.UnfoldedLog unfolded = source.readUnfoldedLog(0, MAX_UNFOLDED_BYTES);
      // The state from which the frames were found: no other thread refreshes this catalog.
      CatalogState state = source.getLog().getCommitted();
      List<Segment> segments =
          state.tails().attachments().isEmpty()
              ? List.of()
              : unfolded.mergeFrames(
                  destination.getStorage().getRunFormat(destination.getTenant()),
                  part -> destination.storePart(part.object(), part.content()));
      state = TailChanges.appendUnfolded(state, segments);
      long logEnd = state.logEnd();
      state =
          CompletedStep.advanceState(
              state,
              steps.stream().filter(step -> CompletedStep.parse(step).to() <= logEnd).toList());
      state = maybeAdvanceWatermark(state);
      state = CatalogMachine.INSTANCE.apply(state, new CatalogChange.SetTails(Tails.NONE));
      return CatalogMachine.INSTANCE.apply(state, new CatalogChange.SetUnverified(null));
    }
  }

  /**
   * Moves the watermark over the idle log. A promotion that the copy lacks gets the watermark as
   * its sync point, because the idle log that a server finds by then may follow that promotion.
   */
  private static CatalogState maybeAdvanceWatermark(CatalogState state) {
    StandbyState standby = state.standby();
    long time = state.computeAppliedTime();
    return time == standby.watermark() || standby.hasPendingStep() || standby.progress() != null
        ? state
        : CatalogMachine.INSTANCE.apply(
            state,
            new CatalogChange.SetStandby(standby.withProgress(time, time, standby.replica())));
  }

  /** Commits {@code snapshot}, whose objects the destination must have. */
  @SuppressWarnings("ReferenceEquality")
  public void commitSnapshot(CatalogState snapshot) throws IOException {
    log.commit(
        state -> {
          if (state != previous) {
            throw new RefusedException(
                "another process changed the copy of tenant %s; run one copy at a time"
                    .formatted(destination.getTenant()));
          }
          return List.of(new CatalogChange.SetState(snapshot));
        });
  }
}
