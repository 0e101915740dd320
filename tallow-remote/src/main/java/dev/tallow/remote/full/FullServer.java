package dev.tallow.remote.full;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.tallow.common.config.CaptureSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.full.ChunkReply;
import dev.tallow.common.full.ChunkRequest;
import dev.tallow.common.full.FullRemote;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.CommitQueue;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.Catalog;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One server's side of all fulls of the tenants whose primary is one site. Thread-safe. */
public final class FullServer implements FullRemote {
  private static final Logger LOG = LoggerFactory.getLogger(FullServer.class);

  private static final Duration BLOCKED_LIFETIME = Duration.ofSeconds(15);
  private static final int MAX_REPORTED_FULL_COUNT = 16;

  private final Site site;
  private final Storage storage;
  private final Catalog catalog;
  private final Ownership ownership;
  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final Executor executor;
  private final CommitQueue commitQueue;
  private final ChunkReceiver receiver;
  private final Map<FullId, FullCoordinator> running = new ConcurrentHashMap<>();

  /** When an agent last reported that each tenant's full cannot proceed. */
  private final Map<String, Long> blockedTimes = new ConcurrentHashMap<>();

  /**
   * @param executor reads the indexes of log parts
   * @param commitQueue orders the servers' commits of chunks
   */
  public FullServer(
      Site site,
      Storage storage,
      Catalog catalog,
      Ownership ownership,
      Supplier<Settings> settings,
      InstantSource clock,
      Executor executor,
      CommitQueue commitQueue) {
    this.commitQueue = commitQueue;
    this.site = site;
    this.executor = executor;
    this.storage = storage;
    this.catalog = catalog;
    this.ownership = ownership;
    this.settings = settings;
    this.clock = clock;
    receiver = new ChunkReceiver(storage, settings, clock);
  }

  /** Lists the tenants for which {@link #runOnce} may have something to do. */
  public Set<TenantId> listActiveTenants() throws IOException {
    Set<TenantId> tenants = new TreeSet<>();
    running.keySet().forEach(id -> tenants.add(id.tenant()));
    catalog.listTenants().stream()
        .filter(tenant -> ownership.owns(tenant.name()))
        .forEach(tenants::add);
    return tenants;
  }

  /** Notices the tenant's running fulls and advances them, and frees what ended fulls held. */
  public void runOnce(TenantId tenant) throws IOException {
    TenantCatalog tenantCatalog = catalog.open(tenant);
    List<FullCoordinator> known = listCoordinators(tenant);
    boolean owned = ownership.owns(tenant.name());
    CatalogState state = owned ? tenantCatalog.getState() : tenantCatalog.getRecent();
    List<Backup> backups = FullCoordinator.listUnstoredFulls(state, site);

    for (FullCoordinator full : known) {
      if (backups.stream().noneMatch(backup -> backup.id().equals(full.getId().backupId()))) {
        close(full);
      }
    }
    if (owned) {
      // The recovery point waits for a table full, so a failure of the other full must not stop it.
      for (Backup backup : Lists.reverse(backups)) {
        open(tenantCatalog, backup).advance();
      }
    }
  }

  private List<FullCoordinator> listCoordinators(TenantId tenant) {
    return sortCoordinators(
        running.values().stream().filter(full -> full.getId().tenant().equals(tenant)));
  }

  /** Backup ids have a random suffix, so hash order would randomize the order of storage calls. */
  private static List<FullCoordinator> sortCoordinators(Stream<FullCoordinator> fulls) {
    return fulls
        .sorted(
            Comparator.comparing(
                FullCoordinator::getId,
                Comparator.comparing(FullId::tenant).thenComparing(FullId::backupId)))
        .toList();
  }

  /**
   * Whether a full that an operator started waits for log that the source has probably not sealed
   * yet. Log that is older than one seal interval waits for the link instead.
   */
  public boolean needsEarlySeal(TenantId tenant) throws IOException {
    CatalogState state = catalog.open(tenant).getState();
    Backup backup = state.listRunningFulls().stream().findFirst().orElse(null);
    if (backup == null
        || backup.full() == null
        || backup.full().reason() != Backup.Reason.OPERATOR) {
      return false;
    }
    long cut = backup.findStored().map(Backup.Stored::cut).orElse(0L);
    FullCoordinator full = running.get(new FullId(tenant, backup.id()));
    if (full != null) {
      for (TableProgress table : full.getState().tables()) {
        cut = Math.max(cut, table.cut());
      }
    }
    long intervalMillis = settings.get().get(CaptureSettings.SEAL_INTERVAL).toMillis();
    return cut > Math.max(state.logEnd(), clock.millis() - intervalMillis);
  }

