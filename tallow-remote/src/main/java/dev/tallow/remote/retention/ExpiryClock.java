package dev.tallow.remote.retention;

import com.google.common.base.Ticker;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.Term;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantRepository;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import org.slf4j.LoggerFactory;

/**
 * Bounds this server's clock, so that a wrong clock at the remote site expires little. The bound
 * follows the source's log. For a tenant that runs at the remote site, it goes on with the servers'
 * monotonic clocks while that log stands still. Thread-safe.
 */
final class ExpiryClock {
  private static final long MAX_LEAD_MILLIS = Duration.ofDays(1).toMillis();
  private static final long STORE_INTERVAL_MILLIS = Duration.ofHours(1).toMillis();
  private static final String PATH = "status/elapsed-time";

  private final Repository repository;
  private final InstantSource clock;
  private final Ticker ticker;
  private final LongAccumulator sourceTime = new LongAccumulator(Math::max, 0);
  private long baseTime;
  private long baseNanos;
  private long storedTime;

  /** A time that has certainly passed. It carries the bound across the servers' restarts. */
  record ElapsedTime(long time) {}

  ExpiryClock(Repository repository, InstantSource clock, Ticker ticker) {
    this.repository = repository;
    this.clock = clock;
    this.ticker = ticker;
  }

  /** Returns the greatest time of the source's log that {@link #findExpiryTime} has seen. */
  long getSourceTime() {
    return sourceTime.get();
  }

  /** Returns the end of the retention window of {@code catalog}. */
  long findExpiryTime(TenantRepository catalog) throws IOException {
    long now = clock.millis();
    CatalogState state = catalog.getState();
    sourceTime.accumulate(findSourceTime(state));
    if (now - sourceTime.get() > MAX_LEAD_MILLIS) {
      for (TenantId other : repository.listOpenTenants()) {
        try {
          sourceTime.accumulate(findSourceTime(repository.open(other).getState()));
        } catch (CorruptObjectException e) {
          // That tenant's own collection reports it.
        }
      }
    }
    long time = sourceTime.get();
    if (now - time > MAX_LEAD_MILLIS && state.controls().isCapturedAtRemote()) {
      time = Math.max(time, Math.min(state.logEnd(), advanceElapsedTime(catalog.getStorage())));
    }
    return Math.min(now, time + MAX_LEAD_MILLIS);
  }

  /** The log of the remote site has that site's own times. */
  private static long findSourceTime(CatalogState state) {
    if (state.controls().failover() != null) {
      return 0;
    }
    long time = state.logEnd();
    List<Term> terms = state.controls().getPrimary().terms();
    for (int index = terms.size() - 1; terms.get(index).primary() == Site.REMOTE; index--) {
      time = terms.get(index).boundaryTime();
    }
    return time;
  }

  /** Each server's value is a lower bound by itself, so their updates need no order. */
  private synchronized long advanceElapsedTime(Storage storage) {
    long nanos = ticker.read();
    long time = baseTime == 0 ? 0 : baseTime + Duration.ofNanos(nanos - baseNanos).toMillis();
    try {
      if (baseTime == 0 || time - storedTime >= STORE_INTERVAL_MILLIS) {
        time = Math.max(time, readElapsedTime(storage));
      }
      baseTime = Math.max(time, sourceTime.get());
      baseNanos = nanos;
      if (baseTime - storedTime >= STORE_INTERVAL_MILLIS) {
        storage.objects().replace(PATH, storage.documents().encode(new ElapsedTime(baseTime)));
        storedTime = baseTime;
      }
    } catch (IOException e) {
      // A full repository needs its expiry most.
      LoggerFactory.getLogger(ExpiryClock.class).warn("cannot update {}: {}", PATH, e.toString());
    }
    return Math.max(time, baseTime);
  }

  private static long readElapsedTime(Storage storage) throws IOException {
    try {
      return storage
          .documents()
          .decode(PATH, storage.objects().read(PATH), ElapsedTime.class)
          .time();
    } catch (FileNotFoundException | CorruptObjectException e) {
      return 0;
    }
  }
}
