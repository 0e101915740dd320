package dev.tallow.remote.restore;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tallow.common.store.CommitLog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state of a restore job.
 *
 * <p>A running job moves through the phases in order, by {@link #ADVANCING_CHANGES}, until it
 * reaches one of {@link #END_STATES}. A finished job never changes, unless it is resumable.
 *
 * @param loadedRanges indexes into the layout's ranges
 * @param paths the layout's
 */
public record RestoreJob(
    RestoreStatus.State state,
    Phase phase,
    int rangeCount,
    Set<Integer> loadedRanges,
    long rowCount,
    long rawBytes,
    @Nullable Finish finish,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<TablePath> paths) {
  static final CommitLog.StateMachine<RestoreJob, Change> MACHINE =
      createMachine(
          new RestoreJob(
              RestoreStatus.State.RUNNING, Phase.PREPARING, 0, Set.of(), 0, 0, null, List.of()));

  /** The change that leads towards the next phase. */
  private static final Map<Phase, Class<? extends Change>> ADVANCING_CHANGES =
      Map.of(
          Phase.PREPARING, Prepare.class,
          Phase.LOADING, LoadRange.class,
          Phase.SEALING, Seal.class);

  /** The states in which a running job can end. */
  private static final Map<Phase, Set<RestoreStatus.State>> END_STATES =
      Map.of(
          Phase.PREPARING, Set.of(RestoreStatus.State.FAILED, RestoreStatus.State.CANCELLED),
          Phase.LOADING, Set.of(RestoreStatus.State.FAILED, RestoreStatus.State.CANCELLED),
          Phase.SEALING, Set.of(RestoreStatus.State.FAILED, RestoreStatus.State.CANCELLED),
          Phase.PUBLISHING, Set.of(RestoreStatus.State.FAILED, RestoreStatus.State.COMPLETE));

  /** A stored state may lack {@code paths}. */
  public RestoreJob {
    paths = Objects.requireNonNullElse(paths, List.of());
  }

  /** What a running job does. */
  public enum Phase {
    /** Creates the staging tables, and builds those that are clones. */
    PREPARING,
    /** Every server loads its share of the key ranges. */
    LOADING,
    /** Takes a snapshot of each staging table. */
    SEALING,
    /** Clones the snapshots to the target tables. */
    PUBLISHING
  }

  /** A change that does not fit the state is stale, and {@link #accepts} rejects it. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
  public sealed interface Change {}

  /** The staging tables exist. */
  public record Prepare(
      int rangeCount, @JsonInclude(JsonInclude.Include.NON_EMPTY) List<TablePath> paths)
      implements Change {
    /** A stored change may lack {@code paths}. */
    public Prepare {
      paths = Objects.requireNonNullElse(paths, List.of());
    }
  }

  /** One key range is in its staging table. */
  public record LoadRange(int index, long rowCount, long rawBytes) implements Change {}

  /** The snapshots exist. */
  public record Seal() implements Change {}

  /** A resumable job runs again, or else stops being resumable. */
  public record Resolve(boolean resume) implements Change {}

  /**
   * The job ends, if it is still in {@code phase}.
   *
   * @param resumableUntil set while a failed job keeps its staging tables; needs format version 2
   */
  public record Finish(
      Phase phase,
      RestoreStatus.State state,
      long time,
      List<String> warnings,
      @Nullable String error,
      @Nullable Long resumableUntil)
      implements Change {}

  boolean isResumable() {
    return finish != null && finish.resumableUntil() != null;
  }

  boolean isResumableAt(long time) {
    return finish != null && finish.resumableUntil() != null && time < finish.resumableUntil();
  }

  boolean isIn(Phase expected) {
    return state == RestoreStatus.State.RUNNING && phase == expected;
  }

  boolean accepts(Change change) {
    if (change instanceof Finish end) {
      return isIn(end.phase()) && END_STATES.getOrDefault(phase, Set.of()).contains(end.state());
    }
    if (change instanceof Resolve) {
      return isResumable();
    }
    return state == RestoreStatus.State.RUNNING
        && change.getClass().equals(ADVANCING_CHANGES.get(phase))
        && !(change instanceof LoadRange load && loadedRanges.contains(load.index()));
  }

  RestoreStatus toStatus(RestoreSpec spec, long now) {
    long elapsedMillis = Math.max(1, (finish == null ? now : finish.time()) - spec.started());
    double progress =
        phase.compareTo(Phase.LOADING) > 0
            ? 1
            : loadedRanges.size() / (double) Math.max(1, rangeCount);
    List<String> warnings = new ArrayList<>(spec.warnings());
    if (finish != null) {
      warnings.addAll(finish.warnings());
    }
    return new RestoreStatus(
        spec.id(),
        spec.tenant().name(),
        state,
        spec.cut(),
        spec.cutUncertaintyMillis(),
        spec.request().site(),
        spec.request().toNamespace(),
        spec.tables().stream().map(RestoreSpec.Table::target).toList(),
        rowCount,
        rawBytes,
        progress,
        rawBytes * 1000 / elapsedMillis,
        finish != null || progress == 0
            ? null
            : Math.round(elapsedMillis * (1 - progress) / progress / 1000),
        spec.started(),
        finish == null ? null : finish.time(),
        warnings,
        finish == null ? null : finish.error(),
        paths);
  }

  private RestoreJob withChange(Change change) {
    if (!accepts(change)) {
      throw new IllegalStateException(
          "a " + state + " restore in phase " + phase + " does not allow " + change);
    }
    if (change instanceof Prepare prepare) {
      Phase next = prepare.rangeCount() == 0 ? Phase.SEALING : Phase.LOADING;
      return new RestoreJob(
          state, next, prepare.rangeCount(), Set.of(), 0, 0, null, prepare.paths());
    }
    if (change instanceof LoadRange load) {
      Set<Integer> loaded = new HashSet<>(loadedRanges);
      loaded.add(load.index());
      return new RestoreJob(
          state,
          loaded.size() == rangeCount ? Phase.SEALING : phase,
          rangeCount,
          loaded,
          rowCount + load.rowCount(),
          rawBytes + load.rawBytes(),
          null,
          paths);
    }
    if (change instanceof Finish end) {
      return new RestoreJob(
          end.state(), phase, rangeCount, loadedRanges, rowCount, rawBytes, end, paths);
    }
    if (change instanceof Resolve resolve && finish != null) {
      return new RestoreJob(
          resolve.resume() ? RestoreStatus.State.RUNNING : state,
          phase,
          rangeCount,
          loadedRanges,
          rowCount,
          rawBytes,
          resolve.resume()
              ? null
              : new Finish(phase, state, finish.time(), List.of(), finish.error(), null),
          paths);
    }
    return new RestoreJob(
        state, Phase.PUBLISHING, rangeCount, loadedRanges, rowCount, rawBytes, null, paths);
  }

  static CommitLog.StateMachine<RestoreJob, Change> createMachine(RestoreJob initialState) {
    return new Machine(initialState);
  }

  private record Machine(RestoreJob initialState)
      implements CommitLog.StateMachine<RestoreJob, Change> {
    @Override
    public Class<RestoreJob> getStateType() {
      return RestoreJob.class;
    }

    @Override
    public Class<Change> getChangeType() {
      return Change.class;
    }

    @Override
    public RestoreJob getInitialState() {
      return initialState;
    }

    @Override
    public RestoreJob apply(RestoreJob job, Change change) {
      return job.withChange(change);
    }
  }
}
