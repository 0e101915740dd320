package dev.tallow.common.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SendQueueTest {
  private static final long MIB = 1 << 20;

  private final Settings settings = new Settings(Map.of("link.bandwidth", "800Mbps"));
  private final InstantSource clock = InstantSource.fixed(Instant.EPOCH);
  private final Priorities priorities = new Priorities(() -> settings, clock);
  private final SendQueue queue = new SendQueue(priorities, clock);

  /** A transfer of 10 MiB on a connection of its own, which acknowledges nothing. */
  private static final class Part implements SendQueue.Transfer {
    final String tenant;
    long sentBytes;

    Part(String tenant) {
      this.tenant = tenant;
    }

    @Override
    public String getTenant() {
      return tenant;
    }

    @Override
    public TrafficClass getTrafficClass() {
      return TrafficClass.LIVE_LOG;
    }

    @Override
    public long getSendableBytes() {
      return 10 * MIB - sentBytes;
    }

    @Override
    public long getConnectionBacklogBytes() {
      return sentBytes;
    }

    @Override
    public void sendSlice(int byteCount) {
      sentBytes += byteCount;
    }

    @Override
    public boolean isFinished() {
      return getSendableBytes() == 0;
    }
  }

  @Test
  void laterPartsOfATenantShareCreditOnlyWhenTheFirstConnectionIsBackedUp() {
    priorities.setBacklog("large", 1000 * MIB);
    List<Part> parts = List.of(new Part("large"), new Part("small"), new Part("small"));
    parts.forEach(queue::add);

    queue.spendCredit(Lane.LOG, MIB);
    assertThat(parts).extracting(part -> part.sentBytes).containsExactly(0L, MIB, 0L);

    queue.spendCredit(Lane.LOG, 7 * MIB);
    assertThat(parts).extracting(part -> part.sentBytes).containsExactly(0L, 4 * MIB, 4 * MIB);
  }
}
