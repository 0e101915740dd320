package dev.tallow.tests.simulation;

import static dev.tallow.tests.simulation.PrimarySimulation.TENANT;

import com.google.common.base.Joiner;
import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.link.DrainMessages;
import dev.tallow.common.link.Shipment;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Task;
import dev.tallow.remote.branch.BranchLog;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.branch.OverflowPromotions;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.failover.BranchHandover;
import dev.tallow.remote.failover.DrainCoordinator;
import dev.tallow.remote.primary.LostRecords;
import dev.tallow.remote.primary.LostTermCheck;
import dev.tallow.remote.primary.PrimaryCoordinator;
import dev.tallow.remote.primary.PrimarySite;
import dev.tallow.remote.primary.Switchovers;
import dev.tallow.remote.receive.FrameReceiver;
import dev.tallow.remote.receive.LogReceiver;
import dev.tallow.remote.standby.CopyActivation;
import dev.tallow.remote.standby.JobWorker;
import dev.tallow.remote.standby.RecentFrames;
import dev.tallow.remote.standby.SecondaryCluster;
import dev.tallow.remote.standby.StandbyApplier;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyContext;
import dev.tallow.remote.standby.StepQueue;
import dev.tallow.tests.harness.FixedOwnership;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** The jobs of one server, with the production decisions. A restart creates a new one. */
final class CommandServerModel {
  final Storage storage;
  final Repository repository;
  final OverflowPromotions promotions;
  final Map<String, Long> barriers = new HashMap<>();

  /** The last failure of each job, for the message of a violation. */
  final Map<String, String> failures = new HashMap<>();

  private final CommandSimulation simulation;
  private final InstantSource clock;
  private final MasterKeys keys;
  private final DrainCoordinator drains;
  private final Map<Site, Long> answerTimes = new HashMap<>();
  private StandbyApplier applier;

  CommandServerModel(CommandSimulation simulation, ObjectStore objects, ObjectStore overflow) {
    this.simulation = simulation;
    this.clock = simulation.clock;
    this.keys = simulation.keys;
    this.storage = Storages.open(objects, clock);
    this.repository = new Repository(storage, clock);
    this.promotions = new OverflowPromotions(repository, Storages.open(overflow, clock));
    this.drains = new DrainCoordinator(repository, promotions::openCatalog, clock);
  }

  /** Runs one job at random, so that commands and faults fall between any two steps. */
  void runJob() throws InterruptedException {
    Site site = simulation.scheduler.drawElement(List.of(Site.values()));
    CommandSiteModel model = simulation.getSite(site);
    switch (simulation.scheduler.random.nextInt(12)) {
      case 0, 1, 2 -> runTask("primary", this::advanceRecord);
      case 3, 4 -> runTask("log of " + site, () -> shipLog(model));
      case 5, 6 -> runTask("standby", this::runApplier);
      case 7, 8 -> runTask("drain of " + site, () -> exchangeFences(model));
      case 9 -> runTask("full", this::advanceBaseline);
      case 10 -> runTask("overflow", promotions::synchronizeLogs);
      default -> runTask("records of " + site, () -> reconcileRecords(model));
    }
  }

  private void runTask(String name, Task task) throws InterruptedException {
    try {
      task.run();
      failures.remove(name);
    } catch (IOException | RefusedException e) {
      failures.put(name, e.toString());
    }
  }

  String describeCatalog() {
    try {
      CatalogState state = promotions.openCatalog(TENANT).refresh();
      return Joiner.on('\n')
          .join(state.controls(), state.standby(), Chains.listWindows(state), state.events());
    } catch (IOException e) {
      return e.toString();
    }
  }

  TenantId findTenant() throws IOException {
    return repository.findTenant(TENANT.name()).orElse(TENANT);
  }

