package dev.tallow.tests.full;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.full.ChunkReply;
import dev.tallow.common.full.ChunkRequest;
import dev.tallow.common.full.FullRemote;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.primary.Site;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.CommitQueue;
import dev.tallow.common.store.DocumentFormat;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.RestorePlan;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.full.FullServer;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.image.TenantImages;
import dev.tallow.remote.schedule.ChainScheduler;
import dev.tallow.source.capture.CaptureClock;
import dev.tallow.source.full.FullAgentContext;
import dev.tallow.source.full.RangeSender;
import dev.tallow.source.full.SnapshotCollector;
import dev.tallow.source.full.WorkPoller;
import dev.tallow.source.spool.CappedSpool;
import dev.tallow.source.spool.Spool;
import dev.tallow.tests.harness.FixedOwnership;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * One agent and three servers on real repositories, joined by a link that loses requests and
 * replies and restarts either side. The simulation writes the log itself.
 */
final class FullSimulation implements CaptureClock {
  static final List<String> SERVERS = List.of("server-1", "server-2", "server-3");

  /** The servers that have compared a chunk. */
  final Set<String> comparingServers = new TreeSet<>();

  final Set<String> uncapturedTenants = new TreeSet<>();

  /** The tenants whose chunks are lost, after the worker has spent a time slice on each. */
  final Set<String> blockedTenants = new TreeSet<>();

  final SimulatedSource source = new SimulatedSource();
  final Storage repositoryStorage;
  final Repository repository;
  final Spool spool;
  final Random random;
  Runnable beforeResolvedTime = () -> {};
  BiConsumer<ChunkRequest, ChunkReply> afterChunk = (request, reply) -> {};
  RangeSender.Lane lane = RangeSender.Lane.PRIORITY;
  Executor tableExecutor = Runnable::run;
  double faultProbability;
  Predicate<String> isUnreadable = name -> false;

  int chunkBudget = Integer.MAX_VALUE;

  /** Uploads that are acknowledged, and that the repository then lacks. */
  int lostUploadCount;

  /** How long the log takes to reach the repository. */
  long logLagMillis;

  long now = 1_700_000_000_000L;

  final Settings settings;
  private final InstantSource clock = () -> Instant.ofEpochMilli(now);
  private final Ownership ownership = FixedOwnership.ofSingleMember("node");
  private final Map<String, FullServer> servers = new TreeMap<>();
  private WorkPoller poller;
  private SnapshotCollector collector;
  private RangeSender sender;

  FullSimulation(Path directory, long seed, Map<String, String> overrides) throws IOException {
    Map<String, String> values =
        new HashMap<>(
            Map.of("log.cap", "1GB", "full.snapshot-pause", "1s", "link.bandwidth", "800Mbps"));
    values.putAll(overrides);
    settings = new Settings(values);
    random = new Random(seed);
    repositoryStorage =
        Storages.open(
            LostBlocks.wrapStore(
                new FileObjectStore(directory.resolve("repository")),
                name -> isUnreadable.test(name)));
    repository = new Repository(repositoryStorage, clock);
    Storage spoolStorage = Storages.open(new FileObjectStore(directory.resolve("spool")));
    spool = new CappedSpool(spoolStorage, () -> settings, clock);
    SERVERS.forEach(this::restartServer);
    restartAgent();
  }

  TenantCatalog addTenant(String name) throws IOException {
    TenantCatalog catalog = repository.open(spool.open(name).register().tenant());
    catalog.appendSegments(List.of(Segment.ofIdle(0, ++now)), 0);
    return catalog;
  }

  /** Ends the log with a gap that lasts until {@code to}. */
  void appendGap(TenantCatalog catalog, long to) throws IOException {
    now = to;
    Gap gap = new Gap(Gap.Cause.CAP_BREACH, "simulated");
    catalog.appendSegments(List.of(Segment.ofGap(catalog.getState().logEnd(), to, gap)), 0);
  }

