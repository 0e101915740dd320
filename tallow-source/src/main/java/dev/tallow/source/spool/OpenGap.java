package dev.tallow.source.spool;

import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Segment;
import org.jspecify.annotations.Nullable;

/**
 * The loss with which a tenant's log ends.
 *
 * @param admittedAt when a baseline was first admitted after it; null until then
 */
public record OpenGap(String id, Gap.Cause cause, @Nullable Long admittedAt) {

  /** Returns the open gap of a log that ended with {@code previous} and gains {@code segment}. */
  static @Nullable OpenGap findAfter(@Nullable OpenGap previous, Segment segment) {
    Gap gap = segment.gap();
    if (gap == null || gap.id() == null) {
      return null;
    }
    return previous != null && previous.id().equals(gap.id())
        ? previous
        : new OpenGap(gap.id(), gap.cause(), null);
  }

  /**
   * Whether {@code gap}, which ends at {@code to}, is more of this loss. One that reaches past the
   * admission may have broken a new chain, so it is a loss of its own.
   */
  boolean isContinuedBy(Gap gap, long to) {
    return gap.cause() == cause && (admittedAt == null || to <= admittedAt);
  }

  OpenGap withAdmission(long time) {
    return new OpenGap(id, cause, time);
  }
}
