package dev.tallow.source.sequence;

import dev.tallow.common.config.SelectionSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Operation;
import dev.tallow.source.capture.CaptureView;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.Slice;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.sequence.BatchCollector.Stall;
import dev.tallow.source.spool.Spool;
import dev.tallow.source.spool.SpoolState;
import dev.tallow.source.spool.TenantSpool;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds how far the tenants of one shard's slices are sealed. Thread-safe. */
final class SealedTimeReader {
  private static final Logger LOG = LoggerFactory.getLogger(SealedTimeReader.class);

  private final Shards shards;
  private final Spool spool;
  private final WalSource source;
  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final Map<String, Stall> sealedTimesByTenant = new ConcurrentHashMap<>();

  /** {@code unneededTo} exceeds {@code sealedTo} only for a namespace that is no tenant. */
  record SealedTime(long sealedTo, long unneededTo) {
    static final SealedTime UNKNOWN = new SealedTime(0, 0);

    SealedTime {
      unneededTo = Math.max(sealedTo, unneededTo);
    }
  }

  SealedTimeReader(
      Shards shards,
      Spool spool,
      WalSource source,
      Supplier<Settings> settings,
      InstantSource clock) {
    this.shards = shards;
    this.spool = spool;
    this.source = source;
    this.settings = settings;
    this.clock = clock;
  }

  void retainTenants(Set<String> tenants) {
    sealedTimesByTenant.keySet().retainAll(tenants);
  }

  /**
   * Returns a time up to which the tenant needs no slice; zero if its queue cannot be read.
   *
   * @param readPermits limits the reads of queues whose watermarks are late; null if space is
   *     needed
   */
  SealedTime readSealedTime(String tenant, List<Slice> slices, @Nullable Semaphore readPermits) {
    long now = clock.millis();
    long interval =
        SealTiming.getIntervalMillis(settings.get(), shards.getView(), shards.getBudget());
    try {
      TenantSpool queue = spool.open(tenant);
      if (!SelectionSettings.isIncluded(settings.get(), tenant)) {
        // Read first: a later registration's baseline then holds every change up to this time.
        long resolvedTime = shards.getView().getProgress(tenant).time();
        SpoolState state = queue.refresh();
        if (state.tenant() != null) {
          return new SealedTime(state.sealedTo(), 0);
        }
        // A registration would continue the recorded id's chain, so it must find the removal.
        return new SealedTime(
            hasRecordedId(tenant) ? Math.max(state.sealedTo(), resolvedTime) : state.sealedTo(),
            resolvedTime);
      }
      long knownTime = queue.getSealedTime();
      Stall known =
          sealedTimesByTenant.merge(
              tenant,
              new Stall(knownTime, now),
              (old, current) -> old.logTime() == knownTime ? old : current);
      // The owner publishes each seal as a watermark, unless it fails first.
      long timeout = queue.getState().tenant() == null ? interval : 2 * interval;
      boolean isLate = Math.abs(now - known.since()) >= timeout;
      boolean readsQueue =
          readPermits == null
              ? isLate || isSealDue(tenant, slices, knownTime, timeout)
              : isLate && readPermits.tryAcquire();
      if (!readsQueue && !containsDrop(slices)) {
        return new SealedTime(knownTime, knownTime);
      }
      sealedTimesByTenant.put(tenant, new Stall(knownTime, now));
      SpoolState state = queue.refresh();
      if (state.tenant() == null) {
        // Losses and repeated drops of a namespace that is gone are never sealed.
        Timeline timeline = new Timeline(shards.refresh().listSlices(tenant));
        if (!timeline.hasContentAfter(state.sealedTo()) && !source.hasTenant(tenant)) {
          return new SealedTime(state.sealedTo(), timeline.getLastTime());
        }
      }
      return new SealedTime(state.sealedTo(), state.sealedTo());
    } catch (IOException e) {
      LOG.warn("cannot read how far tenant {} is sealed: {}", tenant, e.toString());
      return SealedTime.UNKNOWN;
    }
  }

  /** Whether the namespace was a tenant before the spool was emptied, as by an uninstall. */
  private boolean hasRecordedId(String tenant) throws IOException {
    return TenantIdentity.findIncarnation(source, tenant).isPresent();
  }

  /** Whether the tenant's owner should have sealed one of {@code slices} after {@code sealedTo}. */
  private boolean isSealDue(String tenant, List<Slice> slices, long sealedTo, long intervalMillis) {
    CaptureView view = shards.getView();
    long dueTime =
        Math.max(
            sealedTo + intervalMillis <= view.getProgress(tenant).time()
                ? view.getProgress(tenant).time() - intervalMillis / 2
                : 0,
            view.getEarlySealTime(tenant, shards.getBudget()));
    return slices.stream()
        .mapToLong(Slice::getLastCellTime)
        .anyMatch(time -> time > sealedTo && time <= dueTime);
  }

  /**
   * A gap replaces slices that are removed too early, as a cached queue can cause once an older
   * copy has replaced the spool. Nothing replaces a drop, so its removal needs the stored queue.
   */
  private static boolean containsDrop(List<Slice> slices) {
    return slices.stream()
        .flatMap(slice -> slice.markers().stream())
        .anyMatch(marker -> marker.operation() instanceof Operation.DropNamespace);
  }
}
