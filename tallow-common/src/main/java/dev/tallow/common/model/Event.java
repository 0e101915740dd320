package dev.tallow.common.model;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Something that an operator should know about.
 *
 * @param type a snake_case name such as {@code cap_breach}
 * @param consumer {@code backup} or {@code standby}, if the event concerns one
 */
public record Event(
    long time,
    String type,
    @Nullable String tenant,
    @Nullable String consumer,
    @Nullable Long gapFrom,
    @Nullable Long gapTo,
    String message) {

  public static Event of(long time, String type, String tenant, String message) {
    return new Event(time, type, tenant, null, null, null, message);
  }

  /** Reports that the backup consumer lost the log of {@code (from, to]}. */
  public static Event ofGap(long time, String tenant, long from, long to, Gap gap) {
    String type = gap.cause().name().toLowerCase(Locale.ROOT);
    return new Event(time, type, tenant, "backup", from, to, gap.message());
  }
}
