package dev.tallow.tests.simulation;

import static dev.tallow.tests.simulation.PrimarySimulation.TENANT;

import com.google.common.collect.Range;
import com.google.common.reflect.Reflection;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.RestorePlan;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.catalog.Window;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.image.TenantImages;
import dev.tallow.remote.standby.Predecessors;
import dev.tallow.remote.standby.StandbyStatus;
import dev.tallow.rpc.api.TimelineView;
import dev.tallow.server.api.PromotionRoute;
import dev.tallow.tests.commands.CommandFault;
import dev.tallow.tests.commands.CommandOutput;
import dev.tallow.tests.commands.CommandSequence;
import dev.tallow.tests.commands.CommandTarget;
import dev.tallow.tests.commands.OperatorCommand;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/** A {@link CommandSequence} on one simulated server and models of both sites, from one seed. */
final class CommandSimulation implements CommandTarget {
  private static final int ROUND_COUNT = 5;
  private static final int COMMANDS_PER_ROUND = 4;

  final Scheduler scheduler;
  final InstantSource clock;
  final MasterKeys keys = MasterKeys.generate();
  boolean isPaused;
  int startCount;

  private final HBaseSite remoteHBase;
  private final Map<Site, CommandSiteModel> sites = new EnumMap<>(Site.class);
  private final MemoryObjectStore disk = new MemoryObjectStore();
  private final MemoryObjectStore overflow = new MemoryObjectStore();
  private final List<MemoryObjectStore> snapshots = new ArrayList<>();
  private final List<Write> writes = new ArrayList<>();
  private final List<String> transcript = new ArrayList<>();
  private CommandServerModel server;
  private CommandFault fault = CommandFault.NONE;
  private long lastFaultTime;

  /** {@code remoteHBase} only has to list no suspended attributes. */
  CommandSimulation(long seed, HBaseSite remoteHBase) {
    this.scheduler = new Scheduler(Scenario.createShort(seed, PlantedBug.NONE));
    this.clock = () -> Instant.ofEpochMilli(scheduler.getTime());
    this.remoteHBase = remoteHBase;
    disk.setClock(scheduler::getTime);
    overflow.setClock(scheduler::getTime);
    for (Site site : Site.values()) {
      sites.put(site, new CommandSiteModel(scheduler, site));
    }
  }

  /** Returns what the run exercised, or throws an {@link AssertionError} that names the seed. */
  Map<String, Long> runToEnd() {
    long seed = scheduler.scenario.seed();
    startServer();
    scheduler.repeat(0.1, () -> true, this::runServerJob);
    sites.values().forEach(model -> scheduler.repeat(1, () -> true, () -> putRow(model)));
    CommandSequence sequence = new CommandSequence(this, seed, this::recordLine);
    try {
      sleep(Duration.ofSeconds(30));
      if (seed % 3 != 1) {
        sequence.switchOver(seed % 3 == 2);
      }
      for (int round = 0; round < ROUND_COUNT; round++) {
        runRound(sequence);
      }
    } catch (AssertionError | IOException | InterruptedException | RuntimeException e) {
      if (Seeds.SELECTED_SEED != null) {
        transcript.forEach(System.out::println);
        System.out.println(server.describeCatalog());
      }
      throw new AssertionError("seed %d: %s; jobs: %s".formatted(seed, e, server.failures), e);
    }
    return scheduler.getCounts();
  }

  private void runRound(CommandSequence sequence) throws IOException, InterruptedException {
    MemoryObjectStore snapshot = new MemoryObjectStore();
    snapshot.copyFrom(disk);
    snapshots.add(snapshot);
    CommandFault next = CommandFault.draw(scheduler.random);
    AtomicBoolean hasEnded = new AtomicBoolean();
    scheduler.schedule(
        scheduler.drawMillis(20),
        () -> {
          if (!hasEnded.get()) {
            startFault(next);
          }
        });
    sequence.runCommands(COMMANDS_PER_ROUND);
    hasEnded.set(true);
    endFault();
    sequence.checkRecovery(next);
  }

  private void recordLine(String line) {
    transcript.add(getTime() - Scheduler.START_TIME + " " + line);
  }

  private void startFault(CommandFault next) throws IOException {
    fault = next;
    recordLine("fault " + fault);
    scheduler.count(fault + " in " + requireCatalog().controls().getPrimary().phase());
    getSite(Site.SOURCE).isCutOff = fault == CommandFault.LINK_DOWN;
    getSite(Site.SOURCE).isDown =
        fault == CommandFault.SOURCE_DOWN || fault == CommandFault.REPOSITORY_OLDER_SOURCE_DOWN;
    getSite(Site.REMOTE).isDown =
        fault == CommandFault.REMOTE_HBASE_DOWN || fault == CommandFault.REMOTE_DOWN;
    if (fault.replacesRepository()) {
      disk.copyFrom(scheduler.drawElement(snapshots));
      startServer();
    }
  }

