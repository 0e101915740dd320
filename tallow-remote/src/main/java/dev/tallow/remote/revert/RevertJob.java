package dev.tallow.remote.revert;

import dev.tallow.common.model.Cell;
import dev.tallow.common.store.CommitLog;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state of a revert.
 *
 * @param nextRow every row before it is done
 * @param progress the finished share of the work, from 0 to 1
 * @param time of the last progress or change of state; zero before the first
 * @param error why the job failed
 * @param writing whether writes of the current batch may be in flight
 */
public record RevertJob(
    State state,
    byte[] nextRow,
    double progress,
    RevertTotals totals,
    long time,
    List<String> warnings,
    @Nullable String error,
    boolean writing) {
  static final CommitLog.StateMachine<RevertJob, RevertJob> MACHINE = new Machine();

  /** The life cycle of a revert; {@link #TRANSITIONS} has its legal changes. */
  public enum State {
    RUNNING,
    COMPLETE,
    FAILED,
    CANCELLED
  }

  /**
   * A batch of rows keeps a job RUNNING, and an operator resumes a FAILED or CANCELLED one. A
   * CANCELLED job records the end of its last write.
   */
  private static final Map<State, Set<State>> TRANSITIONS =
      Map.of(
          State.RUNNING, Set.of(State.RUNNING, State.COMPLETE, State.FAILED, State.CANCELLED),
          State.FAILED, Set.of(State.RUNNING),
          State.CANCELLED, Set.of(State.RUNNING, State.CANCELLED));

  boolean canBecome(State next) {
    return TRANSITIONS.getOrDefault(state, Set.of()).contains(next);
  }

  /** Whether this job is running, and has done nothing since it was {@code earlier}. */
  boolean continues(RevertJob earlier) {
    return state == State.RUNNING && Arrays.equals(nextRow, earlier.nextRow);
  }

  /** Whether this job was cancelled during the write of the batch after {@code earlier}. */
  boolean isCancelledDuringWrite(RevertJob earlier) {
    return state == State.CANCELLED && writing && Arrays.equals(nextRow, earlier.nextRow);
  }

  RevertJob withState(State next, long now, @Nullable String newError) {
    return new RevertJob(
        next, nextRow, progress, totals, now, warnings, newError, writing && next != State.FAILED);
  }

  RevertJob withWriting(boolean newWriting) {
    return new RevertJob(state, nextRow, progress, totals, time, warnings, error, newWriting);
  }

  /** A cancelled job is shown as running until its last write has ended. */
  public State getVisibleState() {
    return writing ? State.RUNNING : state;
  }

  private static final class Machine implements CommitLog.StateMachine<RevertJob, RevertJob> {
    @Override
    public Class<RevertJob> getStateType() {
      return RevertJob.class;
    }

    @Override
    public Class<RevertJob> getChangeType() {
      return RevertJob.class;
    }

    @Override
    public RevertJob getInitialState() {
      return new RevertJob(
          State.RUNNING, Cell.EMPTY, 0, RevertTotals.NONE, 0, List.of(), null, false);
    }

    @Override
    public RevertJob apply(RevertJob job, RevertJob next) {
      if (!job.canBecome(next.state())) {
        throw new IllegalStateException(
            "a %s revert cannot become %s".formatted(job.state(), next.state()));
      }
      return next;
    }
  }
}
