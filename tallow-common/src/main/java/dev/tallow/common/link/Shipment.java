package dev.tallow.common.link;

import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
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

  public long getUploadBytes() {
    return uploads.stream().mapToLong(ObjectRef::size).sum();
  }
}
