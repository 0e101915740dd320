package dev.tallow.remote.retention;

import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import dev.tallow.common.config.CatalogSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.CatalogChange;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.FullObjectChecker;
import dev.tallow.remote.catalog.Garbage;
import dev.tallow.remote.catalog.Pager;
import dev.tallow.remote.catalog.Pages;
import dev.tallow.remote.catalog.ReferenceChecker;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.RepositoryLayout;
import dev.tallow.remote.catalog.RetentionRecords;
import dev.tallow.remote.catalog.SharedObjects;
import dev.tallow.remote.catalog.Suspects;
import dev.tallow.remote.catalog.TenantRepository;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Applies a tenant's retention and frees its space. A name is deleted only after a commit has
 * condemned it, and no later commit refers to a condemned name.
 */
public final class Collector {
  private final Repository repository;
  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final PinExpiry pinExpiry;
  private final Pager pager;
  private final SharedObjectCollector sharedObjects = new SharedObjectCollector();
  private final ExpiryClock expiryClock;
  private final Map<TenantId, Long> orphanScanTimes = new ConcurrentHashMap<>();

  public Collector(Repository repository, Supplier<Settings> settings, InstantSource clock) {
    this(repository, settings, clock, Pager.DEFAULT);
  }

  public Collector(
      Repository repository, Supplier<Settings> settings, InstantSource clock, Pager pager) {
    this(repository, settings, clock, Ticker.systemTicker(), pager);
  }

  Collector(
      Repository repository, Supplier<Settings> settings, InstantSource clock, Ticker ticker) {
    this(repository, settings, clock, ticker, Pager.DEFAULT);
  }

  private Collector(
      Repository repository,
      Supplier<Settings> settings,
      InstantSource clock,
      Ticker ticker,
      Pager pager) {
    this.pager = pager;
    this.expiryClock = new ExpiryClock(repository, clock, ticker);
    this.pinExpiry = new PinExpiry(ticker);
    this.repository = repository;
    this.settings = settings;
    this.clock = clock;
  }

  public void runOnce(TenantId tenant) throws IOException {
    TenantRepository catalog = repository.open(tenant);
    repository.getHoldRecords().ensureLoaded();
    // An earlier release, or a server that died after its commit, has recorded nothing.
    repository.getHoldRecords().recordControls(tenant, catalog.getState().controls());
    Settings current = settings.get();
    Set<String> unknownTenants = listUnknownTenants(current);
    long orphanAgeMillis = settings.get().get(CatalogSettings.ORPHAN_AGE).toMillis();
    if (clock.millis() - orphanScanTimes.getOrDefault(tenant, 0L) >= orphanAgeMillis) {
      condemnOrphans(catalog, clock.millis() - orphanAgeMillis);
      orphanScanTimes.put(tenant, clock.millis());
    }
    long expiryTime = expiryClock.findExpiryTime(catalog);
    Map<String, Garbage.Pin> expiredPins =
        pinExpiry.selectExpiredPins(
            tenant,
            catalog.getRecent().garbage().pins(),
            clock.millis(),
            expiryClock.getSourceTime());
    RetentionRecords.Listing retentionMarkers =
        repository.getRetentionRecords().listMarkers(tenant);
    CatalogState state =
        catalog.commitIfDue(
            update -> {
              retentionMarkers.restoreKeys(update);
              RetentionPolicy policy =
                  new RetentionPolicy(current, tenant.name(), unknownTenants, update.getState());
              policy.recordKeys(update);
              Controls controls = update.getState().controls();
              if (controls.hold() != null) {
                return;
              }
              // Only the older backups may have the rows that a damaged primary has lost.
              if (update.getState().conditions().damagedTables().isEmpty()) {
                Retention.expireBefore(update, expiryTime - policy.getRetentionMillis(), policy);
              }
              Retention.condemnUnneeded(update);
              Retention.forgetEndedBackups(update);
              Suspects.forgetExpiredDisproofs(update);
              expiredPins.forEach(
                  (id, pin) -> {
                    if (pin.equals(update.getState().garbage().pins().get(id))) {
                      update.add(new CatalogChange.SetPin(id, null));
                    }
                  });
            });
    retentionMarkers.replaceMarkers(state);
    if (state.controls().hold() == null) {
      sharedObjects.condemnUnusedObjects(catalog);
    }
    // A hold stops expiry above. What compaction condemns meanwhile is stored again elsewhere.
    new GarbageDeleter(catalog, clock).deleteCondemned();
    long horizon =
        expiryTime
            - new RetentionPolicy(current, tenant.name(), unknownTenants, state)
                .getRetentionMillis();
    boolean hasStoredPages;
    do {
      hasStoredPages = pager.storePages(catalog, horizon);
    } while (hasStoredPages);
  }

  private Set<String> listUnknownTenants(Settings current) throws IOException {
    Set<String> unknownTenants = new TreeSet<>(current.listOverriddenTenants());
    if (!unknownTenants.isEmpty()) {
      Iterables.concat(repository.listTenants(), repository.listErasedTenants())
          .forEach(known -> unknownTenants.remove(known.name()));
    }
    return unknownTenants;
  }

  /**
   * Condemns parts from before {@code floor} that no commit took, and leftovers of ended fulls. The
   * same listing shows the referenced objects that are missing, which are reported.
   */
  private static void condemnOrphans(TenantRepository catalog, long floor) throws IOException {
    ReferenceChecker references = catalog.getReferenceChecker();
    List<String> fullDirectories = references.listFullDirectories();
    // The listing precedes the state, so every directory's full is in the state unless forgotten.
    CatalogState refreshed = catalog.refresh();
    ReferenceChecker.Scan scan = references.scanObjects(refreshed);
    Set<String> oldParts =
        scan.otherNames().stream()
            .filter(name -> RepositoryLayout.parseCreationTime(name) < floor)
            .collect(Collectors.toSet());
    for (String name : scan.missingNames()) {
      catalog.reportDamage(name, "it is missing");
    }
    FullObjectChecker.reportMissingObjects(catalog);
    if (UnrecordedFulls.detectAndReport(catalog, refreshed, fullDirectories)) {
      return;
    }
    catalog.commit(
        update -> {
          CatalogState state = update.getState();
          Set<String> orphans = Pages.selectUnreferenced(state, oldParts);
          orphans.addAll(fullDirectories);
          orphans.removeAll(state.garbage().condemned().keySet());
          orphans.removeAll(SharedObjects.listOwnedDirectories(state));
          orphans.removeAll(SharedObjects.listDependents(state).keySet());
          if (!orphans.isEmpty()) {
            update.add(new CatalogChange.RaiseOrphanFloor(floor));
            update.condemn(orphans);
          }
        });
  }
}
