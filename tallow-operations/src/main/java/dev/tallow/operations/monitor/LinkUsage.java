package dev.tallow.operations.monitor;

import com.google.common.base.Ascii;
import com.google.common.collect.EvictingQueue;
import dev.tallow.common.link.LinkPresence;
import dev.tallow.common.link.LinkStatus;
import dev.tallow.common.link.TrafficClass;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The link's recent send rates by traffic class, as one server saw them. Thread-safe. */
public final class LinkUsage {
  public static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);
  private static final int SAMPLE_COUNT = 450;

  private final Storage repository;
  private final InstantSource clock;
  private final EvictingQueue<Sample> samples = EvictingQueue.create(SAMPLE_COUNT);
  private Map<TrafficClass, Long> previousBytes = Map.of();
  private Map<String, Double> shares = Map.of();

  /** Rates in bytes per second, by the lower-case name of the class. */
  public record Sample(Instant time, boolean up, long bandwidth, Map<String, Long> rates) {}

  public LinkUsage(Storage repository, InstantSource clock) {
    this.repository = repository;
    this.clock = clock;
  }

  public void runOnce() throws IOException {
    addSample(LinkPresence.readStatus(repository, clock.millis()));
  }

  public synchronized List<Sample> listSamples() {
    return List.copyOf(samples);
  }

  /**
   * Reports arrive at irregular times, so the counters give only each class's share of the rate.
   */
  private synchronized void addSample(LinkStatus link) {
    Map<TrafficClass, Long> increases = new HashMap<>();
    link.sentBytes()
        .forEach(
            (type, bytes) ->
                increases.put(type, Math.max(0, bytes - previousBytes.getOrDefault(type, 0L))));
    double total = increases.values().stream().mapToLong(Long::longValue).sum();
    if (total > 0) {
      shares = new HashMap<>();
      increases.forEach((type, bytes) -> shares.put(Ascii.toLowerCase(type.name()), bytes / total));
    }
    if (link.up()) {
      previousBytes = link.sentBytes();
    }
    Map<String, Long> rates = new TreeMap<>();
    shares.forEach((type, share) -> rates.put(type, Math.round(share * link.sendRate())));
    samples.add(new Sample(clock.instant(), link.up(), link.bandwidth(), rates));
  }
}
