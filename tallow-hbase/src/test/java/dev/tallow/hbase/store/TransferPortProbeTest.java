package dev.tallow.hbase.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.store.IoFutures;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.Future;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.junit.jupiter.api.Test;

class TransferPortProbeTest {
  @Test
  void serverThatClosesAtTheEndOfInputAnswers() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Future<Boolean> answer =
          IoFutures.call(() -> pingServer(server), task -> new Thread(task).start());
      try (Socket connection = server.accept()) {
        assertThat(connection.getInputStream().readAllBytes()).isEmpty();
      }

      assertThat(IoFutures.getResult(answer)).isTrue();
    }
  }

  @Test
  void connectionThatOnlyTheKernelAcceptsIsNoAnswer() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(pingServer(server)).isFalse();
    }
  }

  private static boolean pingServer(ServerSocket server) {
    String address = server.getInetAddress().getHostAddress();
    DatanodeInfo node =
        new DatanodeInfo.DatanodeInfoBuilder()
            .setNodeID(new DatanodeID(address, address, "uuid", server.getLocalPort(), 0, 0, 0))
            .build();
    var block = new LocatedBlock(new ExtendedBlock("pool", 1), new DatanodeInfo[] {node});
    return TransferPortProbe.pingNode(
        new DataNodeMonitor.Target(node, block, new Configuration(false)));
  }
}
