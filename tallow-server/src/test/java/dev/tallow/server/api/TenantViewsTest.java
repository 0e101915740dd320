package dev.tallow.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.rpc.api.TimelineView;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class TenantViewsTest {
  @Test
  void timelineKeepsOnlyMessagesThatQuoteNoException() {
    List<TimelineView.GapSpan> gaps =
        List.of(
            new TimelineView.GapSpan(
                Instant.EPOCH, null, "corruption", null, "no file /tallow/repository"),
            new TimelineView.GapSpan(
                Instant.EPOCH, null, "one_table", null, "no file /tallow/spool"),
            new TimelineView.GapSpan(Instant.EPOCH, null, "cap_breach", null, "cap reached"));

    assertThat(
            TenantViews.restrictTimeline(new TimelineView(List.of(), gaps, List.of(), List.of()))
                .gaps())
        .extracting(TimelineView.GapSpan::message)
        .containsExactly(
            "ask the operator for the cause", "ask the operator for the cause", "cap reached");
  }
}
