package dev.tallow.hbase.store;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.apache.hadoop.hdfs.client.HdfsClientConfigKeys;
import org.apache.hadoop.net.NetUtils;

/**
 * Tests the port through which a DataNode receives blocks. A running DataNode closes a connection
 * whose input ends before the first operation; the kernel of a paused one only accepts it.
 *
 * <p>The result does not depend on the IPC port. Nor does it depend on this process's load, because
 * the kernel receives the answer, and a socket reports a timeout only if none has arrived.
 */
final class TransferPortProbe {
  private static final int TIMEOUT_MILLIS = 3_000;

  private TransferPortProbe() {}

  /** Returns false only after a timeout, where a write to the DataNode would block too. */
  static boolean pingNode(DataNodeMonitor.Target target) {
    boolean usesHostname =
        target
            .configuration()
            .getBoolean(
                HdfsClientConfigKeys.DFS_CLIENT_USE_DN_HOSTNAME,
                HdfsClientConfigKeys.DFS_CLIENT_USE_DN_HOSTNAME_DEFAULT);
    InetSocketAddress address = NetUtils.createSocketAddr(target.node().getXferAddr(usesHostname));
    try (Socket socket = new Socket()) {
      socket.connect(address, TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.shutdownOutput();
      socket.getInputStream().read();
      return true;
    } catch (IOException e) {
      // After a refusal or a reset, Hadoop's client replaces the DataNode without a delay.
      return !(e instanceof SocketTimeoutException);
    }
  }
}
