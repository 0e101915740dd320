package dev.tallow.common.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.tallow.common.config.Settings;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The arbiter and agents' queues in simulated time, over a first-in, first-out link. */
class LinkArbiterTest {
  private static final long MEGABYTE = 1_000_000;
  private static final long UNLIMITED = 1L << 40;
  private static final int STEP_MILLIS = 10;

  private int oneWayMillis = 40;
  private long now = 1_000_000;
  private long bandwidth = 10 * MEGABYTE;
  private long linkRate = 100 * MEGABYTE;
  private double linkIdleAt;
  private boolean reportsLost;
  private final InstantSource clock = () -> Instant.ofEpochMilli(now);
  private final Settings settings = new Settings(Map.of("link.bandwidth", "10MB/s"));
  private final LinkArbiter arbiter = new LinkArbiter(clock);
  private final LinkArbiter otherServersArbiter = new LinkArbiter(clock);
  private final List<Agent> agents = List.of(new Agent(), new Agent(), new Agent());
  private final PriorityQueue<Delivery> deliveries =
      new PriorityQueue<>(Comparator.comparingDouble(Delivery::time));

  private List<GrantRateExchange> exchanges = List.of();

  private record Membership(String getSelf, List<String> getMembers) implements Ownership {}

  private record Delivery(double time, Runnable action) {}

  private final class Agent {
    final Priorities priorities = new Priorities(() -> settings, clock);
    final SendQueue queue = new SendQueue(priorities, clock);
    final Map<Lane, Long> consumedBytes = new HashMap<>(Map.of(Lane.LOG, 0L, Lane.FULL, 0L));
    final LinkArbiter.Sender sender =
        new LinkArbiter.Sender(
            (lane, total) ->
                deliveries.add(new Delivery(now + oneWayMillis, () -> spendCredit(lane, total))));
    long inFlightBytes;
    long deliveredBytes;
    long roundTripMillis = 2 * oneWayMillis;
    boolean paused;

    /** The rate of a queue that only this agent's packets pass. */
    long hostRate = UNLIMITED;

    double hostIdleAt;
    LinkArbiter selectedArbiter = arbiter;

    void spendCredit(Lane lane, long total) {
      if (!paused) {
        queue.spendCredit(lane, total - consumedBytes.put(lane, total));
      }
    }

    void sendReport() {
      Map<Lane, SenderReport.LaneReport> lanes = new HashMap<>();
      consumedBytes.forEach(
          (lane, bytes) ->
              lanes.put(lane, new SenderReport.LaneReport(bytes, queue.listDemands(lane))));
      SenderReport report =
          new SenderReport(bandwidth, deliveredBytes, 0, inFlightBytes, roundTripMillis, lanes);
      deliveredBytes = 0;
      if (!reportsLost) {
        transmit(40, 0, () -> selectedArbiter.recordReport(sender, report));
      }
    }
  }

  private final class Flow implements SendQueue.Transfer {
    final Agent agent;
    final String tenant;
    final TrafficClass trafficClass;
    long windowBytes = UNLIMITED;
    long unsentBytes;
    long deliveredBytes;

    Flow(int agentIndex, String tenant, TrafficClass trafficClass, long byteCount) {
      this.agent = agents.get(agentIndex);
      this.tenant = tenant;
      this.trafficClass = trafficClass;
      this.unsentBytes = byteCount;
      agent.priorities.setBacklog(tenant, createQueue(byteCount));
      agent.queue.add(this);
    }

    @Override
    public String getTenant() {
      return tenant;
    }

    @Override
    public TrafficClass getTrafficClass() {
      return trafficClass;
    }

    @Override
    public long getSendableBytes() {
      return unsentBytes;
    }

    @Override
    public SendQueue.Destination getDestination() {
      return lane -> Math.max(0, windowBytes - agent.inFlightBytes);
    }

    @Override
    public void sendSlice(int byteCount) {
      long sendTime = now;
      unsentBytes -= byteCount;
      agent.inFlightBytes += byteCount;
      agent.hostIdleAt = Math.max(agent.hostIdleAt, now) + byteCount * 1000.0 / agent.hostRate;
      transmit(
          byteCount,
          oneWayMillis + (int) (agent.hostIdleAt - now),
          () -> {
            deliveredBytes += byteCount;
            agent.deliveredBytes += byteCount;
            agent.inFlightBytes -= byteCount;
            agent.roundTripMillis = now - sendTime;
          });
    }

    @Override
    public boolean isFinished() {
      return unsentBytes == 0;
    }
  }