  private void advanceRecord() throws IOException {
    TenantCatalog catalog = promotions.openCatalog(TENANT);
    if (catalog.refresh().controls().primary() != null) {
      var outcome = new Switchovers(createCoordinator(catalog), site -> {}).runOnce();
      if (outcome.kind() == PrimaryCoordinator.Outcome.Kind.SETTLED) {
        new BranchHandover(repository).endBranches(TENANT);
      } else if (outcome.isFault()) {
        new BranchHandover(repository).maybeEndBranchesOfSource(TENANT);
        throw new IOException(outcome.message());
      }
    }
  }

  private void reconcileRecords(CommandSiteModel model) throws IOException {
    new Branches(repository).reconcileOrigin(TENANT);
    if (repository.findControls(TENANT).primary() == null) {
      LostRecords.maybeCreateRecord(repository.open(TENANT), model.site, model.readState(), keys);
    }
  }

  private void shipLog(CommandSiteModel model) throws IOException {
    model.requireReachable();
    Segment segment = model.sealLog();
    TenantId tenant = model.site == Site.SOURCE ? TENANT : findTenant();
    Controls controls = repository.findControls(tenant);
    boolean isCaptured =
        model.site == Site.SOURCE
            ? !simulation.isPaused
            : controls.isActiveBranch() || controls.primary() != null;
    if (!isCaptured || segment.to() <= segment.from()) {
      return;
    }
    var frames = new FrameReceiver(repository, "server", name -> true, clock, Runnable::run);
    var receiver = new LogReceiver(model.site, repository, frames, clock, Runnable::run);
    Shipment shipment = new Shipment(TENANT, model.releasedTime, List.of(), List.of(segment));
    Shipment.Receipt receipt =
        model.site == Site.SOURCE
            ? receiver.receiveShipment(shipment, new byte[0])
            : new BranchLog(repository, receiver).receiveShipment(shipment, new byte[0]);
    model.releasedTime = Math.max(model.releasedTime, Math.min(segment.to(), receipt.logEnd()));
  }

  private void advanceBaseline() throws IOException {
    for (TenantId tenant : repository.refreshTenants()) {
      TenantCatalog catalog = repository.open(tenant);
      CatalogState state = catalog.refresh();
      Controls controls = state.controls();
      Site site = controls.getPrimary().getPrimarySite();
      CommandSiteModel model = simulation.getSite(site);
      if (Chains.findLiveChain(state).isEmpty()
          && (controls.failover() == null || controls.isActiveBranch())
          && controls.getPrimary().acceptsLog(site)
          && model.isReachable()
          && model.findRecord().filter(record -> record.term().primary() != site).isEmpty()) {
        storeBaseline(catalog, model);
      }
    }
  }

  private void storeBaseline(TenantCatalog catalog, CommandSiteModel model) throws IOException {
    Backup full = catalog.startFull(Backup.Reason.BASELINE, false);
    if (full.cut() != null) {
      return;
    }
    long cut = clock.millis();
    FullManifest manifest = new FullManifest(cut, cut, model.formatRows(), List.of());
    try {
      storage
          .objects()
          .create(
              catalog.getFullDirectory(full.id()) + "/manifest",
              storage.documents().encode(manifest));
      catalog.storeFull(full.id(), new Backup.Stored("manifest", cut, cut), 1, 1);
    } catch (RefusedException e) {
      catalog.abortFull(full.id(), Backup.State.FAILED, e.getMessage());
    }
  }

  private void runApplier() throws IOException, InterruptedException {
    TenantCatalog catalog = promotions.openCatalog(TENANT);
    if (applier == null || !applier.usesCatalog(catalog)) {
      applier = new StandbyApplier(new JobWorker(createContext(catalog)), StepQueue.NONE);
    }
    applier.runOnce();
  }

