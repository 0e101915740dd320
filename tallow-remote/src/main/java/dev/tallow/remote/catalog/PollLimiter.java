package dev.tallow.remote.catalog;

import dev.tallow.common.model.TenantId;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Bounds the storage requests of a task that polls each tenant's catalog every second. A tenant
 * whose catalog this process has not seen change is polled less often once the task has polled more
 * than {@link #MAX_POLLS_PER_SECOND} tenants. Thread-safe.
 */
public final class PollLimiter {
  static final int MAX_POLLS_PER_SECOND = 500;

  private final Catalog catalog;
  private final InstantSource clock;
  private final Map<TenantId, Poll> lastPolls = new ConcurrentHashMap<>();

  private record Poll(long version, long time) {}

  public PollLimiter(Catalog catalog, InstantSource clock) {
    this.catalog = catalog;
    this.clock = clock;
  }

  /** Returns whether to poll {@code tenant} now, and if so counts the poll. */
  public boolean tryPoll(TenantId tenant) throws IOException {
    Poll poll = new Poll(catalog.open(tenant).getVersion(), clock.millis());
    Poll last = lastPolls.get(tenant);
    int tenantCount = lastPolls.size();
    if (last != null
        && tenantCount > MAX_POLLS_PER_SECOND
        && last.version() == poll.version()
        && Math.abs(poll.time() - last.time()) < 1000L * tenantCount / MAX_POLLS_PER_SECOND) {
      return false;
    }
    lastPolls.put(tenant, poll);
    return true;
  }
}
