package dev.tallow.operations.status;

import com.google.common.collect.Iterables;
import dev.tallow.common.config.PolicySettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.link.LinkPresence;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.store.CachedValue;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.Stall;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Disproof;
import dev.tallow.remote.catalog.NetSegments;
import dev.tallow.remote.catalog.PendingBackfill;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.Suspects;
import dev.tallow.remote.catalog.Window;
import dev.tallow.remote.full.FullProgress;
import dev.tallow.remote.full.FullProgressReader;
import dev.tallow.remote.standby.StandbyStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reports on the repository. */
public final class RemoteReporter implements SiteReader<RemoteReport> {
  private static final long USAGE_SPAN_MILLIS = 3_600_000;

  /** Each reading of the progress costs a storage call for every running full. */
  private static final Duration FULL_PROGRESS_INTERVAL = Duration.ofSeconds(5);

  /** The progress only serves forecasts, so a slow reading must not delay the reports. */
  private static final Duration FULL_PROGRESS_TIMEOUT = Duration.ofMillis(500);

  private final Storage storage;
  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final TenantReports<RemoteTenant> reports;

  public RemoteReporter(
      Storage storage,
      Repository catalog,
      Supplier<Settings> settings,
      InstantSource clock,
      Executor executor) {
    this.storage = storage;
    this.settings = settings;
    this.clock = clock;
    FullProgressReader fulls = new FullProgressReader(storage, catalog, settings, clock);
    CachedValue<Map<String, FullProgress>> fullProgress =
        new CachedValue<>(clock, FULL_PROGRESS_INTERVAL, fulls::getProgress);
    this.reports =
        new TenantReports<>(
            storage,
            clock,
            executor,
            new CatalogReporter(
                catalog,
                settings,
                clock,
                () -> fullProgress.getOrPrevious(executor, FULL_PROGRESS_TIMEOUT),
                new StoredBytesMeter(storage.objects(), executor)));
  }

  public void publish(Ownership ownership) throws IOException {
    reports.publish(ownership);
  }

  /** Reports on each id of {@code tenant}, or on all tenants if it is null, ordered by id. */
  @Override
  public RemoteReport readReport(@Nullable String tenant) throws IOException, InterruptedException {
    TenantReports.Result<RemoteTenant> all = reports.collect(tenant);
    List<Stall> stalls = new ArrayList<>(all.stalls());
    stalls.addAll(new StallReports(storage, clock).readStalls());
    long maxLagMillis = StatusMerger.getMaxLagMillis(settings.get());
    all.reports().stream()
        .flatMap(report -> StandbyView.findStall(report, clock.millis(), maxLagMillis).stream())
        .sorted(Comparator.comparingLong(Stall::since))
        .forEach(stalls::add);
    return new RemoteReport(
        LinkPresence.readStatus(storage, clock.millis()),
        all.reports().stream().mapToLong(report -> report.logEnd().advancedAt()).max().orElse(0),
        all.listProblems(),
        stalls,
        all.reports().stream()
            .filter(report -> reports.matches(report.key(), tenant))
            .map(report -> Map.entry(report.getId(), report))
            .sorted(Map.Entry.comparingByKey())
            .map(Map.Entry::getValue)
            .toList());
  }

  /** Lists the newest {@code limit} events, oldest first. */
  @Override
  public List<Event> readEvents(@Nullable String tenant, int limit)
      throws IOException, InterruptedException {
    return EventMerger.mergeEvents(reports.listEvents(tenant, limit), List.of(), limit);
  }

