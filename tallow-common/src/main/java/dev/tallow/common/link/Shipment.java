package dev.tallow.common.link;

import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import java.util.List;

/**
 * One request of a tenant's log stream: parts to store, then segments to append. The remote site
 * identifies parts by size and checksum, and ignores their names.
 *
 * @param releasedTo the source no longer has log up to this time
 * @param uploads the parts whose bytes form the payload, in order
 * @param segments contiguous; their parts are in this shipment or an earlier one
 */
public record Shipment(
    TenantId tenant, long releasedTo, List<ObjectRef> uploads, List<Segment> segments) {

  /**
   * The answer to a shipment.
   *
   * @param logEnd the durable end of the tenant's log; zero if the shipment has no segments
   * @param partsMissing whether a segment was skipped because this server does not hold its parts
   * @param dropped whether the tenant's log has ended with the drop of its namespace
   */
  public record Receipt(long logEnd, boolean partsMissing, boolean dropped) {
    public Receipt(long logEnd, boolean partsMissing) {
      this(logEnd, partsMissing, false);
    }
  }

  /** Repeats a drop at {@code time} that the remote site has confirmed, and may have lost since. */
  public static Shipment ofConfirmedDrop(TenantId tenant, long time) {
    List<TimedOperation> drop = List.of(new TimedOperation(time, new Operation.DropNamespace()));
    return new Shipment(
        tenant, time, List.of(), List.of(new Segment(time - 1, time, List.of(), drop, null)));
  }

  /** Whether this is from {@link #ofConfirmedDrop}. No other shipment has a released segment. */
  public boolean isConfirmedDrop() {
    return segments.size() == 1
        && segments.get(0).to() == releasedTo
        && segments.get(0).dropsNamespace();
  }

  public long getUploadBytes() {
    return uploads.stream().mapToLong(ObjectRef::size).sum();
  }

  public boolean hasMasterStart() {
    return segments.stream().anyMatch(segment -> !segment.listMasterStarts().isEmpty());
  }
}
