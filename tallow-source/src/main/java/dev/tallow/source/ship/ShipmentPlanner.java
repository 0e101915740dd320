package dev.tallow.source.ship;

import dev.tallow.common.link.Shipment;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.source.spool.SpoolState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Cuts one namespace's queue into shipments, oldest first. Parts travel in parallel, and one
 * shipment at a time appends the segments whose parts have all arrived. A short queue takes a
 * single shipment that does both. Not thread-safe.
 */
final class ShipmentPlanner {
  /** Small parts share a shipment up to this size. */
  private static final long BATCH_BYTES = 256 << 10;

  private static final int MAX_BATCH_PART_COUNT = 16;
  private static final int MAX_SEGMENT_COUNT = 256;

  /** Names of the parts that a server has stored, with their sizes. */
  private final Map<String, Long> storedParts = new HashMap<>();

  private final Set<String> partsInFlight = new HashSet<>();
  private boolean appending;

  /** Returns the next shipment, if any, without starting it. */
  @Nullable Shipment findNext(List<SpoolState.Queued> queue) {
    if (queue.isEmpty()) {
      return null;
    }
    TenantId tenant = queue.get(0).tenant();
    List<Segment> segments = new ArrayList<>();
    List<ObjectRef> uploads = new ArrayList<>();
    long uploadBytes = 0;
    boolean complete = !appending;
    scan:
    for (SpoolState.Queued queued : queue) {
      if (!queued.tenant().equals(tenant)) {
        break;
      }
      for (ObjectRef part : queued.segment().parts()) {
        if (partsInFlight.contains(part.name())) {
          complete = false;
        } else if (!storedParts.containsKey(part.name())) {
          boolean fits =
              uploadBytes + part.size() <= BATCH_BYTES && uploads.size() < MAX_BATCH_PART_COUNT;
          // An append that needs no upload does not wait behind one.
          if (uploads.isEmpty() ? !segments.isEmpty() : !fits) {
            break scan;
          }
          uploads.add(part);
          uploadBytes += part.size();
        }
      }
      if (complete && segments.size() < MAX_SEGMENT_COUNT) {
        segments.add(queued.segment());
      } else if (!segments.isEmpty()) {
        break;
      }
    }
    if (uploads.isEmpty() && segments.isEmpty()) {
      return null;
    }
    return new Shipment(tenant, queue.get(0).segment().from(), uploads, segments);
  }

  void recordStart(Shipment shipment) {
    shipment.uploads().forEach(part -> partsInFlight.add(part.name()));
    appending |= !shipment.segments().isEmpty();
  }

  /** Records the end of a shipment; {@code receipt} is null if its outcome is unknown. */
  void recordEnd(Shipment shipment, Shipment.@Nullable Receipt receipt) {
    for (ObjectRef part : shipment.uploads()) {
      partsInFlight.remove(part.name());
      if (receipt != null) {
        storedParts.put(part.name(), part.size());
      }
    }
    appending &= shipment.segments().isEmpty();
    if (receipt != null && receipt.partsMissing()) {
      storedParts.clear();
    }
  }

  /** Forgets the parts that were released, merged or evicted. */
  void retainQueuedParts(List<SpoolState.Queued> queue) {
    if (!storedParts.isEmpty()) {
      storedParts
          .keySet()
          .retainAll(
              queue.stream()
                  .flatMap(queued -> queued.segment().parts().stream())
                  .map(ObjectRef::name)
                  .collect(Collectors.toSet()));
    }
  }

  /** Returns the end of the last segment with a part that is in flight or stored, or zero. */
  long findShippingEnd(List<SpoolState.Queued> queue) {
    long end = 0;
    int unmatchedCount = partsInFlight.size() + storedParts.size();
    for (int index = 0; index < queue.size() && unmatchedCount > 0; index++) {
      Segment segment = queue.get(index).segment();
      for (ObjectRef part : segment.parts()) {
        if (partsInFlight.contains(part.name()) || storedParts.containsKey(part.name())) {
          unmatchedCount--;
          end = segment.to();
        }
      }
    }
    return end;
  }

  long getStoredBytes() {
    return storedParts.values().stream().mapToLong(Long::longValue).sum();
  }
}
