package dev.tallow.rpc.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import dev.tallow.common.link.Lane;
import dev.tallow.common.model.Cell;
import dev.tallow.common.work.TaskRunner;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A server's reassembly of requests, over loopback connections. */
class AgentSessionTest implements FrameChannel.Listener {
  private static final byte[] CONTENT = {1, 2, 3, 4, 5, 6};

  private final Settings settings =
      new Settings(
          Map.of(
              "node.name",
              "server",
              "link.listen",
              "127.0.0.1:0",
              "link.tls",
              "false",
              "link.receive-buffer",
              "4MB"));
  private final TaskRunner tasks = new TaskRunner();
  private final LinkListener listener =
      new LinkListener(() -> settings, InstantSource.system(), tasks);
  private final BlockingQueue<Frame> received = new LinkedBlockingQueue<>();
  private final List<byte[]> payloads = new CopyOnWriteArrayList<>();
  private FrameChannel control;
  private FrameChannel stripe;

  @BeforeEach
  void connectAgent() throws Exception {
    for (Lane lane : Lane.values()) {
      listener.register(
          lane.name(),
          lane,
          request -> {
            payloads.add(request.payload());
            return Cell.EMPTY;
          });
    }
    FrameChannel.Factory channels =
        ServerConnection.createFactory("127.0.0.1:" + listener.start(), settings, Runnable::run);
    control = channels.openChannel(FrameChannel.Role.CONTROL, this);
    takeFrame(Frame.Hello.class);
    stripe = channels.openChannel(FrameChannel.Role.DATA, this);
    takeFrame(Frame.Hello.class);
  }

  @AfterEach
  void stopServer() {
    control.close();
    stripe.close();
    listener.close();
    tasks.close();
  }

  @Override
  public void onFrame(Frame frame) {
    received.add(frame);
  }

  @Override
  public void onMessageStart() {}

  @Override
  public void onFailure(String cause) {}

  private <T> T takeFrame(Class<T> type) throws InterruptedException {
    Frame frame;
    do {
      frame = Objects.requireNonNull(received.poll(60, TimeUnit.SECONDS), "no frame in 60 s");
    } while (!type.isInstance(frame));
    return type.cast(frame);
  }

  private static Frame createSlice(long callId, int position, int length) {
    return new Frame.Slice(
        new Frame.Open(callId, "FULL", 0, CONTENT.length, 0, false),
        position,
        CONTENT,
        position,
        length);
  }

  @Test
  void slicesInAnyOrderAndRepeatedSlicesRunTheHandlerOnce() throws Exception {
    stripe.sendMessage(List.of(createSlice(0, 4, 2), createSlice(0, 4, 2), createSlice(0, 0, 2)));
    control.sendMessage(List.of(createSlice(0, 2, 2)));
    assertThat(takeFrame(Frame.End.class)).isEqualTo(new Frame.End(0, Frame.Outcome.OK));

    stripe.sendMessage(List.of(createSlice(0, 0, 6), createSlice(1, 0, 6)));
    assertThat(takeFrame(Frame.End.class)).isEqualTo(new Frame.End(1, Frame.Outcome.OK));
    assertThat(payloads).containsExactly(CONTENT, CONTENT);
  }

  @Test
  void sequentialFramesOfAnOlderAgentAreAccepted() throws Exception {
    control.sendMessage(
        List.of(
            new Frame.Open(0, "LOG", 1, CONTENT.length, 0, false),
            new Frame.Data(0, CONTENT, 0, 1),
            new Frame.Data(0, CONTENT, 0, 4),
            new Frame.Data(0, CONTENT, 4, 2)));
    assertThat(takeFrame(Frame.End.class)).isEqualTo(new Frame.End(0, Frame.Outcome.OK));
    assertThat(payloads).containsExactly(CONTENT);
  }

  @Test
  void aSmallRequestIsAcceptedWhileBulkDataFillsTheBuffer() throws Exception {
    control.sendMessage(
        List.of(
            new Frame.Open(0, "LOG", 0, 4_000_000, 0, false),
            new Frame.Open(1, "LOG", 0, 1_000_000, 0, false),
            createSlice(2, 0, 6)));
    assertThat(takeFrame(Frame.End.class)).isEqualTo(new Frame.End(1, Frame.Outcome.FAILED));
    assertThat(takeFrame(Frame.End.class)).isEqualTo(new Frame.End(2, Frame.Outcome.OK));
  }
}
