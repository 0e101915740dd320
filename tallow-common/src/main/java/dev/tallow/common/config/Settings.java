package dev.tallow.common.config;

import java.lang.reflect.Field;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A validated, immutable configuration. */
public final class Settings {
  private static final Pattern TENANT_KEY =
      Pattern.compile("(?i)tenants\\.([^.]+)\\.(?:policy\\.)?(.+)");
  private static final Pattern NAMESPACE_NAME = Pattern.compile("[\\p{IsAlphabetic}\\p{Nd}_]+");
  private static final Map<String, Setting<?>> KNOWN =
      collectSettings(
          SiteSettings.class,
          SelectionSettings.class,
          KerberosSettings.class,
          PolicySettings.class,
          CaptureSettings.class,
          SpoolSettings.class,
          LinkSettings.class,
          FullSettings.class,
          CatalogSettings.class,
          RepositorySettings.class,
          RestoreSettings.class,
          StandbySettings.class,
          MonitoringSettings.class,
          ApiSettings.class);

  private final SortedMap<String, String> normalizedTexts = new TreeMap<>();
  private final Map<String, Object> values = new HashMap<>();
  private final Map<String, Map<String, Object>> tenantValues = new HashMap<>();

  /**
   * Parses values by dotted key. Keys ignore letter case, except for tenant names.
   *
   * @throws ConfigException on an unknown key or a bad value
   */
  public Settings(Map<String, String> texts) {
    for (Setting<?> setting : KNOWN.values()) {
      if (setting.defaultValue() != null) {
        values.put(setting.key(), setting.parser().apply(setting.defaultValue()));
      }
    }
    texts.forEach(
        (key, text) -> {
          Matcher override = TENANT_KEY.matcher(key);
          if (normalizedTexts.put(normalizeKey(key), text) != null) {
            throw new ConfigException("configuration key " + key + " is set twice");
          }
          if (override.matches()) {
            if (!NAMESPACE_NAME.matcher(override.group(1)).matches()) {
              throw new ConfigException(
                  "configuration key %s can match no tenant: a namespace's name holds only letters, digits and _"
                      .formatted(key));
            }
            Map<String, Object> target =
                tenantValues.computeIfAbsent(override.group(1), name -> new HashMap<>());
            parseInto(target, "policy." + override.group(2), key, text);
          } else {
            parseInto(values, key, key, text);
          }
        });
  }

  /** Returns the one spelling of a key's equivalent ones. */
  public static String normalizeKey(String key) {
    Matcher override = TENANT_KEY.matcher(key);
    return override.matches()
        ? "tenants." + override.group(1) + "." + override.group(2).toLowerCase(Locale.ROOT)
        : key.toLowerCase(Locale.ROOT);
  }

  /** Returns the values that were set, as written, by normalized key. */
  public SortedMap<String, String> getTexts() {
    return Collections.unmodifiableSortedMap(normalizedTexts);
  }

  /** Lists the names that have a {@code tenants.NAME.KEY}, sorted. */
  public List<String> listOverriddenTenants() {
    return tenantValues.keySet().stream().sorted().toList();
  }

  /** Returns the value of {@code tenants.NAME.KEY}, without falling back to the policy. */
  public <T> Optional<T> findOverride(Setting<T> setting, String tenant) {
    return lookUp(tenantValues.getOrDefault(tenant, Map.of()), setting);
  }

  /** Lists every key, sorted. */
  public static Collection<Setting<?>> listKnown() {
    return KNOWN.values();
  }

  /** Returns the value or default, or throws {@link ConfigException} if there is neither. */
  public <T> T get(Setting<T> setting) {
    return find(setting)
        .orElseThrow(
            () ->
                new ConfigException(
                    "configuration key "
                        + setting.key()
                        + " is required: "
                        + setting.description()));
  }

  /** Returns a {@code policy.*} value with the tenant's override. */
  public <T> T get(Setting<T> setting, String tenant) {
    return find(setting, tenant).orElseGet(() -> get(setting));
  }

  public <T> Optional<T> find(Setting<T> setting) {
    return lookUp(values, setting);
  }

  public <T> Optional<T> find(Setting<T> setting, String tenant) {
    return findOverride(setting, tenant).or(() -> find(setting));
  }

  @SuppressWarnings("unchecked") // Each value came from the parser of the setting with its key.
  private static <T> Optional<T> lookUp(Map<String, Object> source, Setting<T> setting) {
    return Optional.ofNullable((T) source.get(setting.key()));
  }

  private static void parseInto(
      Map<String, Object> target, String key, String writtenKey, String text) {
    Setting<?> setting = KNOWN.get(key.toLowerCase(Locale.ROOT));
    if (setting == null) {
      throw new ConfigException(
          "unknown configuration key " + writtenKey + "; docs/configuration.md lists the keys");
    }
    try {
      target.put(setting.key(), setting.parser().apply(text.strip()));
    } catch (IllegalArgumentException e) {
      throw new ConfigException(
          "configuration key " + writtenKey + " has the value '" + text + "': " + e.getMessage());
    }
  }

  private static Map<String, Setting<?>> collectSettings(Class<?>... groups) {
    Map<String, Setting<?>> settings = new TreeMap<>();
    for (Class<?> group : groups) {
      for (Field field : group.getFields()) {
        try {
          if (field.get(null) instanceof Setting<?> setting) {
            settings.put(setting.key(), setting);
          }
        } catch (IllegalAccessException e) {
          throw new LinkageError("setting " + field + " is not accessible", e);
        }
      }
    }
    return Collections.unmodifiableMap(settings);
  }
}