  private QueuedLog createQueue(long byteCount) {
    return new QueuedLog(List.of(new QueuedLog.Range(now, now, byteCount)), 0);
  }

  private void transmit(int byteCount, int returnMillis, Runnable action) {
    linkIdleAt = Math.max(linkIdleAt, now) + byteCount * 1000.0 / linkRate;
    deliveries.add(new Delivery(linkIdleAt + oneWayMillis + returnMillis, action));
  }

  /** Runs for {@code seconds}, and returns the rate at which {@code flows} were delivered. */
  private double measureRate(int seconds, Flow... flows) {
    long startBytes = Stream.of(flows).mapToLong(flow -> flow.deliveredBytes).sum();
    advanceTime(seconds * 1000L);
    long endBytes = Stream.of(flows).mapToLong(flow -> flow.deliveredBytes).sum();
    return (double) (endBytes - startBytes) / seconds;
  }

  private void advanceTime(long millis) {
    for (long end = now + millis; now < end; now += STEP_MILLIS) {
      while (!deliveries.isEmpty() && deliveries.peek().time() <= now) {
        deliveries.remove().action().run();
      }
      if (now % 50 == 0) {
        agents.stream().filter(agent -> !agent.paused).forEach(Agent::sendReport);
      }
      Stream.of(arbiter, otherServersArbiter)
          .filter(each -> !each.isIdle() || now % 250 == 0)
          .forEach(LinkArbiter::runOnce);
      if (now % GrantRateExchange.INTERVAL.toMillis() == 0) {
        exchanges.forEach(exchange -> assertDoesNotThrow(exchange::exchangeRates));
      }
    }
  }

  /** Sends a burst of log every 750 ms, and returns the longest time until one is delivered. */
  private long measureBurstMillis(int burstCount, long byteCount) {
    long maxMillis = 0;
    for (int index = 0; index < burstCount; index++) {
      long startTime = now;
      Flow burst = new Flow(0, "log", TrafficClass.LIVE_LOG, byteCount);
      while (burst.deliveredBytes < byteCount) {
        advanceTime(STEP_MILLIS);
      }
      maxMillis = Math.max(maxMillis, now - startTime);
      advanceTime(startTime + 750 - now);
    }
    return maxMillis;
  }

  @Test
  void routeThatLengthenedOnAnIdleLinkIsNoQueue() {
    bandwidth = 100 * MEGABYTE;
    oneWayMillis = 1;
    measureBurstMillis(2, 1000);
    oneWayMillis = 30;
    measureBurstMillis(2, 1000);
    Flow full = new Flow(0, "full", TrafficClass.FULL, UNLIMITED);
    measureRate(3);

    assertThat(measureRate(1, full)).isGreaterThan(0.95 * bandwidth);
  }

  @Test
  void fullBesideLogUsesTheWholeBudgetOfAFasterLink() {
    bandwidth = 50 * MEGABYTE;
    Flow full = new Flow(1, "full", TrafficClass.FULL, UNLIMITED);
    measureBurstMillis(40, 15 * MEGABYTE);
    long startBytes = full.deliveredBytes;

    measureBurstMillis(40, 15 * MEGABYTE);

    assertThat((full.deliveredBytes - startBytes) / 30).isGreaterThan(29 * MEGABYTE);
  }

  @Test
  void fullLeavesNoQueueAheadOfLogOnALinkWithTheNominalRate() {
    bandwidth = 100 * MEGABYTE;
    linkRate = 96 * MEGABYTE;
    measureBurstMillis(20, 27 * MEGABYTE);
    long aloneMillis = measureBurstMillis(20, 27 * MEGABYTE);
    Flow full = new Flow(1, "full", TrafficClass.FULL, UNLIMITED);
    measureBurstMillis(20, 27 * MEGABYTE);
    long startBytes = full.deliveredBytes;

    assertThat(measureBurstMillis(40, 27 * MEGABYTE)).isLessThan(aloneMillis + 50);
    assertThat((full.deliveredBytes - startBytes) / 30).isGreaterThan(58 * MEGABYTE);
  }

  @ParameterizedTest
  @EnumSource(names = {"LIVE_LOG", "FULL"})
  void agentsWithSimilarRanksShareEachRoundTrip(TrafficClass trafficClass) {
    bandwidth = 100 * MEGABYTE;
    measureBurstMillis(20, 27 * MEGABYTE);
    List<Flow> flows = new ArrayList<>();
    for (int index = 0; index < agents.size(); index++) {
      agents.get(index).priorities.recordSent("t" + index, Lane.FULL, (100 + index) * MEGABYTE);
      flows.add(new Flow(index, "t" + index, trafficClass, (10 + index) * MEGABYTE));
    }

    advanceTime(300);

    long totalBytes = flows.stream().mapToLong(flow -> flow.deliveredBytes).sum();
    assertThat(totalBytes).isPositive();
    assertThat(flows).allMatch(flow -> flow.deliveredBytes > totalBytes / 4);
  }

