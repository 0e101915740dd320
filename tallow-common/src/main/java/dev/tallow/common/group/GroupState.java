package dev.tallow.common.group;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The state of a group log. Its size grows with the tenants and the unfolded packs, and not with
 * the frames.
 *
 * @param sequence a shared pack with a lower number can no longer be committed, so it is garbage
 *     unless {@code packs} has it
 * @param tails by their random ids
 * @param packs the shared packs that a tail needs, in order of their numbers
 * @param sealed whether all tails are closed and none may open
 * @param marker see {@link GroupChange.SetMarker}
 * @param lastAppend null unless the last change, apart from standbys' steps, has added a pack
 */
public record GroupState(
    long sequence,
    Map<Long, Tail> tails,
    List<Pack> packs,
    boolean sealed,
    long marker,
    @Nullable LastAppend lastAppend) {
  static final GroupState EMPTY = new GroupState(0, Map.of(), List.of(), false, 0, null);

  /** What {@link GroupChange.Revoke} needs: the tails with a frame in {@code pack}, without it. */
  public record LastAppend(Pack pack, Map<Long, Tail> previousTails) {}

  boolean isOpen(long tailId) {
    Tail tail = tails.get(tailId);
    return tail != null && !tail.closed();
  }

  /** Returns the tail of {@code attachment}; empty if it was removed, or this log has gone back. */
  Optional<Tail> findTail(Attachment attachment) {
    return Optional.ofNullable(tails.get(attachment.tailId()))
        .filter(tail -> tail.continuesFrom(attachment.folded()));
  }

  /** Returns the time up to which {@code attachment} extends its catalog's log. */
  long findEndTime(Attachment attachment) {
    return findTail(attachment).map(Tail::end).orElse(attachment.folded()).time();
  }

  /** Whether the state is final and refers to no pack. */
  boolean isFinished() {
    return sealed && tails.isEmpty();
  }

  /**
   * Returns those of the pack names that neither this state nor a later one refers to. They must
   * have been listed before this state was read, so that an absent tail is a removed one.
   */
  List<String> selectGarbage(Collection<String> names) {
    Set<String> neededNames =
        packs.stream().flatMap(pack -> pack.listNames().stream()).collect(Collectors.toSet());
    return names.stream()
        .filter(
            name ->
                Pack.Kind.SHARED.parseNumber(name).orElse(sequence) < sequence
                    ? !neededNames.contains(name)
                    : Pack.Kind.RELOCATED.parseNumber(name).stream()
                        .anyMatch(tailId -> isObsoleteRelocation(tailId, name)))
        .toList();
  }

  /** A tail is relocated at most once. */
  private boolean isObsoleteRelocation(long tailId, String name) {
    Tail tail = tails.get(tailId);
    return tail == null
        || (tail.relocatedPack() != null && !tail.relocatedPack().listNames().contains(name));
  }

  List<Pack> listPacks(Tail tail) {
    return tail.relocatedPack() != null
        ? List.of(tail.relocatedPack())
        : packs.stream().filter(pack -> tail.needsPack(pack.number())).toList();
  }
}
