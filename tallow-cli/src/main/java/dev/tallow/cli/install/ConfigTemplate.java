package dev.tallow.cli.install;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.tallow.common.config.Setting;
import dev.tallow.common.config.Settings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats a configuration file that describes every key. */
public final class ConfigTemplate {
  private static final String HEADER =
      """
      # Tallow's configuration. The daemons reload it when it changes.
      # A commented key shows its default. 'tallow check' tests the installation.
      # tenants.NAME.KEY overrides policy.KEY for one tenant, such as: tenants.acme.retention: 90d
      """;

  private ConfigTemplate() {}

  /** Lists the keys that an installation with both sites needs and {@code settings} lacks. */
  public static List<String> listMissingKeys(Settings settings) {
    return listRequired().stream()
        .filter(setting -> settings.find(setting).isEmpty())
        .map(Setting::key)
        .toList();
  }

  /**
   * Returns YAML in which {@code values}, by normalized key, are set and every other key is a
   * comment.
   */
  public static String formatFile(Map<String, String> values) {
    Map<String, String> remaining = new TreeMap<>(values);
    StringBuilder text =
        new StringBuilder(HEADER)
            .append("\n## Required: source.*, log.* and link.* by agents, the others by servers\n");
    listRequired()
        .forEach(setting -> text.append(formatKey(setting, remaining.remove(setting.key()))));
    text.append("\n## Optional\n");
    Settings.listKnown().stream()
        .filter(setting -> !listRequired().contains(setting))
        .forEach(setting -> text.append(formatKey(setting, remaining.remove(setting.key()))));
    remaining.forEach((key, value) -> text.append("\n" + key + ": " + quoteValue(value) + "\n"));
    return text.toString();
  }

  private static List<Setting<?>> listRequired() {
    return Stream.concat(SourceCheck.REQUIRED_KEYS.stream(), RemoteCheck.REQUIRED_KEYS.stream())
        .toList();
  }

  private static String formatKey(Setting<?> setting, @Nullable String value) {
    String shown = value != null ? value : setting.defaultValue();
    return "\n# %s\n%s%s:%s\n"
        .formatted(
            setting.description(),
            value == null ? "#" : "",
            setting.key(),
            shown == null ? "" : " " + quoteValue(shown));
  }

  /** A JSON string is a YAML scalar. */
  private static String quoteValue(String value) {
    return value.matches("[1-9][0-9]*[A-Za-z]*|true|false")
        ? value
        : new TextNode(value).toString();
  }
}
