package dev.tallow.rpc.api;

import dev.tallow.common.model.Event;
import dev.tallow.operations.status.Times;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** An {@link Event} as the API and the CLI show it. */
public record EventView(
    Instant time,
    String type,
    @Nullable String tenant,
    @Nullable String consumer,
    @Nullable Instant gapFrom,
    @Nullable Instant gapTo,
    String message) {
  static EventView of(Event event) {
    return new EventView(
        Instant.ofEpochMilli(event.time()),
        event.type(),
        event.tenant(),
        event.consumer(),
        event.gapFrom() == null ? null : Instant.ofEpochMilli(event.gapFrom()),
        Times.toInstant(event.gapTo()),
        event.message());
  }
}
