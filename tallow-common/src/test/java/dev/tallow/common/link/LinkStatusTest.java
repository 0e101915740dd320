package dev.tallow.common.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LinkStatusTest {
  private static AgentLinkReport createReport(
      boolean up, Map<String, AgentLinkReport.TenantLoad> backlogs) {
    return new AgentLinkReport(0, up, 1000, 500, Map.of(TrafficClass.BACKLOG, 7L), 100, backlogs);
  }

  @Test
  void etaCountsSmallerBacklogsOfAllAgentsAndTheirNewWrites() {
    LinkStatus status =
        LinkStatus.combine(
            List.of(
                createReport(
                    true,
                    Map.of(
                        "medium", new AgentLinkReport.TenantLoad(8000, 200),
                        "overloading", new AgentLinkReport.TenantLoad(90_000, 2000))),
                createReport(false, Map.of("small", new AgentLinkReport.TenantLoad(1400, 100)))));
    assertThat(status.up()).isTrue();
    assertThat(status.sentBytes()).containsEntry(TrafficClass.BACKLOG, 14L);
    assertThat(status.backlogs())
        .containsEntry("small", new LinkStatus.Backlog(1400, 2L))
        .containsEntry("medium", new LinkStatus.Backlog(8000, 18L))
        .containsEntry("overloading", new LinkStatus.Backlog(90_000, null));
  }

  @Test
  void linkIsDownWithoutReports() {
    assertThat(LinkStatus.combine(List.of()).up()).isFalse();
  }
}