  @Override
  public List<Work> poll(Poll poll) {
    List<QueuedFull> fulls = new ArrayList<>();
    for (FullCoordinator full : sortCoordinators(running.values().stream())) {
      FullId id = full.getId();
      try {
        if (ownership.owns(id.tenant().name())) {
          fulls.add(full.toQueued());
        }
      } catch (IOException e) {
        LOG.warn("full {} gets no work in this poll: {}", id.backupId(), e.toString());
      }
    }
    long now = clock.millis();
    Sets.union(poll.heldTenants(), poll.stalledTenants())
        .forEach(tenant -> blockedTimes.put(tenant, now));
    blockedTimes.values().removeIf(time -> Math.abs(now - time) > BLOCKED_LIFETIME.toMillis());
    Assignments assignments =
        FullDispatcher.assign(
            fulls, blockedTimes.keySet(), poll, settings.get(), ownership.getMembers());
    long checksum = Checksums.compute(storage.documents().encode(assignments));
    return List.of(
        new Work(checksum, poll.knownChecksums().contains(checksum) ? null : assignments));
  }

  @Override
  public void reportSize(SizeReport report) throws IOException {
    requireRunning(report.full()).setEstimate(report.sourceBytes());
  }

  @Override
  public void addSnapshots(Snapshots snapshots) throws IOException {
    requireRunning(snapshots.request().full()).addSnapshots(snapshots);
  }

  @Override
  public void reportMissingFile(MissingFile missing) throws IOException {
    requireRunning(missing.range().full()).reportMissingFile(missing);
  }

  @Override
  public SnapshotNames listNeededSnapshots(String tenant) throws IOException {
    Set<String> names = new TreeSet<>();
    Map<String, List<KeyRange>> unsentRanges = new TreeMap<>();
    Set<String> storedFulls = new TreeSet<>();
    // A promoted copy and the source's tenant have the same name.
    Set<TenantId> ids = new TreeSet<>();
    catalog.findTenant(tenant).ifPresent(ids::add);
    catalog.listTenants().stream().filter(id -> id.name().equals(tenant)).forEach(ids::add);
    for (TenantId id : ids) {
      TenantCatalog tenantCatalog = catalog.open(id);
      CatalogState state = tenantCatalog.refresh();
      if (state.controls().getPrimary().getPrimarySite() != site) {
        continue;
      }
      Lists.reverse(state.backups()).stream()
          .filter(backup -> backup.findStored().isPresent())
          .limit(MAX_REPORTED_FULL_COUNT)
          .forEach(backup -> storedFulls.add(backup.id()));
      for (Backup backup : FullCoordinator.listUnstoredFulls(state, site)) {
        for (TableProgress table : open(tenantCatalog, backup).refresh().listReadableTables()) {
          names.add(table.snapshot().name());
          if (!SnapshotWindows.hasDdl(tenantCatalog.getState(), table, Long.MAX_VALUE)) {
            unsentRanges.put(table.snapshot().name(), table.listUnsentRanges());
          }
        }
      }
    }
    return new SnapshotNames(names, unsentRanges, storedFulls);
  }

  @Override
  public ChunkReply sendChunk(ChunkRequest request, byte[] payload) throws IOException {
    FullId id = request.range().full();
    if (request.step() == ChunkRequest.Step.UPLOAD) {
      TenantCatalog tenantCatalog = catalog.open(id.tenant());
      requireBackup(tenantCatalog, id);
      return receiver.storeUpload(tenantCatalog.getFullDirectory(id.backupId()), request, payload);
    }
    // Only the catalog's commit stores a full, so chunks of one that has just ended do no harm.
    FullCoordinator known = running.get(id);
    FullCoordinator full = known != null ? known : requireRunning(id);
    return receiver.receive(full, request, payload);
  }

  private FullCoordinator requireRunning(FullId id) throws IOException {
    TenantCatalog tenantCatalog = catalog.open(id.tenant());
    return open(tenantCatalog, requireBackup(tenantCatalog, id));
  }

  private Backup requireBackup(TenantCatalog tenantCatalog, FullId id) throws IOException {
    return FullCoordinator.listUnstoredFulls(tenantCatalog.refresh(), site).stream()
        .filter(full -> full.id().equals(id.backupId()))
        .findAny()
        .orElseThrow(() -> new RefusedException("full " + id.backupId() + " is not running"));
  }

  private FullCoordinator open(TenantCatalog tenantCatalog, Backup backup) {
    return running.computeIfAbsent(
        new FullId(tenantCatalog.getTenant(), backup.id()),
        id ->
            new FullCoordinator(
                new FullContext(
                    storage,
                    tenantCatalog,
                    backup,
                    ownership,
                    settings,
                    clock,
                    executor,
                    commitQueue)));
  }

  private void close(FullCoordinator full) throws IOException {
    FullId id = full.getId();
    running.remove(id, full);
    receiver.closeSessions(id);
    full.getCandidates().close();
    catalog.open(id.tenant()).unpin(id.backupId());
  }
}
