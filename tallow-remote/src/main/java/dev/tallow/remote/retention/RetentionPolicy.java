package dev.tallow.remote.retention;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import dev.tallow.common.config.PolicySettings;
import dev.tallow.common.config.RetentionKeys;
import dev.tallow.common.config.Setting;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Event;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.CatalogUpdate;
import dev.tallow.remote.catalog.Conditions;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one tenant retains. A key that matches no tenant may be a misspelling of any tenant that has
 * no such key, and expiry cannot be undone. It therefore raises the value of those tenants. So does
 * a key that the tenant's catalog has recorded and that the configuration no longer has.
 */
final class RetentionPolicy {
  private final Settings settings;
  private final String tenant;
  private final Set<String> unknownTenants;
  private final Map<String, String> removedTexts;

  /** The tenant's retention keys in {@link #settings}, and {@link #removedTexts}. */
  private final Settings effectiveSettings;

  /** {@code unknownTenants} are the names that have keys in {@code settings} but no catalog. */
  RetentionPolicy(
      Settings settings, String tenant, Set<String> unknownTenants, CatalogState state) {
    this.settings = settings;
    this.tenant = tenant;
    this.unknownTenants = unknownTenants;
    this.removedTexts = RetentionKeys.selectRemovedTexts(getRecordedSettings(state), settings);
    Map<String, String> texts = new TreeMap<>(removedTexts);
    texts.putAll(RetentionKeys.selectTexts(settings, tenant));
    this.effectiveSettings = new Settings(texts);
  }

  static Settings getRecordedSettings(CatalogState state) {
    return new Settings(state.conditions().retentionTexts());
  }

  long getMinimumMillis() {
    return Retention.getMinimumMillis(effectiveSettings);
  }

  long getRetentionMillis() {
    return Math.max(getMinimumMillis(), getValue(PolicySettings.RETENTION).toMillis());
  }

  int getKeptCount(KeepPeriod period) {
    return getValue(period.getSetting());
  }

  /** Records the keys in force, and reports each unmatched or removed one once. */
  void recordKeys(CatalogUpdate update) {
    Conditions conditions = update.getState().conditions();
    Set<String> keys = new TreeSet<>(Sets.union(listUnmatchedKeys(), removedTexts.keySet()));
    for (String key : Sets.difference(keys, conditions.unmatchedKeys())) {
      update.addEvent(
          Event.Type.RETENTION_EXTENDED,
          removedTexts.containsKey(key)
              ? "%s is no longer in the configuration, so its last value, %s, stays in force; set the key to change that"
                  .formatted(key, removedTexts.get(key))
              : key
                  + " matches no tenant, so it extends every retention that is not overridden; correct the name, or create that namespace");
    }
    update.setConditions(conditions.withRetention(keys, effectiveSettings.getTexts()));
  }

  /**
   * Returns the ids of the first full of each of the newest periods. Unlike a period's last full,
   * its first stays the same while later ones leave the retention. A damaged, partial or suspect
   * full keeps its period, because it may be repaired or still be needed, but displaces no complete
   * one.
   */
  Set<String> selectKeptFulls(List<Backup> oldBackups) {
    List<Backup> fulls =
        oldBackups.stream()
            .filter(backup -> backup.isFull() && !backup.isTableFull())
            .sorted(Comparator.comparingLong(Backup::requireCut))
            .toList();
    return Sets.union(
        selectFirstFulls(fulls),
        selectFirstFulls(
            fulls.stream()
                .filter(full -> full.getReportedState() == Backup.State.COMPLETE)
                .toList()));
  }

  private Set<String> selectFirstFulls(List<Backup> fulls) {
    Set<String> ids = new HashSet<>();
    for (KeepPeriod period : KeepPeriod.values()) {
      Map<LocalDate, String> firstIds = new TreeMap<>(Comparator.reverseOrder());
      fulls.forEach(full -> firstIds.putIfAbsent(period.getFirstDay(full.requireCut()), full.id()));
      firstIds.values().stream().limit(getKeptCount(period)).forEach(ids::add);
    }
    return ids;
  }

  /** Lists the keys of unknown tenants that raise a value of this one. */
  private Set<String> listUnmatchedKeys() {
    return Stream.concat(
            Stream.of(findUnmatchedKey(PolicySettings.RETENTION)),
            Stream.of(KeepPeriod.values()).map(period -> findUnmatchedKey(period.getSetting())))
        .flatMap(Optional::stream)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private <T extends Comparable<T>> Optional<String> findUnmatchedKey(Setting<T> setting) {
    return findGreaterOverride(setting).map(name -> RetentionKeys.getOverrideKey(setting, name));
  }

  private <T extends Comparable<T>> T getValue(Setting<T> setting) {
    return Comparators.max(
        effectiveSettings.get(setting, tenant),
        settings.get(setting, findGreaterOverride(setting).orElse(tenant)));
  }

  private <T extends Comparable<T>> Optional<String> findGreaterOverride(Setting<T> setting) {
    if (settings.findOverride(setting, tenant).isPresent()) {
      return Optional.empty();
    }
    return unknownTenants.stream()
        .filter(name -> settings.get(setting, name).compareTo(settings.get(setting, tenant)) > 0)
        .max(Comparator.comparing(name -> settings.get(setting, name)));
  }
}