  /** The site's agent creates and removes fences, and reports them drained one poll later. */
  private void exchangeFences(CommandSiteModel model) throws IOException {
    if (model.isReachable()) {
      Map<TenantId, Long> drainedTimes = new HashMap<>();
      model.fences.forEach(fence -> drainedTimes.put(fence, clock.millis()));
      List<TenantId> tenants = List.of(TENANT);
      DrainMessages.Tasks tasks =
          model.site == Site.SOURCE
              ? drains.answerPoll(new DrainMessages.Poll("a", List.of("a"), drainedTimes), tenants)
              : drains.exchangeTasks(model.site, drainedTimes, tenants);
      Set<TenantId> added = new HashSet<>(tasks.fences());
      Set<TenantId> removed = new HashSet<>(tasks.releasedFences());
      removed.addAll(drains.listRemovals(tenants, model.site, model.fences).keySet());
      for (TenantId id : repository.listTenants()) {
        Controls controls = repository.findControls(id);
        if (model.site == Site.SOURCE && controls.failover() != null) {
          (controls.isActiveBranch() ? added : removed).add(id);
        }
      }
      model.updateFences(added, removed);
    }
    drains.advanceDrain(TENANT);
  }

  private StandbyContext createContext(TenantCatalog catalog) {
    var secondary =
        new SecondaryCluster(catalog, site -> simulation.getSite(site).openCluster(), null);
    // The applier runs the source's loads itself.
    StandbyCluster cluster =
        Reflection.newProxy(
            StandbyCluster.class,
            (proxy, method, arguments) -> {
              try {
                return method.getName().equals("findAgentLoads")
                    ? Optional.empty()
                    : method.invoke(secondary, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
    Settings settings = new Settings(Map.of());
    return new StandbyContext(
        catalog,
        storage,
        cluster,
        () -> settings,
        clock,
        new FixedOwnership("server", List.of("server")),
        Runnable::run,
        Runnable::run,
        new RecentFrames());
  }

  LostTermCheck createLostTermCheck() {
    return new LostTermCheck(repository, this::createCoordinator);
  }

  PrimaryCoordinator createCoordinator(TenantCatalog catalog) {
    return new PrimaryCoordinator(
        catalog,
        site -> new ServedSite(catalog, simulation.getSite(site)),
        () -> keys,
        simulation.scheduler.random::nextLong,
        clock);
  }

  private final class ServedSite implements PrimarySite {
    private final TenantCatalog catalog;
    private final CommandSiteModel model;

    ServedSite(TenantCatalog catalog, CommandSiteModel model) {
      this.catalog = catalog;
      this.model = model;
    }

    @Override
    public State readState(TenantId tenant) throws IOException {
      if (model.isReachable()) {
        answerTimes.remove(model.site);
      } else {
        answerTimes.putIfAbsent(model.site, clock.millis() - 1);
      }
      return model.readState();
    }

    @Override
    public Duration getFailureDuration() {
      long now = clock.millis();
      return Duration.ofMillis(now - answerTimes.getOrDefault(model.site, now));
    }

    @Override
    public boolean verifyStandby(TenantId tenant) {
      return true;
    }

    @Override
    public long prepareActivation(TenantId tenant, PrimaryRecord record) throws IOException {
      try {
        return CopyActivation.prepareCopy(createContext(catalog), model.openCluster(), record);
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
    }

    @Override
    public void applyRecord(TenantId tenant, State expected, String text) throws IOException {
      PrimaryRecord record = catalog.getCommittedState().controls().getPrimary();
      if (SiteRecord.tryParse(text).orElseThrow().role() == SiteRole.PRIMARY
          && record.isChangingSite()
          && model.hasApplierFence()) {
        prepareActivation(tenant, record);
      }
      model.applyRecord(expected, text);
    }

    @Override
    public OptionalLong pollBarrier(TenantId tenant, String recordText) throws IOException {
      model.requireReachable();
      Long time = barriers.putIfAbsent(recordText, clock.millis());
      return time == null ? OptionalLong.empty() : OptionalLong.of(time);
    }
  }
}
