package dev.tallow.common.log;

import dev.tallow.common.log.ObjectCommitLog.Checkpoint;
import dev.tallow.common.log.ObjectCommitLog.Commit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The confirmed commits that a process has applied since a log's newest checkpoint, from which it
 * can compute the state at each of their versions. Not thread-safe.
 */
final class LogHistory<S, C> {
  private final BiFunction<Checkpoint<S>, Commit<C>, Checkpoint<S>> applier;
  private final List<Commit<C>> commits = new ArrayList<>();
  private Checkpoint<S> base;

  LogHistory(Checkpoint<S> base, BiFunction<Checkpoint<S>, Commit<C>, Checkpoint<S>> applier) {
    this.base = base;
    this.applier = applier;
  }

  /** Adds the commits that follow {@code start}, and drops those up to version {@code floor}. */
  void addCommits(Checkpoint<S> start, List<Commit<C>> added, long floor) {
    if (start.version() <= floor || !endsAt(start) || floor < base.version()) {
      reset(start);
    } else if (floor > base.version()) {
      base = computeCheckpoint(floor);
      commits.removeIf(commit -> commit.version() <= floor);
    }
    commits.addAll(added);
  }

  static void warnIfRolledBack(
      String directory, @Nullable Checkpoint<?> previous, Checkpoint<?> head) {
    if (previous != null && head.version() < previous.version()) {
      LoggerFactory.getLogger(ObjectCommitLog.class)
          .warn(
              "commit log {} went back from version {} to {}; continuing from the stored state",
              directory,
              previous.version(),
              head.version());
    }
  }

  void reset(Checkpoint<S> newBase) {
    base = newBase;
    commits.clear();
  }

  boolean containsVersion(long version) {
    return version >= base.version() && version <= base.version() + commits.size();
  }

  /** Requires {@link #containsVersion}. */
  Checkpoint<S> computeCheckpoint(long version) {
    Checkpoint<S> checkpoint = base;
    for (Commit<C> commit : commits.subList(0, Math.toIntExact(version - base.version()))) {
      checkpoint = applier.apply(checkpoint, commit);
    }
    return checkpoint;
  }

  private boolean endsAt(Checkpoint<S> checkpoint) {
    long headId = commits.isEmpty() ? base.getHeadId() : commits.get(commits.size() - 1).id();
    return checkpoint.version() == base.version() + commits.size()
        && checkpoint.getHeadId() == headId;
  }
}