  @ParameterizedTest
  @EnumSource(names = {"BACKLOG", "FULL"})
  void bulkTrafficBesideLogLeavesOnlyAShortQueueAtItsOwnHost(TrafficClass trafficClass) {
    bandwidth = 100 * MEGABYTE;
    agents.get(0).hostRate = 80 * MEGABYTE;
    Flow bulk = new Flow(0, "bulk", trafficClass, UNLIMITED);
    // Its reports have the round trip without a queue.
    new Flow(1, "other", TrafficClass.FULL, UNLIMITED).windowBytes = 1000;
    measureBurstMillis(20, 2 * MEGABYTE);
    long startBytes = bulk.deliveredBytes;

    assertThat(measureBurstMillis(40, 2 * MEGABYTE)).isLessThan(400);
    assertThat((bulk.deliveredBytes - startBytes) / 30).isGreaterThan(70 * MEGABYTE);
  }

  @Test
  void fullOfAnAgentWithAQueueOfItsOwnLeavesTheLinkToTheOthers() {
    bandwidth = 100 * MEGABYTE;
    agents.get(0).hostRate = 20 * MEGABYTE;
    new Flow(0, "congested", TrafficClass.FULL, UNLIMITED);
    Flow other = new Flow(1, "other", TrafficClass.FULL, UNLIMITED);
    measureBurstMillis(20, 2 * MEGABYTE);
    long startBytes = other.deliveredBytes;

    assertThat(measureBurstMillis(40, 2 * MEGABYTE)).isLessThan(600);
    assertThat((other.deliveredBytes - startBytes) / 30).isGreaterThan(55 * MEGABYTE);
  }

  @ParameterizedTest
  @CsvSource({"15, false", "60, true"})
  void logOfAnAgentWithItsOwnQueueKeepsToAnEqualShareUnlessItIsLarge(
      long megabytes, boolean isFaster) {
    bandwidth = 100 * MEGABYTE;
    agents.get(0).hostRate = 20 * MEGABYTE;
    IntStream.range(0, 3).forEach(index -> new Flow(index, "full", TrafficClass.FULL, UNLIMITED));
    measureBurstMillis(10, 2 * MEGABYTE);
    Flow burst = new Flow(0, "burst", TrafficClass.LIVE_LOG, megabytes * MEGABYTE);
    advanceTime(150);
    long startBytes = burst.unsentBytes;

    advanceTime(100);

    assertThat(startBytes - burst.unsentBytes).isGreaterThan(3 * MEGABYTE);
    assertThat(startBytes - burst.unsentBytes > 5 * MEGABYTE).isEqualTo(isFaster);
  }

  @Test
  void agentsTogetherUseTheBudgetAndFollowItsChanges() {
    Flow first = new Flow(0, "a", TrafficClass.FULL, UNLIMITED);
    Flow second = new Flow(1, "b", TrafficClass.FULL, UNLIMITED);
    for (long budget : new long[] {10 * MEGABYTE, MEGABYTE / 2, 80 * MEGABYTE}) {
      bandwidth = budget;
      measureRate(5);
      assertThat(measureRate(20, first, second)).isBetween(0.98 * budget, 1.01 * budget);
    }
  }

  @Test
  void agentsThatReachDifferentServersShareTheBudget(@TempDir Path directory) throws IOException {
    selectSecondServer(directory);
    Flow first = new Flow(0, "a", TrafficClass.FULL, UNLIMITED);
    Flow second = new Flow(1, "b", TrafficClass.FULL, UNLIMITED);
    measureRate(10);
    double rate = measureRate(20, first, second);
    assertThat(rate).isBetween(0.98 * bandwidth, 1.01 * bandwidth);
  }

  @Test
  void arbiterGetsWhatTheOtherOneLeaves(@TempDir Path directory) throws IOException {
    selectSecondServer(directory);
    Flow heavy = new Flow(0, "a", TrafficClass.FULL, UNLIMITED);
    Flow light = new Flow(1, "b", TrafficClass.FULL, UNLIMITED);
    light.windowBytes = MEGABYTE / 10;
    measureRate(10);
    assertThat(measureRate(20, heavy, light)).isBetween(0.98 * bandwidth, 1.01 * bandwidth);
    assertThat(measureRate(5, heavy)).isGreaterThan(0.8 * bandwidth);

    agents.get(1).paused = true;
    measureRate(5);
    assertThat(measureRate(5, heavy)).isGreaterThan(0.98 * bandwidth);
  }

