package dev.tallow.common.group;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tallow.common.store.CommitLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The transitions of a group log's tails. Every other transition is rejected.
 *
 * <pre>
 * absent -> open     Open, unless the log is sealed
 * open   -> open     Append, SetStandbySteps, Release
 * open   -> closed   Close, Seal, Revoke
 * closed -> closed   Release, Relocate
 * closed -> absent   Release
 * </pre>
 *
 * <p>Any process may commit any change. A frame and the close of its tail are therefore in one
 * order, and whoever has read a closed tail knows every frame that was or will be acknowledged.
 */
final class GroupMachine implements CommitLog.StateMachine<GroupState, GroupChange> {
  private final CommitEvidence evidence;

  /** Reads the objects outside the log. */
  @FunctionalInterface
  interface CommitEvidence {
    /** Whether they show that the log has had a commit. */
    boolean isStored() throws IOException;

    /** Whether neither {@code pack} nor its copy is among them. */
    default boolean isPackMissing(Pack pack) throws IOException {
      return false;
    }
  }

  GroupMachine(CommitEvidence evidence) {
    this.evidence = evidence;
  }

  @Override
  public boolean hasCommitted() throws IOException {
    return evidence.isStored();
  }

  @Override
  public boolean isEveryObjectCopied(GroupState state) {
    return !state.isFinished();
  }

  @Override
  public boolean hasObjectsOfLastChange(GroupState state) throws IOException {
    return state.lastAppend() == null || !evidence.isPackMissing(state.lastAppend().pack());
  }

  @Override
  public Class<GroupState> getStateType() {
    return GroupState.class;
  }

  @Override
  public Class<GroupChange> getChangeType() {
    return GroupChange.class;
  }

  @Override
  public GroupState getInitialState() {
    return GroupState.EMPTY;
  }

  @Override
  public boolean isCommittedOften() {
    return true;
  }

  /** A finished log stays, because it fences its writer. A checkpoint trims it to three objects. */
  @Override
  public long computeMaxLogBytes(GroupState state) {
    return state.isFinished() ? 0 : Long.MAX_VALUE;
  }

  @Override
  public GroupState apply(GroupState state, GroupChange change) {
    Map<Long, Tail> tails = new TreeMap<>(state.tails());
    long sequence = state.sequence();
    List<Pack> packs = state.packs();
    boolean sealed = state.sealed();
    long marker = state.marker();
    GroupState.LastAppend lastAppend = null;
    if (change instanceof GroupChange.Open open) {
      open.starts().forEach((id, start) -> tails.put(id, openTail(state, id, start)));
    } else if (change instanceof GroupChange.Append append) {
      appendFrames(state, append, tails);
      packs = addPack(state, append.pack());
      // Before format 6, a confirmed commit had no copy, and no nextSequence.
      if (append.pack() != null && append.nextSequence() != null) {
        Map<Long, Tail> previous = Maps.filterKeys(state.tails(), append.ends()::containsKey);
        lastAppend = new GroupState.LastAppend(append.pack(), new TreeMap<>(previous));
      }
      sequence = Objects.requireNonNullElse(append.nextSequence(), sequence + 1);
      checkState(sequence >= state.sequence(), "nextSequence=%s is in the past", sequence);
    } else if (change instanceof GroupChange.SetStandbySteps set) {
      set.steps()
          .forEach(
              (id, step) -> tails.put(id, requireTail(state, id, false).withStandbyStep(step)));
      lastAppend = state.lastAppend();
    } else if (change instanceof GroupChange.Revoke) {
      revokeFrames(state, tails);
      packs = retainNeededPacks(packs, tails);
    } else if (change instanceof GroupChange.Close close) {
      close.tailIds().forEach(id -> tails.put(id, requireTail(state, id, false).withClosed()));
    } else if (change instanceof GroupChange.Seal) {
      tails.replaceAll((id, tail) -> tail.withClosed());
      sealed = true;
    } else if (change instanceof GroupChange.Relocate relocate) {
      long id = relocate.pack().number();
      Tail tail = requireTail(state, id, true);
      checkState(tail.needsSharedPacks(), "tail %s has no frame in a shared pack", id);
      tails.put(id, tail.withRelocatedPack(relocate.pack()));
      packs = retainNeededPacks(packs, tails);
    } else if (change instanceof GroupChange.Release release) {
      releasePacks(state, release, tails);
      packs = retainNeededPacks(packs, tails);
    } else if (change instanceof GroupChange.SetMarker set) {
      marker = set.marker();
    }
    return new GroupState(sequence, tails, packs, sealed, marker, lastAppend);
  }

