package dev.tallow.common.config;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The configuration keys that decide what expires. Expiry cannot be undone, so only an explicit
 * value shortens a retention, never the absence of a key.
 */
public final class RetentionKeys {
  private static final List<Setting<?>> POLICY_SETTINGS =
      List.of(
          PolicySettings.RETENTION,
          PolicySettings.KEEP_WEEKLY,
          PolicySettings.KEEP_MONTHLY,
          PolicySettings.KEEP_YEARLY);

  private RetentionKeys() {}

  /** Returns the normalized key with which {@code tenant} overrides {@code setting}. */
  public static String getOverrideKey(Setting<?> setting, String tenant) {
    return Settings.normalizeKey("tenants." + tenant + "." + setting.key());
  }

  /** Returns the retention keys of {@code settings} that apply to {@code tenant}, as written. */
  public static Map<String, String> selectTexts(Settings settings, String tenant) {
    Set<String> keys =
        Stream.concat(
                Stream.of(CatalogSettings.MINIMUM_RETENTION.key()),
                POLICY_SETTINGS.stream()
                    .flatMap(setting -> Stream.of(setting.key(), getOverrideKey(setting, tenant))))
            .collect(Collectors.toSet());
    return new TreeMap<>(Maps.filterKeys(settings.getTexts(), keys::contains));
  }

  /**
   * Returns the keys of {@code previous}, as written, whose absence from {@code current} would
   * shorten a retention.
   */
  public static Map<String, String> selectRemovedTexts(Settings previous, Settings current) {
    Set<String> keys =
        Stream.of(
                Stream.of(CatalogSettings.MINIMUM_RETENTION.key()),
                listExceedingKeys(previous, current, PolicySettings.RETENTION),
                listExceedingKeys(previous, current, PolicySettings.KEEP_WEEKLY),
                listExceedingKeys(previous, current, PolicySettings.KEEP_MONTHLY),
                listExceedingKeys(previous, current, PolicySettings.KEEP_YEARLY))
            .flatMap(stream -> stream)
            .filter(key -> !current.getTexts().containsKey(key))
            .collect(Collectors.toSet());
    return new TreeMap<>(Maps.filterKeys(previous.getTexts(), keys::contains));
  }

  /** Lists the keys for {@code setting} whose previous value exceeds their current fallback. */
  private static <T extends Comparable<T>> Stream<String> listExceedingKeys(
      Settings previous, Settings current, Setting<T> setting) {
    boolean keepsPolicy =
        !current.getTexts().containsKey(setting.key())
            && previous.get(setting).compareTo(current.get(setting)) > 0;
    T fallback = (keepsPolicy ? previous : current).get(setting);
    return Stream.concat(
        keepsPolicy ? Stream.of(setting.key()) : Stream.empty(),
        previous.listOverriddenTenants().stream()
            .filter(tenant -> previous.get(setting, tenant).compareTo(fallback) > 0)
            .map(tenant -> getOverrideKey(setting, tenant)));
  }

  /**
   * Returns the text of {@code key}, one of {@link #selectTexts} for {@code tenant}, that keeps
   * more.
   */
  public static String selectLongerText(String key, String tenant, String first, String second) {
    Settings firstSettings = new Settings(Map.of(key, first));
    Settings secondSettings = new Settings(Map.of(key, second));
    boolean isShorter =
        Stream.of(CatalogSettings.MINIMUM_RETENTION, PolicySettings.RETENTION)
                .anyMatch(setting -> isLess(firstSettings, secondSettings, setting, tenant))
            || Stream.of(
                    PolicySettings.KEEP_WEEKLY,
                    PolicySettings.KEEP_MONTHLY,
                    PolicySettings.KEEP_YEARLY)
                .anyMatch(setting -> isLess(firstSettings, secondSettings, setting, tenant));
    return isShorter ? second : first;
  }

  private static <T extends Comparable<T>> boolean isLess(
      Settings first, Settings second, Setting<T> setting, String tenant) {
    return Comparators.emptiesFirst(Comparator.<T>naturalOrder())
            .compare(first.find(setting, tenant), second.find(setting, tenant))
        < 0;
  }
}