  /** Makes the second agent report to another server, which shares the repository. */
  private void selectSecondServer(Path directory) throws IOException {
    agents.get(1).selectedArbiter = otherServersArbiter;
    Storage repository = Storages.open(new FileObjectStore(directory));
    List<String> servers = List.of("first", "second");
    exchanges =
        List.of(
            new GrantRateExchange(arbiter, repository, new Membership("first", servers), clock),
            new GrantRateExchange(
                otherServersArbiter, repository, new Membership("second", servers), clock));
  }

  @Test
  void slowerLinkStaysFullWithAShortQueue() {
    Flow backlog = new Flow(0, "a", TrafficClass.BACKLOG, UNLIMITED);
    for (long rate : new long[] {5 * MEGABYTE, MEGABYTE / 4, 2 * MEGABYTE}) {
      linkRate = rate;
      measureRate(30);
      assertThat(measureRate(30, backlog)).isGreaterThan(0.97 * rate);
      assertThat(linkIdleAt - now).isLessThan(500);
    }
  }

  @Test
  void smallestBacklogGoesFirstAcrossAgentsAndFullsKeepTheirShare() {
    Flow large = new Flow(0, "large", TrafficClass.BACKLOG, 900 * MEGABYTE);
    Flow small = new Flow(1, "small", TrafficClass.BACKLOG, 300 * MEGABYTE);
    Flow full = new Flow(2, "full", TrafficClass.FULL, UNLIMITED);
    assertThat(measureRate(25, full)).isBetween(0.015 * bandwidth, 0.025 * bandwidth);
    assertThat(small.deliveredBytes).isGreaterThan(220 * MEGABYTE);
    assertThat(large.deliveredBytes).isZero();
  }

  @Test
  void fullsKeepToTheirShareWhileLogWaitsForItsConnections() {
    Flow log = new Flow(0, "log", TrafficClass.BACKLOG, UNLIMITED);
    log.windowBytes = MEGABYTE / 2;
    Flow full = new Flow(1, "full", TrafficClass.FULL, UNLIMITED);
    measureRate(5);
    assertThat(measureRate(20, full) / measureRate(20, log)).isBetween(0.015, 0.025);

    log.unsentBytes = 0;
    measureRate(5);
    assertThat(measureRate(5, full)).isGreaterThan(0.98 * bandwidth);
  }

  @Test
  void tenantThatUsesLessOvertakesOneWhoseQueueIsShorter() {
    Flow heavy = new Flow(0, "heavy", TrafficClass.LIVE_LOG, UNLIMITED);
    agents.get(0).priorities.setBacklog("heavy", createQueue(MEGABYTE));
    measureRate(20, heavy);
    Flow light = new Flow(1, "light", TrafficClass.LIVE_LOG, 20 * MEGABYTE);
    measureRate(3);
    assertThat(light.deliveredBytes).isEqualTo(20 * MEGABYTE);
  }

  @Test
  void baselineOutweighsAnotherFullWithoutStarvingIt() {
    Flow baseline = new Flow(0, "new", TrafficClass.BASELINE, UNLIMITED);
    Flow weekly = new Flow(1, "old", TrafficClass.FULL, UNLIMITED);
    measureRate(120);
    assertThat((double) baseline.deliveredBytes / weekly.deliveredBytes).isBetween(8.0, 24.0);
  }

  @ParameterizedTest
  @ValueSource(longs = {90 * MEGABYTE, 100 * MEGABYTE})
  void linkIsFullSoonAfterAnOutageSilencedEveryAgent(long rate) {
    bandwidth = 100 * MEGABYTE;
    linkRate = rate;
    Flow[] flows =
        IntStream.range(0, agents.size())
            .mapToObj(index -> new Flow(index, "t" + index, TrafficClass.FULL, UNLIMITED))
            .toArray(Flow[]::new);
    measureRate(10);
    reportsLost = true;
    measureRate(60);
    reportsLost = false;

    assertThat(measureRate(3, flows)).isGreaterThan(0.65 * linkRate);
  }

  @Test
  void pausedAgentDoesNotKeepTheLink() {
    new Flow(0, "a", TrafficClass.BACKLOG, UNLIMITED);
    Flow full = new Flow(1, "b", TrafficClass.FULL, UNLIMITED);
    measureRate(5);
    agents.get(0).paused = true;
    measureRate(5);
    assertThat(measureRate(5, full)).isGreaterThan(0.98 * bandwidth);
  }
}
