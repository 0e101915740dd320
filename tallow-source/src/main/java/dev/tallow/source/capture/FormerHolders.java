package dev.tallow.source.capture;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The former owners of one shard, which go on serving their batches until those are sealed. No pass
 * runs during a spill, so a takeover causes one only if the holder does not answer. Not
 * thread-safe.
 */
final class FormerHolders {
  private static final Logger LOG = LoggerFactory.getLogger(FormerHolders.class);

  private final BatchExchange exchange;
  private final Map<HeldBatch.Holder, Probe> probes = new HashMap<>();

  private record Probe(long pass, boolean succeeded) {}

  FormerHolders(BatchExchange exchange) {
    this.exchange = exchange;
  }

  /** Whether another process serves {@code batch}. Each holder is asked once for each pass. */
  boolean isServed(ShardState state, HeldBatch batch) {
    probes.values().removeIf(probe -> probe.pass() != state.pass());
    HeldBatch.Holder holder = batch.holder();
    if (!exchange.isPeer(holder) || exchange.wasUnreachable(holder)) {
      return false;
    }
    return probes
        .computeIfAbsent(holder, key -> new Probe(state.pass(), probeHolder(state, batch)))
        .succeeded();
  }

  private boolean probeHolder(ShardState state, HeldBatch batch) {
    Optional<Slice.Extent> extent =
        state.slices().stream()
            .flatMap(slice -> Stream.ofNullable(slice.extent()))
            .filter(found -> found.batch().equals(batch.name()) && found.length() > 0)
            .findFirst();
    try {
      return extent.isPresent() && exchange.fetchRange(batch, extent.get().offset(), 1).length == 1;
    } catch (IOException e) {
      LOG.info("the batches of {} are stored: {}", batch.holder(), e.getMessage());
      return false;
    }
  }
}
