package dev.tallow.server.primary;

import com.google.common.base.Stopwatch;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.RepositorySettings;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.link.SealRequests;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.work.PartitionedJob;
import dev.tallow.common.work.Stall;
import dev.tallow.hbase.standby.HBasePrimarySite;
import dev.tallow.remote.branch.OverflowPromotions;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.catalog.TenantLoops;
import dev.tallow.remote.failover.BranchHandover;
import dev.tallow.remote.primary.DeposedPrimaries;
import dev.tallow.remote.primary.LostRecords;
import dev.tallow.remote.primary.LostTermCheck;
import dev.tallow.remote.primary.PrimaryCoordinator;
import dev.tallow.remote.primary.PrimaryCoordinator.Outcome;
import dev.tallow.remote.primary.PrimarySite;
import dev.tallow.remote.primary.RecordTags;
import dev.tallow.remote.primary.Switchovers;
import dev.tallow.remote.standby.StandbyContext;
import dev.tallow.rpc.api.Route;
import dev.tallow.server.ServerContext;
import dev.tallow.server.recovery.PauseDetector;
import dev.tallow.server.standby.StandbyService;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Runs the switchovers of the tenants that this server owns, and keeps their sites' roles. */
public final class PrimaryService {
  private static final String JOB = "primary";

  /** Either site can stall this job, so its reports do not name the primary. */
  private static final String STALL_NAME = "the assignment of the sites' roles";

  private static final Duration INTERVAL = Duration.ofSeconds(2);

  /** Clients may be waiting. */
  private static final Duration POLL_DELAY = Duration.ofMillis(50);

  private static final Duration FAULT_DELAY = Duration.ofSeconds(1);

  /** How often settled sites are checked for a rollback. */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

  private static final int THREAD_COUNT = 32;

  private final ServerContext context;
  private final Repository repository;
  private final StandbyService standbys;
  private final OverflowPromotions promotions;
  private final Function<Site, SealRequests> seals;

  private final Map<Site, RecordReads> reads;

  private final RecordTags tags = new RecordTags();
  private final SecureRandom random = new SecureRandom();
  private final Cache<TenantId, PrimaryRecord> settledRecords =
      CacheBuilder.newBuilder().expireAfterWrite(CHECK_INTERVAL).build();
  private final CompletableFuture<PartitionedJob<TenantId>> job = new CompletableFuture<>();

  private PrimaryService(
      ServerContext context,
      Repository repository,
      StandbyService standbys,
      OverflowPromotions promotions,
      Function<Site, SealRequests> seals) {
    this.context = context;
    this.repository = repository;
    this.standbys = standbys;
    this.promotions = promotions;
    this.seals = seals;
    this.reads =
        Maps.toMap(
            List.of(Site.values()),
            site -> new RecordReads(context.tasks().newExecutor(site + "-record", THREAD_COUNT)));
  }

  public static PrimaryService start(
      ServerContext context,
      Repository repository,
      StandbyService standbys,
      OverflowPromotions promotions,
      Function<Site, SealRequests> seals) {
    PrimaryService service = new PrimaryService(context, repository, standbys, promotions, seals);
    for (Site site : Site.values()) {
      context
          .tasks()
          .repeat(
              site + "-lost-records", () -> CHECK_INTERVAL, () -> service.detectLostRecords(site));
    }
    // While a site is silent, the checks of all other tenants wait for it.
    PartitionedJob<TenantId> job =
        new PartitionedJob<>(
            context.tasks(),
            JOB,
            "primary-change",
            THREAD_COUNT,
            tenant ->
                promotions
                    .openCatalog(tenant)
                    .getCommittedState()
                    .controls()
                    .findPendingSwitchover()
                    .isPresent(),
            service::advanceTenant);
    service.job.complete(job);
    context.tasks().repeat(JOB, () -> INTERVAL, () -> job.pollKeys(context.listOwnedTenants()));
    context.subscribeToOwnedTenants(job::wake);
    return service;
  }

  public LostTermCheck createLostTermCheck() {
    return new LostTermCheck(repository, this::createCoordinator);
  }

  public List<Route> listRoutes() {
    PauseDetector pauses = PauseDetector.startDetector(context.tasks());
    List<Route> routes =
        new ArrayList<>(
            new SwitchoverRoutes(
                    context, standbys.getClusters(), createLostTermCheck(), promotions, pauses)
                .listRoutes());
    routes.addAll(
        new RejoinRoutes(
                context,
                repository,
                standbys.getClusters(),
                this::createCoordinator,
                new BranchRejoins(
                    context, repository, standbys.getClusters(), seals.apply(Site.SOURCE)),
                promotions,
                pauses)
            .listRoutes());
    return routes;
  }

