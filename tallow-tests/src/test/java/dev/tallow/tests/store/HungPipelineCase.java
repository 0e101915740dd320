package dev.tallow.tests.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.store.ObjectStores;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.net.StandardSocketFactory;

/** A DataNode answers pings and never answers one transfer, as it does while its disk hangs. */
final class HungPipelineCase {
  /** Hadoop's client gives up a read after 10 s, and a write after 25 s. */
  private static final long TIMEOUT_MILLIS = 9_000;

  private static final AtomicReference<SocketAddress> NEXT_ADDRESS = new AtomicReference<>();
  private static final byte[] CONTENT = {1, 2, 3};

  private final ObjectStore store;

  /** Sends the next connection to a DataNode to {@link #NEXT_ADDRESS}, if that is set. */
  public static final class RedirectingSocketFactory extends StandardSocketFactory {
    @Override
    public Socket createSocket() throws IOException {
      SocketAddress redirected = NEXT_ADDRESS.getAndSet(null);
      if (redirected == null) {
        return super.createSocket();
      }
      return new Socket() {
        @Override
        public void connect(SocketAddress address, int timeoutMillis) throws IOException {
          super.connect(redirected, timeoutMillis);
        }
      };
    }
  }

  HungPipelineCase(DevCluster cluster) throws IOException {
    Configuration configuration = cluster.loadConfiguration(Site.REMOTE);
    configuration.set(
        "hadoop.rpc.socket.factory.class.ClientProtocol", RedirectingSocketFactory.class.getName());
    configuration.set("dfs.client.context", "hung-pipeline");
    configuration.setInt("dfs.client.socketcache.capacity", 0);
    store = ObjectStores.open(URI.create(cluster.getRepositoryUri() + "/hung"), configuration);
  }

  void checkCallsOvertakeTheirHungTransfer(int port) throws IOException {
    String pack = "group-packs/log/shared-0-1";
    String commit = "groups/log/0000000000000001.commit";

    callWithHungTransfer(
        port,
        () -> {
          store.createUnique(pack, CONTENT);
          return true;
        });
    assertThat(callWithHungTransfer(port, () -> store.create(commit, CONTENT))).isTrue();
    assertThat(callWithHungTransfer(port, () -> store.read(commit))).isEqualTo(CONTENT);

    await().atMost(Duration.ofMinutes(1)).until(() -> store.list(".staging").isEmpty());
    assertThat(store.read(pack)).isEqualTo(CONTENT);
    assertThat(store.create(commit, new byte[] {4})).isFalse();
  }

  private static <T> T callWithHungTransfer(int port, Callable<T> call) throws IOException {
    try (ServerSocket silent = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      NEXT_ADDRESS.set(silent.getLocalSocketAddress());
      Future<T> result = IoFutures.call(call, task -> new Thread(task).start());
      assertThat(IoFutures.waitForCompletion(result, TIMEOUT_MILLIS)).isTrue();
      assertThat(NEXT_ADDRESS).hasNullValue();
      return IoFutures.getResult(result);
    }
  }
}
