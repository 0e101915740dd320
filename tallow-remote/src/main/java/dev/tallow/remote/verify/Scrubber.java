package dev.tallow.remote.verify;

import com.google.common.primitives.Longs;
import dev.tallow.common.config.CatalogSettings;
import dev.tallow.common.config.PolicySettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.FullManifest.Chunk;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.UnreadableObjectException;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Damage;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.Sharing;
import dev.tallow.remote.catalog.StoredChunks;
import dev.tallow.remote.catalog.TenantRepository;
import dev.tallow.remote.schedule.ChainScheduler;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the chunks of a tenant's fulls once in each scrub interval, in steps of bounded size, and
 * keeps their parity. It tries to repair damaged fulls, and again whenever a new full may have a
 * copy of their rows. It pins nothing, so a scrub that takes days delays no deletion.
 */
public final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  /** Far longer than the restart of a DataNode, because damage starts a full. */
  private static final Duration UNREADABLE_TIMEOUT = Duration.ofHours(1);

  /** The most that the time between two failures counts, so a pause or clock step is no outage. */
  private static final long MAX_FAILURE_INTERVAL_MILLIS = UNREADABLE_TIMEOUT.toMillis() / 10;

  /** A damaged catalog or key can be repaired only until its server restarts. */
  private static final Duration CATALOG_CHECK_INTERVAL = Duration.ofHours(1);

  private final Repository repository;
  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final ParityKeeper parity;

  /** The start of each tenant's last complete scrub, as far as this process knows. */
  private final Map<TenantId, Long> startTimes = new ConcurrentHashMap<>();

  private final Map<TenantId, Long> catalogCheckTimes = new ConcurrentHashMap<>();
  private final Map<TenantId, RepairInput> repairInputs = new ConcurrentHashMap<>();
  private final Map<TenantId, ReadFailures> readFailures = new ConcurrentHashMap<>();

  /**
   * The stored position of a scrub. It is advisory: an old or lost one only repeats reads.
   *
   * @param backupId the full that is being checked; null once the scrub is complete
   * @param entryIndex the number of checked entries in that full's manifest
   */
  record Position(long startTime, @Nullable String backupId, int entryIndex) {}

  private record RepairInput(List<String> damagedIds, @Nullable String newestIntactId) {}

  /**
   * The consecutive steps that found the object {@code path} unreadable.
   *
   * @param position the stored one, which changes if another server has read the object
   */
  private record ReadFailures(
      String path, Position position, long firstTime, long lastTime, long unreadableMillis) {
    ReadFailures addFailure(ReadFailures next) {
      if (!path.equals(next.path) || !position.equals(next.position)) {
        return next;
      }
      long addedMillis =
          Longs.constrainToRange(next.lastTime - lastTime, 0, MAX_FAILURE_INTERVAL_MILLIS);
      return new ReadFailures(
          path, position, firstTime, next.lastTime, unreadableMillis + addedMillis);
    }
  }

  private record Entry(String table, Chunk chunk) {}

  public Scrubber(Repository repository, Supplier<Settings> settings, InstantSource clock) {
    this.repository = repository;
    this.settings = settings;
    this.clock = clock;
    parity = new ParityKeeper(settings);
  }

  /** Takes one step, and returns the bytes that it scrubbed. It reads nothing while none is due. */
  public long runOnce(TenantId tenant) throws IOException {
    TenantRepository catalog = repository.open(tenant);
    maybeRepairKeyAndCatalog(catalog);
    CatalogState state = catalog.getState();
    List<Backup> fulls =
        StoredChunks.listFulls(state).stream()
            .filter(full -> Sharing.isIntact(state, full.id()))
            .toList();
    if (!fulls.isEmpty()
        || Damage.listRepairableFulls(state).stream().anyMatch(parity::needsParity)) {
      maybeRepairFulls(catalog, state, fulls.isEmpty() ? null : fulls.get(fulls.size() - 1).id());
    }
    parity.runOnce(catalog);
    if (fulls.isEmpty() || !isDue(tenant, startTimes.getOrDefault(tenant, tenant.incarnation()))) {
      return 0;
    }
    Position storedPosition = readPosition(catalog);
    Position position = storedPosition;
    if (position.backupId() == null) {
      if (!isDue(tenant, position.startTime())) {
        startTimes.put(tenant, position.startTime());
        return 0;
      }
      position = new Position(clock.millis(), fulls.get(0).id(), 0);
    }
    try {
      long byteCount = checkNextEntries(catalog, fulls, position);
      readFailures.remove(tenant);
      return byteCount;
    } catch (UnreadableObjectException e) {
      countReadFailure(catalog, storedPosition, e);
      throw e;
    }
  }

  private void maybeRepairKeyAndCatalog(TenantRepository catalog) throws IOException {
    TenantId tenant = catalog.getTenant();
    long now = clock.millis();
    long lastTime = catalogCheckTimes.computeIfAbsent(tenant, absent -> now);
    if (ChainScheduler.isSlotDue(
        "catalog-check/" + tenant.name(), CATALOG_CHECK_INTERVAL, lastTime, now)) {
      List<String> problems = catalog.repairKeyAndCatalog();
      if (!problems.isEmpty()) {
        throw new IOException(String.join("; ", problems));
      }
      catalogCheckTimes.put(tenant, now);
    }
  }

  /** Records an object as damaged once it has been unreadable for {@link #UNREADABLE_TIMEOUT}. */
  private void countReadFailure(
      TenantRepository catalog, Position position, UnreadableObjectException failure)
      throws IOException {
    String path = failure.getObjectName();
    long now = clock.millis();
    ReadFailures failures =
        readFailures.merge(
            catalog.getTenant(),
            new ReadFailures(path, position, now, now, 0),
            ReadFailures::addFailure);
    if (failures.unreadableMillis() >= UNREADABLE_TIMEOUT.toMillis()) {
      catalog.reportDamage(
          path, "no replica was readable since " + Instant.ofEpochMilli(failures.firstTime()));
      readFailures.remove(catalog.getTenant());
    }
  }

  private boolean isDue(TenantId tenant, long lastStartTime) {
    Duration interval = settings.get().get(PolicySettings.SCRUB_INTERVAL, tenant.name());
    return ChainScheduler.isSlotDue(
        "scrub/" + tenant.name(), interval, lastStartTime, clock.millis());
  }

  private void maybeRepairFulls(
      TenantRepository catalog, CatalogState state, @Nullable String newestIntactId)
      throws IOException {
    RepairInput input =
        new RepairInput(
            Damage.listRepairableFulls(state).stream().map(Backup::id).toList(), newestIntactId);
    List<String> damagedIds = new ArrayList<>(input.damagedIds());
    if (!damagedIds.isEmpty() && !input.equals(repairInputs.get(catalog.getTenant()))) {
      damagedIds.removeAll(
          new VerificationPass(catalog, Verifier.Depth.CHECKSUM, null).repairQuarantine(state));
    }
    repairInputs.put(catalog.getTenant(), new RepairInput(damagedIds, newestIntactId));
  }

  private long checkNextEntries(TenantRepository catalog, List<Backup> fulls, Position position)
      throws IOException {
    // If the position's full is gone, the runs that it shared with later ones may be unchecked.
    int foundIndex = fulls.stream().map(Backup::id).toList().indexOf(position.backupId());
    int fullIndex = Math.max(0, foundIndex);
    int entryIndex = foundIndex < 0 ? 0 : position.entryIndex();
    Backup full = fulls.get(fullIndex);
    VerificationPass pass =
        new VerificationPass(
            catalog,
            Verifier.Depth.CHECKSUM,
            (path, problem) -> {
              if (StoredChunks.listFulls(catalog.refresh()).stream()
                  .anyMatch(other -> other.id().equals(full.id()))) {
                catalog.reportDamage(path, problem);
              }
            });
    List<Entry> entries = new ArrayList<>();
    for (FullManifest.TableBaseline table : pass.readTables(full)) {
      table.chunks().forEach(chunk -> entries.add(new Entry(table.schema().name(), chunk)));
    }
    StoredChunks checked = fullIndex == 0 ? null : findChunks(catalog, fulls.get(fullIndex - 1));
    long maxBytes = settings.get().get(CatalogSettings.SCRUB_STEP_SIZE);
    while (entryIndex < entries.size() && pass.getByteCount() <= maxBytes) {
      Entry entry = entries.get(entryIndex++);
      if (checked != null) {
        skipCheckedRuns(pass, checked, entry);
      }
      pass.checkChunks(catalog.getFullDirectory(full.id()), entry.table(), List.of(entry.chunk()));
    }
    String nextId = fullIndex + 1 < fulls.size() ? fulls.get(fullIndex + 1).id() : null;
    Position next =
        entryIndex < entries.size()
            ? new Position(position.startTime(), full.id(), entryIndex)
            : new Position(position.startTime(), nextId, 0);
    catalog
        .getStorage()
        .objects()
        .replace(getPath(catalog), catalog.getStorage().documents().encode(next));
    if (next.backupId() == null) {
      parity.scheduleCheck(catalog);
    }
    return pass.getByteCount();
  }

  private static @Nullable StoredChunks findChunks(TenantRepository catalog, Backup full)
      throws IOException {
    try {
      return StoredChunks.readManifest(catalog, full);
    } catch (FileNotFoundException | CorruptObjectException e) {
      return null;
    }
  }

  private static void skipCheckedRuns(VerificationPass pass, StoredChunks checked, Entry entry)
      throws IOException {
    try {
      checked.listChunks(entry.table(), entry.chunk().range()).stream()
          .flatMap(chunk -> chunk.listLayers().stream())
          .forEach(layer -> pass.skipRuns(checked.resolveDirectory(layer), layer));
    } catch (FileNotFoundException | CorruptObjectException e) {
      LOG.debug("the shared runs of rows {} are read again", entry.chunk().range(), e);
    }
  }

  private static Position readPosition(TenantRepository catalog) throws IOException {
    try {
      return catalog.getStorage().readDocument(getPath(catalog), Position.class);
    } catch (FileNotFoundException | CorruptObjectException | UnreadableObjectException e) {
      return new Position(catalog.getTenant().incarnation(), null, 0);
    }
  }

  private static String getPath(TenantRepository catalog) {
    return catalog.getDirectory() + "/scrub";
  }
}
