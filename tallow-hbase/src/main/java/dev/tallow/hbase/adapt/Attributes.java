package dev.tallow.hbase.adapt;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The attributes of a table, family or namespace, with reversible changes. Each change is recorded
 * among the attributes themselves, so it survives a promoted copy's backups and its failback.
 */
final class Attributes {
  static final String SUSPENDED_PREFIX = "tallow.suspended.";
  private static final String OVERRIDE_PREFIX = "tallow.override.";

  /** Standbys of earlier releases have the longer prefix. */
  private static final Pattern SUSPENDED_KEY =
      Pattern.compile("tallow\\.(?:standby\\.)?suspended\\.(.+)");

  private final Map<String, String> values;

  Attributes(Map<String, String> values) {
    this.values = new TreeMap<>(values);
  }

  /** Decodes with one character per byte, because a value may be binary. */
  static Attributes decode(Map<Bytes, Bytes> encoded) {
    Attributes attributes = new Attributes(Map.of());
    encoded.forEach((key, value) -> attributes.values.put(decodeText(key), decodeText(value)));
    return attributes;
  }

  private static String decodeText(Bytes bytes) {
    return new String(bytes.copyBytes(), StandardCharsets.ISO_8859_1);
  }

  void encodeTo(BiConsumer<byte[], byte[]> setter) {
    values.forEach(
        (key, value) ->
            setter.accept(
                key.getBytes(StandardCharsets.ISO_8859_1),
                value.getBytes(StandardCharsets.ISO_8859_1)));
  }

  Map<String, String> toMap() {
    return new TreeMap<>(values);
  }

  @Nullable String findValue(String key) {
    return values.get(key);
  }

  /** Sets or removes {@code key} without a record of the change. */
  void replaceValue(String key, @Nullable String value) {
    values.compute(key, (ignoredKey, previous) -> value);
  }

  /** Renames {@code key}, so that HBase ignores it. */
  void suspendKey(String key) {
    String value = values.remove(key);
    if (value != null) {
      values.put(SUSPENDED_PREFIX + key, value);
    }
  }

  void suspendKeys(Pattern keys) {
    toMap().keySet().stream().filter(keys.asMatchPredicate()).forEach(this::suspendKey);
  }

  void overrideValue(String key, String value) {
    if (!value.equals(values.get(key))) {
      suspendKey(key);
      values.put(key, value);
      values.put(OVERRIDE_PREFIX + key, value);
    }
  }

  /** Undoes every recorded change. A value that an operator has set since then stays. */
  Attributes undoChanges() {
    toMap()
        .forEach(
            (key, value) -> {
              if (key.startsWith(OVERRIDE_PREFIX)) {
                values.remove(key);
                values.remove(key.substring(OVERRIDE_PREFIX.length()), value);
              }
            });
    Map<String, String> suspended = getSuspendedValues();
    values.keySet().removeIf(SUSPENDED_KEY.asMatchPredicate());
    suspended.forEach(
        (key, value) -> {
          if (CoprocessorAttribute.KEY.matcher(key).matches()) {
            new CoprocessorAttribute(value).addTo(values, key);
          } else {
            values.putIfAbsent(key, value);
          }
        });
    return this;
  }

  /** Returns the suspended values by their original keys. */
  Map<String, String> getSuspendedValues() {
    Map<String, String> suspended = new TreeMap<>();
    values.forEach(
        (key, value) -> {
          Matcher matcher = SUSPENDED_KEY.matcher(key);
          if (matcher.matches()) {
            suspended.put(matcher.group(1), value);
          }
        });
    return suspended;
  }

  /** Returns one warning for each suspended attribute of {@code owner}. */
  Stream<String> describeSuspensions(String owner) {
    return getSuspendedValues().keySet().stream()
        .map(
            key ->
                "attribute %s of %s cannot be used at this site, and is kept as %s%1$s; set it again once the site supports it"
                    .formatted(key, owner, SUSPENDED_PREFIX));
  }
}
