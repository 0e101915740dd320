package dev.tallow.common.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.work.Stall;
import dev.tallow.common.work.Stalls;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LinkStatusTest {
  private static AgentLinkReport createReport(
      boolean up, Map<String, AgentLinkReport.TenantLoad> backlogs) {
    return new AgentLinkReport(
        0, up, 1000, 500, Map.of(TrafficClass.BACKLOG, 7L), 100, backlogs, null);
  }

  @Test
  void etaCountsSmallerBacklogsOfAllAgentsAndTheirNewWrites() {
    LinkStatus status =
        LinkStatus.combine(
            List.of(
                createReport(
                    true,
                    Map.of(
                        "medium", new AgentLinkReport.TenantLoad(8000, 200, 0, 0, 0, 600),
                        "overloading", new AgentLinkReport.TenantLoad(90_000, 2000, 0, 0, 0, 600))),
                createReport(
                    false,
                    Map.of("small", new AgentLinkReport.TenantLoad(1400, 100, 0, 0, 0, 600)))));
    assertThat(status.up()).isTrue();
    assertThat(status.sentBytes()).containsEntry(TrafficClass.BACKLOG, 14L);
    assertThat(status.backlogs())
        .containsEntry("small", new LinkStatus.Backlog(1400, 2L, 0L))
        .containsEntry("medium", new LinkStatus.Backlog(8000, 19L, 0L))
        .containsEntry("overloading", new LinkStatus.Backlog(90_000, null, 0L));
  }

  @Test
  void aLinkFarBelowItsBandwidthIsAProblemWhileTheBacklogGrows() throws IOException {
    Stalls stalls = new Stalls(InstantSource.system());
    CapacityMonitor monitor = new CapacityMonitor(stalls, InstantSource.system());
    LinkStatus growing =
        LinkStatus.combine(
            List.of(
                createReport(
                    true,
                    Map.of("acme", new AgentLinkReport.TenantLoad(9000, 600, 0, 0, 0, 600)))));
    monitor.updateCapacity(1000, () -> growing);
    assertThat(monitor.getCapacity()).isNull();

    monitor.updateCapacity(30_000, () -> growing);
    assertThat(stalls.listStalls())
        .extracting(Stall::cause)
        .singleElement()
        .asString()
        .contains("the link is the limit", "500 B/s", "1.0 kB/s");

    monitor.updateCapacity(0, () -> growing);
    assertThat(stalls.listStalls()).isEmpty();
    assertThat(monitor.getCapacity())
        .extracting(LinkCapacity::rate, LinkCapacity::current)
        .containsExactly(500L, false);
  }

  @Test
  void linkIsDownWithoutReports() {
    assertThat(LinkStatus.combine(List.of()).up()).isFalse();
  }
}
