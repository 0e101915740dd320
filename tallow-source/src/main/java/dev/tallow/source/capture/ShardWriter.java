package dev.tallow.source.capture;

import dev.tallow.common.work.LogStage;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Commits one process's passes of a shard, each directly after its own pass or fence. A fence is an
 * empty pass, which makes every other running pass fail. Not thread-safe.
 *
 * <p>A pass whose commit takes effect after a rollback of the spool thus has earlier samples than
 * every lost pass. With later ones, it could put an entry in a range that was shipped without it.
 */
final class ShardWriter {
  /** Lets another process finish its pass, so that two processes never only fence each other. */
  private static final long FENCE_DELAY_MILLIS = 2 * PassReader.MAX_READ_TIME.toMillis();

  /** A conflict is a repeated one if at most this many passes lie between it and the last. */
  private static final int MAX_CONFLICT_DISTANCE = 8;

  private final Shard shard;
  private final InstantSource clock;
  private Optional<PassId> ownPass = Optional.empty();
  private Optional<Conflict> lastConflict = Optional.empty();

  /** The outcomes of the last commit that this process began: its base, and its own pass. */
  private List<PassId> expectedPasses = List.of();

  private long takeoverTime;

  /** An older copy of the spool reuses pass numbers, with later sample times. */
  private record PassId(long pass, long sampleTime) {}

  /** A first conflict delays no fence, because it is usually the former owner's last commit. */
  private record Conflict(long pass, long time, boolean isRepeated) {}

  ShardWriter(Shard shard, InstantSource clock) {
    this.shard = shard;
    this.clock = clock;
  }

  /** Returns the base of the pass after {@code state}; empty if another process runs that pass. */
  Optional<ShardState> acquireBase(ShardState state) throws IOException {
    if (!expectedPasses.contains(new PassId(state.pass(), state.sampleTime()))) {
      takeoverTime = clock.millis();
    }
    if (isOwnPass(state)) {
      return Optional.of(state);
    }
    if (lastConflict.filter(conflict -> delaysFence(conflict, state)).isPresent()) {
      return Optional.empty();
    }
    ShardChange.Capture fence =
        new ShardChange.Capture(
            state.sampleTime() + 1,
            state.progress(),
            state.delays(),
            state.servers(),
            Map.of(),
            List.of(),
            0,
            null,
            List.of());
    Shard.CommitResult result = commitPass(state, fence, Optional.empty(), () -> true);
    return result.applied() ? Optional.of(result.state()) : Optional.empty();
  }

  /** Returns how long each base has followed from this process's commits, without a rollback. */
  long getOwnedMillis() {
    return clock.millis() - takeoverTime;
  }

  boolean isOwnPass(ShardState state) {
    return ownPass.equals(Optional.of(new PassId(state.pass(), state.sampleTime())));
  }

  private boolean delaysFence(Conflict conflict, ShardState state) {
    return conflict.isRepeated()
        && conflict.pass() == state.pass()
        && Math.abs(clock.millis() - conflict.time()) < FENCE_DELAY_MILLIS;
  }

  Shard.CommitResult commitPass(
      ShardState base,
      ShardChange.Capture change,
      Optional<ShardChange.Replace> removal,
      BooleanSupplier condition)
      throws IOException {
    // A commit that throws may still take effect, so the next pass needs a fence.
    ownPass = Optional.empty();
    PassId next = new PassId(base.pass() + 1, change.sampleTime());
    expectedPasses = List.of(new PassId(base.pass(), base.sampleTime()), next);
    long startNanos = System.nanoTime();
    Shard.CommitResult result =
        shard.commitIf(
            base,
            removal.isPresent() ? List.of(change, removal.get()) : List.of(change),
            condition);
    LogStage.PASS_COMMIT.recordSince(startNanos);
    if (result.applied()) {
      ownPass = Optional.of(next);
    } else if (result.state().pass() != base.pass()) {
      boolean isRepeated =
          lastConflict
              .filter(last -> Math.abs(next.pass() - last.pass()) <= MAX_CONFLICT_DISTANCE)
              .isPresent();
      lastConflict = Optional.of(new Conflict(next.pass(), clock.millis(), isRepeated));
    }
    return result;
  }
}
