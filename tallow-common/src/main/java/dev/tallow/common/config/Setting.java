package dev.tallow.common.config;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A configuration key.
 *
 * @param defaultValue as a user would write it; null if the key has no default
 * @param parser throws {@link IllegalArgumentException} with the cause for a bad value
 */
public record Setting<T>(
    String key, @Nullable String defaultValue, Function<String, T> parser, String description) {

  public static Setting<Duration> ofDuration(
      String key, @Nullable String defaultValue, String description) {
    return new Setting<>(key, defaultValue, Units::parseDuration, description);
  }

  public static Setting<Long> ofSize(
      String key, @Nullable String defaultValue, String description) {
    return new Setting<>(key, defaultValue, Units::parseSize, description);
  }

  public static Setting<Integer> ofCount(String key, int defaultValue, String description) {
    return new Setting<>(key, Integer.toString(defaultValue), Units::parseCount, description);
  }

  public static Setting<Boolean> ofBoolean(String key, boolean defaultValue, String description) {
    return new Setting<>(key, Boolean.toString(defaultValue), Units::parseBoolean, description);
  }

  public static Setting<String> ofText(
      String key, @Nullable String defaultValue, String description) {
    return new Setting<>(key, defaultValue, Function.identity(), description);
  }

  /** A YAML list, or values separated by commas. */
  public static Setting<List<String>> ofList(
      String key, @Nullable String defaultValue, String description) {
    return new Setting<>(key, defaultValue, Setting::splitList, description);
  }

  /** Splits at commas, and drops empty items. */
  public static List<String> splitList(String text) {
    return Stream.of(text.split(",")).map(String::strip).filter(item -> !item.isEmpty()).toList();
  }
}
