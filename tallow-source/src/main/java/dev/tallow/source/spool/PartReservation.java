package dev.tallow.source.spool;

import dev.tallow.common.model.TenantId;

/**
 * Quota that a tenant's owner has reserved for parts that any agent may write.
 *
 * @param id unique; the names of the parts start with it
 * @param partEpoch the queue's epoch; the parts cannot be committed in another
 * @param segmentFrom the start of the parts' segment
 * @param maxBytes the limit of the parts' total stored size
 */
public record PartReservation(
    String id, TenantId tenant, long partEpoch, long segmentFrom, long maxBytes) {
  private static final char SEPARATOR = '+';

  String formatPartName(int index) {
    return id + SEPARATOR + index;
  }

  /** Returns the id of the part's reservation, or {@code partName} if it has none. */
  static String parseId(String partName) {
    int end = partName.indexOf(SEPARATOR);
    return end < 0 ? partName : partName.substring(0, end);
  }

  /** Whether a queue in {@code state} may still commit the parts. */
  public boolean isValid(SpoolState state) {
    return tenant.equals(state.tenant())
        && partEpoch == state.partEpoch()
        && segmentFrom >= state.sealedTo()
        && !state.isDiscarding();
  }
}
