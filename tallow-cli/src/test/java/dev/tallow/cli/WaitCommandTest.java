package dev.tallow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.link.BarrierRequests;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.Window;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The source's clocks are ahead of the command's. Each report adds 1 ms to the recovery point. */
class WaitCommandTest {
  private final long sourceTime = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
  private final AtomicInteger reportCount = new AtomicInteger();
  private final AtomicInteger barrierPollCount = new AtomicInteger();
  @TempDir private Path directory;

  @Test
  void nowWaitsForTheCommitTimeOfABarrier() throws IOException {
    assertThat(runWait("now")).isZero();
    assertThat(reportCount).hasValueGreaterThanOrEqualTo(5);
  }

  @Test
  void givenTimeNeedsNoBarrier() throws IOException {
    assertThat(runWait(Long.toString(sourceTime))).isZero();
    assertThat(barrierPollCount).hasValue(0);
  }

  private int runWait(String time) throws IOException {
    return FakeRemoteApi.executeCommand(
        directory, uri -> answerRequest(uri.getPath()), "wait", "acme", "--time", time);
  }

  private Object answerRequest(String path) {
    if (path.contains("/barriers/")) {
      return new BarrierRequests.Status(
          barrierPollCount.incrementAndGet() < 2 ? null : sourceTime + 5);
    }
    if (path.endsWith("/report")) {
      Window window = new Window(1, sourceTime + reportCount.incrementAndGet());
      Map<String, Object> tenant =
          Map.of("key", new TenantId("acme", 1).toString(), "window", window);
      return Map.of("problems", List.of(), "tenants", List.of(tenant));
    }
    return Map.of();
  }
}
