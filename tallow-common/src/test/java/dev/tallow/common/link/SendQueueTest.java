package dev.tallow.common.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendQueueTest {
  private static final long MIB = 1 << 20;

  private final Settings settings = new Settings(Map.of("link.bandwidth", "800Mbps"));
  private long now;
  private final InstantSource clock = () -> Instant.ofEpochMilli(now);
  private final Priorities priorities = new Priorities(() -> settings, clock);
  private final SendQueue queue = new SendQueue(priorities, clock);

  /** A server that takes 4 MiB and acknowledges nothing. */
  private static final class SlowServer implements SendQueue.Destination {
    long availableBytes = 4 * MIB;

    @Override
    public long getAvailableBytes(Lane lane) {
      return availableBytes;
    }
  }

  /** A transfer of 3 MiB. */
  private static final class Part implements SendQueue.Transfer {
    final String tenant;
    final TrafficClass trafficClass;
    final SlowServer server;
    long sentBytes;

    Part(String tenant, TrafficClass trafficClass, SlowServer server) {
      this.tenant = tenant;
      this.trafficClass = trafficClass;
      this.server = server;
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
      return 3 * MIB - sentBytes;
    }

    @Override
    public SendQueue.Destination getDestination() {
      return server;
    }

    @Override
    public void sendSlice(int byteCount) {
      sentBytes += byteCount;
      server.availableBytes -= byteCount;
    }

    @Override
    public boolean isFinished() {
      return getSendableBytes() == 0;
    }
  }

  @Test
  void creditThatOneServerCannotTakeGoesToTheNextRank() {
    priorities.setBacklog(
        "large", new QueuedLog(List.of(new QueuedLog.Range(0, 0, 1000 * MIB)), 0));
    SlowServer shared = new SlowServer();
    List<Part> parts =
        List.of(
            new Part("large", TrafficClass.LIVE_LOG, new SlowServer()),
            new Part("small", TrafficClass.LIVE_LOG, shared),
            new Part("small", TrafficClass.LIVE_LOG, shared));
    parts.forEach(queue::add);
    assertThat(queue.listDemands(Lane.LOG))
        .extracting(SenderReport.Demand::byteCount)
        .containsExactly(4 * MIB, 3 * MIB);

    queue.spendCredit(Lane.LOG, 5 * MIB);
    assertThat(parts).extracting(part -> part.sentBytes).containsExactly(MIB, 3 * MIB, MIB);
    assertThat(queue.spendCredit(Lane.LOG, 5 * MIB)).isEqualTo(3 * MIB);
  }

  @ParameterizedTest
  @CsvSource({"10, 1", "10000, 0"})
  void largestFrameGetsHalfOfTheCreditUnlessItsTenantHasABacklog(long queuedMib, long expectedMib) {
    priorities.setBacklog(
        "large", new QueuedLog(List.of(new QueuedLog.Range(0, 0, queuedMib * MIB)), 0));
    Part large = new Part("large", TrafficClass.LIVE_LOG, new SlowServer());
    Part small = new Part("small", TrafficClass.LIVE_LOG, new SlowServer());
    small.sentBytes = 3 * MIB - 100;
    Part medium = new Part("medium", TrafficClass.LIVE_LOG, new SlowServer());
    medium.sentBytes = MIB;
    List.of(large, small, medium).forEach(queue::add);

    assertThat(queue.spendCredit(Lane.LOG, 2 * MIB)).isZero();

    assertThat(large.sentBytes).isEqualTo(expectedMib * MIB);
    assertThat(small.isFinished()).isTrue();
  }

  @Test
  void logTakesTheCreditOfFullsOnlyUntilItsOwnIsDue() {
    Part chunk = new Part("full", TrafficClass.FULL, new SlowServer());
    Part frame = new Part("log", TrafficClass.LIVE_LOG, new SlowServer());
    List.of(chunk, frame).forEach(queue::add);

    queue.spendCredit(Lane.FULL, MIB);
    now += 100;
    queue.add(new Part("log", TrafficClass.LIVE_LOG, new SlowServer()));
    queue.spendCredit(Lane.FULL, 2 * MIB);

    assertThat(List.of(frame.sentBytes, chunk.sentBytes)).containsExactly(MIB, 2 * MIB);
  }

  @Test
  void aChunkIsFinishedBeforeTheChunksOfOtherBaselinesStart() {
    List<Part> chunks =
        IntStream.range(0, 400)
            .mapToObj(index -> new Part("t" + index, TrafficClass.BASELINE, new SlowServer()))
            .toList();
    chunks.forEach(queue::add);
    for (int grant = 0; grant < 100; grant++) {
      queue.spendCredit(Lane.FULL, MIB);
    }
    assertThat(chunks).filteredOn(chunk -> chunk.sentBytes > 0 && !chunk.isFinished()).hasSize(1);
  }
}
