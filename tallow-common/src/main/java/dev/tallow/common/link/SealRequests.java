package dev.tallow.common.link;

import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The tenants whose log a client of this server waits for. Agents poll them and seal early. A lost
 * request only leaves the client waiting for the regular seal. Thread-safe.
 */
public final class SealRequests {
  /** Longer than the agents' poll interval. */
  private static final Duration LIFETIME = Duration.ofSeconds(3);

  private final Set<String> tenants =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder().expireAfterWrite(LIFETIME).<String, Boolean>build().asMap());

  private final BarrierRequests barriers = new BarrierRequests();

  /** An agent's poll. */
  public record Poll() {}

  /** Tenants by name. */
  public record Tenants(List<String> names) {}

  public void add(String tenant) {
    tenants.add(tenant);
  }

  public BarrierRequests getBarriers() {
    return barriers;
  }

  public BarrierRequests.Pending answerPoll(BarrierRequests.Poll poll) {
    return new BarrierRequests.Pending(listTenants().names(), barriers.exchangeResults(poll));
  }

  public Tenants listTenants() {
    // The cache's size counts expired entries, on which a sized stream fails.
    return new Tenants(List.copyOf(new TreeSet<>(tenants)));
  }
}
