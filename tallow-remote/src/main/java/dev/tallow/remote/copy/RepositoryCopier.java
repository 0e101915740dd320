package dev.tallow.remote.copy;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.tallow.common.crypto.KeyRing;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.ReadOnlyStore;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Trash;
import dev.tallow.common.work.HeapBudget;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.RepositoryLayout;
import dev.tallow.remote.catalog.Window;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Copies a repository, which it only reads, to a store on which servers can then start. It never
 * passes on a loss unless that is accepted. docs/internals/copy.md has the design. Thread-safe.
 */
public final class RepositoryCopier {
  /**
   * Holds a hash of each data key. It marks a store as a copy, and identifies the source also after
   * a rotation of the master key.
   */
  private static final String KEY_HASHES = "copy-of";

  /** Each server writes here when it starts. */
  private static final String SERVER_RECORDS = "key-holders";

  /** Directories of empty, unencrypted objects. */
  private static final List<String> MARKER_DIRECTORIES = List.of("cluster", "retired-keys");

  /** Lacks the jobs' {@code active} directories, so that no restore or revert resumes on a copy. */
  private static final List<String> SHARED_DIRECTORIES =
      List.of("access", "monitoring/alerts", "monitoring/history", "restores/jobs", "reverts/jobs");

  private final RepositoryAccess source;
  private final RepositoryAccess destination;
  private final Executor executor;
  private final ObjectCopier objects;
  private final TenantCopier tenants;
  private final AtomicInteger listedTenantCount = new AtomicInteger();
  private final AtomicInteger finishedTenantCount = new AtomicInteger();

  /** What happened to a tenant in the copy. */
  public enum Outcome {
    COPIED,
    /** The source has lost backups, so the copy is unchanged. */
    KEPT,
    /** The source no longer has the tenant, and that loss was accepted. */
    DELETED,
    /** The copy has its previous state. */
    FAILED
  }

  /**
   * @param restorableFrom with {@code restorableTo}, the first and the last cut of a copied tenant
   */
  public record TenantResult(
      TenantId id,
      Outcome outcome,
      @Nullable Instant restorableFrom,
      @Nullable Instant restorableTo,
      @Nullable String message) {}

  /**
   * @param corruptPaths the tokens, audit entries and other records that were not copied
   */
  public record Result(
      long copiedObjects, long copiedBytes, List<TenantResult> tenants, List<String> corruptPaths) {
    /** Whether the copy now equals its source. */
    public boolean matchesSource() {
      return corruptPaths.isEmpty()
          && tenants.stream().allMatch(tenant -> tenant.message() == null);
    }
  }

  /** How far {@link #copyRepository} is. */
  public record Progress(int finishedTenantCount, int tenantCount, long copiedBytes) {}

  /** Both stores are below the encryption. {@code executor} bounds the concurrent requests. */
  public RepositoryCopier(
      ObjectStore source,
      ObjectStore destination,
      MasterKeys masterKeys,
      Executor executor,
      InstantSource clock) {
    this.source = RepositoryAccess.open(new ReadOnlyStore(source), masterKeys, clock);
    this.destination = RepositoryAccess.open(destination, masterKeys, clock);
    this.executor = executor;
    HeapBudget heap = new HeapBudget(Runtime.getRuntime().maxMemory() / 2);
    this.objects =
        new ObjectCopier(
            this.source.storage().objects(), this.destination.storage().objects(), executor, heap);
    this.tenants = new TenantCopier(this.source, this.destination, objects, heap);
  }

  public Progress getProgress() {
    return new Progress(finishedTenantCount.get(), listedTenantCount.get(), objects.getByteCount());
  }

