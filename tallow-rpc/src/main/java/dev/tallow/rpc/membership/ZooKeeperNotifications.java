package dev.tallow.rpc.membership;

import com.google.common.collect.EvictingQueue;
import com.google.common.primitives.Longs;
import dev.tallow.common.work.Job;
import dev.tallow.common.work.Notifications;
import dev.tallow.common.work.TaskRunner;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.nodes.PersistentNode;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries notifications in the data of the members' nodes, which the other members watch. The data
 * is UTF-8 lines: the number of topics that the member has ever sent, then the latest of them. A
 * reader that has missed more than those invalidates its caches.
 */
final class ZooKeeperNotifications implements Notifications.Transport {
  static final String INITIAL_DATA = "0";

  private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperNotifications.class);
  private static final int MAX_TOPIC_COUNT = 128;

  /** Times the member count, this bounds the writes of all members together to 200 a second. */
  private static final Duration BATCH_DELAY_PER_MEMBER = Duration.ofMillis(5);

  private final CuratorFramework client;
  private final Supplier<PersistentNode> node;
  private final Notifications notifications;
  private final Watcher watcher = this::processWatch;
  private final Set<String> pendingTopics = new LinkedHashSet<>();
  private final Queue<String> sentTopics = EvictingQueue.create(MAX_TOPIC_COUNT);

  /** By path. The node of a release without notifications has no data, and so no entry. */
  private final Map<String, Long> receivedCounts = new HashMap<>();

  private final Job sender;
  private Set<String> memberPaths = Set.of();
  private long sentCount;
  private long storedCount;
  private volatile boolean connected;

  ZooKeeperNotifications(
      CuratorFramework client,
      Supplier<PersistentNode> node,
      Notifications notifications,
      TaskRunner tasks) {
    this.client = client;
    this.node = node;
    this.notifications = notifications;
    this.sender =
        tasks.repeat("notifications", () -> Notifications.FALLBACK_INTERVAL, this::storeTopics);
  }

  @Override
  public synchronized void sendTopic(String topic) {
    pendingTopics.add(topic);
    sender.wakeAfter(BATCH_DELAY_PER_MEMBER.multipliedBy(memberPaths.size()));
  }

  @Override
  public boolean isConnected() {
    return connected;
  }

  private void storeTopics() throws InterruptedException {
    String path = node.get().getActualPath();
    long count;
    String data;
    synchronized (this) {
      sentTopics.addAll(pendingTopics);
      sentCount += pendingTopics.size();
      pendingTopics.clear();
      count = sentCount;
      data = count + "\n" + String.join("\n", sentTopics);
    }
    try {
      if (path != null && count > storedCount) {
        client.setData().forPath(path, data.getBytes(StandardCharsets.UTF_8));
        storedCount = count;
      }
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception e) {
      LOG.warn("cannot write notifications to {}: {}", path, e.toString());
    }
  }

  /** Follows the members' nodes; {@code paths} is empty while ZooKeeper is unreachable. */
  synchronized void setMembers(Set<String> paths) {
    if (!paths.equals(memberPaths)) {
      // Tenants have new owners, which were not notified of the previous owners' commits.
      notifications.invalidateAll();
    }
    memberPaths = paths;
    receivedCounts.keySet().retainAll(paths);
    updateConnected();
    paths.forEach(this::readTopics);
  }

  private void updateConnected() {
    String ownPath = node.get().getActualPath();
    connected =
        ownPath != null
            && memberPaths.contains(ownPath)
            && receivedCounts.keySet().containsAll(memberPaths);
  }

  private void processWatch(WatchedEvent event) {
    if (event.getType() == Watcher.Event.EventType.NodeDataChanged) {
      readTopics(event.getPath());
    }
  }

  private void readTopics(String path) {
    try {
      client
          .getData()
          .usingWatcher(watcher)
          .inBackground((source, event) -> receiveTopics(path, event.getData()))
          .forPath(path);
    } catch (Exception e) {
      LOG.debug("cannot read the notifications of {}", path, e);
      receiveTopics(path, null);
    }
  }

  private synchronized void receiveTopics(String path, byte @Nullable [] data) {
    List<String> lines =
        data == null ? List.of() : new String(data, StandardCharsets.UTF_8).lines().toList();
    Long count = lines.isEmpty() ? null : Longs.tryParse(lines.get(0));
    Long previousCount =
        count == null ? receivedCounts.remove(path) : receivedCounts.put(path, count);
    if (count != null && !path.equals(node.get().getActualPath())) {
      long newCount = count - Objects.requireNonNullElse(previousCount, 0L);
      if (newCount < 0 || newCount >= lines.size()) {
        notifications.invalidateAll();
        newCount = lines.size() - 1;
      }
      lines
          .subList(lines.size() - (int) newCount, lines.size())
          .forEach(notifications::publishLocally);
    }
    updateConnected();
  }
}
