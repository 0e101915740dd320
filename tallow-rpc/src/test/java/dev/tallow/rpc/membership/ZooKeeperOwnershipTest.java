package dev.tallow.rpc.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import dev.tallow.common.config.Settings;
import dev.tallow.common.work.Notifications;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.SpeedMeter;
import dev.tallow.common.work.TaskRunner;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryForever;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZooKeeperOwnershipTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Closer resources = Closer.create();
  private ZooKeeperServer server;
  private String quorum;

  private CuratorFramework client;

  @BeforeEach
  void startServer(@TempDir File directory) throws Exception {
    server = new ZooKeeperServer(directory, directory, 2_000);
    ServerCnxnFactory connections =
        ServerCnxnFactory.createFactory(new InetSocketAddress("127.0.0.1", 0), 100);
    connections.startup(server);
    resources.register(connections::shutdown);
    quorum = "127.0.0.1:" + connections.getLocalPort();
    client = resources.register(CuratorFrameworkFactory.newClient(quorum, new RetryForever(100)));
    client.start();
  }

  @AfterEach
  void stopServer() throws IOException {
    resources.close();
  }

  private MemberGroup getAgents(String hbaseNode) {
    return MemberGroup.ofAgents(quorum, new ZKClientConfig(), hbaseNode);
  }

  private MemberGroup getServers(String repository) {
    return MemberGroup.ofServers(quorum, new ZKClientConfig(), "/hbase", URI.create(repository));
  }

  private ZooKeeperOwnership joinGroup(MemberGroup group, String name) throws InterruptedException {
    return resources.register(
        new ZooKeeperOwnership(group, new Settings(Map.of("node.name", name))));
  }

  private static void waitForMembers(Ownership member, String... expected) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(member.getMembers()).containsExactly(expected));
  }

  @Test
  void installationsThatShareAnEnsembleShareNoWork() throws Exception {
    joinGroup(getAgents("/hbase-other"), "other-agent");
    joinGroup(getServers("hdfs://remote/other"), "other-server");
    await()
        .atMost(TIMEOUT)
        .until(() -> server.getZKDatabase().getDataTree().getEphemeralsCount() == 2);

    joinGroup(getAgents("/hbase"), "a");
    joinGroup(getServers("hdfs://remote/repository/"), "c");

    waitForMembers(joinGroup(getAgents("/hbase"), "b"), "a", "b");
    waitForMembers(joinGroup(getServers("hdfs://remote/repository"), "d"), "c", "d");
    assertThat(ZooKeeperOwnership.listMembers(getAgents("/hbase-other")))
        .containsExactly("other-agent");
  }

  @Test
  void processOfAnotherFormatVersionIsNoMember() throws Exception {
    MemberGroup group = getAgents("/hbase");
    Ownership member = joinGroup(group, "new");
    await().atMost(TIMEOUT).until(() -> !ZooKeeperOwnership.listMembers(group).isEmpty());
    String node = client.getChildren().forPath("/tallow/agents").get(0);

    client.create().forPath("/tallow/agents/not-a-member", new byte[0]);
    client
        .create()
        .forPath("/tallow/agents/" + node.replaceFirst("new(.*v)[0-9]+$", "old$12"), new byte[0]);
    joinGroup(group, "other");

    waitForMembers(member, "new", "other");
    assertThat(ZooKeeperOwnership.listMembers(group)).containsExactly("new", "old", "other");
  }

  @Test
  void memberWhoseSessionExpiresJoinsAndWatchesAgain() throws Exception {
    Ownership expired = joinGroup(getAgents("/hbase"), "a");
    await()
        .atMost(TIMEOUT)
        .until(() -> server.getZKDatabase().getDataTree().getEphemeralsCount() == 1);

    server.getEphemerals().keySet().forEach(server::expire);
    ZooKeeperOwnership other = joinGroup(getAgents("/hbase"), "b");

    waitForMembers(expired, "a", "b");
    waitForMembers(other, "a", "b");
    other.close();
    waitForMembers(expired, "a");
  }

  @Test
  void memberLeavesAndJoinsAgain() throws Exception {
    ZooKeeperOwnership leaving = joinGroup(getAgents("/hbase"), "a");
    Ownership other = joinGroup(getAgents("/hbase"), "b");
    waitForMembers(other, "a", "b");

    leaving.setJoined(false);
    waitForMembers(other, "b");

    leaving.setJoined(true);
    waitForMembers(other, "a", "b");
  }

  /** A symbolic link to another file system stands for a mount, which needs privileges. */
  @Test
  void serverStartsNoEmptyRepositoryWhileItsMountIsMissing(@TempDir Path directory)
      throws Exception {
    Path mountPoint = Files.createSymbolicLink(directory.resolve("mount"), Path.of("/dev/shm"));
    Path root = mountPoint.resolve("absent-repository");
    MemberGroup group = getServers(root.toUri().toString());
    RepositoryMount.requireMounted(group, root);
    RepositoryMount.requireMounted(group, root);

    Files.delete(mountPoint);
    Files.createDirectory(mountPoint);

    assertThatThrownBy(() -> RepositoryMount.requireMounted(group, root))
        .hasMessageContaining("not mounted at " + mountPoint);
    Files.createDirectories(root.resolve("keys"));
    RepositoryMount.requireMounted(group, root);
  }

  private Notifications joinNotifications(String name) throws InterruptedException {
    Notifications notifications = new Notifications();
    joinGroup(getAgents("/hbase"), name)
        .connectNotifications(notifications, resources.register(new TaskRunner()));
    return notifications;
  }

  @Test
  void memberWithoutHeartbeatsLosesItsKeysWhileItsSessionLasts() throws Exception {
    ZooKeeperOwnership active = joinGroup(getAgents("/hbase"), "a");
    ZooKeeperOwnership silent = joinGroup(getAgents("/hbase"), "b");
    waitForMembers(active, "a", "b");

    active.connectNotifications(new Notifications(), resources.register(new TaskRunner()));
    waitForMembers(active, "a");

    silent.connectNotifications(new Notifications(), resources.register(new TaskRunner()));
    waitForMembers(active, "a", "b");
  }

  @Test
  void slowMemberLosesItsKeysAndTheOthersNameIt() throws Exception {
    ZooKeeperOwnership healthy = joinGroup(getAgents("/hbase"), "a");
    ZooKeeperOwnership slow = joinGroup(getAgents("/hbase"), "b");
    TaskRunner tasks = resources.register(new TaskRunner());
    healthy.connectNotifications(new Notifications(), tasks);
    healthy.startReports(tasks, () -> new SpeedMeter.Measurement(1, Map.of()));
    waitForMembers(healthy, "a", "b");
    TaskRunner slowTasks = resources.register(new TaskRunner());
    slow.connectNotifications(new Notifications(), slowTasks);
    slow.startReports(
        slowTasks, () -> new SpeedMeter.Measurement(0.1, Map.of(SpeedMeter.PAUSE, 2_900L)));

    await().atMost(TIMEOUT).until(() -> slow.getSlowMembers().equals(List.of("b")));
    await().atMost(TIMEOUT).until(() -> healthy.getSlowMembers().equals(List.of("b")));
    assertThat(tasks.getStalls().listStalls())
        .singleElement()
        .satisfies(stall -> assertThat(stall.cause()).startsWith("b is slow"));

    healthy.close();
    waitForMembers(slow, "b");
  }

  private static void waitUntilConnected(Notifications member) {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                member.isRecent(
                    "topic", new Notifications.ReadMark(member.getSequence(), 0), 5_000));
  }

  @Test
  void notificationsReachOtherMembersBeforeAndAfterSessionsExpire() throws Exception {
    Notifications sender = joinNotifications("a");
    Notifications receiver = joinNotifications("b");
    Set<String> received = ConcurrentHashMap.newKeySet();
    receiver.subscribe("", received::add);
    await()
        .atMost(TIMEOUT)
        .until(() -> ZooKeeperOwnership.listMembers(getAgents("/hbase")).size() == 2);
    waitUntilConnected(sender);
    waitUntilConnected(receiver);
    sender.publish("first");
    await().atMost(TIMEOUT).until(() -> received.contains("first"));

    long sequence = receiver.getSequence();
    server.getEphemerals().keySet().forEach(server::expire);
    await().atMost(TIMEOUT).until(() -> receiver.hasChangedAfter("unpublished", sequence));
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              sender.publish("second");
              return received.contains("second");
            });
  }

  @Test
  void burstLargerThanANodeOutdatesEveryPublishedTopic() throws Exception {
    Notifications sender = joinNotifications("a");
    waitUntilConnected(sender);
    Notifications receiver = joinNotifications("b");
    waitUntilConnected(receiver);
    long sequence = receiver.getSequence();
    List<String> topics = IntStream.range(0, 5_000).mapToObj(index -> "topic" + index).toList();
    topics.forEach(sender::publish);
    await()
        .atMost(TIMEOUT)
        .until(() -> topics.stream().allMatch(topic -> receiver.hasChangedAfter(topic, sequence)));
  }
}
