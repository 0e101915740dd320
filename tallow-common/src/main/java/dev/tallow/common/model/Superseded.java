package dev.tallow.common.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The puts that a net segment omits because later cells of the segment hide them. They cross the
 * link afterwards, as backfill, and the last of them makes the segment an ordinary one.
 *
 * @param origin the start of the divided range, which precedes that of a trimmed segment
 * @param parts the runs that have yet to arrive, under their names at the source
 * @param loss set if they never will
 * @param required whether a tombstone that the source did not see may expose one of the puts, so
 *     that no cut after the segment's start is restorable without them
 */
public record Superseded(long origin, List<ObjectRef> parts, @Nullable Gap loss, boolean required) {
  private static final long MAX_CLOCK_LEAD_MILLIS = 5_000;

  public static Superseded ofPending(long origin, List<ObjectRef> parts) {
    return new Superseded(origin, parts, null, false);
  }

  /**
   * Whether the timestamp of {@code put} lies between {@code origin} and about its commit time. Of
   * the tombstones committed by {@code origin}, only a future-dated one can mask such a put.
   */
  public static boolean hasCurrentTimestamp(Cell put, long origin) {
    return put.timestamp() > origin && put.timestamp() <= put.commitTime() + MAX_CLOCK_LEAD_MILLIS;
  }

  public Superseded withParts(List<ObjectRef> remainingParts) {
    return new Superseded(origin, remainingParts, loss, required);
  }

  public Superseded withLoss(Gap cause) {
    return new Superseded(origin, List.of(), cause, required);
  }

  public Superseded withRequired() {
    return new Superseded(origin, parts, loss, true);
  }
}
