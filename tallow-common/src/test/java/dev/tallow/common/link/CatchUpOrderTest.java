package dev.tallow.common.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tallow.common.config.Settings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The ranks and the forecast in simulated time, for tenants that write at constant rates. */
class CatchUpOrderTest {
  private static final long LINK_RATE = 100_000_000;
  private static final int SEAL_SECONDS = 12;

  private final Map<String, String> values = new HashMap<>(Map.of("link.bandwidth", "800Mbps"));
  private final List<Tenant> tenants = new ArrayList<>();
  private Settings settings;
  private long seconds;
  private final Priorities priorities =
      new Priorities(() -> settings, () -> Instant.ofEpochSecond(seconds));

  private final class Tenant {
    final String name = "t" + tenants.size();
    final long writeRate;
    final long targetSeconds;
    final List<QueuedLog.Range> ranges = new ArrayList<>();
    long sentBytes;
    long lastOutsideTarget;
    long firstCaughtUp;

    Tenant(long writeRate, long targetSeconds, int priority) {
      this.writeRate = writeRate;
      this.targetSeconds = targetSeconds;
      values.put("tenants." + name + ".target", targetSeconds + "s");
      values.put("tenants." + name + ".priority", Integer.toString(priority));
      settings = new Settings(values);
      tenants.add(this);
    }

    long getRecoveryPoint() {
      return sentBytes / writeRate / SEAL_SECONDS * SEAL_SECONDS;
    }

    long sendBytes(long creditBytes) {
      long byteCount =
          Math.min(creditBytes, seconds / SEAL_SECONDS * SEAL_SECONDS * writeRate - sentBytes);
      sentBytes += byteCount;
      ranges.removeIf(range -> range.cumulativeBytes() <= sentBytes);
      priorities.recordSent(name, Lane.LOG, byteCount);
      priorities.setBacklog(name, new QueuedLog(List.copyOf(ranges), sentBytes));
      lastOutsideTarget =
          seconds - getRecoveryPoint() > targetSeconds ? seconds : lastOutsideTarget;
      firstCaughtUp =
          firstCaughtUp == 0 && byteCount > 0 && ranges.isEmpty() ? seconds : firstCaughtUp;
      return byteCount;
    }
  }

  private void runLink(long rate, long durationSeconds) {
    for (long step = 0; step < durationSeconds; step++) {
      if (++seconds % SEAL_SECONDS == 0) {
        for (Tenant tenant : tenants) {
          tenant.ranges.add(
              new QueuedLog.Range(
                  (seconds - SEAL_SECONDS) * 1000, seconds * 1000, seconds * tenant.writeRate));
          tenant.sendBytes(0);
        }
      }
      if (rate == 0) {
        priorities.recordLinkDown();
        continue;
      }
      long creditBytes = rate;
      while (creditBytes > 0 && tenants.stream().anyMatch(tenant -> !tenant.ranges.isEmpty())) {
        Tenant first =
            tenants.stream()
                .filter(tenant -> !tenant.ranges.isEmpty())
                .min(Comparator.comparingLong(tenant -> priorities.getLogRank(tenant.name)))
                .orElseThrow();
        creditBytes -=
            first.sendBytes(Math.min(creditBytes, priorities.getRankedBytes(first.name)));
      }
      tenants.forEach(tenant -> tenant.sendBytes(0));
    }
  }

  @Test
  void aTenantOutsideItsTargetGoesBeforeASmallerOneInside() {
    Tenant strict = new Tenant(20_000_000, 30, 0);
    Tenant lenient = new Tenant(2_000_000, 3600, 0);
    runLink(0, 300);
    runLink(LINK_RATE, 300);
    assertThat(strict.lastOutsideTarget).isBetween(301L, lenient.firstCaughtUp - 1);
    assertThat(lenient.lastOutsideTarget).isZero();
  }

  @Test
  void aHigherPriorityGoesFirstButMovesNoOtherTenantOutsideItsTarget() {
    Tenant important = new Tenant(20_000_000, 60, 5);
    Tenant small = new Tenant(1_000_000, 60, 0);
    Tenant inside = new Tenant(1_000_000, 700, -5);
    runLink(0, 600);
    runLink(LINK_RATE, 600);
    assertThat(important.lastOutsideTarget).isBetween(700L, small.lastOutsideTarget - 1);
    assertThat(inside.lastOutsideTarget).isZero();
  }

  @Test
  void theLargestBacklogAdvancesBehindATenantThatFillsTheLink() {
    Tenant largest = new Tenant(30_000_000, 60, 0);
    new Tenant(LINK_RATE, 60, 1);
    runLink(0, 600);
    runLink(LINK_RATE, 3000);
    assertThat(largest.getRecoveryPoint()).isBetween(250L, 300L);
  }

  @Test
  void theForecastMatchesTheCatchUpOfMixedTargetsAndPriorities() {
    for (int index = 0; index < 40; index++) {
      new Tenant(
          9_000_000 / (index + 1),
          new long[] {3600, 60, 900, 9000}[index % 4],
          index % 7 == 1 ? 1 : 0);
    }
    long outageSeconds = 6000;
    runLink(0, outageSeconds);
    Map<String, LinkStatus.Backlog> forecast =
        CatchUpForecast.predictBacklogs(
            tenants.stream()
                .collect(
                    Collectors.toMap(
                        tenant -> tenant.name,
                        tenant -> priorities.describeLoad(tenant.name, tenant.writeRate))),
            LINK_RATE);
    runLink(LINK_RATE, 4500);
    for (Tenant tenant : tenants) {
      long inTargetSeconds = Math.max(0, tenant.lastOutsideTarget - outageSeconds);
      long caughtUpSeconds = tenant.firstCaughtUp - outageSeconds;
      assertThat(forecast.get(tenant.name).inTargetSeconds())
          .as(tenant.name)
          .isCloseTo(inTargetSeconds, within(15 + inTargetSeconds / 10));
      assertThat(forecast.get(tenant.name).etaSeconds())
          .as(tenant.name)
          .isCloseTo(caughtUpSeconds, within(15 + caughtUpSeconds / 10));
    }
  }

  @Test
  void bulkLoadThatIsBeingSentDoesNotOutrankAHigherPriority() {
    Tenant steady = new Tenant(40_000_000, 60, 5);
    List<QueuedLog.Range> load = List.of(new QueuedLog.Range(0, 1000, 1000 * LINK_RATE));
    QueuedLog backlog = new QueuedLog(List.of(new QueuedLog.Range(0, 600_000, 20 * LINK_RATE)), 0);
    long sentBytes = 0;
    for (; seconds < 600; seconds++) {
      priorities.setBacklog("loader", new QueuedLog(load, sentBytes));
      priorities.setBacklog(steady.name, backlog);
      if (priorities.getLogRank("loader") < priorities.getLogRank(steady.name)) {
        priorities.recordSent("loader", Lane.LOG, LINK_RATE);
        sentBytes += LINK_RATE;
      }
    }

    assertThat(sentBytes / LINK_RATE).isBetween(50L, 60L);
  }
}
