package dev.tallow.operations.monitor;

import com.google.common.base.Ascii;
import com.google.common.collect.EvictingQueue;
import dev.tallow.common.link.LinkPresence;
import dev.tallow.common.link.LinkStatus;
import dev.tallow.common.link.RateMeter;
import dev.tallow.common.link.SendQueue;
import dev.tallow.common.link.TrafficClass;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.EnumMap;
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
  private final Map<TrafficClass, RateMeter> meters = new EnumMap<>(TrafficClass.class);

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
   * The shares decay like that rate, which otherwise counts as control traffic between two bursts
   * of log.
   */
  synchronized void addSample(LinkStatus link) {
    long now = clock.millis();
    if (link.up()) {
      link.sentBytes()
          .forEach(
              (type, bytes) ->
                  meters
                      .computeIfAbsent(type, key -> new RateMeter(SendQueue.RATE_DECAY))
                      .add(
                          previousBytes.isEmpty()
                              ? 0
                              : Math.max(0, bytes - previousBytes.getOrDefault(type, 0L)),
                          now));
      previousBytes = link.sentBytes();
    }
    double total = meters.values().stream().mapToDouble(meter -> meter.getWeightedBytes(now)).sum();
    Map<String, Long> rates = new TreeMap<>();
    meters.forEach(
        (type, meter) ->
            rates.put(
                Ascii.toLowerCase(type.name()),
                Math.round(link.sendRate() * meter.getWeightedBytes(now) / Math.max(1, total))));
    samples.add(new Sample(clock.instant(), link.up(), link.bandwidth(), rates));
  }
}
