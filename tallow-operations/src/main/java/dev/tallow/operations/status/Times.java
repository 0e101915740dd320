package dev.tallow.operations.status;

import dev.tallow.common.config.Units;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Times and durations as operators read and write them. */
public final class Times {
  private static final DateTimeFormatter FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private static final DateTimeFormatter INPUT_FORMAT =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .appendPattern("[ ]")
          .parseLenient()
          .appendOffset("+HH", "Z")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private static final Pattern EPOCH_MILLIS = Pattern.compile("\\d{12,14}");
  private static final Pattern NOW_PREFIX = Pattern.compile("(?i)^now\\s*");
  private static final Pattern DATE_BEFORE_SPACE = Pattern.compile("^([-\\d]+) ");
  private static final Pattern UTC_SUFFIX = Pattern.compile("(?i)(UTC|GMT)$");

  private Times() {}

  public static String formatTime(Instant time) {
    return FORMAT.format(time);
  }

  /** Formats the two most significant units, such as {@code 3h 20m}. */
  public static String formatDuration(double seconds) {
    long whole = (long) seconds;
    if (whole < 60) {
      return String.format(Locale.ROOT, whole < 10 ? "%.1fs" : "%.0fs", seconds);
    }
    if (whole < 3600) {
      return whole / 60 + "m " + whole % 60 + "s";
    }
    return whole < 2 * 86_400
        ? whole / 3600 + "h " + whole % 3600 / 60 + "m"
        : whole / 86_400 + "d " + whole % 86_400 / 3600 + "h";
  }

  /**
   * Parses RFC 3339 with any UTC offset, epoch milliseconds, {@code now}, or an offset from {@code
   * now} such as {@code -15m}.
   *
   * @throws IllegalArgumentException if the text is invalid or ambiguous
   */
  public static Instant parseTime(String input, Instant now) {
    String text = input.strip();
    if (EPOCH_MILLIS.matcher(text).matches()) {
      return Instant.ofEpochMilli(Long.parseLong(text));
    }
    Instant nowMillis = Instant.ofEpochMilli(now.toEpochMilli());
    String offset = NOW_PREFIX.matcher(text).replaceFirst("");
    if (offset.isEmpty() && !text.isEmpty()) {
      return nowMillis;
    }
    if (offset.startsWith("-") || offset.startsWith("+")) {
      Duration distance = Units.parseDuration(offset.substring(1));
      return offset.startsWith("-") ? nowMillis.minus(distance) : nowMillis.plus(distance);
    }
    try {
      String normalized =
          UTC_SUFFIX.matcher(DATE_BEFORE_SPACE.matcher(text).replaceFirst("$1T")).replaceFirst("Z");
      return Instant.ofEpochMilli(
          OffsetDateTime.parse(normalized, INPUT_FORMAT).toInstant().toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "'"
              + input
              + "' is not a time; expected RFC 3339 with a UTC offset (2026-03-01T12:00:00Z),"
              + " epoch milliseconds, now, or an offset such as -15m",
          e);
    }
  }

  /** Converts epoch milliseconds, where null and zero mean that there is no such time. */
  public static @Nullable Instant toInstant(@Nullable Long millis) {
    return millis == null || millis == 0 ? null : Instant.ofEpochMilli(millis);
  }
}
