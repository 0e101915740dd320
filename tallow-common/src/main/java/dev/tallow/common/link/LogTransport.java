package dev.tallow.common.link;

import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The shipper's view of the link. A failed future means that the outcome is unknown. */
public interface LogTransport {
  boolean isUp();

  /** Delivers to {@link LogReceiver#receiveShipment}. */
  CompletableFuture<Shipment.Receipt> sendShipment(Shipment shipment, byte[] payload);

  /** Delivers to {@link LogReceiver#receiveIdleRanges}. */
  CompletableFuture<?> sendIdleRanges(Map<TenantId, Segment> ranges);
}
