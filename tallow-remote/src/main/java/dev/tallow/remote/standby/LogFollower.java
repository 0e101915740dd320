package dev.tallow.remote.standby;

import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.work.LogStage;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.RepositoryTails;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.StandbyState.Phase;
import java.io.IOException;
import java.util.Collections;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Advances the watermark by a step, which this server applies alone or starts as a job. */
final class LogFollower {
  /** The applied log that stays in memory for {@link Step#findPreceding}. */
  private static final long PRECEDING_MILLIS = 3_000;

  /**
   * Up to this lag, steps read frames that are not in memory without a fold, which takes seconds.
   */
  private static final long MAX_UNFOLDED_LAG_MILLIS = 30_000;

  private final StandbyContext context;
  private final FencedCopy copy;
  private final JobWorker worker;
  private final JobCoordinator jobs;
  private final CopyScrubber scrubber;

  private @Nullable CarriedBounds carriedBounds;

  /** The bounds after the step that ended at {@code watermark}. */
  private record CarriedBounds(long epoch, long watermark, RowTombstoneBounds bounds) {}

  LogFollower(FencedCopy copy, JobWorker worker, JobCoordinator jobs) {
    this.context = worker.getContext();
    this.copy = copy;
    this.worker = worker;
    this.jobs = jobs;
    this.scrubber = new CopyScrubber(context);
  }

  /** Whether the log that is not applied yet is in memory, and changes only cells. */
  boolean hasOnlyShortSteps(CatalogState state) {
    StandbyState standby = state.standby();
    long from = StandbyStatus.computeAppliedTime(state);
    return standby.phase() == Phase.FOLLOWING
        && !standby.hasPendingStep()
        && !standby.promotionRequested()
        && standby.progress() == null
        && standby.replica().staleTables().isEmpty()
        && (from >= state.logEnd() || context.getWindow().covers(from, from + 1))
        && Step.of(state, from, state.logEnd()).changesOnlyCells();
  }

  /**
   * Applies {@code step}, or starts a job that ends by {@code reach}. Returns true, as more work
   * may be ready.
   */
  boolean applyLog(CatalogState state, Step step, long reach) throws IOException {
    if (copy.getReplica() instanceof WalLossReader replica
        && scrubber.maybeScrubAfterWalLoss(state.standby(), replica)) {
      return true;
    }
    if (lacksFrames(state, step)) {
      context.frames().awaitRunningCommit();
    }
    StandbyState standby = state.standby();
    Optional<JobPlan> plan =
        standby.hasPendingStep()
            ? Optional.empty()
            : JobPlanner.planStep(context, copy.getReplica(), state, reach);
    if (plan.isPresent()) {
      // The plan gets the epoch, and servers can claim its shares, once the standby has the target.
      StandbyState.Progress progress =
          jobs.createJob(StandbyState.Activity.STEP, plan.get().withEpoch(0));
      long target = Collections.max(plan.get().sliceEnds());
      copy.commitChange(
          current ->
              current
                  .withProgress(
                      standby.watermark(),
                      target,
                      standby.replica().withFencedEpoch(copy.getEpoch()))
                  .withJob(progress));
      return true;
    }
    long startNanos = System.nanoTime();
    LogStage.AGE_AT_STEP.recordMillis(context.clock().millis() - step.to());
    LogStage stage =
        context.getWindow().covers(step.from(), step.to()) ? LogStage.STEP : LogStage.STORED_STEP;
    try {
      applyStep(state, step);
      stage.recordSince(startNanos);
    } catch (PinnedImage.UnavailableException e) {
      StandbyControl.requireBaseline(context, state, String.valueOf(e.getMessage()));
    }
    return true;
  }

  /**
   * Whether the step's frames are the last few of the tail. On a server that has just taken the
   * tenant over, a fold would read each earlier frame from another server's packs.
   */
  private static boolean canReadTail(CatalogState state, Step step) {
    return state.logEnd() - step.from() <= MAX_UNFOLDED_LAG_MILLIS
        && state.log().stream().filter(Segment::isUnfolded).mapToLong(Segment::getStoredBytes).sum()
            <= RepositoryTails.MAX_FOLD_BYTES;
  }

  private boolean lacksFrames(CatalogState state, Step step) {
    return !context.getWindow().covers(step.from(), step.to())
        && state.listSegments(step.from(), step.to()).stream().anyMatch(Segment::isUnfolded);
  }

