package dev.tallow.agent.api;

import dev.tallow.common.link.LinkStatus;
import dev.tallow.common.model.Event;
import dev.tallow.common.store.CachedValue;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.hbase.wal.PluginMonitor;
import dev.tallow.operations.status.Coverage;
import dev.tallow.operations.status.SourceProbe;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;

/** Reads the source's health from the spool directory alone, so it works with every agent down. */
public final class SpoolProbe implements SourceProbe {
  private final Storage storage;
  private final PluginMonitor plugin;
  private final InstantSource clock;
  private final CachedValue<Health> health;
  private final CachedValue<List<Event>> losses;

  public SpoolProbe(Storage storage, PluginMonitor plugin, InstantSource clock) {
    this.storage = storage;
    this.plugin = plugin;
    this.clock = clock;
    this.health = new CachedValue<>(clock, Duration.ofSeconds(1), this::loadHealth);
    this.losses = new CachedValue<>(clock, Duration.ofSeconds(1), plugin::listLossEvents);
  }

  @Override
  public synchronized Health readHealth() throws IOException {
    return health.get();
  }

  @Override
  public Optional<CaptureProgress> findCaptureProgress(String tenant) {
    return Optional.empty();
  }

  @Override
  public List<Event> listLossEvents() throws IOException {
    return losses.get();
  }

  private Health loadHealth() throws IOException {
    return new Health(
        measureBatches() + plugin.getHeldBytes(),
        null,
        LinkStatus.read(storage, clock.millis()),
        Coverage.COMPLETE,
        losses.get());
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
