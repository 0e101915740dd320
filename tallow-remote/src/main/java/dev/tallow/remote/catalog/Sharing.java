package dev.tallow.remote.catalog;

import com.google.common.collect.Sets;
import java.util.Set;
import java.util.TreeSet;

/**
 * The other fulls of its tenant that a full takes chunks from.
 *
 * @param bases the ids of the fulls that listed the chunks. They keep the chunks from deletion
 *     until this full is stored.
 * @param holders the ids of the fulls whose directories hold the chunks' objects
 */
public record Sharing(Set<String> bases, Set<String> holders) {
  public static final Sharing NONE = new Sharing(Set.of(), Set.of());

  public Sharing addAll(Sharing other) {
    return new Sharing(
        new TreeSet<>(Sets.union(bases, other.bases)),
        new TreeSet<>(Sets.union(holders, other.holders)));
  }

  /**
   * Whether no base is damaged or collected. Only then may the full be stored: otherwise a shared
   * object may be corrupt or condemned.
   */
  public boolean hasIntactBases(CatalogState state) {
    return bases.stream().allMatch(id -> isIntact(state, id));
  }

  /** Whether the full {@code backupId} may serve as a base. */
  public static boolean isIntact(CatalogState state, String backupId) {
    return state
        .findBackup(backupId)
        .map(Backup::full)
        .filter(full -> !full.damaged() && !full.collected())
        .isPresent();
  }
}
