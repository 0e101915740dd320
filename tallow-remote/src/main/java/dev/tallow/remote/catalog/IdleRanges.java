package dev.tallow.remote.catalog;

import com.google.common.collect.Maps;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.FactStore;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The ranges in which tenants changed nothing. Losing them only delays idle tenants' recovery
 * points.
 */
final class IdleRanges {
  private final FactStore<TenantId, Window> ranges;

  record Document(Map<TenantId, Window> ranges) {}

  private record Schema(Set<TenantId> erasedTenants) implements FactStore.Schema<TenantId, Window> {
    @Override
    public Map<TenantId, Window> readDocument(Storage storage, String name) throws IOException {
      return storage.readDocument(name, Document.class).ranges();
    }

    @Override
    public Document buildDocument(Map<TenantId, Window> facts) {
      return new Document(Maps.filterKeys(facts, tenant -> !erasedTenants.contains(tenant)));
    }

    @Override
    public Window mergeFacts(Window known, Window offered) {
      return offered.to() > known.to() ? offered : known;
    }
  }

  IdleRanges(Storage storage, Set<TenantId> erasedTenants, InstantSource clock) {
    ranges = new FactStore<>(storage, "idle", new Schema(erasedTenants), clock);
  }

  @Nullable Segment findRange(TenantId tenant) throws IOException {
    Window range = ranges.findRecent(tenant);
    return range == null ? null : Segment.ofIdle(range.from(), range.to());
  }

  /** Absorbs the objects that other processes wrote. */
  void refresh() throws IOException {
    ranges.refresh();
  }

  void recordRanges(Map<TenantId, Segment> segments) throws IOException {
    ranges.recordFacts(Maps.transformValues(segments, idle -> new Window(idle.from(), idle.to())));
  }
}
