package dev.tallow.source.spool;

import dev.tallow.common.config.Units;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.store.RunFormat;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets other agents write a tenant's parts within the quota of its owner. Thread-safe.
 *
 * <pre>
 * reserved -> adopted    the writer reported its parts, which the owner appends or deletes
 * reserved -> abandoned  the outcome is unknown; {@link SpoolCollector} deletes what was written
 * </pre>
 */
public final class PartReservations {
  private final TenantQueue queue;
  private final CapEnforcer cap;

  PartReservations(TenantQueue queue, CapEnforcer cap) {
    this.queue = queue;
    this.cap = cap;
  }

  /** Returns false near a cap, because an upper bound of a size must cause no eviction. */
  public boolean tryReserve(PartReservation reservation) throws IOException {
    queue.maybeMeasureUsedBytes();
    String name = reservation.tenant().name();
    ObjectRef placeholder = createPlaceholder(reservation);
    queue.getFiles().addPending(placeholder, reservation.partEpoch());
    boolean reserved = false;
    try {
      long requiredBytes = queue.getUsedBytes();
      reserved = cap.hasSpareSpace(name, requiredBytes) && cap.tryReserve(name, requiredBytes);
      return reserved;
    } finally {
      if (!reserved) {
        queue.getFiles().cancelPending(placeholder);
      }
    }
  }

  /**
   * Reserves space for the operations of {@code segment}, evicting as needed, unless it does not
   * follow the queue. They are stored in the queue's commit log. If the tenant itself is evicted,
   * it is discarding afterwards.
   */
  void reserveOperations(Segment segment) throws IOException {
    long byteCount = OperationSizes.estimateBytes(segment);
    if (byteCount == 0) {
      return;
    }
    queue.maybeMeasureUsedBytes();
    SpoolState state = queue.refresh();
    if (state.tenant() == null || state.isDiscarding() || state.sealedTo() != segment.from()) {
      return;
    }
    if (OperationSizes.estimateBytes(state) + byteCount > OperationSizes.MAX_QUEUE_BYTES) {
      queue.evict(
          new Gap(
              Gap.Cause.CAP_BREACH,
              "unshipped schema changes and other operations exceeded the limit of %s; the log was released, and a re-baseline starts once the link allows"
                  .formatted(Units.formatSize(OperationSizes.MAX_QUEUE_BYTES))));
      return;
    }

    ObjectRef placeholder =
        new ObjectRef(
            "operations-" + segment.to(), OperationSizes.STORED_COPY_COUNT * byteCount, 0, 0);
    queue.getFiles().addPending(placeholder, state.partEpoch());
    try {
      cap.reserve(state.tenant().name(), queue.getUsedBytes());
    } finally {
      queue.getFiles().cancelPending(placeholder);
    }
  }

  /** Ends a reservation, and treats {@code parts} as if this process had stored them. */
  public void adoptParts(PartReservation reservation, List<ObjectRef> parts) {
    parts.forEach(part -> queue.getFiles().addPending(part, reservation.partEpoch()));
    queue.getFiles().cancelPending(createPlaceholder(reservation));
  }

  /** Ends a reservation whose parts are unknown. The next write counts them by a listing. */
  public void abandonParts(PartReservation reservation) {
    queue.getFiles().cancelPending(createPlaceholder(reservation));
    queue.invalidateUsedBytes();
  }

  private static ObjectRef createPlaceholder(PartReservation reservation) {
    return new ObjectRef(reservation.id(), reservation.maxBytes(), 0, 0);
  }

  /** Returns the writer of a reservation that any process has made. */
  public Writer newWriter(PartReservation reservation) {
    return new Writer(reservation);
  }

  /** Stores parts under the names of one reservation, while it is valid. Not thread-safe. */
  public final class Writer implements PartStore {
    private final PartReservation reservation;
    private final Map<ObjectRef, ObjectRef> storedParts = new LinkedHashMap<>();
    private long storedBytes;

    private Writer(PartReservation reservation) {
      this.reservation = reservation;
    }

    @Override
    public boolean storePart(RunFormat.Encoded part) throws IOException {
      ObjectRef encoded = part.object();
      storedBytes += encoded.size();
      if (storedBytes > reservation.maxBytes() || !reservation.isValid(queue.refresh())) {
        return false;
      }
      String name = reservation.formatPartName(storedParts.size());
      queue.getFiles().createReserved(name, part.content());
      storedParts.put(
          encoded, new ObjectRef(name, encoded.size(), encoded.checksum(), encoded.rawBytes()));
      return true;
    }

    @Override
    public void deleteParts(List<ObjectRef> parts) throws IOException {
      queue.getFiles().delete(parts.stream().map(storedParts::get).toList());
    }

    /** Lists the parts under their stored names. */
    public List<ObjectRef> listStoredParts() {
      return List.copyOf(storedParts.values());
    }
  }
}
