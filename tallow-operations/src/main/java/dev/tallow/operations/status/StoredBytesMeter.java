package dev.tallow.operations.status;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.RepositoryLayout;
import dev.tallow.remote.catalog.StoredChunks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures what each tenant occupies in the repository. The catalog has the size of the log. Fulls
 * share objects, so their size is that of their directory, which is listed in the background when
 * they change. Reports carry the result to other processes and across restarts. Thread-safe.
 */
final class StoredBytesMeter {
  private static final Logger LOG = LoggerFactory.getLogger(StoredBytesMeter.class);

  /** Follows the growth of a running full, and the deletion of shared objects after an expiry. */
  private static final Duration CHANGING_INTERVAL = Duration.ofMinutes(10);

  private static final Duration STABLE_INTERVAL = Duration.ofDays(1);
  private static final Duration LISTING_TIMEOUT = Duration.ofMillis(200);

  private final ObjectStore objects;
  private final Executor executor;

  /** Leaves the executor's other threads to the reports. */
  private final Semaphore listingPermits = new Semaphore(2);

  private final Map<TenantId, CompletableFuture<RemoteTenant.FullsSize>> listings =
      new ConcurrentHashMap<>();

  /** A report that another thread or process has built may lack these results. */
  private final Map<TenantId, RemoteTenant.FullsSize> results = new ConcurrentHashMap<>();

  StoredBytesMeter(ObjectStore objects, Executor executor) {
    this.objects = objects;
    this.executor = executor;
  }

  /** Counts unfolded frames and quarantined segments too, and reads no page. */
  static long sumLogBytes(CatalogState state) {
    return Stream.of(
            state.log(),
            state.getQuarantine().segments(),
            state.getQuarantine().listUnsentSegments())
        .flatMap(List::stream)
        .mapToLong(Segment::getStoredBytes)
        .sum();
  }

  /**
   * Returns the newest measurement, or null before the first. If {@code waits}, a small tenant's is
   * current.
   */
  RemoteTenant.@Nullable FullsSize measureFulls(
      TenantId tenant,
      CatalogState state,
      RemoteTenant.@Nullable FullsSize previous,
      long now,
      boolean waits) {
    RemoteTenant.FullsSize size =
        takeResult(tenant, previous != null ? previous : results.get(tenant), Duration.ZERO);
    int fingerprint = computeFingerprint(state);
    boolean isUnchanged = size != null && size.fingerprint() == fingerprint;
    if (size != null
        && isUnchanged
        && Math.abs(now - size.measuredAt())
            < (size.stable() ? STABLE_INTERVAL : CHANGING_INTERVAL).toMillis()) {
      return size;
    }
    if (!listings.containsKey(tenant) && listingPermits.tryAcquire()) {
      boolean isStable = isUnchanged && state.listRunningFulls().isEmpty();

      listings.put(
          tenant,
          IoFutures.call(
                  () ->
                      new RemoteTenant.FullsSize(sumFullBytes(tenant), fingerprint, now, isStable),
                  executor)
              .whenComplete((result, failure) -> listingPermits.release()));
    }
    return takeResult(tenant, size, waits ? LISTING_TIMEOUT : Duration.ZERO);
  }

  private RemoteTenant.@Nullable FullsSize takeResult(
      TenantId tenant, RemoteTenant.@Nullable FullsSize previous, Duration timeout) {
    CompletableFuture<RemoteTenant.FullsSize> listing = listings.get(tenant);
    if (listing == null) {
      return previous;
    }
    try {
      RemoteTenant.FullsSize size = Uninterruptibles.getUninterruptibly(listing, timeout);
      results.put(tenant, size);
      listings.remove(tenant, listing);
      return size;
    } catch (ExecutionException e) {
      listings.remove(tenant, listing);
      Throwables.throwIfUnchecked(Objects.requireNonNullElse(e.getCause(), e));
      LOG.warn("cannot list the fulls of tenant {}: {}", tenant, e.getMessage());
      return previous;
    } catch (TimeoutException e) {
      return previous;
    }
  }

  private static int computeFingerprint(CatalogState state) {
    return Stream.concat(
            StoredChunks.listFulls(state).stream().map(Backup::id),
            state.garbage().condemned().keySet().stream()
                .filter(name -> name.startsWith(RepositoryLayout.FULLS)))
        .toList()
        .hashCode();
  }

  private long sumFullBytes(TenantId tenant) throws IOException {
    String directory = RepositoryLayout.getTenantDirectory(tenant);
    return sumBytes(directory + "/" + RepositoryLayout.FULLS) + sumBytes(directory + "/parity");
  }

  private long sumBytes(String directory) throws IOException {
    long byteCount = 0;
    for (ObjectStore.Entry entry : objects.list(directory)) {
      byteCount += entry.directory() ? sumBytes(directory + "/" + entry.name()) : entry.size();
    }
    return byteCount;
  }
}
