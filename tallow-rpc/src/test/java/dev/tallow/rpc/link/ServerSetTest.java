package dev.tallow.rpc.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tallow.common.config.Settings;
import dev.tallow.common.link.Lane;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs with the default {@code node.session-timeout} and {@code link.timeout}. */
class ServerSetTest implements ServerSession.Events {
  private static final String FIRST = "first:1";
  private static final String SECOND = "second:1";
  private static final int TICK_MILLIS = 250;

  private final Settings settings =
      new Settings(
          Map.of(
              "node.name",
              "agent",
              "link.bandwidth",
              "800Mbps",
              "link.servers",
              FIRST + "," + SECOND));
  private final ListMultimap<String, Reply> pendingReplies = ArrayListMultimap.create();
  private final Map<String, FrameChannel.Listener> controlListeners = new HashMap<>();
  private final List<String> closeCauses = new ArrayList<>();
  private long now = 1_000_000;
  private final ServerSet servers =
      new ServerSet(
          () -> settings,
          () -> Instant.ofEpochMilli(now),
          address -> (role, listener) -> openChannel(address, role, listener),
          this,
          new SendCounters());

  private record Reply(FrameChannel.Listener listener, Frame frame) {}

  @BeforeEach
  void connectServers() throws IOException {
    servers.maintainSessions();
    advanceTime(2_000, FIRST, SECOND);
  }

  @Test
  void silentServerLosesItsTenantsAfterTheSessionTimeoutWhileAnotherAnswers() throws IOException {
    String owner = servers.route("acme").getAddress();
    String other = owner.equals(FIRST) ? SECOND : FIRST;

    advanceTime(3_000, other);
    assertThat(servers.route("acme").getAddress()).isEqualTo(owner);

    advanceTime(TICK_MILLIS, other);
    assertThat(servers.route("acme").getAddress()).isEqualTo(other);
  }

  @Test
  void outageShorterThanTheLinkTimeoutEndsNoSessionAlthoughOneServerAnswersFirst()
      throws IOException {
    advanceTime(4_000);
    advanceTime(750, FIRST);
    advanceTime(5_000, FIRST, SECOND);

    assertThat(closeCauses).isEmpty();
  }

  private void advanceTime(long millis, String... answeringAddresses) throws IOException {
    for (long endTime = now + millis; now < endTime; ) {
      now += TICK_MILLIS;
      for (String address : answeringAddresses) {
        controlListeners.get(address).onMessageStart();
        for (Reply reply : pendingReplies.removeAll(address)) {
          reply.listener().onFrame(reply.frame());
        }
      }
      servers.maintainSessions();
    }
  }

  private FrameChannel openChannel(
      String address, FrameChannel.Role role, FrameChannel.Listener listener) {
    if (role == FrameChannel.Role.CONTROL) {
      controlListeners.put(address, listener);
    }
    pendingReplies.put(address, new Reply(listener, new Frame.Hello(address)));
    return new FrameChannel() {
      @Override
      public int sendMessage(List<Frame> frames) {
        pendingReplies.put(address, new Reply(listener, new Frame.Ack()));
        return 0;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void onHello(ServerSession session) {}

  @Override
  public void onCredit(Lane lane, long creditBytes) {}

  @Override
  public void onClose(ServerSession session, Collection<OutboundCall> calls, String cause) {
    closeCauses.add(cause);
  }
}
