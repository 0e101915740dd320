package dev.tallow.tests.simulation;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.BackupPage;
import dev.tallow.remote.catalog.CatalogChange;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.CatalogUpdate;
import dev.tallow.remote.catalog.Pages;
import dev.tallow.remote.catalog.Repository;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Both sites on one thread, with faults drawn from a seed and the promises checked throughout. */
final class Simulation {
  static final int PROCESS_COUNT = 2;

  /** The longest injected fault, the shipper's longest backoff, and a new baseline. */
  private static final int RECOVERY_TICKS = 50;

  final Scheduler scheduler;
  Settings settings;
  final SimulatedCluster cluster;
  final SimulatedPeers peers;
  final Map<String, SimulatedStandby.Copy> standbyCopies = new HashMap<>();

  /** Namespaces that a script excluded at some time. They may have gaps and fall behind. */
  final Set<String> onceExcluded = new HashSet<>();

  private final Set<String> excluded = new HashSet<>();

  /** For each namespace whose exclusion has ended, the time by which it must be current again. */
  private final Map<String, Long> recoveryDeadlines = new HashMap<>();

  final MemoryObjectStore spoolDisk = new MemoryObjectStore();
  final MemoryObjectStore repositoryDisk = new MemoryObjectStore();

  /** The invariants' access to the repository, free of faults. */
  final Storage repositoryStorage = Storages.open(repositoryDisk);

  Repository repository;
  final StoreSwap spoolSwap;
  final StoreSwap repositorySwap;
  final ExactRestoreJobs restoreJobs;
  ShipmentHandler shipmentHandler = ShipmentHandler.DIRECT;

  private final Scenario scenario;
  private final List<SimulatedProcess> agentProcesses = new ArrayList<>();
  private final List<SimulatedProcess> serverProcesses = new ArrayList<>();
  private final List<SimulatedServer> servers = new ArrayList<>();
  private final List<Invariant> invariants;
  private int processCount;
  private long agentsDownUntil;
  private long linkDownUntil;
  private boolean sourceLost;

  private Simulation(Scenario scenario) {
    this.scenario = scenario;
    this.scheduler = new Scheduler(scenario);
    this.settings = new Settings(scenario.settings());
    this.cluster = new SimulatedCluster(scheduler);
    this.peers = new SimulatedPeers(scheduler);
    this.repository = openRepository(repositoryStorage);
    this.spoolSwap = new StoreSwap(scheduler, "spool", spoolDisk);
    this.repositorySwap = new StoreSwap(scheduler, "repository", repositoryDisk);
    this.restoreJobs = new ExactRestoreJobs(this);
    spoolDisk.setClock(scheduler::getTime);
    repositoryDisk.setClock(scheduler::getTime);
    this.invariants =
        List.of(
            new ExactRestore(this),
            new IntactChains(this),
            new BoundedRetention(this),
            new OrderedSync(this),
            new ExactStandby(this),
            new FreshRecoveryPoint(this),
            new ExactPromotion(this),
            new TruthfulStatus(this),
            restoreJobs);
  }

  /** Returns what the run exercised, or throws an {@link AssertionError} that names the seed. */
  static Map<String, Long> run(Scenario scenario) {
    return run(scenario, simulation -> {});
  }

  /** As {@link #run(Scenario)}; {@code script} schedules further faults and checks. */
  static Map<String, Long> run(Scenario scenario, Consumer<Simulation> script) {
    Simulation simulation = new Simulation(scenario);
    script.accept(simulation);
    Scheduler scheduler = simulation.scheduler;
    simulation.startProcesses();
    scheduler.repeat(2, () -> true, simulation::startProcesses);
    scheduler.repeat(
        scenario.scaleFaultInterval(5), scheduler::injectsFaults, simulation::injectFault);
    if (scenario.hasFeature(Scenario.Feature.SLOW_AGENTS)) {
      scheduler.repeat(
          8, scheduler::injectsFaults, () -> simulation.slowDown(simulation.agentProcesses));
    }
    if (scenario.hasFeature(Scenario.Feature.SLOW_SERVERS)) {
      scheduler.repeat(
          8, scheduler::injectsFaults, () -> simulation.slowDown(simulation.serverProcesses));
    }
    scheduler.repeat(simulation.getMaintenanceTicks(), () -> true, simulation::checkInvariants);
    new SimulatedOperator(simulation).scheduleCommands();
    if (scenario.faultTicks() > 0) {
      simulation.scheduleSwaps();
      scheduler.schedule(scenario.faultTicks() * scenario.tickMillis(), simulation::raiseLimits);
    }
    long end = scheduler.getTimeOfTick(scenario.totalTicks());
    scheduler.schedule(end - scheduler.getTime(), simulation::checkInvariants);
    scheduler.runUntil(end);
    scheduler.throwFailure();
    return scheduler.getCounts();
  }

