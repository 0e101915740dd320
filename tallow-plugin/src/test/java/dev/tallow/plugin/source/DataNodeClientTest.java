package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.SynchronousQueue;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.proto.ClientDatanodeProtocolProtos.ClientDatanodeProtocolService;
import org.apache.hadoop.hdfs.protocolPB.ClientDatanodeProtocolPB;
import org.apache.hadoop.ipc.ProtobufRpcEngine2;
import org.apache.hadoop.ipc.RPC;
import org.junit.jupiter.api.Test;

class DataNodeClientTest {
  private static final int MAX_CALL_COUNT = 10;

  /** A sender thread that polls with a timeout of 0 is never in the state TIMED_WAITING. */
  @Test
  void senderThreadBlocksWhileCallIsUnanswered() throws IOException {
    RPC.Server server = startSilentServer();
    try {
      DatanodeInfo node =
          new DatanodeInfo.DatanodeInfoBuilder()
              .setIpAddr("127.0.0.1")
              .setIpcPort(server.getPort())
              .build();
      var block = new LocatedBlock(new ExtendedBlock("pool", 1), new DatanodeInfo[] {node});
      List<Thread.State> states = new ArrayList<>();
      for (int callCount = 0;
          callCount < MAX_CALL_COUNT && !states.contains(Thread.State.TIMED_WAITING);
          callCount++) {
        try (DataNodeClient client = new DataNodeClient(node, block, new Configuration())) {
          FutureTask<Long> call = new FutureTask<>(client::readUptimeMillis);
          new Thread(call).start();
          while (!call.isDone() && !states.contains(Thread.State.TIMED_WAITING)) {
            Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> isSenderTo(thread, node))
                .map(Thread::getState)
                .filter(state -> !states.contains(state))
                .forEach(states::add);
          }
          call.cancel(true);
        }
      }
      assertThat(states).contains(Thread.State.TIMED_WAITING);
    } finally {
      server.stop();
    }
  }

  /** The server completes the handshake, and its handler blocks until the server stops. */
  private static RPC.Server startSilentServer() throws IOException {
    Configuration configuration = new Configuration();
    RPC.setProtocolEngine(configuration, ClientDatanodeProtocolPB.class, ProtobufRpcEngine2.class);
    var handler =
        Reflection.newProxy(
            ClientDatanodeProtocolPB.class,
            (proxy, method, arguments) -> new SynchronousQueue<>().take());
    RPC.Server server =
        new RPC.Builder(configuration)
            .setProtocol(ClientDatanodeProtocolPB.class)
            .setInstance(ClientDatanodeProtocolService.newReflectiveBlockingService(handler))
            .setBindAddress("127.0.0.1")
            .build();
    server.start();
    return server;
  }

  private static boolean isSenderTo(Thread thread, DatanodeInfo node) {
    return thread.getName().startsWith("IPC Parameter Sending Thread")
        && thread.getName().endsWith(":" + node.getIpcPort());
  }
}