  /**
   * Brings the copy up to date. One tenant's failure does not stop the others.
   *
   * @param acceptedLosses the names or ids of the tenants whose losses are passed on
   */
  public Result copyRepository(Set<String> acceptedLosses) throws IOException {
    requireCopyOfSource();
    for (String directory : MARKER_DIRECTORIES) {
      for (ObjectStore.Entry entry : source.unencrypted().list(directory)) {
        destination.unencrypted().create(directory + "/" + entry.name(), Cell.EMPTY);
      }
    }
    // A finished revert's spec precedes its log, which is among its tenant's objects.
    List<String> corruptPaths = Collections.synchronizedList(new ArrayList<>());
    for (String directory : SHARED_DIRECTORIES) {
      corruptPaths.addAll(objects.copyDirectory(directory));
    }
    Map<TenantId, List<TenantResult>> results = new ConcurrentSkipListMap<>();
    // A promotion during the copy adds a tenant, to which the copied catalogs may refer.
    while (true) {
      Repository repository = source.openRepository();
      Set<TenantId> pending = new TreeSet<>(repository.listTenants());
      pending.addAll(destination.openRepository().listTenants());
      pending.removeAll(results.keySet());
      if (pending.isEmpty()) {
        copyTombstones(repository);
        break;
      }
      listedTenantCount.addAndGet(pending.size());
      List<Callable<Boolean>> calls = new ArrayList<>();
      for (Collection<TenantId> ids : Multimaps.index(pending, TenantId::name).asMap().values()) {
        calls.add(
            () -> {
              // A promoted copy has the later id, and needs its origin's log.
              for (TenantId tenant : Lists.reverse(List.copyOf(ids))) {
                boolean acceptsLoss =
                    acceptedLosses.contains(tenant.name())
                        || acceptedLosses.contains(tenant.toString());
                results.put(tenant, tryUpdateTenant(repository, tenant, acceptsLoss, corruptPaths));
                finishedTenantCount.incrementAndGet();
              }
              return true;
            });
      }
      IoFutures.callAll(calls, executor);
    }
    return new Result(
        objects.getObjectCount(),
        objects.getByteCount(),
        results.values().stream().flatMap(List::stream).toList(),
        List.copyOf(corruptPaths));
  }

  /**
   * As {@link #copyRepository}, from a past state that a store assembles from its old versions. A
   * key is never trimmed, so it outlasts the versions of its tenant's catalog, and shows a tenant
   * whose state is no longer known.
   */
  public Result copyPastState(Set<String> acceptedLosses) throws IOException {
    Result result = copyRepository(acceptedLosses);
    Set<TenantId> omitted = new TreeSet<>(source.keys().listTenants());
    omitted.removeAll(source.openRepository().listErasedTenants());
    result.tenants().forEach(tenant -> omitted.remove(tenant.id()));
    List<TenantResult> results = new ArrayList<>(result.tenants());
    for (TenantId tenant : omitted) {
      results.add(
          new TenantResult(
              tenant,
              Outcome.FAILED,
              null,
              null,
              "the bucket has no version of its catalog from that time; those versions have expired or were never kept, so choose a later time"));
    }
    return new Result(result.copiedObjects(), result.copiedBytes(), results, result.corruptPaths());
  }

  private void requireCopyOfSource() throws IOException {
    requireUnused(destination);
    if (destination.unencrypted().list(KEY_HASHES).isEmpty()
        && destination.unencrypted().list("").stream()
            .anyMatch(entry -> !Set.of(KEY_HASHES, "lost+found").contains(entry.name()))) {
      throw new RefusedException(
          "the destination is neither empty nor a copy; choose another directory");
    }
    byte[] keyHash =
        source
            .keys()
            .findKeyHash(KeyRing.SHARED_SCOPE)
            .orElseThrow(
                () ->
                    new RefusedException(
                        "the source holds no repository, or has lost keys/shared; the copy is unchanged"));
    if (!tryCopyKey(KeyRing.SHARED_SCOPE, keyHash)) {
      throw new RefusedException(
          "the destination is a copy of another repository, or the source was emptied since; the copy is unchanged, so choose another destination");
    }
  }

  static void requireUnused(RepositoryAccess destination) throws IOException {
    if (!destination.unencrypted().list(SERVER_RECORDS).isEmpty()) {
      throw new RefusedException(
          "servers have started on the destination, so it is a repository and no longer a copy; choose another destination");
    }
  }

