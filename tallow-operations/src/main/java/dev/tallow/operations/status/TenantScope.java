package dev.tallow.operations.status;

import com.google.common.collect.Maps;
import dev.tallow.common.link.LinkStatus;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.work.Stall;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reduces what a site reports to what the holder of a tenant's token may see. */
public record TenantScope(TenantId tenant) {
  private static final Logger LOG = LoggerFactory.getLogger(TenantScope.class);
  private static final String HIDDEN_CAUSE = "the operator's status has the cause";

  public SiteReader<SourceReport> restrictSource(SiteReader<SourceReport> site) {
    return new SiteReader<>() {
      @Override
      public SourceReport readReport(@Nullable String requested)
          throws IOException, InterruptedException {
        SourceReport report = hideFailure(() -> site.readReport(tenant.toString()));
        List<SourceTenant> own =
            report.tenants().stream()
                .filter(queue -> tenant.equals(queue.id()))
                .map(TenantScope::hideServer)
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
            Stream.concat(restrictStalls(report.stalls()).stream(), describePromotion(report))
                .toList(),
            report.tenants().stream()
                .map(RemoteTenant::withoutDivergedCuts)
                .map(catalog -> catalog.withStandbyErrorText(HIDDEN_CAUSE))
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

  private List<Event> readOwnEvents(SiteReader<?> site, int limit)
      throws IOException, InterruptedException {
    return hideFailure(() -> site.readEvents(tenant.toString(), limit)).stream()
        .filter(event -> tenant.name().equals(event.tenant()))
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

  private static SourceTenant hideServer(SourceTenant queue) {
    return queue.blockingServer() == null ? queue : queue.withBlockingServer("a RegionServer");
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
