package dev.tallow.tests.simulation;

import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Term;
import dev.tallow.common.storage.Storages;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.primary.PrimaryCoordinator;
import dev.tallow.remote.primary.PrimaryCoordinator.Outcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Servers that run the production {@link PrimaryCoordinator} and catalog under the faults of {@link
 * SimulatedProcess}, while clients write to both sites and an operator moves the tenant.
 */
final class PrimarySimulation {
  static final TenantId TENANT = new TenantId("acme", 1);

  static final String TENTATIVE_PHASE = "tentative";
  private static final int SERVER_COUNT = 2;
  private static final int ROW_COUNT = 3;
  private static final long FALSE_TERM_NUMBER = 500_000;

  /** Writes go on until this many ticks before the end. */
  private static final int IDLE_TICKS = 15;

  /** What happens besides switchovers, pauses, crashes and outages. */
  enum Fault {
    REPOSITORY_ROLLBACK,
    SOURCE_ROLLBACK,
    REMOTE_ROLLBACK,
    /** A new primary returns to its state just before its activation. */
    ACTIVATION_ROLLBACK,
    PROMOTIONS,
    OFFLINE_PROMOTION,
    COMPROMISED_SOURCE
  }

  final Scheduler scheduler;
  final PrimaryBug bug;
  final PrimaryChecks checks = new PrimaryChecks(this);
  final Map<Site, PrimarySiteModel> sites = new EnumMap<>(Site.class);
  private final Set<Fault> faults;
  private final MasterKeys keys = MasterKeys.generate();
  private final MemoryObjectStore disk = new MemoryObjectStore();
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private final List<Server> servers = new ArrayList<>();

  /** The catalog as a process without faults sees it. */
  TenantCatalog catalog;

  private int processCount;
  private long writeCount;
  private boolean isCompromised;

  private record Server(SimulatedProcess process, PrimaryCoordinator coordinator) {}

  PrimarySimulation(long seed, Set<Fault> faults, PrimaryBug bug) {
    this.scheduler = new Scheduler(Scenario.createShort(seed, PlantedBug.NONE));
    this.faults = faults;
    this.bug = bug;
    disk.setClock(scheduler::getTime);
    openCatalog();
    for (Site site : Site.values()) {
      sites.put(site, new PrimarySiteModel(this, site));
    }
  }

  /** Returns what the run exercised, or throws an {@link AssertionError} that names the seed. */
  static Map<String, Long> run(long seed, Set<Fault> faults, PrimaryBug bug) {
    return new PrimarySimulation(seed, faults, bug).runToEnd();
  }

  private Map<String, Long> runToEnd() {
    int totalTicks = scheduler.scenario.totalTicks();
    long writeEnd = scheduler.getTimeOfTick(totalTicks - IDLE_TICKS);
    PrimaryLogModel log = new PrimaryLogModel(this);
    startServers();
    scheduler.repeat(1, () -> true, this::startServers);
    for (PrimarySiteModel model : sites.values()) {
      scheduler.repeat(0.4, () -> scheduler.getTime() < writeEnd, () -> writeRow(model));
      scheduler.repeat(0.5, () -> true, () -> log.shipLog(model, catalog));
    }
    scheduler.repeat(0.5, () -> true, () -> log.applyLog(catalog));
    scheduler.repeat(2, () -> true, this::runCommand);
    scheduler.repeat(4, () -> true, () -> checks.checkCatalog(readCatalog()));
    scheduleFaults();
    scheduler.runUntil(scheduler.getTimeOfTick(totalTicks));
    CatalogState state = readCatalog();
    checks.checkCatalog(state);
    if (!isCompromised) {
      checks.checkSettled(state);
    }
    state.controls().getPrimary().terms().stream()
        .map(term -> term.cause() + " at " + term.primary())
        .forEach(scheduler::count);
    if (state.events().stream()
        .anyMatch(event -> event.message().contains("activation timed out"))) {
      scheduler.count("activation timeout");
    }
    scheduler.throwFailure();
    return scheduler.getCounts();
  }

  private void openCatalog() {
    InstantSource clock = () -> Instant.ofEpochMilli(scheduler.getTime());
    catalog = new Repository(Storages.open(disk, clock), clock).open(TENANT);
  }

