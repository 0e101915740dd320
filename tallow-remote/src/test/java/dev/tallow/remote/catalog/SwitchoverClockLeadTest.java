package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Segment;
import dev.tallow.common.primary.Site;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** See journal/bug-clock-lead-doubles-switchover-downtime.md. */
class SwitchoverClockLeadTest extends SiteLogTestBase {
  @Test
  void switchoverWithEqualClocksCompletesAfterTheBarrier() throws IOException {
    runSwitchover(0);
    assertThat(readRecord().acceptsLog(Site.REMOTE)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "the term's boundary includes the idle log of the first wait",
      withExceptions = AssertionError.class)
  void switchoverWaitsOnlyOnceForTheSourcesClock() throws IOException {
    runSwitchover(20_000);
    assertThat(readRecord().acceptsLog(Site.REMOTE)).isTrue();
  }

  /** Runs until 5 s after the remote clock has passed the source's barrier. */
  private void runSwitchover(long leadMillis) throws IOException {
    startDrain();
    long barrierTime = fixture.time.get() + leadMillis;
    sites.get(Site.SOURCE).barrierTime = barrierTime;
    while (fixture.time.get() < barrierTime + 5_000) {
      sites.get(Site.REMOTE).clockTime = fixture.time.get();
      Segment idle = Segment.ofIdle(0, fixture.time.get() + leadMillis);
      receivers.get(Site.SOURCE).receiveIdleRanges(Map.of(TENANT, idle)).join();
      reportIdle(Site.REMOTE);
    }
  }
}
