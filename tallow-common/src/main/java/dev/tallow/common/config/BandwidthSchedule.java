package dev.tallow.common.config;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The value of {@code link.bandwidth}: a rate, then any number of daily periods with other rates,
 * such as {@code 800Mbps, 08:00-18:00 Europe/London 300Mbps}. A period without a zone is in UTC,
 * and the first period that contains a time applies. Rates are in bytes per second.
 */
public record BandwidthSchedule(long defaultRate, List<DailyPeriod> periods) {
  private static final Pattern PERIOD =
      Pattern.compile(
          "(\\d{1,2}):(\\d\\d)\\s*-\\s*(\\d{1,2}):(\\d\\d)\\s+(?:([A-Za-z+-]\\S*)\\s+)?(\\d.*)");
  private static final int MINUTES_PER_DAY = 24 * 60;

  /** The times from {@code start} until before {@code end}, which may be on the next day. */
  public record DailyPeriod(LocalTime start, LocalTime end, ZoneId zone, long rate) {
    boolean contains(long time) {
      LocalTime local = LocalTime.ofInstant(Instant.ofEpochMilli(time), zone);
      return start.isBefore(end)
          ? !local.isBefore(start) && local.isBefore(end)
          : !local.isBefore(start) || local.isBefore(end);
    }
  }

  /** Throws {@link IllegalArgumentException} with the cause for a bad value. */
  public static BandwidthSchedule parse(String text) {
    List<String> items = Setting.splitList(text);
    if (items.isEmpty() || PERIOD.matcher(items.get(0)).matches()) {
      throw new IllegalArgumentException(
          "expected a bandwidth such as 800Mbps first, which applies outside all periods");
    }
    return new BandwidthSchedule(
        Units.parseBandwidth(items.get(0)),
        items.stream().skip(1).map(BandwidthSchedule::parsePeriod).toList());
  }

  private static DailyPeriod parsePeriod(String text) {
    Matcher period = PERIOD.matcher(text);
    if (!period.matches()) {
      throw new IllegalArgumentException(
          "expected a period such as '08:00-18:00 Europe/London 300Mbps', not '" + text + "'");
    }
    try {
      LocalTime start = parseTime(period.group(1), period.group(2));
      LocalTime end = parseTime(period.group(3), period.group(4));
      if (start.equals(end)) {
        throw new IllegalArgumentException("the period '" + text + "' ends when it starts");
      }
      ZoneId zone = ZoneId.of(Objects.requireNonNullElse(period.group(5), "UTC"));
      return new DailyPeriod(start, end, zone, Units.parseBandwidth(period.group(6)));
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "the period '" + text + "' is invalid: " + e.getMessage(), e);
    }
  }

  private static LocalTime parseTime(String hour, String minute) {
    return hour.equals("24") && minute.equals("00")
        ? LocalTime.MIDNIGHT
        : LocalTime.of(Integer.parseInt(hour), Integer.parseInt(minute));
  }

  /** Returns the rate at {@code time}, in epoch milliseconds. */
  public long getRate(long time) {
    for (DailyPeriod period : periods) {
      if (period.contains(time)) {
        return period.rate();
      }
    }
    return defaultRate;
  }

  /**
   * Returns the mean rate in the 24 hours from {@code time}, on a link that carries at most {@code
   * capacity}.
   */
  public long computeMeanRate(long time, long capacity) {
    return Math.round(
        IntStream.range(0, MINUTES_PER_DAY)
            .mapToDouble(minute -> Math.min(capacity, getRate(time + minute * 60_000L)))
            .average()
            .orElseThrow());
  }
}
