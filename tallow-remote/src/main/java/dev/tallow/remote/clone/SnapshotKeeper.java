package dev.tallow.remote.clone;

import dev.tallow.common.config.RestoreSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.work.Ownership;
import dev.tallow.remote.catalog.Catalog;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.standby.LogReplay;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes and deletes the {@link StandbySnapshot}s of one server's tenants. A restore validates a
 * record itself, so two keepers of one tenant can lose snapshots but cause no wrong result. Not
 * thread-safe.
 */
public final class SnapshotKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotKeeper.class);
  private static final int PASSES_PER_INTERVAL = 60;
  private static final int MEASUREMENTS_PER_INTERVAL = 6;
  private static final int ATTEMPTS_PER_INTERVAL = 4;
  private static final Duration MIN_PASS_DELAY = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The log that a standby lacks is replayed by slower rules, so a snapshot waits for less. */
  private static final Duration MAX_LAG = Duration.ofSeconds(30);

  private final SnapshotCluster cluster;
  private final StandbyCluster standbys;
  private final Catalog catalog;
  private final Ownership ownership;
  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final Map<String, Long> retryTimesByTable = new HashMap<>();
  private Map<String, Map<String, Long>> sizesByNamespace = Map.of();
  private long nextMeasurementTime;

  public SnapshotKeeper(
      SnapshotCluster cluster,
      StandbyCluster standbys,
      Catalog catalog,
      Ownership ownership,
      Supplier<Settings> settings,
      InstantSource clock) {
    this.cluster = cluster;
    this.standbys = standbys;
    this.catalog = catalog;
    this.ownership = ownership;
    this.settings = settings;
    this.clock = clock;
  }

  /** Returns the time between two calls of {@link #runPass}. */
  public Duration getPassDelay() {
    return Duration.ofMillis(
        Math.max(MIN_PASS_DELAY.toMillis(), getIntervalMillis() / PASSES_PER_INTERVAL));
  }

  private long getIntervalMillis() {
    return settings.get().get(RestoreSettings.SNAPSHOT_INTERVAL).toMillis();
  }

  /**
   * Deletes snapshots, and then takes those that are due. HBase cleans no archived file while a
   * snapshot is being taken, so a pass starts them for no longer than the delay between passes.
   */
  public void runPass() throws IOException, InterruptedException {
    // Listed first, so that each name's tenant is in the later listing unless it was erased.
    Set<String> unclaimedNames = new HashSet<>(cluster.listSnapshotNames());
    Map<TenantId, List<StandbySnapshot>> keptByTenant = new HashMap<>();
    for (TenantId tenant : catalog.listTenants()) {
      String prefix = StandbySnapshot.formatPrefix(tenant);
      List<String> names = unclaimedNames.stream().filter(n -> n.startsWith(prefix)).toList();
      names.forEach(unclaimedNames::remove);
      if (ownership.owns(tenant.name())) {
        try {
          keptByTenant.put(tenant, names.isEmpty() ? List.of() : pruneSnapshots(tenant, names));
        } catch (IOException e) {
          LOG.warn("cannot check the standby snapshots of {}: {}", tenant, e.toString());
        }
      }
    }
    for (String name : unclaimedNames) {
      cluster.deleteSnapshot(name);
    }
    if (settings.get().get(RestoreSettings.SNAPSHOTS)) {
      takeDueSnapshots(keptByTenant);
    }
  }

  /** Returns the snapshots that stay, oldest first. */
  private List<StandbySnapshot> pruneSnapshots(TenantId tenant, List<String> names)
      throws IOException {
    Settings current = settings.get();
    long minTime =
        clock.millis()
            - current.get(RestoreSettings.SNAPSHOT_RETENTION).toMillis()
            - getIntervalMillis();
    List<StandbySnapshot> kept = new ArrayList<>(cluster.listRecords(tenant));
    CatalogState state = catalog.open(tenant).refresh();
    kept.removeIf(
        snapshot ->
            !current.get(RestoreSettings.SNAPSHOTS)
                || !names.contains(snapshot.name())
                || snapshot.takenTime() < minTime
                || !snapshot.isContinuedBy(state));
    kept.sort(Comparator.comparingLong(StandbySnapshot::takenTime));
    for (String name : names) {
      if (kept.stream().noneMatch(snapshot -> snapshot.name().equals(name))) {
        cluster.deleteSnapshot(name);
      }
    }
    for (List<StandbySnapshot> ofTable :
        kept.stream().collect(Collectors.groupingBy(StandbySnapshot::table)).values()) {
      for (int index = 0;
          index < ofTable.size() && exceedsCap(ofTable.subList(index, ofTable.size()));
          index++) {
        cluster.deleteSnapshot(ofTable.get(index).name());
        kept.remove(ofTable.get(index));
      }
    }
    return kept;
  }

  private boolean exceedsCap(List<StandbySnapshot> ofTable) throws IOException {
    SnapshotCluster.Usage usage =
        cluster.measureUsage(ofTable.stream().map(StandbySnapshot::name).toList());
    return usage.pinnedBytes() * 100.0
        > (double) usage.tableBytes() * settings.get().get(RestoreSettings.SNAPSHOT_CAP_PERCENT);
  }

  private void takeDueSnapshots(Map<TenantId, List<StandbySnapshot>> keptByTenant)
      throws IOException, InterruptedException {
    long now = clock.millis();
    long intervalMillis = getIntervalMillis();
    if (now >= nextMeasurementTime && !keptByTenant.isEmpty()) {
      sizesByNamespace = cluster.measureTables();
      nextMeasurementTime = now + intervalMillis / MEASUREMENTS_PER_INTERVAL;
    }
    retryTimesByTable.values().removeIf(time -> time <= now);
    long threshold = settings.get().get(RestoreSettings.SNAPSHOT_THRESHOLD);
    long deadline = clock.millis() + getPassDelay().toMillis();
    for (TenantId tenant : keptByTenant.keySet()) {
      Set<String> currentTables =
          keptByTenant.getOrDefault(tenant, List.of()).stream()
              .filter(snapshot -> snapshot.takenTime() > now - intervalMillis)
              .map(StandbySnapshot::table)
              .collect(Collectors.toSet());
      for (var size : sizesByNamespace.getOrDefault(tenant.name(), Map.of()).entrySet()) {
        String key = tenant + ":" + size.getKey();
        if (size.getValue() >= threshold
            && !currentTables.contains(size.getKey())
            && !retryTimesByTable.containsKey(key)
            && clock.millis() < deadline) {
          long delayMillis = tryTakeSnapshot(tenant, size.getKey());
          retryTimesByTable.put(key, clock.millis() + delayMillis);
        }
      }
    }
  }

  /** Returns the time for which no other attempt follows. */
  private long tryTakeSnapshot(TenantId tenant, String table) throws InterruptedException {
    try {
      TenantCatalog tenantCatalog = catalog.open(tenant);
      CatalogState before = tenantCatalog.getState();
      if (!canTakeSnapshot(before, table)) {
        return 0;
      }
      Optional<SnapshotCluster.Obstacle> obstacle =
          cluster
              .findSchemaObstacle(tenant, table)
              .map(reason -> new SnapshotCluster.Obstacle(reason, false));
      if (obstacle.isEmpty()) {
        obstacle = takeSnapshot(tenantCatalog, before, table);
      }
      if (obstacle.isEmpty()) {
        return 0;
      }
      LOG.info("table {} of {} gets no snapshot: {}", table, tenant, obstacle.get().reason());
      if (!obstacle.get().isTransient()) {
        return getIntervalMillis();
      }
    } catch (IOException e) {
      LOG.warn("cannot snapshot standby table {} of {}: {}", table, tenant, e.toString());
    }
    return getIntervalMillis() / ATTEMPTS_PER_INTERVAL;
  }

  private static boolean canTakeSnapshot(CatalogState state, String table) {
    StandbyState standby = state.standby();
    return StandbySnapshot.hasFollowingStandby(state)
        && !standby.promotionRequested()
        && standby.progress() == null
        && standby.replica().tables().getOrDefault(table, false)
        && standby.replica().staleTables().isEmpty()
        && state.logEnd() - StandbyStatus.computeAppliedTime(state) <= MAX_LAG.toMillis();
  }

  /** The next pass deletes a snapshot that gets no record. */
  private Optional<SnapshotCluster.Obstacle> takeSnapshot(
      TenantCatalog tenantCatalog, CatalogState before, String table)
      throws IOException, InterruptedException {
    String name = StandbySnapshot.formatPrefix(tenantCatalog.getTenant()) + UUID.randomUUID();
    cluster.takeSnapshot(tenantCatalog.getTenant(), table, name);
    long takenTime = clock.millis();
    // The applier writes nothing beyond the log.
    long to = tenantCatalog.refresh().logEnd();
    requireIntactCopy(tenantCatalog.getTenant(), before, table);
    CatalogState after = waitUntilApplied(tenantCatalog, to);
    StandbySnapshot snapshot =
        new StandbySnapshot(
            name,
            table,
            StandbyStatus.computeAppliedTime(before),
            to,
            takenTime,
            before.standby().replica().indexedFrom(),
            after.standby().replica().tombstones());
    // A later epoch may have found that the standby had lost writes.
    boolean isUndisturbed =
        snapshot.isContinuedBy(after)
            && after.standby().epoch() == before.standby().epoch()
            && LogReplay.listOperations(after, table, snapshot.from(), to).isEmpty();
    Optional<SnapshotCluster.Obstacle> obstacle =
        isUndisturbed
            ? cluster.findObstacle(name)
            : Optional.of(
                new SnapshotCluster.Obstacle(
                    "the standby lagged, took a new epoch or applied an operation meanwhile",
                    true));
    if (obstacle.isEmpty()) {
      cluster.storeRecord(snapshot);
    }
    return obstacle;
  }

  /** The catalog learns of a lost file or a rollback of the standby only after two checks. */
  private void requireIntactCopy(TenantId tenant, CatalogState before, String table)
      throws IOException {
    long expectedMark = before.standby().replica().mark();
    if (standbys
        .inspect(tenant.name())
        .filter(
            holder -> holder.incarnation() == tenant.incarnation() && holder.mark() >= expectedMark)
        .isEmpty()) {
      throw new IOException(
          "the standby lacks the mark " + expectedMark + ", so it has lost writes");
    }
    Optional<StandbyCluster.UnreadableFile> unreadable = standbys.scrubTable(tenant.name(), table);
    if (unreadable.isPresent()) {
      throw new IOException(unreadable.get().message());
    }
  }

  /** Returns the last state, also after the timeout. */
  private static CatalogState waitUntilApplied(TenantCatalog tenantCatalog, long time)
      throws IOException, InterruptedException {
    CatalogState state = tenantCatalog.getState();
    for (long remainingCount = MAX_LAG.dividedBy(POLL_INTERVAL);
        remainingCount > 0
            && StandbySnapshot.hasFollowingStandby(state)
            && StandbyStatus.computeAppliedTime(state) < time;
        remainingCount--) {
      Thread.sleep(POLL_INTERVAL.toMillis());
      state = tenantCatalog.getState();
    }
    return state;
  }
}
