package dev.tallow.devcluster;

import dev.tallow.common.work.Task;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards one port through the link. During an outage nothing crosses, not even the opening or
 * closing of a connection, so peers see silence and never a reset.
 */
public final class LinkProxy implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(LinkProxy.class);
  private static final int SOCKET_BUFFER_BYTES = 128 * 1024;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final ServerSocket listener = new ServerSocket();
  private final InetSocketAddress targetAddress;
  private final Bottleneck forward;
  private final Bottleneck backward;

  /** Empty {@code bytes} mark the end of the stream. */
  private record Chunk(byte[] bytes, long arrivalNanos) {}

  /** Forwards between two loopback ports. */
  public LinkProxy(int port, int targetPort, Bottleneck forward, Bottleneck backward)
      throws IOException {
    this(
        new InetSocketAddress(ClusterFiles.HOST, port),
        new InetSocketAddress(ClusterFiles.HOST, targetPort),
        forward,
        backward);
  }

  LinkProxy(
      InetSocketAddress address,
      InetSocketAddress targetAddress,
      Bottleneck forward,
      Bottleneck backward)
      throws IOException {
    this.targetAddress = targetAddress;
    this.forward = forward;
    this.backward = backward;
    // Between hosts, a fixed buffer would limit each connection to its size per round trip.
    if (address.getAddress().isLoopbackAddress()) {
      listener.setReceiveBufferSize(SOCKET_BUFFER_BYTES);
    }
    listener.bind(address);
    submit(
        () -> {
          while (!listener.isClosed()) {
            Socket client = listener.accept();
            submit(() -> relay(client));
          }
        });
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  private void relay(Socket client) throws IOException, InterruptedException {
    try (client;
        Socket target = new Socket()) {
      forward.waitUntilUp();
      backward.waitUntilUp();
      if (targetAddress.getAddress().isLoopbackAddress()) {
        target.setReceiveBufferSize(SOCKET_BUFFER_BYTES);
      }
      target.connect(targetAddress);
      client.setTcpNoDelay(true);
      target.setTcpNoDelay(true);
      CountDownLatch openDirections = new CountDownLatch(2);
      startDirection(client, target, forward, openDirections);
      startDirection(target, client, backward, openDirections);
      openDirections.await();
    }
  }

  private void startDirection(Socket from, Socket to, Bottleneck link, CountDownLatch open) {
    BlockingQueue<Chunk> inFlight = new LinkedBlockingQueue<>();
    Future<?> reader = submit(() -> readChunks(from, link, inFlight));
    submit(
        () -> {
          try {
            writeChunks(inFlight, link, to);
          } catch (IOException peerClosed) {
            reader.cancel(true);
            to.close();
          } finally {
            open.countDown();
          }
        });
  }

  private static void readChunks(Socket from, Bottleneck link, BlockingQueue<Chunk> inFlight)
      throws InterruptedException {
    byte[] buffer = new byte[Bottleneck.MAX_CHUNK_BYTES];
    try {
      InputStream input = from.getInputStream();
      int length;
      long readyNanos = System.nanoTime();
      while ((length = input.read(buffer, 0, link.getChunkBytes())) > 0) {
        readyNanos = link.paceConnection(length, readyNanos);
        inFlight.add(new Chunk(Arrays.copyOf(buffer, length), link.enqueue(length)));
        while (inFlight.size() > link.getWindowChunks()) {
          Thread.sleep(1);
        }
      }
    } catch (IOException e) {
      LOG.debug("connection {} ended", from, e);
    }
    inFlight.add(new Chunk(new byte[0], link.enqueue(0)));
  }

  private static void writeChunks(BlockingQueue<Chunk> inFlight, Bottleneck link, Socket to)
      throws IOException, InterruptedException {
    while (true) {
      Chunk chunk = inFlight.take();
      link.dequeue(chunk.bytes().length, chunk.arrivalNanos());
      if (chunk.bytes().length == 0) {
        to.shutdownOutput();
        return;
      }
      to.getOutputStream().write(chunk.bytes());
    }
  }

  private Future<?> submit(Task task) {
    return threads.submit(
        () -> {
          try {
            task.run();
          } catch (IOException | InterruptedException e) {
            LOG.debug("forwarding to {} ended", targetAddress, e);
          }
        });
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }
}
