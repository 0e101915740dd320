package dev.tallow.remote.full;

import dev.tallow.common.full.FullRemote;
import dev.tallow.common.full.FullRemote.Assignments;
import dev.tallow.common.full.FullRemote.FullId;
import dev.tallow.common.full.FullRemote.RangeTask;
import dev.tallow.common.full.FullRemote.SnapshotRequest;
import dev.tallow.common.work.Ownership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Chooses one agent's work. The answer has a bounded size, however many fulls are queued. */
final class FullDispatcher {
  private static final int MAX_FULL_COUNT = 32;
  private static final int MAX_RANGE_COUNT = 32;
  private static final int MAX_RANGES_PER_FULL = 16;

  private final FullRemote.Poll poll;
  private final List<FullId> unmeasured = new ArrayList<>();
  private final List<SnapshotRequest> snapshots = new ArrayList<>();
  private final List<RangeTask> ranges = new ArrayList<>();

  private FullDispatcher(FullRemote.Poll poll) {
    this.poll = poll;
  }

  /**
   * Assigns work in priority order. A full gets snapshots only when it will soon be read, because
   * snapshots pin files. The oldest full is exempt from every limit, so no full starves.
   */
  static Assignments assign(List<QueuedFull> fulls, FullRemote.Poll poll, long admissionBytes) {
    List<QueuedFull> queue =
        fulls.stream()
            .filter(full -> !poll.heldTenants().contains(full.id().tenant().name()))
            .sorted(QueuedFull.PRIORITY)
            .toList();
    QueuedFull oldest =
        queue.stream().min(Comparator.comparingLong(full -> full.backup().started())).orElse(null);
    FullDispatcher dispatcher = new FullDispatcher(poll);
    long bytesAhead = 0;
    for (QueuedFull full : queue) {
      boolean admitted =
          full == oldest
              || full.state().plan() != null
              || bytesAhead < admissionBytes && dispatcher.snapshots.size() < MAX_FULL_COUNT;
      if (full.state().needsSnapshots() && dispatcher.owns(full.id().tenant().name())) {
        dispatcher.addSnapshotWork(full, admitted);
      }
      if (full == oldest || dispatcher.ranges.size() < MAX_RANGE_COUNT) {
        dispatcher.addRanges(full);
      }
      bytesAhead += full.remainingBytes();
    }
    return new Assignments(dispatcher.unmeasured, dispatcher.snapshots, dispatcher.ranges);
  }

  private void addSnapshotWork(QueuedFull full, boolean admitted) {
    FullState state = full.state();
    if (state.estimatedBytes() == null) {
      if (unmeasured.size() < MAX_FULL_COUNT) {
        unmeasured.add(full.id());
      }
    } else if (admitted) {
      snapshots.add(
          new SnapshotRequest(
              full.id(),
              state.generation(),
              full.listRequestedTables(),
              Math.max(state.notBefore(), SnapshotWindows.findLastBreak(full.catalog()))));
    }
  }

  private void addRanges(QueuedFull full) {
    if (full.state().tables().isEmpty()) {
      return;
    }
    boolean hasChain = !full.isResend() && CandidateSource.findAnchor(full.catalog()).isPresent();
    boolean compare =
        hasChain
            || !full.isResend()
                && !(full.state().earlierChunks().isEmpty()
                    && CandidateSource.listAttempts(full.catalog()).isEmpty());
    // Rounding keeps the assignments, and so their checksum, stable between polls.
    long remainingBytes = Long.highestOneBit(full.remainingBytes()) << 1;
    // Ranges are dealt in turn: with hashing, the agent with most of them would finish alone.
    List<String> agents = poll.agents().stream().sorted().toList();
    int agentIndex = agents.indexOf(poll.agent());
    int limit = ranges.size() + MAX_RANGES_PER_FULL;
    for (FullState.Table table : full.state().tables()) {
      // A chain's candidate needs the log up to the snapshot's cut.
      if (hasChain && full.catalog().logEnd() < table.cut()) {
        continue;
      }
      String snapshot = table.snapshot().name();
      table
          .listRemainingRanges()
          .filter(index -> Math.floorMod(snapshot.hashCode() + index, agents.size()) == agentIndex)
          .limit(limit - ranges.size())
          .forEach(
              index ->
                  ranges.add(
                      new RangeTask(
                          new FullRemote.RangeId(full.id(), snapshot, index),
                          table.getName(),
                          table.findRemainingKeys(index).orElseThrow(),
                          table.logFrom(),
                          compare,
                          full.isBaseline(),
                          remainingBytes,
                          full.backup().started())));
    }
  }

  private boolean owns(String key) {
    return Ownership.selectOwner(poll.agents(), key).equals(poll.agent());
  }
}
