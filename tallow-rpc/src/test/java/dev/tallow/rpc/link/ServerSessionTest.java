package dev.tallow.rpc.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.LinkSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.link.Lane;
import dev.tallow.common.link.Priorities;
import dev.tallow.common.link.SendQueue;
import dev.tallow.common.link.TrafficClass;
import dev.tallow.common.model.Cell;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A session in simulated time, over connections that each carry a limited rate. */
class ServerSessionTest implements ServerSession.Events {
  private static final long BANDWIDTH = 100_000_000;
  private static final int ROUND_TRIP_MILLIS = 60;
  private static final int TICK_MILLIS = 25;
  private static final byte[] PAYLOAD = new byte[4 << 20];

  private long now = 1_000_000;
  private long connectionRate = 1_000_000;
  private long queueMillis;
  private long linkRate = Long.MAX_VALUE;
  private double linkIdleTime;
  private long logBytes;
  private static final byte[] FULL_PAYLOAD = new byte[4 << 20];
  private final InstantSource clock = () -> Instant.ofEpochMilli(now);
  private Settings settings = new Settings(Map.of("link.bandwidth", "800Mbps"));
  private final SendQueue queue = new SendQueue(new Priorities(() -> settings, clock), clock);
  private final SendCounters counters = new SendCounters();
  private final List<FakeChannel> channels = new ArrayList<>();
  private final List<String> closeCauses = new ArrayList<>();
  private final ServerSession session =
      new ServerSession("server:1", "agent", FakeChannel::new, this, counters, clock);

  private record Reply(double time, Frame frame) {}

  private final class FakeChannel implements FrameChannel {
    final FrameChannel.Role role;
    final FrameChannel.Listener listener;
    final Deque<Reply> replies = new ArrayDeque<>();
    double idleTime;
    long rateDivisor = 1;

    boolean silent;

    FakeChannel(FrameChannel.Role role, FrameChannel.Listener listener) {
      this.role = role;
      this.listener = listener;
      channels.add(this);
      replies.add(new Reply(now + 3.0 * ROUND_TRIP_MILLIS, new Frame.Hello("server")));
    }

    @Override
    public int sendMessage(List<Frame> frames) {
      int byteCount =
          frames.stream()
              .mapToInt(frame -> frame instanceof Frame.Slice slice ? slice.length() : 0)
              .sum();
      logBytes +=
          frames.stream()
              .mapToInt(
                  frame ->
                      frame instanceof Frame.Slice slice && slice.buffer() == PAYLOAD
                          ? slice.length()
                          : 0)
              .sum();
      idleTime =
          Math.max(idleTime, (double) now) + byteCount * 1000.0 * rateDivisor / connectionRate;
      linkIdleTime = Math.max(linkIdleTime, (double) now) + byteCount * 1000.0 / linkRate;
      replies.add(
          new Reply(
              Math.max(idleTime, linkIdleTime) + ROUND_TRIP_MILLIS + queueMillis, new Frame.Ack()));
      return byteCount;
    }

    @Override
    public void close() {
      channels.remove(this);
    }
  }

  @Override
  public void onHello(ServerSession started) {}

  @Override
  public void onCredit(Lane lane, long creditBytes) {}

  @Override
  public void onClose(ServerSession closed, Collection<OutboundCall> calls, String cause) {
    closeCauses.add(cause);
  }

  private void addCalls(int count) {
    for (int index = 0; index < count; index++) {
      addCall(TrafficClass.CONTROL);
    }
  }

  private void addCall(TrafficClass trafficClass) {
    OutboundCall call =
        new OutboundCall(
            "acme",
            trafficClass,
            new Request(
                "log", Cell.EMPTY, trafficClass.getLane() == Lane.LOG ? PAYLOAD : FULL_PAYLOAD),
            clock);
    call.attach(session);
    queue.add(call);
  }

  /** Grants the whole bandwidth for {@code seconds}, and returns the delivered bytes per second. */
  private long measureRate(int seconds) throws IOException {
    long startBytes = counters.deliveredBytes;
    advanceTime(seconds * 1000L);
    return (counters.deliveredBytes - startBytes) / seconds;
  }

