package dev.tallow.tests.isolation;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;

/** Forwards calls to a NameNode, and discards all of them from the first call of one method on. */
final class StallingProxy implements Closeable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final Closer sockets = Closer.create();
  private final String methodName;
  private volatile boolean isSilent;

  StallingProxy(URI nameNode, String methodName) throws IOException {
    this.methodName = methodName;
    startTask(
        () -> {
          while (true) {
            Socket client = registerSocket(listener.accept());
            Socket server = registerSocket(new Socket(nameNode.getHost(), nameNode.getPort()));
            startTask(() -> forwardRequests(client, server));
            startTask(() -> server.getInputStream().transferTo(client.getOutputStream()));
          }
        });
  }

  /** A task ends with an exception when its socket closes. */
  private void startTask(Callable<?> task) {
    executor.execute(new FutureTask<>(task));
  }

  String getUri() {
    return "hdfs://%s:%d"
        .formatted(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
  }

  boolean isSilent() {
    return isSilent;
  }

  private synchronized Socket registerSocket(Socket socket) {
    return sockets.register(socket);
  }

  private Void forwardRequests(Socket client, Socket server) throws IOException {
    byte[] buffer = new byte[64 << 10];
    for (int length = client.getInputStream().read(buffer);
        length >= 0;
        length = client.getInputStream().read(buffer)) {
      if (new String(buffer, 0, length, StandardCharsets.ISO_8859_1).contains(methodName)) {
        isSilent = true;
      }
      if (!isSilent) {
        server.getOutputStream().write(buffer, 0, length);
      }
    }
    return null;
  }

  @Override
  public synchronized void close() throws IOException {
    listener.close();
    sockets.close();
    executor.shutdownNow();
  }
}
