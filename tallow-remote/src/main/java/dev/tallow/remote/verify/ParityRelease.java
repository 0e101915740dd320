package dev.tallow.remote.verify;

import dev.tallow.remote.catalog.TenantRepository;
import dev.tallow.remote.verify.ParityGroups.Group;
import dev.tallow.remote.verify.ParityGroups.Member;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/**
 * Removes objects from their parity groups before they are deleted. A deleted member would count as
 * a lost one, and damage that no scrub has found in another could no longer be repaired.
 */
public final class ParityRelease {
  /** Bounds the time for which one tenant occupies a collector. */
  private static final long MAX_READ_BYTES = 16L << 30;

  private ParityRelease() {}

  /**
   * {@code names} are objects or directories, relative to the tenant's. Returns false if another
   * call must precede their deletion.
   */
  public static boolean releaseObjects(TenantRepository catalog, Set<String> names)
      throws IOException {
    ParityGroups groups = new ParityGroups(catalog);
    long readBytes = 0;
    for (Group group : groups.listGroups()) {
      List<Member> released =
          group.members().stream().filter(member -> isIncluded(member.name(), names)).toList();
      if (!released.isEmpty() && released.size() < group.members().size()) {
        if (readBytes >= MAX_READ_BYTES) {
          return false;
        }
        groups.removeMembers(group, released);
        readBytes += group.parity().size() + released.stream().mapToLong(Member::size).sum();
      }
    }
    return true;
  }

  private static boolean isIncluded(String name, Set<String> names) {
    int parentEnd = name.lastIndexOf('/');
    return names.contains(name)
        || (parentEnd > 0 && isIncluded(name.substring(0, parentEnd), names));
  }
}
