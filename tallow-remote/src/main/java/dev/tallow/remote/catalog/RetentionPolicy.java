package dev.tallow.remote.catalog;

import dev.tallow.common.config.PolicySettings;
import dev.tallow.common.config.Setting;
import dev.tallow.common.config.Settings;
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
 * no such key, and expiry cannot be undone. It therefore raises the value of those tenants.
 */
final class RetentionPolicy {
  private final Settings settings;
  private final String tenant;
  private final Set<String> unknownTenants;

  /** {@code unknownTenants} are the names that have keys in {@code settings} but no catalog. */
  RetentionPolicy(Settings settings, String tenant, Set<String> unknownTenants) {
    this.settings = settings;
    this.tenant = tenant;
    this.unknownTenants = unknownTenants;
  }

  long getRetentionMillis() {
    return Math.max(
        Retention.getMinimumMillis(settings), getValue(PolicySettings.RETENTION).toMillis());
  }

  /**
   * Returns the ids of the first full of each of the newest periods. Unlike a period's last full,
   * its first stays the same while later ones leave the retention.
   */
  Set<String> selectKeptFulls(List<Backup> oldBackups) {
    List<Backup> fulls =
        oldBackups.stream()
            .filter(
                backup ->
                    backup.isFull()
                        && !backup.isTableFull()
                        && backup.state() == Backup.State.COMPLETE)
            .sorted(Comparator.comparingLong(Backup::requireCut))
            .toList();
    Set<String> ids = new HashSet<>();
    for (KeepPeriod period : KeepPeriod.values()) {
      Map<LocalDate, String> firstIds = new TreeMap<>(Comparator.reverseOrder());
      fulls.forEach(full -> firstIds.putIfAbsent(period.getFirstDay(full.requireCut()), full.id()));
      firstIds.values().stream().limit(getValue(period.getSetting())).forEach(ids::add);
    }
    return ids;
  }

  /** Lists the keys of unknown tenants that raise a value of this one. */
  Set<String> listUnmatchedKeys() {
    return Stream.concat(
            Stream.of(findUnmatchedKey(PolicySettings.RETENTION)),
            Stream.of(KeepPeriod.values()).map(period -> findUnmatchedKey(period.getSetting())))
        .flatMap(Optional::stream)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private <T extends Comparable<T>> Optional<String> findUnmatchedKey(Setting<T> setting) {
    return findGreaterOverride(setting)
        .map(name -> "tenants." + name + setting.key().substring(setting.key().indexOf('.')));
  }

  private <T extends Comparable<T>> T getValue(Setting<T> setting) {
    return settings.get(setting, findGreaterOverride(setting).orElse(tenant));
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
