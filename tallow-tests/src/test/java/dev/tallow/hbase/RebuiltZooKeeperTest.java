package dev.tallow.hbase;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import java.io.File;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.zookeeper.ReadOnlyZKClient;
import org.apache.hbase.thirdparty.io.netty.util.HashedWheelTimer;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A server keeps polling a site whose ZooKeeper is replaced by an empty one. */
class RebuiltZooKeeperTest {
  @TempDir private Path directory;
  private final HashedWheelTimer timer = new HashedWheelTimer();
  private ServerCnxnFactory server;

  @AfterEach
  void stopServer() {
    server.shutdown();
    timer.stop();
  }

  @Test
  void clientOfTheOtherSiteReadsTheRebuiltZooKeeper() throws Exception {
    startServer("lost", 0);
    server.getZooKeeperServer().setZxid(1_000_000);
    int port = server.getLocalPort();
    try (ReadOnlyZKClient client = new ReadOnlyZKClient(loadConfiguration(port), timer)) {
      assertThat(client.list("/").get()).contains("zookeeper");
      server.shutdown();
      List<CompletableFuture<List<String>>> reads = new ArrayList<>(List.of(client.list("/")));

      startServer("rebuilt", port);

      await()
          .pollInterval(Duration.ofSeconds(1))
          .atMost(Duration.ofSeconds(50))
          .until(
              () -> {
                reads.add(client.list("/"));
                return reads.stream()
                    .skip(1)
                    .anyMatch(read -> read.isDone() && !read.isCompletedExceptionally());
              });
    }
  }

  private void startServer(String name, int port) throws Exception {
    File dataDirectory = directory.resolve(name).toFile();
    server = ServerCnxnFactory.createFactory(new InetSocketAddress("127.0.0.1", port), 10);
    server.startup(new ZooKeeperServer(dataDirectory, dataDirectory, 5_000));
  }

  private Configuration loadConfiguration(int port) throws Exception {
    Files.writeString(directory.resolve("hbase-site.xml"), "<configuration/>");
    var key = SiteSettings.SOURCE_HBASE_CONFIG;
    Settings settings = new Settings(Map.of(key.key(), directory.toString()));
    Configuration configuration = HBaseSite.loadOtherSite(settings, key).getConfiguration();
    configuration.set(HConstants.ZOOKEEPER_QUORUM, "127.0.0.1:" + port);
    return configuration;
  }
}