  private static void revokeFrames(GroupState state, Map<Long, Tail> tails) {
    Objects.requireNonNull(state.lastAppend(), "the last change has added no pack")
        .previousTails()
        .forEach(
            (id, previous) -> {
              byte[] step = requireTail(state, id, false).standbyStep();
              tails.put(
                  id, (step == null ? previous : previous.withStandbyStep(step)).withClosed());
            });
  }

  private static Tail openTail(GroupState state, long id, GroupChange.Start start) {
    checkState(
        !state.sealed() && !state.tails().containsKey(id),
        "tail %s exists already, or the log is sealed",
        id);
    return new Tail(
        start.tenant(),
        start.term(),
        TailPosition.startAt(start.time()),
        null,
        false,
        0,
        -1,
        null,
        null,
        List.of(),
        0);
  }

  private static void appendFrames(
      GroupState state, GroupChange.Append append, Map<Long, Tail> tails) {
    checkState(append.ends().isEmpty() || append.pack() != null, "stored frames have no pack");
    append
        .idleEnds()
        .forEach(
            (id, idle) ->
                tails.put(id, requireExtensible(state, id, idle.time()).withIdleEnd(idle)));
    append
        .ends()
        .forEach(
            (id, end) -> {
              Tail tail = requireExtensible(state, id, end.time());
              checkState(
                  end.frameCount() == tail.end().frameCount() + 1,
                  "frame %s of tail %s does not follow frame %s",
                  end.frameCount(),
                  id,
                  tail.end().frameCount());
              FrameSummary summary = append.summaries().get(id);
              if (summary == null
                  || summary.pack() != Objects.requireNonNull(append.pack()).number()
                  || summary.pack() <= tail.lastPack()) {
                throw new IllegalStateException(
                    "the frame of tail " + id + " has summary=" + summary);
              }
              tails.put(id, tail.withFrame(end, summary));
            });
  }

  private static void releasePacks(
      GroupState state, GroupChange.Release release, Map<Long, Tail> tails) {
    release
        .firstPacks()
        .forEach(
            (id, firstPack) ->
                tails.computeIfPresent(id, (key, tail) -> tail.withFirstPack(firstPack)));
    for (long id : release.removedTailIds()) {
      checkState(!state.isOpen(id), "tail %s is open, so it cannot be removed", id);
      tails.remove(id);
    }
  }

  private static Tail requireExtensible(GroupState state, long id, long time) {
    Tail tail = requireTail(state, id, false);
    checkState(
        time > tail.end().time(),
        "tail %s would go back from time=%s to %s",
        id,
        tail.end().time(),
        time);
    return tail;
  }

  private static Tail requireTail(GroupState state, long id, boolean closed) {
    Tail tail = state.tails().get(id);
    if (tail == null || tail.closed() != closed) {
      throw new IllegalStateException("the log has no tail " + id + " with closed=" + closed);
    }
    return tail;
  }

  private static List<Pack> addPack(GroupState state, @Nullable Pack pack) {
    if (pack == null) {
      return state.packs();
    }
    checkState(
        pack.number() >= state.sequence(),
        "a pack with number=%s may have been deleted, because the log is at sequence=%s",
        pack.number(),
        state.sequence());
    List<Pack> packs = new ArrayList<>(state.packs());
    packs.add(pack);
    packs.sort(Comparator.comparingLong(Pack::number));
    return packs;
  }

  private static List<Pack> retainNeededPacks(List<Pack> packs, Map<Long, Tail> tails) {
    RangeSet<Long> needed = TreeRangeSet.create();
    tails.values().stream()
        .filter(Tail::needsSharedPacks)
        .forEach(tail -> needed.add(Range.closed(tail.firstPack(), tail.lastPack())));
    return packs.stream().filter(pack -> needed.contains(pack.number())).toList();
  }
}