  private void endFault() {
    recordLine("the fault has ended");
    if (fault == CommandFault.REMOTE_DOWN) {
      startServer();
    }
    lastFaultTime = fault == CommandFault.NONE ? lastFaultTime : getTime();
    fault = CommandFault.NONE;
    getSite(Site.SOURCE).isCutOff = false;
    sites.values().stream().filter(model -> model.isDown).forEach(CommandSiteModel::restartMaster);
  }

  private void startServer() {
    ObjectStore limited =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (fault == CommandFault.REPOSITORY_FULL && method.getName().startsWith("create")) {
                throw new IOException("No space left on device");
              }
              try {
                return method.invoke(disk, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
    startCount++;
    server = new CommandServerModel(this, limited, overflow);
  }

  private void runServerJob() throws InterruptedException {
    if (fault != CommandFault.REMOTE_DOWN) {
      server.runJob();
    }
  }

  CommandServerModel requireServer() throws IOException {
    if (fault == CommandFault.REMOTE_DOWN) {
      throw new IOException("no server answers");
    }
    return server;
  }

  PromotionRoute openPromotionRoute() {
    return new PromotionRoute(
        server.repository,
        clock,
        remoteHBase,
        server.promotions,
        server.createLostTermCheck(),
        new Predecessors(server.repository, server.storage));
  }

  CommandSiteModel getSite(Site site) {
    return sites.get(site);
  }

  private CatalogState requireCatalog() throws IOException {
    return server.repository.open(server.findTenant()).refresh();
  }

  private void putRow(CommandSiteModel model) {
    Outcome outcome = model.isWritable() ? Outcome.ACKNOWLEDGED : Outcome.REFUSED;
    if (model.isDown) {
      outcome = Outcome.UNKNOWN;
    } else if (model.isWritable()) {
      model.putRow(writes.size());
    }
    writes.add(new Write(writes.size(), model.site, getTime(), getTime(), outcome));
  }

  @Override
  public long getTime() {
    return scheduler.getTime();
  }

  @Override
  public void sleep(Duration duration) {
    scheduler.runUntil(getTime() + duration.toMillis());
    scheduler.throwFailure();
  }

  @Override
  public boolean hasFaultSince(long time) {
    return fault != CommandFault.NONE || lastFaultTime >= time;
  }

  @Override
  public CommandOutput runCommand(OperatorCommand command) throws IOException {
    Controls controls = requireCatalog().controls();
    String state =
        controls.primary() != null
            ? controls.getPrimary().phase().toString()
            : controls.isActiveBranch() ? "branch" : "no record";
    CommandOutput output = new CommandRoutesModel(this).runCommand(command);
    if (!command.isDryRun()) {
      scheduler.count(command.kind() + " in " + state);
      scheduler.count(command.kind() + " " + output.status() + " under " + fault);
    }
    // A write has the time of the command's end only before that end.
    sleep(Duration.ofMillis(1));
    return output;
  }

  @Override
  public List<Write> listWrites() {
    return writes;
  }

  @Override
  public Set<Integer> scanRows(Site site) throws IOException {
    if (getSite(site).isDown) {
      throw new IOException("the " + site + " site is down");
    }
    return listIds(getSite(site).rows);
  }

  private static Set<Integer> listIds(BitSet rows) {
    return rows.stream().boxed().collect(Collectors.toSet());
  }

  @Override
  public long readSyncPoint() throws IOException {
    return StandbyStatus.compute(requireCatalog()).syncPoint();
  }

  @Override
  public CommandOutput waitForRecoveryPoint(Duration timeout) throws IOException {
    long time = getTime();
    while (Chains.findNewestWindow(requireCatalog()).map(Window::to).orElse(0L) < time) {
      if (getTime() > time + timeout.toMillis()) {
        return CommandOutput.of(CommandOutput.Status.PENDING, requireCatalog().controls() + "");
      }
      sleep(Duration.ofSeconds(1));
    }
    return CommandOutput.of(CommandOutput.Status.SUCCEEDED, "");
  }

  @Override
  public List<Range<Long>> listRestorableTimes() throws IOException {
    CatalogState state = requireCatalog();
    TimelineView timeline = TimelineView.of(server.findTenant(), state, 0);
    Failover failover = state.controls().failover();
    if (failover != null && failover.syncPoint() > 0) {
      timeline =
          timeline.prependOrigin(server.repository.open(TENANT).refresh(), failover.syncPoint());
    }
    return timeline.restorable().stream()
        .map(span -> Range.closed(span.from().toEpochMilli(), span.to().toEpochMilli()))
        .toList();
  }

  @Override
  public Set<Integer> restoreRows(long time) throws IOException {
    Failover failover = requireCatalog().controls().failover();
    TenantId tenant =
        failover != null && time > failover.syncPoint() ? server.findTenant() : TENANT;
    TenantCatalog catalog = server.repository.open(tenant);
    CatalogState state = catalog.refresh();
    if (tenant.equals(TENANT)) {
      Branches.requireUndivergedCut(tenant, state, null, time);
    }
    RestorePlan plan = Chains.planRestore(tenant, state, time, table -> true);
    try (TenantImage image = TenantImages.open(server.storage, catalog, plan)) {
      return listIds(CommandSiteModel.parseRows(image.getSettings()));
    }
  }
}