  void appendOperation(TenantCatalog catalog, Operation operation) {
    try {
      List<TimedOperation> operations = List.of(new TimedOperation(++now, operation));
      catalog.appendSegments(
          List.of(new Segment(catalog.getState().logEnd(), now, List.of(), operations, null)), 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Appends a segment with {@code cells}, which are ordered. */
  void appendCells(TenantCatalog catalog, String table, List<Cell> cells) throws IOException {
    now++;
    RunFormat.Writer writer =
        repositoryStorage.getRunFormat(catalog.getTenant()).newWriter(RunFormat.Effort.LINK);
    cells.forEach(cell -> writer.append(table, cell.withPosition(now, cell.sequenceId())));
    RunFormat.Encoded run = writer.finish();
    List<ObjectRef> parts = List.of(catalog.storePart(run.object(), run.content()));
    catalog.appendSegments(
        List.of(new Segment(catalog.getState().logEnd(), now, parts, List.of(), null)), 0);
  }

  Backup runFull(TenantCatalog catalog) throws IOException, InterruptedException {
    return runToEnd(catalog, catalog.startFull(Backup.Reason.OPERATOR, false));
  }

  /** Runs the full that the scheduler starts. */
  Backup runDueFull(TenantCatalog catalog) throws IOException, InterruptedException {
    new ChainScheduler(repository, () -> settings).runOnce(catalog.getTenant());
    return runToEnd(catalog, catalog.refresh().findRunningFull().orElseThrow());
  }

  /** Runs until the full has ended. */
  Backup runToEnd(TenantCatalog catalog, Backup full) throws IOException, InterruptedException {
    for (int i = 0; i < 2000; i++) {
      step();
      Backup backup = catalog.refresh().findBackup(full.id()).orElseThrow();
      if (backup.state() != Backup.State.RUNNING) {
        return backup;
      }
    }
    throw new AssertionError("full " + full.id() + " did not end");
  }

  /** Checks the pinned cap, and returns the pinned bytes that the agent then reports. */
  long enforcePinnedCap() throws IOException {
    collector.enforcePinnedCap();
    return collector.getPinnedBytes();
  }

  boolean needsEarlySeal(TenantCatalog catalog) throws IOException {
    return servers.get(SERVERS.get(0)).needsEarlySeal(catalog.getTenant());
  }

  /** Runs every task once. */
  void step() throws IOException, InterruptedException {
    now += 2000;
    for (TenantId tenant : repository.listTenants()) {
      TenantCatalog catalog = repository.open(tenant);
      long logEnd = catalog.getState().logEnd();
      if (logLagMillis == 0 || logEnd < now - logLagMillis) {
        catalog.appendSegments(List.of(Segment.ofIdle(logEnd, now - logLagMillis)), 0);
      }
      for (FullServer server : servers.values()) {
        server.runOnce(tenant);
      }
    }
    try {
      poller.runOnce();
      for (FullRemote.FullId full : poller.listUnmeasuredFulls()) {
        collector.getTaker().reportSize(full);
      }
      for (FullRemote.SnapshotRequest request : poller.listSnapshotRequests()) {
        collector.getTaker().runOnce(request);
      }
      collector.enforcePinnedCap();
      collector.deleteUnneededSnapshots();
      sender.runOnce(lane);
    } catch (InjectedFailure e) {
      if (faultProbability > 0 && random.nextInt(3) == 0) {
        restartAgent();
      }
    }
  }

  List<Cell> restoreTable(TenantCatalog catalog, Backup backup, String table) throws IOException {
    return restoreTable(repositoryStorage, catalog, backup, table);
  }

  static List<Cell> restoreTable(
      Storage storage, TenantCatalog catalog, Backup backup, String table) throws IOException {
    RestorePlan plan = Chains.planBackup(catalog.getTenant(), catalog.refresh(), backup.id());
    List<Cell> cells = new ArrayList<>();
    try (TenantImage image = TenantImages.open(storage, catalog, plan);
        CellCursor cursor = image.findTable(table).orElseThrow().read(KeyRange.ALL, plan.cut())) {
      for (Cell cell = cursor.next(); cell != null; cell = cursor.next()) {
        cells.add(cell);
      }
    }
    return cells;
  }

  @Override
  public OptionalLong getResolvedTime(String tenant) {
    beforeResolvedTime.run();
    return uncapturedTenants.contains(tenant) ? OptionalLong.empty() : OptionalLong.of(now);
  }

  @Override
  public Barrier startBarrier(String tenant) {
    long time = now + 1;
    return () -> now > time ? OptionalLong.of(time) : OptionalLong.empty();
  }

  private void restartServer(String name) {
    servers.put(
        name,
        new FullServer(
            Site.SOURCE,
            repositoryStorage,
            repository,
            new ServerOwnership(name),
            () -> settings,
            clock,
            Runnable::run,
            new CommitQueue(repositoryStorage.notifications(), name, Duration.ZERO)));
  }

  private void restartAgent() {
    FullRemote link =
        Reflection.newProxy(
            FullRemote.class,
            // A default method sends no request.
            (proxy, method, arguments) ->
                method.isDefault()
                    ? InvocationHandler.invokeDefault(proxy, method, arguments)
                    : call(method, arguments));
    FullAgentContext context =
        new FullAgentContext(
            () -> settings,
            clock,
            ownership,
            repositoryStorage.runFormats(),
            spool,
            this,
            source,
            link);
    collector = new SnapshotCollector(context, task -> tableExecutor.execute(task));
    poller = new WorkPoller(context, collector.getTaker());
    sender = new RangeSender(context, poller, rawBytes -> {}, Runnable::run);
  }

  private Object call(Method method, Object[] arguments) throws Throwable {
    if (arguments[0] instanceof ChunkRequest request
        && blockedTenants.contains(request.range().full().tenant().name())) {
      now += 10_000;
      throw new InjectedFailure();
    }
    if (drawFault()
        || arguments[0] instanceof ChunkRequest request
            && request.step() != ChunkRequest.Step.COMMIT
            && chunkBudget-- <= 0) {
      throw new InjectedFailure();
    }
    if (drawFault()) {
      restartServer(SERVERS.get(random.nextInt(SERVERS.size())));
    }
    if (arguments[0] instanceof ChunkRequest request
        && request.step() == ChunkRequest.Step.UPLOAD
        && lostUploadCount > 0) {
      lostUploadCount--;
      return new ChunkReply(ChunkReply.Outcome.STORED, 0, List.of(), Cell.EMPTY);
    }
    arguments[0] = copyOverLink(arguments[0]);
    if (arguments[0] instanceof FullRemote.Poll poll) {
      return servers.values().stream().flatMap(server -> server.poll(poll).stream()).toList();
    }
    FullServer server = servers.get(routeRequest(arguments[0]));
    try {
      if (drawFault()) {
        method.invoke(server, arguments);
      }
      Object reply = method.invoke(server, arguments);
      if (arguments[0] instanceof ChunkRequest request) {
        afterChunk.accept(request, (ChunkReply) reply);
      }
      if (drawFault()) {
        throw new InjectedFailure();
      }
      return reply;
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private String routeRequest(Object request) {
    if (request instanceof ChunkRequest chunk) {
      String server =
          Ownership.selectOwner(
              SERVERS,
              Objects.requireNonNullElse(chunk.routingKey(), chunk.range().full().tenant().name()));
      if (chunk.step() == ChunkRequest.Step.COMPARE || chunk.step() == ChunkRequest.Step.CONFIRM) {
        comparingServers.add(server);
      }
      return server;
    }
    return SERVERS.get(0);
  }

  private Object copyOverLink(Object request) throws IOException {
    DocumentFormat format = repositoryStorage.documents();
    return request instanceof Record
        ? format.decode("request", format.encode(request), request.getClass())
        : request;
  }

  private boolean drawFault() {
    return random.nextDouble() < faultProbability;
  }

  static final class InjectedFailure extends IOException {
    private static final long serialVersionUID = 1L;
  }

  /** The first server owns every tenant, so all fulls are in one queue. */
  private record ServerOwnership(String name) implements Ownership {
    @Override
    public String getSelf() {
      return name;
    }

    @Override
    public List<String> getMembers() {
      return SERVERS;
    }

    @Override
    public boolean owns(String key) {
      return name.equals(SERVERS.get(0));
    }
  }
}