  /** Returns false if the destination has another key for {@code scope}. */
  private boolean tryCopyKey(String scope, byte[] keyHash) throws IOException {
    String name = KEY_HASHES + "/" + scope;
    byte[] copiedHash;
    try {
      copiedHash = destination.unencrypted().read(name);
    } catch (FileNotFoundException e) {
      destination.unencrypted().create(name, keyHash);
      copiedHash = destination.unencrypted().read(name);
    }
    if (!Arrays.equals(copiedHash, keyHash)) {
      return false;
    }
    source.keys().copyKey(scope, destination.keys());
    return true;
  }

  /** Returns no result for a directory that holds no tenant. */
  private List<TenantResult> tryUpdateTenant(
      Repository repository, TenantId tenant, boolean acceptsLoss, List<String> corruptPaths) {
    try {
      return updateTenant(repository, tenant, acceptsLoss, corruptPaths);
    } catch (IOException | UncheckedIOException | RefusedException e) {
      Outcome outcome = e instanceof SourceLossException ? Outcome.KEPT : Outcome.FAILED;
      return List.of(new TenantResult(tenant, outcome, null, null, String.valueOf(e.getMessage())));
    }
  }

  private List<TenantResult> updateTenant(
      Repository repository, TenantId tenant, boolean acceptsLoss, List<String> corruptPaths)
      throws IOException {
    String directory = RepositoryLayout.getTenantDirectory(tenant);
    if (repository.isErased(tenant)
        || source.unencrypted().list(directory + "/catalog").isEmpty()) {
      if (!destination.unencrypted().list(directory).isEmpty()) {
        deleteTenant(tenant, acceptsLoss, "the source has erased or lost all its backups");
        return List.of(new TenantResult(tenant, Outcome.DELETED, null, null, null));
      }
      return List.of();
    }
    byte[] keyHash =
        source
            .keys()
            .findKeyHash(tenant.toString())
            .orElseThrow(() -> new IOException("the source has lost keys/" + tenant));
    if (!tryCopyKey(tenant.toString(), keyHash)) {
      deleteTenant(tenant, acceptsLoss, "the source has another key, and has lost earlier backups");
      return updateTenant(repository, tenant, acceptsLoss, corruptPaths);
    }
    List<Window> windows = tenants.copyTenant(tenant, acceptsLoss);
    corruptPaths.addAll(objects.copyDirectory(directory + "/reverts"));
    return List.of(
        new TenantResult(
            tenant,
            Outcome.COPIED,
            windows.isEmpty() ? null : Instant.ofEpochMilli(windows.get(0).from()),
            windows.isEmpty() ? null : Instant.ofEpochMilli(windows.get(windows.size() - 1).to()),
            null));
  }

  private void deleteTenant(TenantId tenant, boolean acceptsLoss, String loss) throws IOException {
    if (!acceptsLoss) {
      throw new SourceLossException(tenant, loss);
    }
    requireUnused(destination);
    // The directory goes last, so that the next run repeats an interrupted deletion.
    try (Trash trash = Trash.open(destination.unencrypted())) {
      destination.keys().eraseKey(tenant, trash);
    }
    destination.unencrypted().delete(RepositoryLayout.getTenantDirectory(tenant) + "/catalog");
    destination.unencrypted().delete(RepositoryLayout.getTenantDirectory(tenant));
    destination.unencrypted().deleteObject(KEY_HASHES + "/" + tenant);
  }

  /** A tombstone would make servers delete a tenant that the copy has kept. */
  private void copyTombstones(Repository repository) throws IOException {
    Repository copy = destination.openRepository();
    for (TenantId tenant : repository.listErasedTenants()) {
      if (!copy.listTenants().contains(tenant) && !copy.isErased(tenant)) {
        destination.storage().objects().create(RepositoryLayout.getTombstone(tenant), Cell.EMPTY);
      }
    }
  }
}
