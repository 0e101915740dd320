package dev.tallow.operations.status;

import dev.tallow.common.config.SelectionSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SpoolSettings;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.source.spool.CapBudget;
import dev.tallow.source.spool.Spool;
import dev.tallow.source.spool.SpoolState;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reports on the spool. */
public final class SourceReporter implements SiteReader<SourceReport> {
  private static final double GROWTH_TIME_CONSTANT_SECONDS = 60;

  private final Supplier<Settings> settings;
  private final Spool spool;
  private final SourceProbe probe;
  private final StallReports stalls;
  private final TenantReports<SourceTenant> reports;

  public SourceReporter(
      Storage storage,
      Spool spool,
      SourceProbe probe,
      Supplier<Settings> settings,
      InstantSource clock,
      Executor executor) {
    this.settings = settings;
    this.spool = spool;
    this.probe = probe;
    this.stalls = new StallReports(storage, clock);
    this.reports =
        new TenantReports<>(storage, clock, executor, new QueueReporter(spool, probe, clock));
  }

  public void publish(Ownership ownership) throws IOException {
    reports.publish(ownership);
  }

  /** Reports on {@code tenant}, or on all tenants if it is null. Totals cover all tenants. */
  @Override
  public SourceReport readReport(@Nullable String tenant) throws IOException, InterruptedException {
    String namespace = getNamespace(tenant);
    TenantReports.Result<SourceTenant> all = reports.collect(namespace);
    SourceProbe.Health health = probe.readHealth();
    CapBudget budget = new CapBudget(settings.get().get(SpoolSettings.CAP));
    long segmentBytes = all.reports().stream().mapToLong(SourceTenant::retainedBytes).sum();
    return new SourceReport(
        segmentBytes + health.retainedBytes(),
        health.snapshotBytes(),
        budget.capBytes(),
        all.reports().stream().mapToDouble(SourceTenant::growthBytesPerSecond).sum(),
        Math.max(0, budget.getQuotaBytes() - segmentBytes),
        health.link(),
        Stream.concat(health.coverage().listProblems().stream(), all.listProblems().stream())
            .toList(),
        health.coverage().faults(),
        health.coverage().silentProcesses(),
        Stream.concat(all.stalls().stream(), stalls.readStalls().stream()).toList(),
        all.reports().stream().filter(report -> reports.matches(report.key(), namespace)).toList());
  }

  /** Lists the newest {@code limit} events, oldest first. */
  @Override
  public List<Event> readEvents(@Nullable String tenant, int limit)
      throws IOException, InterruptedException {
    String namespace = getNamespace(tenant);
    List<Event> siteEvents = new ArrayList<>();
    for (Event event : probe.listLossEvents()) {
      String name = event.tenant();
      if (name == null
          || ((namespace == null || namespace.equals(name))
              && SelectionSettings.isIncluded(settings.get(), name))) {
        trimToUnsealed(event).ifPresent(siteEvents::add);
      }
    }
    List<Event> events = new ArrayList<>(reports.listEvents(namespace, limit));
    events.addAll(siteEvents);
    TenantId id = tenant == null ? null : TenantId.tryParse(tenant).orElse(null);
    if (id != null) {
      removeEventsOfSuccessor(events, id);
    }
    return EventMerger.mergeEvents(events, List.of(), limit);
  }

  /** The spool keeps events by namespace, so it also has those of a later tenant of that name. */
  private void removeEventsOfSuccessor(List<Event> events, TenantId id)
      throws IOException, InterruptedException {
    for (SourceTenant queue : reports.collect(id.name()).reports()) {
      TenantId current = queue.id();
      if (current != null && current.name().equals(id.name()) && current.compareTo(id) > 0) {
        events.removeIf(event -> event.tenant() != null && event.time() >= current.incarnation());
      }
    }
  }