  private record CatalogReporter(
      Repository catalog,
      Supplier<Settings> settings,
      InstantSource clock,
      CachedValue.Loader<Map<String, FullProgress>> fullProgress,
      StoredBytesMeter meter)
      implements TenantReports.Reporter<RemoteTenant> {
    @Override
    public Class<RemoteTenant[]> getArrayType() {
      return RemoteTenant[].class;
    }

    @Override
    public List<String> listKeys() throws IOException {
      return catalog.listTenants().stream().map(TenantId::toString).toList();
    }

    @Override
    public List<String> refreshKeys() throws IOException {
      return catalog.refreshTenants().stream().map(TenantId::toString).toList();
    }

    @Override
    public String getNamespace(String key) {
      return key.substring(0, key.lastIndexOf('@'));
    }

    @Override
    public List<Event> readEvents(String key) throws IOException {
      return catalog.open(TenantId.parse(key)).refresh().events();
    }

    @Override
    public RemoteTenant buildReport(String key, @Nullable RemoteTenant previous, boolean refresh)
        throws IOException {
      TenantId id = TenantId.parse(key);
      CatalogState state = refresh ? catalog.open(id).refresh() : catalog.open(id).getRecent();
      try {
        return describeTenant(id, state, previous, refresh);
      } catch (UncheckedIOException e) {
        // A report pins nothing, so a page of its state may be gone.
        throw e.getCause();
      }
    }

    private RemoteTenant describeTenant(
        TenantId id, CatalogState state, @Nullable RemoteTenant previous, boolean refresh)
        throws IOException {
      long now = clock.millis();
      Window window = Chains.findNewestWindow(state).orElse(null);
      Gap lastGap = state.log().isEmpty() ? null : state.log().get(state.log().size() - 1).gap();
      boolean isLive = window != null && window.to() == state.logEnd();
      String runningFull = state.findRunningFull().map(Backup::id).orElse(null);
      FullProgress baseline =
          isLive || runningFull == null ? null : fullProgress.load().get(runningFull);
      return new RemoteTenant(
          id.toString(),
          now,
          TenantReports.findNewestTime(state.events()),
          state.dropped(),
          lastGap != null && lastGap.cause() == Gap.Cause.TENANT_REMOVED,
          window,
          isLive,
          runningFull,
          RemoteTenant.Position.of(
              state.logEnd(), previous == null ? null : previous.logEnd(), now),
          state.controls().getStandbySite() == Site.SOURCE
                  || settings.get().get(PolicySettings.STANDBY, id.name())
              ? describeStandby(state, previous == null ? null : previous.standby(), now)
              : null,
          measureUsage(
              id,
              state,
              meter.measureFulls(
                  id,
                  state,
                  previous == null ? null : previous.usage().fulls(),
                  now,
                  refresh && previous != null)),
          describeSuspicion(state),
          state.controls(),
          PendingBackfill.of(state),
          baseline,
          Chains.findLiveChain(state).filter(NetSegments::hasLoss).isPresent(),
          state.conditions().unreadableTables());
    }

    private static RemoteTenant.@Nullable Suspicion describeSuspicion(CatalogState state) {
      Disproof newest = Iterables.getLast(state.conditions().disproofs(), null);
      return newest == null
          ? null
          : new RemoteTenant.Suspicion(
              newest,
              Suspects.findUnrepairedDisproof(state).isEmpty(),
              state.backups().stream()
                  .filter(backup -> backup.state() == Backup.State.SUSPECT)
                  .count());
    }

    private static RemoteTenant.Standby describeStandby(
        CatalogState state, RemoteTenant.@Nullable Standby previous, long now) {
      StandbyState standby = state.standby();
      StandbyStatus status = StandbyStatus.compute(state);
      // A table is missing while its replacement is swapped in.
      long syncPoint = standby.hasJob(StandbyState.Activity.SWAP) ? 0 : status.syncPoint();
      StandbyState.Progress job = standby.progress();
      StandbyState.Progress progress = job == null ? null : job.withSession(null);
      long progressedAt =
          previous == null
                  || previous.phase() != standby.phase()
                  || previous.watermark().time() != syncPoint
                  || !Objects.equals(previous.progress(), progress)
                  || !hasStandbyWork(state, syncPoint)
              ? now
              : previous.getProgressTime();
      return new RemoteTenant.Standby(
          standby.phase(),
          RemoteTenant.Position.of(syncPoint, previous == null ? null : previous.watermark(), now),
          status.retainedBytes(),
          standby.error(),
          progress,
          progressedAt,
          standby.phase() == StandbyState.Phase.PROMOTED
              && (standby.drain() == null || standby.drain().drainedTime() == 0));
    }

    /**
     * Whether the repository has something for the standby, which otherwise waits for log, backfill
     * or a full.
     */
    private static boolean hasStandbyWork(CatalogState state, long syncPoint) {
      PendingBackfill backfill = PendingBackfill.of(state);
      return syncPoint < (backfill == null ? state.logEnd() : backfill.getWatermark())
          && state.controls().hold() == null
          && Chains.findNewestWindow(state)
              .filter(window -> window.to() == state.logEnd())
              .isPresent();
    }

    private static RemoteTenant.Usage measureUsage(
        TenantId id, CatalogState state, RemoteTenant.@Nullable FullsSize fulls) {
      long from = Math.max(id.incarnation(), state.logEnd() - USAGE_SPAN_MILLIS);
      long rawBytes = 0;
      long storedBytes = 0;
      long millis = 0;
      for (Segment segment : state.listSegments(from, state.logEnd())) {
        if (segment.gap() == null) {
          rawBytes += segment.getRawBytes();
          storedBytes += segment.getStoredBytes();
          millis +=
              segment.to() - Math.max(segment.from(), segment.isIdle() ? from : id.incarnation());
        }
      }
      double seconds = Math.max(1, millis / 1000.0);
      long fullBytes =
          state.backups().stream()
              .filter(backup -> backup.isFull() && backup.state() == Backup.State.COMPLETE)
              .filter(backup -> !backup.isTableFull())
              .mapToLong(Backup::storedBytes)
              .reduce(0, (older, newer) -> newer);
      return new RemoteTenant.Usage(
          rawBytes / seconds,
          storedBytes / seconds,
          fullBytes,
          StoredBytesMeter.sumLogBytes(state),
          fulls);
    }
  }
}
