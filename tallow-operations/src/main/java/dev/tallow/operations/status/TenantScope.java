package dev.tallow.operations.status;

import dev.tallow.common.link.LinkStatus;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.work.Stall;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reduces what a site reports to what the holder of a tenant's token may see. */
public record TenantScope(TenantId tenant) {
  private static final String HIDDEN_CAUSE = "the operator's status has the cause";

  public SiteReader<SourceReport> restrictSource(SiteReader<SourceReport> site) {
    return new SiteReader<>() {
      @Override
      public SourceReport readReport(@Nullable String requested)
          throws IOException, InterruptedException {
        SourceReport report = site.readReport(tenant.toString());
        List<SourceTenant> own =
            report.tenants().stream().filter(queue -> tenant.equals(queue.id())).toList();
        long retainedBytes = own.stream().mapToLong(SourceTenant::retainedBytes).sum();
        return new SourceReport(
            retainedBytes,
            null,
            report.capBytes(),
            0,
            0,
            restrictLink(report.link()),
            List.of(),
            report.coverageFaults(),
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
        RemoteReport report = site.readReport(tenant.toString());
        return new RemoteReport(
            restrictLink(report.link()),
            report.lastReceivedAt(),
            List.of(),
            restrictStalls(report.stalls()),
            report.tenants());
      }

      @Override
      public List<Event> readEvents(@Nullable String requested, int limit)
          throws IOException, InterruptedException {
        return readOwnEvents(site, limit);
      }
    };
  }

  private List<Event> readOwnEvents(SiteReader<?> site, int limit)
      throws IOException, InterruptedException {
    return site.readEvents(tenant.toString(), limit).stream()
        .filter(event -> tenant.name().equals(event.tenant()))
        .toList();
  }

  private static LinkStatus restrictLink(LinkStatus link) {
    return new LinkStatus(link.up(), 0, 0, Map.of(), Map.of());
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
