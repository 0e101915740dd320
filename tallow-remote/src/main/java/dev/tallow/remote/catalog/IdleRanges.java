package dev.tallow.remote.catalog;

import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ranges in which tenants changed nothing. Each is a fact that never becomes false, so writers
 * need no conditional commit: a writer stores all that it knows under a new name, then deletes the
 * objects that it has merged. Losing one only delays idle tenants' recovery points.
 */
final class IdleRanges {
  private static final Logger LOG = LoggerFactory.getLogger(IdleRanges.class);
  private static final String DIRECTORY = "idle";
  private static final int MAX_LISTING_ATTEMPTS = 5;

  private final Storage storage;
  private final Set<TenantId> erasedTenants;
  private final Map<TenantId, Window> ranges = new ConcurrentHashMap<>();
  private final Set<String> mergedNames = ConcurrentHashMap.newKeySet();

  record Document(Map<TenantId, Window> ranges) {}

  IdleRanges(Storage storage, Set<TenantId> erasedTenants) {
    this.erasedTenants = erasedTenants;
    this.storage = storage;
  }

  @Nullable Segment find(TenantId tenant) {
    Window range = ranges.get(tenant);
    return range == null ? null : Segment.ofIdle(range.from(), range.to());
  }

  /** Absorbs the objects that other processes wrote. */
  void refresh() throws IOException {
    for (int attempt = 1; attempt <= MAX_LISTING_ATTEMPTS; attempt++) {
      if (mergeListing()) {
        return;
      }
    }
  }

  /** Returns false if an object was replaced after the listing. */
  private boolean mergeListing() throws IOException {
    Set<String> deletedNames = new HashSet<>(mergedNames);
    boolean complete = true;
    for (ObjectStore.Entry entry : storage.objects().list(DIRECTORY)) {
      String name = DIRECTORY + "/" + entry.name();
      if (!deletedNames.remove(name)) {
        try {
          mergeRanges(storage.readDocument(name, Document.class).ranges());
          mergedNames.add(name);
        } catch (FileNotFoundException e) {
          complete = false;
        } catch (CorruptObjectException e) {
          LOG.warn("{}; the next heartbeat replaces it", e.getMessage());
          mergedNames.add(name);
        }
      }
    }
    mergedNames.removeAll(deletedNames);
    return complete;
  }

  synchronized void record(Map<TenantId, Segment> segments) throws IOException {
    refresh();
    List<String> supersededNames = List.copyOf(mergedNames);
    Map<TenantId, Window> merged = new TreeMap<>(ranges);
    segments.forEach(
        (tenant, idle) ->
            merged.merge(tenant, new Window(idle.from(), idle.to()), IdleRanges::selectNewer));
    merged.keySet().removeAll(erasedTenants);
    String name = DIRECTORY + "/" + UUID.randomUUID();
    storage.objects().create(name, storage.documents().encode(new Document(merged)));
    mergeRanges(merged);
    mergedNames.add(name);
    for (String superseded : supersededNames) {
      storage.objects().delete(superseded);
    }
  }

  private void mergeRanges(Map<TenantId, Window> durableRanges) {
    durableRanges.forEach((tenant, range) -> ranges.merge(tenant, range, IdleRanges::selectNewer));
  }

  private static Window selectNewer(Window known, Window offered) {
    return offered.to() > known.to() ? offered : known;
  }
}
