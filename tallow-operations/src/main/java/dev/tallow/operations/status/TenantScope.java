package dev.tallow.operations.status;

import com.google.common.collect.Maps;
import dev.tallow.common.link.LinkStatus;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.work.Stall;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reduces what a site reports to what the holder of a tenant's token may see. */
public record TenantScope(TenantId tenant) {
  private static final Logger LOG = LoggerFactory.getLogger(TenantScope.class);
  private static final String HIDDEN_CAUSE = "the operator's status has the cause";

  /** The messages of other types can quote an exception, with its hosts and paths. */
  private static final Set<Event.Type> TYPES_WITH_VISIBLE_MESSAGES =
      Set.of(
          Event.Type.BACKFILL_REQUIRED,
          Event.Type.BACKUP_CANCELLED,
          Event.Type.CAP_BREACH,
          Event.Type.CORRUPTION_REPAIRED,
          Event.Type.DRILL_PASSED,
          Event.Type.FAILBACK,
          Event.Type.FAILBACK_ABANDONED,
          Event.Type.FAILBACK_COMPLETE,
          Event.Type.HOLD,
          Event.Type.HOLD_RELEASED,
          Event.Type.OPERATOR,
          Event.Type.PROMOTION,
          Event.Type.REBASELINE_COMPLETE,
          Event.Type.REBASELINE_STARTED,
          Event.Type.RETENTION_EXTENDED,
          Event.Type.STANDBY_PROMOTED,
          Event.Type.TARGET_MET,
          Event.Type.TARGET_MISSED,
          Event.Type.TENANT_PAUSED,
          Event.Type.TENANT_REMOVED,
          Event.Type.TENANT_RESUMED);

  /** Returns what a tenant may see of the {@code message} of an event or gap of {@code type}. */
  public static String restrictMessage(Event.Type type, String message) {
    return TYPES_WITH_VISIBLE_MESSAGES.contains(type) ? message : "ask the operator for the cause";
  }

  public SiteReader<SourceReport> restrictSource(SiteReader<SourceReport> site) {
    return new SiteReader<>() {
      @Override
      public SourceReport readReport(@Nullable String requested)
          throws IOException, InterruptedException {
        SourceReport report = hideFailure(() -> site.readReport(tenant.toString()));
        List<SourceTenant> own =
            report.tenants().stream()
                .filter(queue -> tenant.equals(queue.id()))
                .map(TenantScope::hideCauses)
                .toList();
        long retainedBytes = own.stream().mapToLong(SourceTenant::retainedBytes).sum();
        return new SourceReport(
            retainedBytes,
            null,
            report.capBytes(),
            0,
            0,
            restrictLink(report.link()),
            List.of(),
            report.coverageFaults().isEmpty() ? List.of() : List.of(HIDDEN_CAUSE),
            Map.of(),
            restrictStalls(report.stalls()),
            own);
      }

      /** The spool keeps events by namespace, which an earlier or later tenant may also have. */
      @Override
      public List<Event> readEvents(@Nullable String requested, int limit)
          throws IOException, InterruptedException {
        return readReport(requested).tenants().isEmpty()
            ? List.of()
            : readOwnEvents(site, limit).stream()
                .filter(event -> event.time() >= tenant.incarnation())
                .toList();
      }
    };
  }

  public SiteReader<RemoteReport> restrictRemote(SiteReader<RemoteReport> site) {
    return new SiteReader<>() {
      @Override
      public RemoteReport readReport(@Nullable String requested)
          throws IOException, InterruptedException {
        RemoteReport report = hideFailure(() -> site.readReport(tenant.toString()));
        return new RemoteReport(
            restrictLink(report.link()),
            report.lastReceivedAt(),
            List.of(),
            Stream.of(
                    restrictStalls(report.stalls()).stream(),
                    describePromotion(report),
                    describeFailback(report))
                .flatMap(stalls -> stalls)
                .toList(),
            report.tenants().stream()
                .map(RemoteTenant::withoutDivergedCuts)
                .map(
                    catalog ->
                        catalog
                            .withStandbyErrorText(HIDDEN_CAUSE)
                            .withDrillErrorText(HIDDEN_CAUSE)
                            .withPromotionErrorText(HIDDEN_CAUSE))
                .toList());
      }

      @Override
      public List<Event> readEvents(@Nullable String requested, int limit)
          throws IOException, InterruptedException {
        return readOwnEvents(site, limit);
      }
    };
  }

  private Stream<Stall> describePromotion(RemoteReport report) {
    return report.tenants().stream()
        .flatMap(catalog -> catalog.controls().findOpenDivergence().stream())
        .map(
            divergence ->
                new Stall(
                    "backup",
                    tenant.name(),
                    divergence.from(),
                    "the tenant is promoted, and its token cannot see the promoted copy's backups",
                    "ask the operator"));
  }

  private Stream<Stall> describeFailback(RemoteReport report) {
    return report.tenants().stream()
        .flatMap(catalog -> Stream.ofNullable(catalog.controls().failover()))
        .filter(failover -> !failover.isActive())
        .map(
            failover ->
                new Stall(
                    "backup",
                    tenant.name(),
                    failover.phaseTime(),
                    "the tenant has failed back, and this token sees only the promoted copy's backups",
                    "ask the operator for a new token"));
  }

  private List<Event> readOwnEvents(SiteReader<?> site, int limit)
      throws IOException, InterruptedException {
    return hideFailure(() -> site.readEvents(tenant.toString(), limit)).stream()
        .filter(event -> tenant.name().equals(event.tenant()))
        .map(event -> event.withMessage(restrictMessage(event.type(), event.message())))
        .toList();
  }

  /** Keeps only whether other tenants have backlogs, which decides whether this one is queued. */
  private LinkStatus restrictLink(LinkStatus link) {
    Map<String, LinkStatus.Backlog> backlogs =
        new HashMap<>(Maps.filterKeys(link.backlogs(), tenant.name()::equals));
    if (backlogs.size() < link.backlogs().size()) {
      backlogs.put("other tenants", new LinkStatus.Backlog(0, null, null));
    }
    return new LinkStatus(link.up(), 0, 0, Map.of(), backlogs, null);
  }

  private static SourceTenant hideCauses(SourceTenant queue) {
    Gap loss = queue.loss();
    return queue.withCauses(
        loss == null
            ? null
            : new Gap(
                loss.cause(),
                restrictMessage(loss.cause().getEventType(), loss.message()),
                loss.id()),
        queue.blockingServer() == null ? null : "a RegionServer");
  }

  private <T> T hideFailure(Callable<T> read) throws IOException, InterruptedException {
    try {
      return read.call();
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception e) {
      LOG.warn("cannot read a site for tenant {}: {}", tenant, e.toString());
      throw new IOException(HIDDEN_CAUSE, e);
    }
  }

  /** A cause can name hosts, paths and other tenants. */
  private List<Stall> restrictStalls(List<Stall> stalls) {
    return stalls.stream()
        .filter(stall -> tenant.name().equals(stall.tenant()))
        .map(
            stall ->
                new Stall(
                    stall.job(), stall.tenant(), stall.since(), HIDDEN_CAUSE, "ask the operator"))
        .toList();
  }
}
