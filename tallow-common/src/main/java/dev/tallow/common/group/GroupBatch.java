package dev.tallow.common.group;

import com.google.common.collect.Maps;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.model.TenantId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one group commit, and the changes and answers that follow from them. No other
 * running batch has a frame of the same tail. Not thread-safe.
 */
public final class GroupBatch {
  final List<FrameRequest> frames;
  final Map<Long, StepRequest> steps;

  /** The frames that the commit tries to append, by tail id. */
  private final Map<Long, Addition> additions = new TreeMap<>();

  private GroupState base = GroupState.EMPTY;
  private PackStore.@Nullable PackWrite packWrite;

  /** {@code round} is the number of commits that had begun at the submission. */
  record FrameRequest(
      TenantId tenant,
      GroupWriter.AttachedTail tail,
      LogFrame frame,
      long round,
      CompletableFuture<FrameReceipt> receipt) {}

  record StepRequest(byte[] step, CompletableFuture<Boolean> result) {}

  /** A frame that starts at the end of its tail. An idle one has no {@code summary}. */
  private record Addition(LogFrame frame, TailPosition end, @Nullable FrameSummary summary) {}

  GroupBatch(List<FrameRequest> frames, Map<Long, StepRequest> steps) {
    this.frames = frames;
    this.steps = steps;
  }

  /** Encrypts the frames that extend their tails in {@code state}, for pack {@code number}. */
  PackBuilder encryptFrames(GroupState state, long number) throws IOException {
    base = state;
    PackBuilder builder = new PackBuilder();
    for (FrameRequest request : frames) {
      long id = request.tail().id();
      Tail tail = base.tails().get(id);
      if (tail != null && findRefusal(base, request).isEmpty()) {
        LogFrame frame = request.frame().trimTo(tail.end().time());
        TailPosition end = tail.end().advanceBy(frame);
        FrameSummary summary = null;
        if (!frame.isIdle()) {
          FrameEncryption cipher = request.tail().cipher();
          builder.addFrame(
              id, end.frameCount(), new StoredFrame(tail.end(), frame).encrypt(cipher, id));
          summary = FrameSummary.of(frame, tail, number, id, cipher);
        }
        additions.put(id, new Addition(frame, end, summary));
      }
    }
    return builder;
  }

  PackStore.@Nullable PackWrite getPackWrite() {
    return packWrite;
  }

  void setPackWrite(PackStore.PackWrite packWrite) {
    this.packWrite = packWrite;
  }

  Set<Long> listTailIds() {
    Set<Long> ids = new HashSet<>(steps.keySet());
    frames.forEach(request -> ids.add(request.tail().id()));
    return ids;
  }

  /** No other pack with a number below {@code nextSequence} may be waiting for its commit. */
  List<GroupChange> buildChanges(GroupState state, long nextSequence) {
    List<GroupChange> changes = new ArrayList<>();
    Pack pack = packWrite == null ? null : packWrite.built().pack();
    if (pack == null || isCommittable(pack, state)) {
      buildAppend(state, pack, Math.max(state.sequence(), nextSequence)).ifPresent(changes::add);
    }
    Map<Long, StepRequest> openSteps = Maps.filterKeys(steps, state::isOpen);
    if (!openSteps.isEmpty()) {
      changes.add(
          new GroupChange.SetStandbySteps(Maps.transformValues(openSteps, StepRequest::step)));
    }
    return changes;
  }

  /**
   * With a later sequence, the collector may have deleted the pack. A tail's end has moved if a
   * commit with an unknown outcome has taken effect, and readers would then prefer this pack's
   * frame to the committed one with the same number.
   */
  private boolean isCommittable(Pack pack, GroupState state) {
    return pack.number() >= state.sequence()
        && additions.keySet().stream()
            .allMatch(id -> !state.tails().containsKey(id) || hasSameEnd(state, id));
  }

  private boolean hasSameEnd(GroupState state, long id) {
    Tail before = base.tails().get(id);
    Tail tail = state.tails().get(id);
    return before != null && tail != null && tail.end().equals(before.end());
  }

  /** Omits the tails that have changed since {@link #base}. Readers ignore their frames. */
  private Optional<GroupChange> buildAppend(
      GroupState state, @Nullable Pack pack, long nextSequence) {
    Map<Long, TailPosition> ends = new TreeMap<>();
    Map<Long, FrameSummary> summaries = new TreeMap<>();
    Map<Long, GroupChange.IdleEnd> idleEnds = new TreeMap<>();
    additions.forEach(
        (id, addition) -> {
          if (!state.isOpen(id) || !hasSameEnd(state, id)) {
            return;
          }
          if (addition.summary() == null) {
            idleEnds.put(
                id,
                new GroupChange.IdleEnd(
                    addition.end().time(), addition.frame().getClockErrorMillis()));
          } else {
            ends.put(id, addition.end());
            summaries.put(id, addition.summary());
          }
        });
    return ends.isEmpty() && idleEnds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new GroupChange.Append(
                ends.isEmpty() ? null : pack, ends, summaries, idleEnds, nextSequence));
  }

  /** Returns the part of the request's frame with which its tail ends in {@code state}. */
  Optional<LogFrame> findAppendedFrame(GroupState state, FrameRequest request) {
    Tail tail = state.tails().get(request.tail().id());
    return Optional.ofNullable(additions.get(request.tail().id()))
        .filter(addition -> tail != null && tail.end().equals(addition.end()))
        .map(Addition::frame);
  }

  /** Returns nothing if the frame needs another commit after {@code state}. */
  Optional<FrameReceipt> findAnswer(GroupState state, FrameRequest request) {
    return findAppendedFrame(state, request)
        .map(frame -> new FrameReceipt(FrameReceipt.Status.DURABLE, frame.getTo()))
        .or(() -> findRefusal(state, request));
  }

  /** Returns the answer to a frame that cannot extend its tail in {@code state}. */
  private static Optional<FrameReceipt> findRefusal(GroupState state, FrameRequest request) {
    Tail tail = state.tails().get(request.tail().id());
    if (tail == null || tail.closed()) {
      return Optional.of(FrameReceipt.DETACHED);
    }
    LogFrame frame = request.frame();
    if (frame.getTerm() != tail.term()) {
      // The end of another term's log confirms nothing of the sender's.
      return Optional.of(new FrameReceipt(FrameReceipt.Status.WRONG_TERM, 0));
    }
    long end = tail.end().time();
    // If the log lacks that start of a master, the source has gone back. Only the catalog can tell.
    if (frame.getFrom() > end || frame.hasMasterStartUpTo(end)) {
      return Optional.of(new FrameReceipt(FrameReceipt.Status.DISCONTIGUOUS, end));
    }
    return frame.getTo() <= end
        ? Optional.of(new FrameReceipt(FrameReceipt.Status.DURABLE, end))
        : Optional.empty();
  }
}