  private void advanceTenant(TenantId tenant) throws IOException {
    TenantCatalog catalog = promotions.openCatalog(tenant);
    CatalogState state = catalog.getCommittedState();
    PrimaryRecord record = state.controls().primary();
    if (state.dropped() && state.controls().findPendingSwitchover().isEmpty()) {
      context.stalls().clearForId(STALL_NAME, tenant);
      return;
    }
    if (record == null
        || !context.ownership().owns(tenant.name())
        || (record.equals(settledRecords.getIfPresent(tenant))
            && state.controls().findPendingSwitchover().isEmpty())) {
      return;
    }
    state
        .controls()
        .findPendingSwitchover()
        .ifPresent(
            request ->
                Stream.of(Site.values()).forEach(site -> seals.apply(site).add(tenant.name())));
    Stopwatch stopwatch = Stopwatch.createStarted();
    PrimaryCoordinator coordinator = createCoordinator(catalog);
    Outcome outcome =
        new Switchovers(
                coordinator,
                site -> standbys.getClusters().getStandby(site).getRecords().flushTables(tenant))
            .runOnce();
    if (outcome.kind() == Outcome.Kind.PROGRESSED) {
      LoggerFactory.getLogger(PrimaryService.class)
          .info(
              "tenant {} took a step of {} in term {}, phase {}",
              tenant,
              stopwatch,
              record.getTerm().number(),
              record.phase());
    }
    boolean stopsWrites =
        outcome.kind() == Outcome.Kind.WAITING && record.phase() != PrimaryRecord.Phase.ACTIVE;
    if (outcome.isFault() || stopsWrites) {
      reportFault(tenant, outcome);
    } else {
      context.stalls().clearForId(STALL_NAME, tenant);
    }
    switch (outcome.kind()) {
      case SETTLED -> {
        new BranchHandover(repository).endBranches(tenant);
        if (!DeposedPrimaries.awaitsDrain(state.controls())) {
          tags.maybeRenewTag(coordinator, record);
          settledRecords.put(tenant, record);
        }
      }
      case PROGRESSED -> job.join().wake(tenant);
      case WAITING -> job.join().wakeAfter(tenant, POLL_DELAY);
      case UNREACHABLE, NEEDS_OPERATOR -> {
        job.join().wakeAfter(tenant, FAULT_DELAY);
        new BranchHandover(repository).maybeEndBranchesOfSource(tenant);
      }
    }
  }

  private void detectLostRecords(Site site) {
    try {
      HBasePrimarySite records = standbys.getClusters().getStandby(site).getRecords();
      Set<String> namespaces = records.listNamespaces();
      TenantLoops.runEach(
          context.listOwnedTenants(),
          tenant -> {
            if (namespaces.contains(tenant.name())
                && repository.findControls(tenant).primary() == null) {
              LostRecords.maybeCreateRecord(
                  repository.open(tenant), site, records.readState(tenant), readKeys());
            }
          });
    } catch (IOException | ConfigException e) {
      // Servers need no access to the source's HBase before the first switchover.
      LoggerFactory.getLogger(PrimaryService.class)
          .debug("cannot compare the {} site's records: {}", site, e.toString());
    }
  }

  private void reportFault(TenantId tenant, Outcome outcome) {
    if (outcome.kind() == Outcome.Kind.NEEDS_OPERATOR) {
      context
          .stalls()
          .reportForId(
              tenant,
              new Stall(
                  STALL_NAME,
                  tenant.name(),
                  context.clock().millis(),
                  outcome.message(),
                  "promote one of the sites"));
    } else {
      context.stalls().recordFailureForId(STALL_NAME, tenant, new IOException(outcome.message()));
    }
  }

  private MasterKeys readKeys() throws IOException {
    return MasterKeys.read(Path.of(context.settings().get().get(RepositorySettings.KEY_FILE)));
  }

  private PrimaryCoordinator createCoordinator(TenantCatalog catalog) throws IOException {
    StandbyContext standby = standbys.createContext(catalog);
    Map<Site, PrimarySite> sites = new EnumMap<>(Site.class);
    MasterKeys keys = readKeys();
    return new PrimaryCoordinator(
        catalog,
        site ->
            sites.computeIfAbsent(
                site,
                key ->
                    new ServedSite(
                        site,
                        standbys.getClusters(),
                        seals.apply(site),
                        standby,
                        Objects.requireNonNull(reads.get(site)))),
        () -> keys,
        random::nextLong,
        context.clock());
  }
}
