package dev.tallow.common.group;

import dev.tallow.common.model.TenantId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One stay of a tenant in a group log: contiguous frames of one term.
 *
 * @param idleClockErrorMillis that of the newest idle frame, which stands for all of them
 * @param closed whether {@code end} is final
 * @param firstPack with {@code lastPack}, the sequence numbers of the shared packs that may hold
 *     unfolded frames; none if it is the greater one
 * @param relocatedPack replaces those shared packs
 * @param standbyStep the standby's last completed step, which the group log does not interpret
 * @param summaries of the unreleased frames, oldest first, without the superseded ones
 * @param releasedTo the end of the last summary that was released. A catalog whose fold ends before
 *     it is outdated.
 */
public record Tail(
    TenantId tenant,
    long term,
    TailPosition end,
    @Nullable Long idleClockErrorMillis,
    boolean closed,
    long firstPack,
    long lastPack,
    @Nullable Pack relocatedPack,
    byte @Nullable [] standbyStep,
    List<FrameSummary> summaries,
    long releasedTo) {

  /**
   * A standby's sync point passes over the idle range before a frame that it has not applied. It
   * would go back if the tail forgot that range. So this many of the newest ones are kept, and as
   * many from the time of the last step, with the one that follows them.
   */
  private static final int KEPT_IDLE_RANGE_COUNT = 3;

  boolean needsPack(long sequence) {
    return firstPack <= sequence && sequence <= lastPack;
  }

  boolean needsSharedPacks() {
    return firstPack <= lastPack;
  }

  /** False if the group log is older than the catalog that has {@code folded}, or has forked. */
  boolean continuesFrom(TailPosition folded) {
    return folded.isIdleUntil(end)
        || (folded.frameCount() < end.frameCount() && folded.time() < end.time());
  }

  /**
   * Whether a catalog's log has passed every unreleased frame. A missing attachment alone proves no
   * fold: the catalog may be missing, or be an older copy.
   */
  boolean isCoveredBy(Attachments catalog) {
    return summaries.stream().allMatch(summary -> summary.to() <= catalog.logEnd());
  }

  /** Returns the summaries of the frames after {@code folded}. */
  List<FrameSummary> listSummaries(TailPosition folded) {
    return summaries.stream().filter(summary -> summary.to() > folded.time()).toList();
  }

  /** Returns zero if the tail has only idle frames. */
  long getLastFrameEnd() {
    return summaries.isEmpty() ? releasedTo : summaries.get(summaries.size() - 1).to();
  }

  /** Keeps the summaries of the newest idle ranges, and of the {@code oldestCount} oldest ones. */
  private List<FrameSummary> removeSuperseded(FrameSummary last, int oldestCount) {
    List<FrameSummary> idle = summaries.stream().filter(FrameSummary::followsIdleRange).toList();
    List<FrameSummary> kept = new ArrayList<>(idle.subList(0, Math.min(oldestCount, idle.size())));
    kept.addAll(idle.subList(Math.max(0, idle.size() - KEPT_IDLE_RANGE_COUNT), idle.size()));
    List<FrameSummary> remaining = new ArrayList<>(summaries);
    remaining.removeIf(
        earlier ->
            earlier.to() < last.to() && earlier.isSupersededBy(last) && !kept.contains(earlier));
    return remaining;
  }

  Tail withFrame(TailPosition newEnd, FrameSummary summary) {
    List<FrameSummary> extended = removeSuperseded(summary, KEPT_IDLE_RANGE_COUNT + 1);
    extended.add(summary);
    return new Tail(
        tenant,
        term,
        newEnd,
        idleClockErrorMillis,
        closed,
        needsSharedPacks() ? firstPack : summary.pack(),
        summary.pack(),
        relocatedPack,
        standbyStep,
        extended,
        releasedTo);
  }

  Tail withIdleEnd(GroupChange.IdleEnd idle) {
    return new Tail(
        tenant,
        term,
        end.withTime(idle.time()),
        idle.clockErrorMillis(),
        closed,
        firstPack,
        lastPack,
        relocatedPack,
        standbyStep,
        summaries,
        releasedTo);
  }

  /** Releases the frames in the packs before {@code newFirstPack}. */
  Tail withFirstPack(long newFirstPack) {
    return new Tail(
        tenant,
        term,
        end,
        idleClockErrorMillis,
        closed,
        Math.max(firstPack, newFirstPack),
        lastPack,
        relocatedPack,
        standbyStep,
        summaries.stream().filter(summary -> summary.pack() >= newFirstPack).toList(),
        summaries.stream()
            .filter(summary -> summary.pack() < newFirstPack)
            .mapToLong(FrameSummary::to)
            .reduce(releasedTo, Math::max));
  }

  Tail withStandbyStep(byte[] step) {
    return new Tail(
        tenant,
        term,
        end,
        idleClockErrorMillis,
        closed,
        firstPack,
        lastPack,
        relocatedPack,
        step,
        summaries.isEmpty() ? summaries : removeSuperseded(summaries.get(summaries.size() - 1), 0),
        releasedTo);
  }

  Tail withRelocatedPack(Pack pack) {
    return new Tail(
        tenant,
        term,
        end,
        idleClockErrorMillis,
        closed,
        lastPack + 1,
        lastPack,
        pack,
        standbyStep,
        summaries,
        releasedTo);
  }

  Tail withClosed() {
    return new Tail(
        tenant,
        term,
        end,
        idleClockErrorMillis,
        true,
        firstPack,
        lastPack,
        relocatedPack,
        standbyStep,
        summaries,
        releasedTo);
  }
}
