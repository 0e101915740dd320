package dev.tallow.common.config;

import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Which namespaces are tenants. */
public final class SelectionSettings {
  /** The prefix of the namespaces in which a restore builds its tables. */
  public static final String STAGING_PREFIX = "tallow_restore_";

  public static final Setting<Pattern> INCLUDE =
      new Setting<>(
          "namespaces.include",
          "*",
          SelectionSettings::compileGlobs,
          "patterns of the namespaces to protect; * matches any characters and ? matches one");
  public static final Setting<Pattern> EXCLUDE =
      new Setting<>(
          "namespaces.exclude",
          "",
          SelectionSettings::compileGlobs,
          "patterns of the namespaces not to protect, even if namespaces.include matches");

  private SelectionSettings() {}

  public static boolean isIncluded(Settings settings, String namespace) {
    return !namespace.equals("hbase")
        && !namespace.startsWith(STAGING_PREFIX)
        && settings.get(INCLUDE).matcher(namespace).matches()
        && !settings.get(EXCLUDE).matcher(namespace).matches();
  }

  /**
   * Returns a pattern of the namespaces that need the plugin: tenants, and those being restored.
   */
  public static Pattern getPluginSelection(Settings settings) {
    return Pattern.compile(
        "%s.*|(?!(?:%s)$)(?:%s)"
            .formatted(STAGING_PREFIX, settings.get(EXCLUDE), settings.get(INCLUDE)));
  }

  private static Pattern compileGlobs(String text) {
    return Pattern.compile(
        Setting.splitList(text).stream()
            .map(SelectionSettings::convertGlob)
            .collect(Collectors.joining("|")));
  }

  private static String convertGlob(String glob) {
    if (!glob.matches("[\\p{L}\\p{Nd}_*?]+")) {
      throw new IllegalArgumentException(
          "pattern '"
              + glob
              + "' may hold only letters, digits, _, * and ?; separate patterns by commas");
    }
    return glob.replace('?', '.').replaceAll("\\*+", ".*");
  }
}
