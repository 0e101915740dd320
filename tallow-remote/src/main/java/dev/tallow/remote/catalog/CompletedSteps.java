package dev.tallow.remote.catalog;

import com.google.common.collect.Maps;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.FactStore;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The last {@link CompletedStep} of each tenant, in one object for all. Losing it only makes the
 * appliers replay those steps. Thread-safe.
 */
public final class CompletedSteps {
  private final FactStore<TenantId, CompletedStep> facts;
  private final Map<TenantId, CompletedStep> queued = new ConcurrentHashMap<>();

  record Document(Map<TenantId, CompletedStep> steps) {}

  private record Schema(Set<TenantId> erasedTenants)
      implements FactStore.Schema<TenantId, CompletedStep> {
    @Override
    public Map<TenantId, CompletedStep> readDocument(Storage storage, String name)
        throws IOException {
      return storage.readDocument(name, Document.class).steps();
    }

    @Override
    public Document buildDocument(Map<TenantId, CompletedStep> steps) {
      return new Document(Maps.filterKeys(steps, tenant -> !erasedTenants.contains(tenant)));
    }

    @Override
    public CompletedStep mergeFacts(CompletedStep known, CompletedStep offered) {
      return offered.to() > known.to() ? offered : known;
    }
  }

  CompletedSteps(Storage storage, Set<TenantId> erasedTenants, InstantSource clock) {
    facts = new FactStore<>(storage, "standby-steps", new Schema(erasedTenants), clock);
  }

  FactStore<TenantId, CompletedStep> getFacts() {
    return facts;
  }

  /** Adds {@code step} to the next {@link #storeQueuedSteps}. */
  public void queueStep(TenantId tenant, CompletedStep step) {
    queued.put(tenant, step);
  }

  /** Makes the queued steps durable, which advances their tenants' standby watermarks. */
  public void storeQueuedSteps() throws IOException {
    Map<TenantId, CompletedStep> group = Map.copyOf(queued);
    if (!group.isEmpty()) {
      facts.storeFacts(group);
      group.forEach(queued::remove);
    }
  }
}
