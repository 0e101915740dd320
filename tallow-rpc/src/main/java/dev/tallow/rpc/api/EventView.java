package dev.tallow.rpc.api;

import dev.tallow.common.model.Event;
import dev.tallow.operations.status.Times;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Event} as the API and the CLI show it.
 *
 * @param gapFrom null, with {@code gapTo} set, if the loss has no known start
 */
public record EventView(
    Instant time,
    String type,
    @Nullable String tenant,
    @Nullable String consumer,
    @Nullable Instant gapFrom,
    @Nullable Instant gapTo,
    @Nullable String gapId,
    String message) {
  static EventView of(Event event) {
    return new EventView(
        Instant.ofEpochMilli(event.time()),
        event.type().toString(),
        event.tenant(),
        event.consumer(),
        Times.toInstant(event.gapFrom()),
        Times.toInstant(event.gapTo()),
        event.gapId(),
        event.message());
  }
}