  private Repository openRepository(Storage storage) {
    return new Repository(storage, () -> Instant.ofEpochMilli(scheduler.getTime()));
  }

  private void inspectReplacedRepository() {
    Repository replaced = openRepository(Storages.open(repositorySwap.getReplacedStore()));
    try {
      for (TenantId tenant : replaced.listTenants()) {
        CatalogState state = replaced.open(tenant).refresh();
        invariants.forEach(invariant -> invariant.inspectReplacedCatalog(tenant, state));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void scheduleSwaps() {
    if (scenario.hasFeature(Scenario.Feature.SPOOL_SWAP)) {
      spoolSwap.scheduleSwap(agentProcesses, cluster::restoreServerRecords);
    }
    if (scenario.hasFeature(Scenario.Feature.REPOSITORY_SWAP)) {
      repositorySwap.scheduleSwap(serverProcesses, this::reopenRepository);
    }
  }

  void reopenRepository(long copyTime) {
    inspectReplacedRepository();
    repository = openRepository(repositoryStorage);
    invariants.forEach(Invariant::forgetRepository);
  }

  /** Whether faults and outages have been over for the recovery time. */
  boolean hasRecovered() {
    long now = scheduler.getTime();
    int outageEnd = scenario.outageStartTick() + scenario.outageTicks();
    return !sourceLost
        && now >= scheduler.getTimeOfTick(scenario.faultTicks() + RECOVERY_TICKS)
        && (now < scheduler.getTimeOfTick(scenario.outageStartTick())
            || now >= scheduler.getTimeOfTick(outageEnd + RECOVERY_TICKS));
  }

  /** Stops the agents for the rest of the run. */
  void loseSource() {
    sourceLost = true;
    stopAgents(scenario.totalTicks() * scenario.tickMillis());
  }

  double getMaintenanceTicks() {
    return Math.max(5, scenario.totalTicks() / 40.0);
  }

  boolean isLinkUp() {
    long now = scheduler.getTime();
    if (now < linkDownUntil) {
      return false;
    }
    return now < scheduler.getTimeOfTick(scenario.outageStartTick())
        || now >= scheduler.getTimeOfTick(scenario.outageStartTick() + scenario.outageTicks());
  }

  List<SimulatedServer> listServers() {
    servers.removeIf(server -> !server.process.isAlive());
    return List.copyOf(servers);
  }

  Optional<SimulatedServer> drawServer() {
    return listServers().isEmpty() ? Optional.empty() : Optional.of(scheduler.drawElement(servers));
  }

  /**
   * Returns the catalog with the entries of its pages inlined, so that the invariants check those
   * too.
   */
  CatalogState peekCatalog(TenantId tenant) throws IOException {
    CatalogUpdate view = new CatalogUpdate(tenant, repository.open(tenant).refresh(), null, 0);
    CatalogState stored = view.getState();
    for (Segment entry : stored.log()) {
      if (entry.isPage()) {
        view.add(
            new CatalogChange.ReplaceLog(
                entry.from(), entry.to(), stored.listSegments(entry.from(), entry.to())));
        scheduler.count("page of segments");
      }
    }
    for (BackupPage page : stored.backupPages()) {
      Pages.inlineBackups(view, page);
      scheduler.count("page of incrementals");
    }
    return view.getState();
  }

  /** Returns nothing while a commit from before a swap makes the catalog unreadable. */
  Optional<CatalogState> findCatalog(TenantId tenant) throws IOException {
    try {
      return Optional.of(peekCatalog(tenant));
    } catch (CorruptObjectException e) {
      if (repositorySwap.isDone() && !hasRecovered()) {
        return Optional.empty();
      }
      throw e;
    }
  }

  void stopAgents(long millis) {
    List.copyOf(agentProcesses).forEach(SimulatedProcess::crash);
    agentsDownUntil = Math.max(agentsDownUntil, scheduler.getTime() + millis);
  }

  void stopLink(long millis) {
    linkDownUntil = scheduler.getTime() + millis;
  }

  boolean mayFallBehind(String namespace) {
    return onceExcluded.contains(namespace)
        && scheduler.getTime() < recoveryDeadlines.getOrDefault(namespace, Long.MAX_VALUE);
  }

  void setExcluded(String... namespaces) {
    long recoveryMillis = RECOVERY_TICKS * scenario.tickMillis();
    excluded.forEach(name -> recoveryDeadlines.put(name, scheduler.getTime() + recoveryMillis));
    excluded.clear();
    excluded.addAll(List.of(namespaces));
    recoveryDeadlines.keySet().removeAll(excluded);
    onceExcluded.addAll(excluded);
    // An exclusion can end after raiseLimits, which it must not undo.
    Map<String, String> values = new HashMap<>(settings.getTexts());
    values.put("namespaces.exclude", String.join(",", namespaces));
    settings = new Settings(values);
  }

  private void startProcesses() {
    int agentCount = PROCESS_COUNT + (scenario.hasFeature(Scenario.Feature.SEAL_JOBS) ? 1 : 0);
    while (agentProcesses.size() < agentCount && scheduler.getTime() >= agentsDownUntil) {
      SimulatedAgent.start(
          this, new SimulatedProcess(scheduler, "agent" + processCount++, agentProcesses));
    }
    while (serverProcesses.size() < PROCESS_COUNT) {
      servers.add(
          new SimulatedServer(
              this, new SimulatedProcess(scheduler, "server" + processCount++, serverProcesses)));
    }
  }

  List<SimulatedProcess> listAgents() {
    return List.copyOf(agentProcesses);
  }

  private void slowDown(List<SimulatedProcess> processes) {
    if (!processes.isEmpty() && scheduler.injectsFaults()) {
      scheduler
          .drawElement(processes)
          .heartbeats
          .slowDown(
              scheduler.drawFaultMillis(20),
              scheduler.random.nextDouble(0.05, 0.6),
              scheduler.drawMillis(0.5));
    }
  }

  private void injectFault() {
    List<SimulatedProcess> processes =
        scheduler.drawBoolean(0.6) ? agentProcesses : serverProcesses;
    int kind = scheduler.random.nextInt(6);
    if (kind == 0) {
      if (processes == agentProcesses) {
        stopAgents(scheduler.drawMillis(8));
        spoolDisk.losePower();
      } else {
        List.copyOf(processes).forEach(SimulatedProcess::crash);
        repositoryDisk.losePower();
      }
      scheduler.count("power loss");
    } else if (kind == 1 && !processes.isEmpty()) {
      SimulatedProcess process = scheduler.drawElement(processes);
      if (scenario.hasFeature(Scenario.Feature.SILENT_HOST_LOSS)) {
        process.crashSilently(scheduler.drawFaultMillis(20));
      } else {
        process.crash();
      }
    } else if (kind < 4 && !processes.isEmpty()) {
      scheduler.drawElement(processes).partition(scheduler.drawMillis(8));
    } else if (kind >= 4 && scenario.hasFeature(Scenario.Feature.LINK_OUTAGES)) {
      stopLink(scheduler.drawFaultMillis(20));
      scheduler.count("link outage");
    }
  }

  void maybeLowerTenantCap() {
    if (scenario.hasFeature(Scenario.Feature.BACKFILL_BREACH) && scheduler.injectsFaults()) {
      Map<String, String> values = new HashMap<>(scenario.settings());
      values.put("policy.log-cap", "8KB");
      settings = new Settings(values);
    }
  }

  /** The recovery-point target needs more than a tight cap or a slow link. */
  private void raiseLimits() {
    Map<String, String> values = new HashMap<>(scenario.settings());
    values.put("log.cap", "10GB");
    values.remove("policy.log-cap");
    values.put("link.bandwidth", "1Mbps");
    settings = new Settings(values);
  }

  private void checkInvariants() throws IOException, InterruptedException {
    for (TenantId tenant : repository.listTenants()) {
      Optional<CatalogState> state = findCatalog(tenant);
      for (Invariant invariant : invariants) {
        if (state.isPresent()) {
          invariant.check(tenant, state.get());
        }
      }
    }
    for (Invariant invariant : invariants) {
      invariant.checkSite();
    }
  }
}
