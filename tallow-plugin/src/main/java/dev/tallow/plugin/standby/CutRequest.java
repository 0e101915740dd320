package dev.tallow.plugin.standby;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.DoNotRetryIOException;

/**
 * A message to a region's {@link CutPin}, sent as an attribute of a Get. The reply is one cell,
 * named like the attribute, whose value is a read point or one of the negative constants.
 *
 * @param id distinguishes attempts that chose the same {@code time}
 * @param time the cut, by the RegionServer's clock
 */
public record CutRequest(Action action, long id, long time) {
  public static final String ATTRIBUTE = "tallow.standby.cut";

  /** The region does not have this cut: it has reopened, or the lease has ended. */
  public static final long LOST = -1;

  /** The cut is scheduled, and its read point is not final yet. */
  public static final long PENDING = -2;

  /** The cut was not scheduled, because its time had passed. */
  public static final long LATE = -3;

  private static final Pattern FORMAT =
      Pattern.compile("1:(SCHEDULE|READ|RELEASE):(\\d{1,18}):(\\d{1,18})");

  /** The steps of a cut, in order. */
  public enum Action {
    SCHEDULE,
    READ,
    RELEASE
  }

  static CutRequest parse(String text) throws DoNotRetryIOException {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new DoNotRetryIOException(
          "this release of the Tallow plugin cannot read %s='%s'".formatted(ATTRIBUTE, text));
    }
    return new CutRequest(
        Action.valueOf(matcher.group(1)),
        Long.parseLong(matcher.group(2)),
        Long.parseLong(matcher.group(3)));
  }

  public String format() {
    return "1:" + action + ":" + id + ":" + time;
  }
}
