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
  private final Map<String, Long> attemptTimesByTable = new HashMap<>();
  private Map<String, Map<String, Long>> sizesByNamespace = Map.of();
  private long nextMeasurementTime;

  /** A table over the threshold; {@code snapshotTime} is that of its newest snapshot, or 0. */
  private record Candidate(TenantId tenant, String table, long snapshotTime) {
    String formatKey() {
      return tenant + ":" + table;
    }
  }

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
    long deadline = clock.millis() + getPassDelay().toMillis();
    for (Candidate candidate : listCandidates(keptByTenant)) {
      if (candidate.snapshotTime() <= now - intervalMillis
          && !retryTimesByTable.containsKey(candidate.formatKey())
          && clock.millis() < deadline) {
        long delayMillis = tryTakeSnapshot(candidate);
        retryTimesByTable.put(candidate.formatKey(), clock.millis() + delayMillis);
      }
    }
  }

  /**
   * Orders the tables by their last snapshot or attempt, oldest first. An attempt counts, so that
   * tables whose snapshots fail or exceed the cap do not starve the others.
   */
  private List<Candidate> listCandidates(Map<TenantId, List<StandbySnapshot>> keptByTenant) {
    long threshold = settings.get().get(RestoreSettings.SNAPSHOT_THRESHOLD);
    List<Candidate> candidates = new ArrayList<>();
    keptByTenant.forEach(
        (tenant, kept) -> {
          Map<String, Long> snapshotTimes =
              kept.stream()
                  .collect(
                      Collectors.toMap(
                          StandbySnapshot::table, StandbySnapshot::takenTime, Math::max));
          for (var size : sizesByNamespace.getOrDefault(tenant.name(), Map.of()).entrySet()) {
            if (size.getValue() >= threshold) {
              candidates.add(
                  new Candidate(
                      tenant, size.getKey(), snapshotTimes.getOrDefault(size.getKey(), 0L)));
            }
          }
        });
    attemptTimesByTable
        .keySet()
        .retainAll(candidates.stream().map(Candidate::formatKey).collect(Collectors.toSet()));
    candidates.sort(
        Comparator.comparingLong(
            candidate ->
                Math.max(
                    candidate.snapshotTime(),
                    attemptTimesByTable.getOrDefault(candidate.formatKey(), 0L))));
    return candidates;
  }

  /** Returns the time for which no other attempt follows. */
  private long tryTakeSnapshot(Candidate candidate) throws InterruptedException {
    TenantId tenant = candidate.tenant();
    String table = candidate.table();
    try {
      TenantCatalog tenantCatalog = catalog.open(tenant);
      CatalogState before = tenantCatalog.getState();
      if (!canTakeSnapshot(before, table)) {
        return 0;
      }
      attemptTimesByTable.put(candidate.formatKey(), clock.millis());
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
    // HBase retries the snapshot of an offline region or a missing file, and DDL waits for it.
    Optional<String> offline = cluster.describeOfflineRegions(tenantCatalog.getTenant(), table);
    if (offline.isPresent()) {
      return Optional.of(new SnapshotCluster.Obstacle(offline.get(), true));
    }
    requireIntactCopy(tenantCatalog.getTenant(), before, table);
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