  /**
   * The plugin reports a whole WAL file as lost. Sealed log is not lost, or has its own gap event.
   */
  private Optional<Event> trimToUnsealed(Event loss) throws IOException {
    if (loss.tenant() == null || loss.gapFrom() == null || loss.gapTo() == null) {
      return Optional.of(loss);
    }
    long from = Math.max(loss.gapFrom(), spool.open(loss.tenant()).getState().sealedTo());
    return from >= loss.gapTo()
            || (loss.type() == Event.Type.CAPTURE_LOSS && spool.isStandby(loss.tenant()))
        ? Optional.empty()
        : Optional.of(loss.withRange(from, loss.gapTo()));
  }

  private static @Nullable String getNamespace(@Nullable String tenant) {
    return tenant == null ? null : tenant.replaceFirst("@.*", "");
  }

  private record QueueReporter(Spool spool, SourceProbe probe, InstantSource clock)
      implements TenantReports.Reporter<SourceTenant> {
    @Override
    public Class<SourceTenant[]> getArrayType() {
      return SourceTenant[].class;
    }

    @Override
    public List<String> listKeys() throws IOException {
      return spool.listTenants();
    }

    @Override
    public String getNamespace(String key) {
      return key;
    }

    @Override
    public List<Event> readEvents(String key) throws IOException {
      return spool.open(key).refresh().events();
    }

    @Override
    public SourceTenant buildReport(String key, @Nullable SourceTenant previous, boolean refresh)
        throws IOException {
      SpoolState state = refresh ? spool.open(key).refresh() : spool.open(key).getRecent();
      long now = clock.millis();
      Optional<SourceProbe.CaptureProgress> capture = probe.findCaptureProgress(key);
      long capturedTo =
          Math.max(
              Math.max(state.sealedTo(), previous == null ? 0 : previous.capturedTo()),
              capture.map(SourceProbe.CaptureProgress::time).orElse(0L));
      Gap queuedGap =
          state.queue().stream()
              .map(queued -> queued.segment().gap())
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(findUncapturedLoss(key, capturedTo));
      return new SourceTenant(
          key,
          now,
          TenantReports.findNewestTime(state.events()),
          state.tenant(),
          state.mode(),
          state.eviction() != null ? state.eviction() : queuedGap,
          capturedTo,
          capture.map(SourceProbe.CaptureProgress::blockingServer).orElse(null),
          state.releasedTo(),
          state.getRetainedBytes(),
          previous == null
                  || now - previous.reportedAt() > TenantReports.MAX_REPORT_AGE_MILLIS
                  || state.queue().isEmpty()
              ? 0
              : estimateGrowth(previous, state, now),
          state.queue().isEmpty() ? 0 : state.queue().get(0).segment().to());
    }

    /** Returns a loss that the plugin recorded and that capture has not turned into a gap yet. */
    private @Nullable Gap findUncapturedLoss(String tenant, long capturedTo) throws IOException {
      return probe.listLossEvents().stream()
          .filter(event -> event.time() > capturedTo && tenant.equals(event.tenant()))
          .map(event -> new Gap(Gap.Cause.CAPTURE_LOSS, event.message()))
          .findFirst()
          .orElse(null);
    }

    /**
     * Averages exponentially over the age of the queue, up to a time constant, so the estimate is
     * usable from the first seconds of an outage.
     */
    private static double estimateGrowth(SourceTenant previous, SpoolState state, long now) {
      double seconds = Math.max(1, now - previous.reportedAt()) / 1000.0;
      double queueSeconds = (now - state.queue().get(0).segment().to()) / 1000.0;
      double spanSeconds =
          Math.max(seconds, Math.min(GROWTH_TIME_CONSTANT_SECONDS, queueSeconds + 1));
      double rate = (state.getRetainedBytes() - previous.retainedBytes()) / seconds;
      return previous.growthBytesPerSecond()
          + (rate - previous.growthBytesPerSecond()) * seconds / spanSeconds;
    }
  }
}
