package dev.tallow.remote.catalog;

import java.util.List;
import java.util.Set;

/**
 * What Tallow has found out about a tenant, and has reported in an event.
 *
 * @param disproofs oldest first
 * @param targetMissed whether the recovery point was last reported outside its target
 * @param unmatchedKeys the configuration keys for unknown tenants that extend the retention
 */
public record Conditions(
    List<Disproof> disproofs, boolean targetMissed, Set<String> unmatchedKeys) {
  public static final Conditions NONE = new Conditions(List.of(), false, Set.of());

  Conditions withDisproofs(List<Disproof> newDisproofs) {
    return new Conditions(newDisproofs, targetMissed, unmatchedKeys);
  }

  Conditions withTargetMissed(boolean missed) {
    return new Conditions(disproofs, missed, unmatchedKeys);
  }

  Conditions withUnmatchedKeys(Set<String> keys) {
    return new Conditions(disproofs, targetMissed, keys);
  }
}
