package dev.tallow.operations.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import dev.tallow.common.link.LinkStatus;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.TenantId;
import dev.tallow.operations.status.SiteReader;
import dev.tallow.operations.status.SourceReport;
import dev.tallow.operations.status.SourceTenant;
import dev.tallow.source.spool.SpoolState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AlertSourceTest {
  @Test
  void sourceAlertsWhenNoLogIsConfirmedWhileTheLinkIsUp() throws Exception {
    long now = System.currentTimeMillis();
    long releasedTo = now - Duration.ofHours(3).toMillis();
    SourceTenant tenant =
        new SourceTenant(
            "acme",
            now,
            0,
            new TenantId("acme", 1),
            SpoolState.Mode.ACTIVE,
            null,
            now,
            null,
            releasedTo,
            1_000_000,
            100);
    LinkStatus link =
        new LinkStatus(
            true,
            1_000_000,
            0,
            Map.of(),
            Map.of("acme", new LinkStatus.Backlog(1_000_000, null, null)),
            null);
    SourceReport report =
        new SourceReport(
            1_000_000,
            null,
            2_000_000_000,
            100,
            1_000_000_000,
            link,
            List.of(),
            List.of(),
            Map.of(),
            List.of(),
            List.of(tenant));
    SiteReader<SourceReport> site = createReader(report, List.of());

    assertThat(
            new AlertSource.Source(site, () -> new Settings(Map.of("policy.target", "1h")))
                .readConditions())
        .isNotEmpty();
  }

  @Test
  void remoteSiteAlertsOnALossOfCaptureThatOnlyItRecorded() throws Exception {
    FakeRemoteSite site = new FakeRemoteSite();
    site.events.add(Event.of(1, Event.Type.CAPTURE_LOSS, "acme", "the backfill is missing"));

    assertThat(new AlertSource.Remote(site, () -> new Settings(Map.of())).listLosses())
        .isEqualTo(site.events);
  }

  @Test
  void remoteSiteAlertsOnTheGapOfOneTable() throws Exception {
    FakeRemoteSite site = new FakeRemoteSite();
    site.events.add(Event.of(1, Event.Type.REBASELINE, "acme", "a loaded file was deleted"));

    assertThat(new AlertSource.Remote(site, () -> new Settings(Map.of())).listLosses())
        .isEqualTo(site.events);
  }

  @Test
  void remoteSpoolAlertsOnItsBreachButNotOnAStandbysLossOfCapture() throws Exception {
    Event breach = Event.of(1, Event.Type.CAP_BREACH, "acme", "the log exceeded its cap");
    Event loss = Event.of(2, Event.Type.CAPTURE_LOSS, "standby", "a WAL is missing");
    AlertSource alerts =
        new AlertSource.RemoteSpool(
            createReader(null, List.of(breach, loss)), () -> new Settings(Map.of()));

    assertThat(alerts.listLosses()).containsExactly(breach);
  }

  private static SiteReader<SourceReport> createReader(SourceReport report, List<Event> events) {
    return new SiteReader<>() {
      @Override
      public SourceReport readReport(String name) {
        return report;
      }

      @Override
      public List<Event> readEvents(String name, int limit) {
        return events;
      }
    };
  }
}
