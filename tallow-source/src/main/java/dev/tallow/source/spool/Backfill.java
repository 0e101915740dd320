package dev.tallow.source.spool;

import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.TenantId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The superseded puts of the net segment {@code (from, to]} that the spool still holds. They are
 * sent once the remote site has confirmed that segment.
 *
 * @param loss set from the loss of the parts until the remote site has recorded it
 */
public record Backfill(
    TenantId tenant, long from, long to, List<ObjectRef> parts, @Nullable Gap loss) {
  public long getStoredBytes() {
    return parts.stream().mapToLong(ObjectRef::size).sum();
  }

  /** Whether nothing is left to send. */
  boolean isFinished() {
    return parts.isEmpty() && loss == null;
  }

  Backfill withParts(List<ObjectRef> remainingParts) {
    return new Backfill(tenant, from, to, remainingParts, null);
  }

  /**
   * Lists the changes that give up the parts and report it. The cut {@code to} stays restorable.
   */
  List<SpoolChange> listLossChanges(Gap cause, long now) {
    Gap gap = cause.assignId(now, from);
    return List.of(
        new SpoolChange.PutBackfill(new Backfill(tenant, from, to, List.of(), gap)),
        new SpoolChange.AddEvent(Event.ofGap(now, tenant.name(), from, to - 1, gap)));
  }
}
