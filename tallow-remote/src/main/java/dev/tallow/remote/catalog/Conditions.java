package dev.tallow.remote.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What Tallow has found out about a tenant, and has reported in an event.
 *
 * @param disproofs oldest first
 * @param targetMissed whether the recovery point was last reported outside its target
 * @param unmatchedKeys the configuration keys that extend the retention although they are for
 *     unknown tenants or are no longer set
 * @param retentionTexts the retention keys that the backups are kept under, as written
 * @param unreadableTables the tables with rows that the source could not read for their last full
 * @param damagedTables for a primary that was a standby, its tables with a missing or corrupt file,
 *     each with the evidence
 */
public record Conditions(
    List<Disproof> disproofs,
    boolean targetMissed,
    Set<String> unmatchedKeys,
    Map<String, String> retentionTexts,
    Set<String> unreadableTables,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> damagedTables) {
  public static final Conditions NONE =
      new Conditions(List.of(), false, Set.of(), Map.of(), Set.of(), Map.of());

  /** A stored record may lack the last three components. */
  public Conditions {
    retentionTexts = Objects.requireNonNullElse(retentionTexts, Map.of());
    unreadableTables = Objects.requireNonNullElse(unreadableTables, Set.of());
    damagedTables = Objects.requireNonNullElse(damagedTables, Map.of());
  }

  Conditions withDisproofs(List<Disproof> newDisproofs) {
    return new Conditions(
        newDisproofs, targetMissed, unmatchedKeys, retentionTexts, unreadableTables, damagedTables);
  }

  public Conditions withTargetMissed(boolean missed) {
    return new Conditions(
        disproofs, missed, unmatchedKeys, retentionTexts, unreadableTables, damagedTables);
  }

  public Conditions withRetention(Set<String> keys, Map<String, String> texts) {
    return new Conditions(disproofs, targetMissed, keys, texts, unreadableTables, damagedTables);
  }

  public Conditions withUnreadableTables(Set<String> tables) {
    return new Conditions(
        disproofs,
        targetMissed,
        unmatchedKeys,
        retentionTexts,
        new TreeSet<>(tables),
        damagedTables);
  }

  public Conditions withDamagedTables(Map<String, String> tables) {
    return new Conditions(
        disproofs,
        targetMissed,
        unmatchedKeys,
        retentionTexts,
        unreadableTables,
        new TreeMap<>(tables));
  }
}
