package dev.tallow.devcluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Collections;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LinkProxyTest {
  private final Bottleneck forward = new Bottleneck();
  private final Bottleneck backward = new Bottleneck();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private ServerSocket echoServer;
  private LinkProxy proxy;

  @BeforeEach
  void startEchoServer() throws IOException {
    echoServer = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
    threads.submit(
        () -> {
          while (true) {
            Socket socket = echoServer.accept();
            threads.submit(
                () -> {
                  try (socket) {
                    return socket.getInputStream().transferTo(socket.getOutputStream());
                  }
                });
          }
        });
    forward.configure(true, 1000, 0);
    backward.configure(true, 1000, 0);
    proxy = new LinkProxy(0, echoServer.getLocalPort(), forward, backward);
  }

  @AfterEach
  void stopEchoServer() throws IOException {
    proxy.close();
    echoServer.close();
    threads.shutdownNow();
  }

  @Test
  void connectionsShareOneRateAndEveryByteIsCounted() throws Exception {
    forward.configure(true, 8, 0);
    byte[] content = new byte[250_000];
    new Random(1).nextBytes(content);
    long startNanos = System.nanoTime();

    for (Future<byte[]> echo :
        threads.<byte[]>invokeAll(Collections.nCopies(4, () -> echo(content)))) {
      assertThat(echo.get()).isEqualTo(content);
    }

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(990));
    assertThat(forward.getDeliveredBytes()).isEqualTo(1_000_000);
    assertThat(backward.getDeliveredBytes()).isEqualTo(1_000_000);
  }

  @Test
  void replyTakesAtLeastTheRoundTripTime() throws Exception {
    forward.configure(true, 1000, 400);
    backward.configure(true, 1000, 400);
    long startNanos = System.nanoTime();

    assertThat(echo(new byte[] {7})).containsExactly(7);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(399));
  }

  @Test
  void outageIsSilentAndLosesNothing() throws Exception {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), proxy.getPort())) {
      socket.getOutputStream().write(1);
      assertThat(socket.getInputStream().read()).isEqualTo(1);

      backward.configure(false, 1000, 0);
      socket.getOutputStream().write(2);
      socket.setSoTimeout(300);
      assertThatThrownBy(() -> socket.getInputStream().read())
          .isInstanceOf(SocketTimeoutException.class);

      backward.configure(true, 1000, 0);
      socket.setSoTimeout(60_000);
      assertThat(socket.getInputStream().read()).isEqualTo(2);
    }
  }

  private byte[] echo(byte[] content) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), proxy.getPort())) {
      socket.getOutputStream().write(content);
      socket.shutdownOutput();
      return socket.getInputStream().readAllBytes();
    }
  }
}