  CatalogState readCatalog() {
    try {
      return catalog.refresh();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  PrimaryRecord readRecord() {
    return readCatalog().controls().getPrimary();
  }

  private String describePhase() {
    PrimaryRecord record = readRecord();
    return record.isTentative() ? TENTATIVE_PHASE : record.phase().toString();
  }

  private void startServers() {
    servers.removeIf(server -> !server.process().isAlive());
    while (servers.size() < SERVER_COUNT) {
      var process = new SimulatedProcess(scheduler, "server" + processCount++, processes);
      PrimaryCoordinator coordinator = createCoordinator(process);
      servers.add(new Server(process, coordinator));
      process.repeat(0.5, () -> runStep(coordinator));
    }
  }

  PrimaryCoordinator createCoordinator(SimulatedProcess process) {
    return new PrimaryCoordinator(
        new Repository(process.connect(disk), process).open(TENANT),
        site -> sites.get(site).connect(process),
        () -> keys,
        scheduler.random::nextLong,
        process);
  }

  private void runStep(PrimaryCoordinator coordinator) throws IOException {
    Outcome outcome = coordinator.runOnce();
    checks.checkFullSites(readCatalog());
    if (outcome.kind() == Outcome.Kind.NEEDS_OPERATOR
        && !isCompromised
        && scheduler.drawBoolean(0.2)) {
      scheduler.count("needs operator");
      checks.require(
          !faults.isEmpty(), "SwitchoverNeedsNoOperator", "a fault-free history is in doubt");
      promoteSite(coordinator, scheduler.drawElement(List.of(Site.values())));
    }
  }

  private void promoteSite(PrimaryCoordinator coordinator, Site site) throws IOException {
    checks.isPlanned = false;
    coordinator.promoteSite(site);
  }

  private void writeRow(PrimarySiteModel model) {
    if (model.isWritable()) {
      int choice = scheduler.random.nextInt(10);
      PrimaryTable.Kind kind =
          choice == 0
              ? PrimaryTable.Kind.PURGE
              : choice < 4 ? PrimaryTable.Kind.DELETE : PrimaryTable.Kind.PUT;
      int row = scheduler.random.nextInt(ROW_COUNT);
      checks.checkWrite(model, model.write(++writeCount, kind, row, choice > 7));
    }
  }

  /** The operator rejoins a fenced site, and moves the tenant while faults last. */
  private void runCommand() throws IOException {
    Server server = scheduler.drawElement(servers);
    PrimaryRecord record = readRecord();
    Site secondary = record.getPrimarySite().getOther();
    if (isCompromised) {
      return;
    }
    if (record.secondaryRole() == SiteRole.FENCED
        && sites.get(secondary).opened.role() == SiteRole.FENCED) {
      checks.savedWriteIds.addAll(sites.get(secondary).table.writeIds());
      server
          .process()
          .post(0, () -> server.coordinator().rejoinSecondary(record, "saved"), () -> {});
    } else if (!scheduler.injectsFaults()) {
      return;
    } else if (faults.contains(Fault.PROMOTIONS) && scheduler.drawBoolean(0.15)) {
      Site site = scheduler.drawBoolean(0.8) ? secondary : record.getPrimarySite();
      server.process().post(0, () -> promoteSite(server.coordinator(), site), () -> {});
    } else if (scheduler.drawBoolean(0.6)) {
      Duration timeout = Duration.ofMillis(scheduler.drawMillis(20));
      server
          .process()
          .post(0, () -> server.coordinator().requestSwitchover(secondary, timeout), () -> {});
    } else if (record.phase() == PrimaryRecord.Phase.ACTIVE) {
      Backup full = catalog.startFull(Backup.Reason.OPERATOR, false);
      checks.fullSites.putIfAbsent(full.id(), record.getPrimarySite());
    }
  }

  private void scheduleFaults() {
    scheduler.repeat(
        6,
        scheduler::injectsFaults,
        () -> {
          PrimarySiteModel model = sites.get(scheduler.drawElement(List.of(Site.values())));
          if (scheduler.drawBoolean(0.4) && !isCompromised) {
            model.unreachableUntil = scheduler.getTime() + scheduler.drawFaultMillis(6);
            scheduler.count("pause of %s in %s".formatted(model.site, describePhase()));
          }
          scheduler
              .drawElement(servers)
              .process()
              .pauseAround(() -> scheduler.count("pause in " + describePhase()));
        });
    // Stores of one site are often restored together, so the rollbacks share their times.
    List<Consumer<List<Runnable>>> snapshots = new ArrayList<>();
    if (faults.contains(Fault.REPOSITORY_ROLLBACK)) {
      snapshots.add(rollbacks -> rollbacks.add(takeRepositorySnapshot()));
    }
    if (faults.contains(Fault.SOURCE_ROLLBACK)) {
      snapshots.add(rollbacks -> rollbacks.add(takeSiteSnapshot(Site.SOURCE)));
    }
    if (faults.contains(Fault.REMOTE_ROLLBACK)) {
      snapshots.add(rollbacks -> rollbacks.add(takeSiteSnapshot(Site.REMOTE)));
    }
    List<Runnable> rollbacks = new ArrayList<>();
    long snapshotMillis = scheduler.drawMillis(25);
    scheduler.schedule(snapshotMillis, () -> snapshots.forEach(take -> take.accept(rollbacks)));
    scheduler.schedule(
        snapshotMillis + 1 + scheduler.drawMillis(scheduler.drawBoolean(0.5) ? 2 : 12),
        () -> rollbacks.forEach(Runnable::run));
    if (faults.contains(Fault.OFFLINE_PROMOTION)) {
      scheduler.schedule(scheduler.drawMillis(30), this::promoteOffline);
    }
    if (faults.contains(Fault.COMPROMISED_SOURCE)) {
      scheduler.schedule(scheduler.drawMillis(30), this::compromiseSource);
    }
  }

  Runnable takeRepositorySnapshot() {
    MemoryObjectStore copy = new MemoryObjectStore();
    copy.copyFrom(disk);
    return () -> {
      scheduler.count("rollback of repository in " + describePhase());
      disk.copyFrom(copy);
      openCatalog();
      scheduler.count("rollback of repository to " + describePhase());
    };
  }

  private Runnable takeSiteSnapshot(Site site) {
    Runnable rollback = sites.get(site).takeSnapshot();
    return () -> {
      scheduler.count("rollback of %s in %s".formatted(site, describePhase()));
      checks.isPlanned = false;
      rollback.run();
    };
  }

  /** Runs just before {@code site} stores the record that makes it the new primary. */
  void maybeScheduleActivationRollback(Site site) {
    if (faults.contains(Fault.ACTIVATION_ROLLBACK)
        && scheduler.injectsFaults()
        && scheduler.drawBoolean(0.5)) {
      scheduler.schedule(1 + scheduler.drawMillis(1), takeSiteSnapshot(site)::run);
    }
  }

  /** Returns the text of a term that the source makes for itself. */
  private String formatSourceTerm(long number) throws IOException {
    PrimarySiteModel source = sites.get(Site.SOURCE);
    Term term = new Term(number, 7, Site.SOURCE, source.getClockTime(), Term.Cause.PROMOTION);
    return new SiteRecord(
            TENANT, Site.SOURCE, SiteRole.PRIMARY, term, 0, PrimaryRecord.Phase.ACTIVE)
        .format(bug == PrimaryBug.SOURCE_HAS_MASTER_KEY ? keys : MasterKeys.generate());
  }

  private void promoteOffline() throws IOException {
    PrimarySiteModel source = sites.get(Site.SOURCE);
    if (!source.isWritable()) {
      scheduler.count("offline promotion");
      checks.isPlanned = false;
      checks.hasOfflineTerm = true;
      source.recordText = formatSourceTerm(source.opened.term().number() + 1);
      source.reopenRegions();
    }
  }

  /** From now on the source lies. Once the faults end, the operator promotes the remote site. */
  private void compromiseSource() {
    isCompromised = true;
    checks.isPlanned = false;
    PrimarySiteModel source = sites.get(Site.SOURCE);
    scheduler.repeat(
        2,
        () -> true,
        () -> {
          source.unreachableUntil = scheduler.drawBoolean(0.3) ? Long.MAX_VALUE : 0;
          source.falseText =
              source.pastTexts.isEmpty() || scheduler.drawBoolean(0.3)
                  ? formatSourceTerm(FALSE_TERM_NUMBER)
                  : scheduler.drawElement(source.pastTexts);
        });
    long promotionTime = scheduler.getTimeOfTick(scheduler.scenario.faultTicks() + 20L);
    scheduler.schedule(promotionTime - scheduler.getTime(), this::promoteRemoteSite);
  }

  private void promoteRemoteSite() throws IOException {
    Server server = scheduler.drawElement(servers);
    checks.promotingProcess = server.process();
    server.coordinator().promoteSite(Site.REMOTE);
    server.coordinator().runOnce();
    server.coordinator().runOnce();
    checks.promotingProcess = null;
    checks.mustRemoteStayWritable = true;
    scheduler.count("promotion against the source");
    PrimaryRecord record = readRecord();
    checks.require(
        sites.get(Site.REMOTE).isWritable()
            && record.phase() == PrimaryRecord.Phase.ACTIVE
            && record.getTerm().number() < FALSE_TERM_NUMBER,
        "PromotionIgnoresSource",
        record);
  }
}