  /**
   * A short step saves the commit of its target. The next epoch commits it if the step is
   * interrupted.
   */
  private void applyStep(CatalogState state, Step step) throws IOException {
    StandbyState standby = state.standby();
    StandbyState.Replica before = standby.replica();
    if (!standby.hasPendingStep()
        && step.changesOnlyCells()
        && countStoredSegments(state, standby.watermark(), step.to())
            <= StandbyState.MAX_SHORT_STEP_SEGMENTS) {
      // The next epoch recognizes the step by the watermark, which is durable.
      copy.getReplica()
          .recordTarget(StandbyCluster.Target.ofShortStep(standby.watermark(), step.to()));
    } else {
      commitTarget(step, before);
    }
    Attempt attempt =
        !standby.hasPendingStep()
            ? Attempt.FIRST
            : before.repairing() ? Attempt.REPLAY_AFTER_REPAIR : Attempt.REPLAY;
    maybeFoldFrames(state, step);
    RowTombstoneBounds bounds = takeRowBounds(standby);
    // Compaction may have replaced segments of the planning state before the target's commit.
    try (StepInput input = new StepInput(context, context.catalog().getState(), step, bounds)) {
      StepApplier applier =
          new StepApplier(
              context,
              copy.getReplica(),
              input,
              attempt,
              () -> commitTarget(step, before.withRepairing()));
      StandbyState.Replica after = applier.applyStep(before, worker.getUnindexedPuts(standby));
      copy.completeStep(step.to(), after);
      // The load of a stale table adds tombstones, and may leave the watermark unchanged.
      if (after.staleTables().isEmpty()) {
        carriedBounds = new CarriedBounds(copy.getEpoch(), step.to(), bounds);
      }
    }
    context.frames().releaseFrames(context.catalog().getTenant(), step.to() - PRECEDING_MILLIS);
  }

  /** Returns the last step's bounds, unless anything else may have written tombstones since. */
  private RowTombstoneBounds takeRowBounds(StandbyState standby) {
    CarriedBounds carried = carriedBounds;
    carriedBounds = null;
    return carried != null
            && carried.epoch() == copy.getEpoch()
            && carried.watermark() == standby.watermark()
            && standby.replica().staleTables().isEmpty()
        ? carried.bounds()
        : new RowTombstoneBounds(standby.replica().tombstones().getMaxStoredTimestamp());
  }

  private static long countStoredSegments(CatalogState state, long from, long to) {
    return state.listSegments(from, to).stream()
        .takeWhile(segment -> !segment.isUnfolded())
        .count();
  }

  /**
   * Folds the frames of a step that are not in memory. Otherwise each such step reads the rest of
   * the tail, as it must while the repository is full.
   */
  private void maybeFoldFrames(CatalogState state, Step step) {
    if (lacksFrames(state, step) && !canReadTail(state, step)) {
      try {
        context.catalog().foldFrames();
      } catch (IOException | RefusedException e) {
        LoggerFactory.getLogger(LogFollower.class)
            .warn("cannot fold the frames of {}: {}", context.catalog().getTenant(), e.toString());
      }
    }
  }

  private void commitTarget(Step step, StandbyState.Replica content) throws IOException {
    copy.commitProgress(Phase.FOLLOWING, step.from(), step.to(), content);
    copy.getReplica().recordTarget(StandbyCluster.Target.ofCommitted(step.to()));
  }

  /** Returns whether more work may be ready. */
  boolean advanceJob(CatalogState state, StandbyState.Progress progress) throws IOException {
    StandbyState standby = state.standby();
    StoredJob job = StoredJob.find(context, progress.jobId()).orElse(null);
    if (job == null) {
      if (context.catalog().refresh().standby().equals(standby)) {
        StandbyControl.requireBaseline(
            context, state, "the standby has no record of its pending step");
      }
      return true;
    }
    long target = standby.target();
    if (job.getPlan().epoch() != copy.getEpoch()) {
      copy.getReplica().recordTarget(StandbyCluster.Target.ofCommitted(target));
    }
    try {
      JobCoordinator.Outcome outcome = jobs.advanceJob(job, progress);
      if (outcome == JobCoordinator.Outcome.COMPLETE) {
        StandbyState.Replica before = standby.replica();
        copy.getReplica().advanceMark(before.mark(), target);
        copy.commitProgress(
            Phase.FOLLOWING,
            target,
            target,
            before.withCompletedWrites(
                job.mergeTombstones(before.tombstones()),
                target,
                worker.getUnindexedPuts(standby).getIndexedFrom()));
        job.deleteRecords();
      }
      return outcome != JobCoordinator.Outcome.WAITING;
    } catch (PinnedImage.UnavailableException e) {
      StandbyControl.requireBaseline(context, state, String.valueOf(e.getMessage()));
      return true;
    }
  }
}
