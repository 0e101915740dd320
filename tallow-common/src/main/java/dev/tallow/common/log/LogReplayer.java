package dev.tallow.common.log;

import dev.tallow.common.log.ObjectCommitLog.Checkpoint;
import dev.tallow.common.log.ObjectCommitLog.Commit;
import dev.tallow.common.store.CommitLog.StateMachine;
import dev.tallow.common.store.CorruptObjectException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Applies the commits of one log to a state. */
record LogReplayer<S, C>(
    String directory,
    LogFiles<S, C> files,
    StateMachine<S, C> machine,
    StrayDetector<S, C> strays) {
  /** The {@code commits} that lead from {@code start} to {@code head}. */
  record Replay<S, C>(Checkpoint<S> start, List<Commit<C>> commits, Checkpoint<S> head) {}

  Replay<S, C> replayCommits(Checkpoint<S> start, LogListing listing) throws IOException {
    if (!listing.isContiguous()) {
      throw new CorruptObjectException(
          directory,
          "a commit between checkpoint %d and version %d is missing; put it back from a copy, or move the later commits away to continue from the state before it"
              .formatted(listing.getFloor(), listing.getHeadVersion()));
    }
    Replay<S, C> replay = replayLinkedCommits(start, listing);
    Checkpoint<S> head = replay.head();
    if (head.version() < listing.getHeadVersion()) {
      throw new CorruptObjectException(
          files.getCommitName(head.version() + 1), "it does not follow version " + head.version());
    }
    return replay;
  }

  /** Applies commits up to the first that is missing or has another parent. */
  Replay<S, C> replayLinkedCommits(Checkpoint<S> start, LogListing listing) throws IOException {
    Checkpoint<S> head = start;
    List<Commit<C>> commits = new ArrayList<>();
    while (listing.commits().containsKey(head.version() + 1)) {
      long version = head.version() + 1;
      String name = files.getCommitName(version);
      Commit<C> commit =
          strays.isUnconfirmed(version)
              ? files.findCommit(version).orElse(null)
              : files.readCommit(version);
      if (commit != null && commit.version() != version) {
        throw new CorruptObjectException(name, "it holds version " + commit.version());
      }
      if (commit == null || commit.parentId() != head.getHeadId()) {
        break;
      }
      try {
        head = applyCommit(head, commit);
      } catch (RuntimeException e) {
        throw new CorruptObjectException(
            name, "it does not apply to version " + head.version() + ": " + e);
      }
      commits.add(commit);
    }
    return new Replay<>(start, commits, head);
  }

  Checkpoint<S> applyCommit(Checkpoint<S> head, Commit<C> commit) {
    S state = head.state();
    for (C change : commit.changes()) {
      state = machine.apply(state, change);
    }
    List<Long> recentIds = new ArrayList<>(head.recentIds());
    recentIds.add(commit.id());
    if (recentIds.size() > ObjectCommitLog.RECENT_ID_COUNT) {
      recentIds.remove(0);
    }
    return new Checkpoint<>(commit.version(), recentIds, state, commit.id());
  }
}
