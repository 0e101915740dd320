package dev.tallow.bench.link;

import com.google.common.primitives.Longs;
import dev.tallow.common.store.IoFutures;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** The control: TCP flows that send as fast as they can, measured by their receiver. */
final class PlainTcp {
  static final int MAX_FLOW_COUNT = 1024;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int RESULT_TIMEOUT_SECONDS = 60;

  private PlainTcp() {}

  /** Accepts flows until {@code listener} is closed. */
  static void acceptFlows(ServerSocket listener, Executor executor) throws IOException {
    while (!listener.isClosed()) {
      Socket socket = listener.accept();
      IoFutures.run(() -> receiveFlow(socket), executor);
    }
  }

  private static void receiveFlow(Socket socket) throws IOException {
    try (socket) {
      DataInputStream input = new DataInputStream(socket.getInputStream());
      long startNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(input.readInt());
      long endNanos = startNanos + TimeUnit.SECONDS.toNanos(input.readInt());
      byte[] buffer = new byte[BUFFER_BYTES];
      long byteCount = 0;
      for (int length = 0;
          length >= 0 && System.nanoTime() - endNanos < 0;
          length = input.read(buffer)) {
        byteCount += System.nanoTime() - startNanos > 0 ? length : 0;
      }
      socket.getOutputStream().write(Longs.toByteArray(byteCount));
      input.transferTo(OutputStream.nullOutputStream());
    }
  }

  /** Returns the bytes that one flow delivered during the measurement. */
  static long sendFlow(InetSocketAddress address, LoadOptions load, Executor executor)
      throws IOException {
    try (Socket socket = new Socket()) {
      socket.setSoLinger(true, 0);
      socket.setSoTimeout((load.warmUpSeconds + load.seconds + RESULT_TIMEOUT_SECONDS) * 1000);
      socket.connect(address, RESULT_TIMEOUT_SECONDS * 1000);
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.writeInt(load.warmUpSeconds);
      output.writeInt(load.seconds);
      IoFutures.run(
          () -> {
            byte[] buffer = new byte[BUFFER_BYTES];
            while (!socket.isClosed()) {
              output.write(buffer);
            }
          },
          executor);
      return new DataInputStream(socket.getInputStream()).readLong();
    }
  }
}