  private void advanceTime(long millis) throws IOException {
    for (long end = now + millis; now < end; now += 5) {
      for (FakeChannel channel : List.copyOf(channels)) {
        while (!channel.silent
            && !channel.replies.isEmpty()
            && channel.replies.getFirst().time() <= now) {
          channel.listener.onMessageStart();
          channel.listener.onFrame(channel.replies.removeFirst().frame());
        }
      }
      if (now % TICK_MILLIS == 0 && !session.isClosed()) {
        session.maintainSession(settings, 1024 - channels.size());
        queue.spendCredit(Lane.FULL, queue.spendCredit(Lane.LOG, BANDWIDTH * TICK_MILLIS / 1000));
        session.getPool().fillStripes();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {3_500_000, 1_000_000, 250_000})
  void oneTenantFillsTheLinkOverSlowConnectionsWhichCloseWhenIdle(long rate) throws IOException {
    connectionRate = rate;
    addCalls(400);
    measureRate(8);
    assertThat(measureRate(5)).isGreaterThan(BANDWIDTH * 98 / 100);
    assertThat((long) channels.size()).isLessThan(3 * BANDWIDTH / rate);

    measureRate(400);
    assertThat(counters.deliveredBytes).isEqualTo(400L * PAYLOAD.length);
    assertThat(counters.unscheduledBytes).as("repeated bytes").isZero();
    assertThat(channels)
        .extracting(channel -> channel.role)
        .containsExactly(FrameChannel.Role.CONTROL, FrameChannel.Role.DATA);
    assertThat(closeCauses).isEmpty();
  }

  /** Returns the longest time until the last byte of a frame is sent, once the pool has grown. */
  private long measureBurstMillis() throws IOException {
    long maxMillis = 0;
    for (int pass = 0; pass < 20; pass++) {
      long startTime = now;
      logBytes = 0;
      addCall(TrafficClass.LIVE_LOG);
      while (logBytes < PAYLOAD.length) {
        advanceTime(5);
      }
      maxMillis = pass < 10 ? 0 : Math.max(maxMillis, now - startTime);
      advanceTime(Math.max(0, startTime + 750 - now));
    }
    return maxMillis;
  }

  @Test
  void aBurstOfLogDoesNotStartFromTheMinimumWindows() throws IOException {
    connectionRate = 20_000_000;

    assertThat(measureBurstMillis()).isLessThan(ROUND_TRIP_MILLIS);
  }

  /** Returns the time from a frame's start until its last acknowledgement, and ends the pass. */
  private long measureFrameMillis(int byteCount) throws IOException {
    long startTime = now;
    OutboundCall call =
        new OutboundCall(
            "acme",
            TrafficClass.LIVE_LOG,
            new Request("log", Cell.EMPTY, new byte[byteCount]),
            clock);
    call.attach(session);
    queue.add(call);
    while (!call.isFinished() || session.getPool().getOutstandingBytes() > 0) {
      advanceTime(5);
    }
    long millis = now - startTime;
    advanceTime(Math.max(0, startTime + 750 - now));
    return millis;
  }

  @Test
  void frameIsSpreadOverAllConnectionsButASlowOne() throws IOException {
    connectionRate = 500_000;
    measureBurstMillis();
    channels.get(1).rateDivisor = 10;
    for (int pass = 0; pass < 5; pass++) {
      measureFrameMillis(400_000);
    }

    assertThat(measureFrameMillis(400_000)).isLessThan(2 * ROUND_TRIP_MILLIS);
  }

  @Test
  void busyPoolGetsAConnectionForEachFiveMegabitsWithoutAProbe() throws IOException {
    connectionRate = 2_500_000;
    for (int pass = 0; pass < 10; pass++) {
      addCalls(8);
      advanceTime(750);
    }

    assertThat(session.getPool().getConnectionCount()).isBetween(60, 80);
  }

  @Test
  void logOvertakesThePendingSlicesOfAFull() throws IOException {
    settings = new Settings(Map.of("link.bandwidth", "160Mbps"));
    connectionRate = 200_000;
    for (int index = 0; index < 200; index++) {
      addCall(TrafficClass.FULL);
    }

    assertThat(measureBurstMillis()).isLessThan(300);
  }

  @Test
  void slicesOfASilentConnectionTakeOthersWithoutAReset() throws IOException {
    addCalls(50);
    measureRate(2);
    channels.get(3).silent = true;
    measureRate(20);
    assertThat(counters.deliveredBytes).isEqualTo(50L * PAYLOAD.length);
    assertThat(counters.unscheduledBytes).as("repeated bytes").isBetween(1L, 500_000L);

    channels.get(3).silent = false;
    measureRate(1);
    assertThat(session.getPool().getOutstandingBytes()).isZero();
    assertThat(closeCauses).isEmpty();
  }

  @Test
  void delayThatOtherTrafficCausesDoesNotKeepTheLinkEmpty() throws IOException {
    measureRate(1);
    queueMillis = 40;
    addCalls(1000);
    measureRate(10);
    assertThat(measureRate(25)).isGreaterThan(BANDWIDTH * 9 / 10);
  }

  @ParameterizedTest
  @CsvSource({"160Mbps, 33", "800Mbps, 65"})
  void connectionsThatDoNotRaiseTheRateOfAFullLinkAreNotMultiplied(
      String bandwidth, int maxConnectionCount) throws IOException {
    settings = new Settings(Map.of("link.bandwidth", bandwidth));
    linkRate = 8 * connectionRate;
    addCalls(1000);
    measureRate(5);
    assertThat(measureRate(100)).isGreaterThan(linkRate * 98 / 100);
    assertThat(channels)
        .as("the control connection, the minimum of others and one probe")
        .hasSizeLessThanOrEqualTo(maxConnectionCount);
  }

  @Test
  void aLinkThatCollapsesEndsTheSession() throws IOException {
    connectionRate = 10_000_000;
    addCalls(1000);
    measureRate(5);
    connectionRate = 10_000;
    queueMillis = 200;
    measureRate(10);
    assertThat(closeCauses).singleElement().asString().contains("the link slowed");
  }

  /** As the session that follows a collapse, when fulls are retried before the log. */
  @ParameterizedTest
  @ValueSource(strings = {"3s", "5s"})
  void aSessionOnACollapsedLinkQueuesOnlyWhatItCanDeliverWithinTheTimeout(String timeout)
      throws IOException {
    settings = new Settings(Map.of("link.bandwidth", "800Mbps", "link.timeout", timeout));
    linkRate = 250_000;
    long maxQueuedBytes = linkRate * settings.get(LinkSettings.TIMEOUT).toSeconds();
    addCalls(10);

    for (int second = 0; second < 60; second++) {
      measureRate(1);
      assertThat(closeCauses).isEmpty();
      assertThat(session.getPool().getOutstandingBytes()).isLessThan(maxQueuedBytes);
    }

    assertThat(measureRate(60)).isGreaterThan(linkRate * 9 / 10);
  }
}
