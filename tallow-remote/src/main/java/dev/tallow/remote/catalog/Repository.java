package dev.tallow.remote.catalog;

import com.google.common.collect.Sets;
import dev.tallow.common.group.GroupLogs;
import dev.tallow.common.group.PackCache;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.store.CachedValue;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** The catalog in an object store: one directory and one commit log per tenant. */
public final class Repository implements Catalog {

  private final Storage storage;
  private final InstantSource clock;
  private final CachedValue<List<TenantId>> tenants;
  private final IdleRanges idleRanges;
  private final RepositoryTails tails;
  private final HoldRecords holdRecords;
  private final RetentionRecords retentionRecords;
  private final FullRecords fullRecords;
  private final Set<TenantId> erasedTenants = ConcurrentHashMap.newKeySet();
  private final Map<TenantId, TenantRepository> openTenants = new ConcurrentHashMap<>();

  private final Set<TenantId> releasedTenants = ConcurrentHashMap.newKeySet();
  private final List<Consumer<TenantId>> frameListeners = new CopyOnWriteArrayList<>();

  public Repository(Storage storage, InstantSource clock) {
    this(storage, clock, new HoldRecords(HoldRecords.Markers.NONE));
  }

  public Repository(Storage storage, InstantSource clock, HoldRecords holdRecords) {
    this(storage, clock, holdRecords, RetentionRecords.NONE);
  }

  public Repository(
      Storage storage,
      InstantSource clock,
      HoldRecords holdRecords,
      RetentionRecords retentionRecords) {
    this(
        storage,
        clock,
        holdRecords,
        retentionRecords,
        new GroupLogs(storage, new PackCache(() -> 0), new SecureRandom(), clock));
  }

  public Repository(
      Storage storage,
      InstantSource clock,
      HoldRecords holdRecords,
      RetentionRecords retentionRecords,
      GroupLogs groupLogs) {
    this.tails = new RepositoryTails(this, groupLogs, clock);
    this.retentionRecords = retentionRecords;
    this.holdRecords = holdRecords;
    this.fullRecords = new FullRecords(clock.millis());
    this.storage = storage;
    this.clock = clock;
    this.tenants =
        new CachedValue<>(
            clock, storage.notifications(), RepositoryLayout.TENANTS, this::readTenants);
    this.idleRanges = new IdleRanges(storage, erasedTenants, clock);
  }

  public RepositoryTails getTails() {
    return tails;
  }

  /**
   * Wakes the listeners of {@link #subscribe}, because the tenant's tail has grown.
   *
   * @param isOwned whether the tenant's jobs run in this process, so that no other needs to know
   */
  public void announceFrames(TenantId tenant, boolean isOwned) {
    if (isOwned) {
      frameListeners.forEach(listener -> listener.accept(tenant));
    } else {
      storage.notifications().publish(RepositoryLayout.getTenantDirectory(tenant) + "/catalog");
    }
  }

  public FullRecords getFullRecords() {
    return fullRecords;
  }

  public RetentionRecords getRetentionRecords() {
    return retentionRecords;
  }

  /** Commits the retention keys that the catalog of {@code tenant} has lost. */
  public void restoreRetention(TenantId tenant) throws IOException {
    open(tenant).commit(retentionRecords.listMarkers(tenant)::restoreKeys);
  }

  public HoldRecords getHoldRecords() {
    return holdRecords;
  }

  /** Returns the divergence of a branch that has failed back, without reading its own catalog. */
  public Optional<Controls.Divergence> findClosedDivergence(TenantId branch) throws IOException {
    for (TenantId tenant : listTenants()) {
      if (tenant.name().equals(branch.name()) && !tenant.equals(branch)) {
        for (Controls.Divergence divergence : findControls(tenant).divergences()) {
          if (divergence.branch().equals(branch) && divergence.to() != Long.MAX_VALUE) {
            return Optional.of(divergence);
          }
        }
      }
    }
    return Optional.empty();
  }

  @Override
  public List<TenantId> listTenants() throws IOException {
    return tenants.get();
  }

  @Override
  public List<TenantId> listOpenTenants() {
    return Sets.difference(openTenants.keySet(), releasedTenants).stream().sorted().toList();
  }

  /**
   * Frees the catalogs of the namespaces that {@code isOwned} rejects, such as those that a request
   * has read or that have moved to another server. Their objects stay valid, and read them again.
   */
  public void releaseCatalogs(Predicate<String> isOwned) {
    openTenants.forEach(
        (tenant, catalog) -> {
          if (!isOwned.test(tenant.name())) {
            releasedTenants.add(tenant);
            catalog.getLog().releaseState();
          }
        });
  }

  @Override
  public Optional<TenantId> findTenant(String nameOrId) throws IOException {
    Optional<TenantId> cached = findTenant(tenants.get(), nameOrId);
    return cached.isPresent() ? cached : findTenant(tenants.refresh(), nameOrId);
  }

