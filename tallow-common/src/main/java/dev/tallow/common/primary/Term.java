package dev.tallow.common.primary;

import dev.tallow.common.model.RefusedException;

/**
 * A period in which one site extends a tenant's log.
 *
 * @param id random. After a rollback of the repository, two terms can have one {@code number}.
 * @param boundaryTime the end of the log when the term began
 */
public record Term(long number, long id, Site primary, long boundaryTime, Cause cause) {
  private static final int SEQUENCE_ID_BITS = 44;

  /** The last term whose sequence ids fit a {@code long}. */
  public static final long MAX_NUMBER = Long.MAX_VALUE >> SEQUENCE_ID_BITS;

  /** Why a term began. */
  public enum Cause {
    INITIAL,
    /** The previous primary was drained, and the new one had applied all of its log. */
    SWITCHOVER,
    /** A switchover did not complete, so the previous primary stays. */
    CANCELLATION,
    /** An operator chose the primary, without the other site's consent. */
    PROMOTION,
    /** A site had a record that the catalog had lost. The primary is the one that it named. */
    RECOVERY;

    /** Whether the other site may hold writes that the term's primary lacks. */
    public boolean isForced() {
      return this == PROMOTION || this == RECOVERY;
    }
  }

  public Term {
    if (number < 0 || number > MAX_NUMBER) {
      throw new RefusedException(
          "term number=%d is outside the range 0 to %d".formatted(number, MAX_NUMBER));
    }
  }

  /** Returns the least term number whose floor exceeds {@code sequenceId}. */
  public static long computeNumberAbove(long sequenceId) {
    return (sequenceId >> SEQUENCE_ID_BITS) + 1;
  }

  /**
   * Returns the sequence id above which the primary's regions must open. A purge in the log removes
   * the tombstones up to a sequence id, so it must exceed the ids of all earlier terms, which the
   * other site has assigned. A region would need 2^44 entries in one term to reach the next floor.
   */
  public long getSequenceIdFloor() {
    return number << SEQUENCE_ID_BITS;
  }
}
