package dev.tallow.common.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One lifetime of an HBase namespace. A namespace that is dropped and created again gets a greater
 * {@code incarnation}, and so inherits no backups.
 */
public record TenantId(String name, long incarnation) implements Comparable<TenantId> {
  private static final Pattern FORMAT =
      Pattern.compile("([_\\p{L}\\p{IsAlphabetic}\\p{Nd}]+)@(\\d{1,18})");

  /** Parses the form that {@link #toString} returns. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static TenantId parse(String text) {
    return tryParse(text)
        .orElseThrow(
            () -> new IllegalArgumentException("tenant id '" + text + "' is not NAMESPACE@NUMBER"));
  }

  /** As {@link #parse}, but returns nothing for any other text. */
  public static Optional<TenantId> tryParse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    return matcher.matches()
        ? Optional.of(new TenantId(matcher.group(1), Long.parseLong(matcher.group(2))))
        : Optional.empty();
  }

  /** Whether HBase accepts {@code text} as the name of a namespace. */
  public static boolean isNamespace(String text) {
    return tryParse(text + "@0").isPresent();
  }

  @Override
  public int compareTo(TenantId other) {
    int order = name.compareTo(other.name);
    return order != 0 ? order : Long.compare(incarnation, other.incarnation);
  }

  @JsonValue
  @Override
  public String toString() {
    return name + "@" + incarnation;
  }
}