  private Optional<TenantId> findTenant(List<TenantId> candidates, String nameOrId)
      throws IOException {
    Function<TenantId, String> key = nameOrId.contains("@") ? TenantId::toString : TenantId::name;
    List<TenantId> matches =
        candidates.stream().filter(tenant -> key.apply(tenant).equals(nameOrId)).toList();
    if (matches.size() < 2) {
      return matches.stream().findAny();
    }
    for (TenantId tenant : matches) {
      // It has taken over from a branch, which may not have ended yet.
      if (findControls(tenant).getStandbySite() == Site.SOURCE) {
        return Optional.of(tenant);
      }
    }
    TenantId newest = matches.get(0);
    for (TenantId tenant : matches) {
      Controls controls = findControls(tenant);
      if (controls.isActiveBranch()) {
        controls = open(tenant).refresh().controls();
      }
      if (controls.isActiveBranch() && !isTakenOver(tenant, matches)) {
        return Optional.of(tenant);
      }
      // A branch whose catalog is corrupt is still named by its origin's divergence.
      if (controls.failover() == null
          && findClosedDivergence(tenant).isEmpty()
          && !replacesLaterId(newest, tenant)) {
        newest = tenant;
      }
    }
    return Optional.of(newest);
  }

  /** The source can be promoted again before {@code branch} has ended. */
  private boolean isTakenOver(TenantId branch, List<TenantId> ids) throws IOException {
    for (TenantId id : ids) {
      Controls controls = findControls(id);
      if (controls.primary() != null
          && controls.divergences().stream()
              .anyMatch(range -> range.branch().equals(branch) && range.to() != Long.MAX_VALUE)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether the source ships the namespace under a later id. The log of {@code tenant} has then
   * ended, even if an older copy of the repository or the spool has lost its drop.
   */
  public boolean hasSuccessor(TenantId tenant) throws IOException {
    List<TenantId> tenants = listTenants();
    int index = Collections.binarySearch(tenants, tenant);
    for (TenantId later : tenants.subList(index < 0 ? -index - 1 : index + 1, tenants.size())) {
      if (!later.name().equals(tenant.name())) {
        break;
      }
      if (findClosedDivergence(later).isPresent() || replacesLaterId(tenant, later)) {
        continue;
      }
      CatalogState state = open(later).getState();
      if (state.logEnd() > 0 && state.controls().failover() == null) {
        return findControls(tenant).failover() == null
            && !findControls(tenant).isCapturedAtRemote();
      }
    }
    return false;
  }

  /** As {@link #listTenants}, with every tenant created before this call. */
  public List<TenantId> refreshTenants() throws IOException {
    return tenants.refresh();
  }

  @Override
  public boolean isErased(TenantId tenant) throws IOException {
    return listErasedTenants().contains(tenant);
  }

  public Set<TenantId> listErasedTenants() throws IOException {
    tenants.get();
    return erasedTenants;
  }

  /** Removes the names of erased tenants from the objects that tenants share. */
  public void rewriteFacts() throws IOException {
    // Release 0.4.0 stored each tenant's last step here. Without it, an applier replays that step.
    for (ObjectStore.Entry entry : storage.objects().list("standby-steps")) {
      storage.objects().delete("standby-steps/" + entry.name());
    }
    idleRanges.removeErasedTenants();
  }

  @Override
  public Optional<TenantId> findTenantOfBackup(String backupId) throws IOException {
    String name = RepositoryLayout.parseTenantName(backupId).orElse("");
    for (TenantId tenant : tenants.get()) {
      if (tenant.name().equals(name)
          && open(tenant).refreshLog().findBackup(backupId).isPresent()) {
        return Optional.of(tenant);
      }
    }
    return Optional.empty();
  }

  @Override
  public TenantRepository open(TenantId tenant) {
    releasedTenants.remove(tenant);
    return openTenants.computeIfAbsent(
        tenant,
        id ->
            new TenantRepository(id, storage, idleRanges, tails, holdRecords, fullRecords, clock));
  }

  @Override
  public void subscribe(Consumer<TenantId> listener) {
    frameListeners.add(listener);
    subscribeToCommits(listener);
  }

  /** As {@link #subscribe}, without most of the frames, which each tenant has once a pass. */
  public void subscribeToCommits(Consumer<TenantId> listener) {
    storage
        .notifications()
        .subscribe(
            RepositoryLayout.TENANTS,
            topic ->
                RepositoryLayout.parseCatalogDirectory(topic)
                    .filter(tenant -> !erasedTenants.contains(tenant))
                    .ifPresent(listener));
  }

  private List<TenantId> readTenants() throws IOException {
    List<ObjectStore.Entry> entries = storage.objects().list(RepositoryLayout.TENANTS);
    entries.stream()
        .map(ObjectStore.Entry::name)
        .filter(name -> name.endsWith(RepositoryLayout.TOMBSTONE_SUFFIX))
        .flatMap(name -> TenantId.tryParse(name.substring(0, name.lastIndexOf('.'))).stream())
        .forEach(erasedTenants::add);
    return entries.stream()
        .filter(ObjectStore.Entry::directory)
        .flatMap(entry -> TenantId.tryParse(entry.name()).stream())
        .filter(tenant -> !erasedTenants.contains(tenant))
        .sorted()
        .toList();
  }
}
