package dev.tallow.agent.api;

import dev.tallow.core.link.LinkStatus;
import dev.tallow.core.status.SourceProbe;
import dev.tallow.core.store.CachedValue;
import dev.tallow.core.store.ObjectStore;
import dev.tallow.core.store.Storage;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;

/** Reads the source's health from the spool directory alone, so it works with every agent down. */
public final class SpoolProbe implements SourceProbe {
  private final Storage storage;
  private final InstantSource clock;
  private final CachedValue<Health> health;

  public SpoolProbe(Storage storage, InstantSource clock) {
    this.storage = storage;
    this.clock = clock;
    this.health = new CachedValue<>(clock, Duration.ofMillis(500), this::loadHealth);
  }

  @Override
  public Health readHealth() throws IOException {
    return health.get();
  }

  @Override
  public Optional<CaptureProgress> findCaptureProgress(String tenant) {
    return Optional.empty();
  }

  private Health loadHealth() throws IOException {
    return new Health(
        measureBatches(), LinkStatus.read(storage, clock.millis()), List.of(), List.of());
  }

  private long measureBatches() throws IOException {
    long byteCount = 0;
    for (ObjectStore.Entry shard : storage.objects().list("capture")) {
      if (shard.directory()) {
        byteCount +=
            storage.objects().list("capture/" + shard.name() + "/batches").stream()
                .mapToLong(ObjectStore.Entry::size)
                .sum();
      }
    }
    return byteCount;
  }
}
