package dev.tallow.common.config;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses quantities as users write them. Bad input throws {@link IllegalArgumentException}. */
public final class Units {
  private static final Pattern QUANTITY =
      Pattern.compile("(\\d{1,18}(?:\\.\\d{1,9})?)\\s*([A-Za-z/]*)");
  private static final Pattern SIZE_UNIT = Pattern.compile("(?:([kmgtp])(i?))?b");
  private static final Pattern RATE_UNIT =
      Pattern.compile("([kKmMgGtT]?)(?i:(bps|bit/s|bit)|(b/s))");

  private Units() {}

  /** Parses {@code 15m}, {@code 15 min} or {@code 1.5 hours}. */
  public static Duration parseDuration(String text) {
    Matcher quantity = matchQuantity(text, "a duration such as 30s, 15m, 36h or 7d");
    if (quantity.group(2).equals("M")) {
      throw new IllegalArgumentException(
          "M is ambiguous; write min for minutes, or months in days");
    }
    long unitMillis =
        switch (quantity.group(2).toLowerCase(Locale.ROOT)) {
          case "ms", "millisecond", "milliseconds" -> 1;
          case "s", "sec", "secs", "second", "seconds" -> 1_000;
          case "m", "min", "mins", "minute", "minutes" -> 60_000;
          case "h", "hr", "hrs", "hour", "hours" -> 3_600_000;
          case "d", "day", "days" -> 86_400_000;
          case "w", "week", "weeks" -> 604_800_000;
          default -> throw new IllegalArgumentException("expected a unit of ms, s, m, h, d or w");
        };
    return Duration.ofMillis(multiply(quantity, unitMillis));
  }

  /** Parses a byte count: {@code 10TB} is decimal and {@code 10 TiB} is binary. */
  public static long parseSize(String text) {
    Matcher quantity = matchQuantity(text, "a size such as 500MB or 10 TiB");
    Matcher unit = SIZE_UNIT.matcher(quantity.group(2).toLowerCase(Locale.ROOT));
    if (!unit.matches()) {
      throw new IllegalArgumentException("expected a unit such as MB, GB, TB, MiB, GiB or TiB");
    }
    return multiply(
        quantity, getMultiplier(unit.group(1), "i".equals(unit.group(2)) ? 1024 : 1000));
  }

  /** Parses {@code 800Mbps}, {@code 1 Gbit/s} or {@code 100MB/s} into bytes per second. */
  public static long parseBandwidth(String text) {
    Matcher quantity = matchQuantity(text, "a bandwidth such as 800Mbps");
    Matcher unit = RATE_UNIT.matcher(quantity.group(2));
    if (!unit.matches()) {
      throw new IllegalArgumentException("expected a unit such as Mbps, Gbit/s or MB/s");
    }
    if (quantity.group(2).endsWith("Bps")) {
      throw new IllegalArgumentException("Bps is ambiguous; write Mbps for bits or MB/s for bytes");
    }
    long rate = multiply(quantity, getMultiplier(unit.group(1), 1000));
    return "B/s".equalsIgnoreCase(unit.group(3)) && unit.group(3).startsWith("B")
        ? rate
        : Math.max(1, rate / Byte.SIZE);
  }

  public static int parseCount(String text) {
    if (!text.matches("\\d{1,9}") || Integer.parseInt(text) == 0) {
      throw new IllegalArgumentException("expected a positive whole number");
    }
    return Integer.parseInt(text);
  }

  public static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "yes", "on" -> true;
      case "false", "no", "off" -> false;
      default -> throw new IllegalArgumentException("expected true or false");
    };
  }

  /** Formats a byte count with a decimal unit, such as {@code 1.5 GB}. */
  public static String formatSize(long byteCount) {
    int exponent = byteCount < 1000 ? 0 : Math.min(5, (int) (Math.log10((double) byteCount) / 3));
    return exponent == 0
        ? byteCount + " B"
        : String.format(
            Locale.ROOT,
            "%.1f %cB",
            byteCount / Math.pow(1000, exponent),
            "kMGTP".charAt(exponent - 1));
  }

  private static Matcher matchQuantity(String text, String expected) {
    Matcher quantity = QUANTITY.matcher(text.strip());
    if (!quantity.matches()) {
      throw new IllegalArgumentException("expected " + expected);
    }
    return quantity;
  }

  private static long getMultiplier(@Nullable String prefix, int base) {
    return prefix == null || prefix.isEmpty()
        ? 1
        : BigDecimal.valueOf(base)
            .pow("kmgtp".indexOf(prefix.toLowerCase(Locale.ROOT)) + 1)
            .longValue();
  }

  private static long multiply(Matcher quantity, long multiplier) {
    BigDecimal value = new BigDecimal(quantity.group(1)).multiply(BigDecimal.valueOf(multiplier));
    if (value.compareTo(BigDecimal.ONE) < 0 || value.compareTo(BigDecimal.valueOf(1L << 60)) > 0) {
      throw new IllegalArgumentException("expected a value above zero and below 2^60");
    }
    return value.longValue();
  }
}
