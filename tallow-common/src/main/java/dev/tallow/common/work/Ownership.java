package dev.tallow.common.work;

import com.google.common.hash.Hashing;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Spreads work over a site's live processes by rendezvous hashing, which a {@link Placement} may
 * correct. Two processes may both own a key for a while, so ownership gives efficiency and never
 * safety.
 */
public interface Ownership {

  String getSelf();

  /** Returns the names of the live processes, in ascending order, without the slow ones. */
  List<String> getMembers();

  /**
   * Returns the processes whose work has moved because they are slow. This one may be among them.
   */
  default List<String> getSlowMembers() {
    return List.of();
  }

  /** Whether another process exists, even a slow one. */
  default boolean hasOtherMember() {
    return Stream.concat(getMembers().stream(), getSlowMembers().stream())
        .anyMatch(member -> !member.equals(getSelf()));
  }

  default boolean owns(String key) {
    return getOwner(key).equals(getSelf());
  }

  default String getOwner(String key) {
    return selectOwner(getMembers(), key);
  }

  /** Returns the owner of {@code key} among {@code members}, which must not be empty. */
  static String selectOwner(Collection<String> members, String key) {
    return Collections.max(
        members,
        Comparator.comparingLong(
            member -> Hashing.murmur3_128().hashUnencodedChars(member + "/" + key).asLong()));
  }
}
