package dev.tallow.rpc.membership;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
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
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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
 * is UTF-8 lines: the number of topics that the member has ever sent, a space and its report; then
 * the latest topics. A reader that has missed more than those invalidates its caches. Each write is
 * also a heartbeat.
 */
final class ZooKeeperNotifications implements Notifications.Transport {
  static final String INITIAL_DATA = "0";

  private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperNotifications.class);
  private static final int MAX_TOPIC_COUNT = 128;

  /** Tells a member that was taken for silent that others may have committed in its place. */
  private static final String TAKEOVER_TOPIC = "membership-takeover";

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

  private final MemberHeartbeats heartbeats;
  private final Consumer<Set<String>> silenceListener;
  private final MemberReports reports;
  private final Job sender;
  private Set<String> memberPaths = Set.of();
  private long sentCount;
  private long topicWriteNanos = System.nanoTime();
  private Set<String> silentPaths = Set.of();
  private volatile boolean connected;

  /** {@code silenceListener} gets the paths of the members without a recent heartbeat. */
  ZooKeeperNotifications(
      CuratorFramework client,
      Supplier<PersistentNode> node,
      Notifications notifications,
      MemberHeartbeats heartbeats,
      Consumer<Set<String>> silenceListener,
      MemberReports reports,
      TaskRunner tasks) {
    this.reports = reports;
    this.heartbeats = heartbeats;
    this.silenceListener = silenceListener;
    this.client = client;
    this.node = node;
    this.notifications = notifications;
    this.sender = tasks.repeat("notifications", () -> MemberHeartbeats.INTERVAL, this::storeTopics);
  }

  @Override
  public synchronized void sendTopic(String topic) {
    pendingTopics.add(topic);
    // After a quiet period the write is immediate, because every frame waits for its pass's topic.
    Duration delay =
        BATCH_DELAY_PER_MEMBER
            .multipliedBy(memberPaths.size())
            .minusNanos(System.nanoTime() - topicWriteNanos);
    sender.wakeAfter(delay.isNegative() ? Duration.ZERO : delay);
  }

  @Override
  public boolean isConnected() {
    return connected;
  }

  /** A tenant's new owner was not notified of the previous owner's commits. Takes no lock. */
  void invalidateCaches() {
    notifications.invalidateAll();
  }

  private void storeTopics() throws InterruptedException {
    String path = node.get().getActualPath();
    String report = reports.formatOwnReport();
    String data;
    boolean hasTopics;
    synchronized (this) {
      hasTopics = !pendingTopics.isEmpty();
      topicWriteNanos = hasTopics ? System.nanoTime() : topicWriteNanos;
      sentTopics.addAll(pendingTopics);
      sentCount += pendingTopics.size();
      pendingTopics.clear();
      data = sentCount + " " + report + "\n" + String.join("\n", sentTopics);
    }
    try {
      if (path != null) {
        Stopwatch roundTrip = Stopwatch.createStarted();
        client.setData().forPath(path, data.getBytes(StandardCharsets.UTF_8));
        reports.recordRoundTrip(roundTrip.elapsed().toMillis());
        // A slow member reads its own node late, and would compete with its successors until then.
        reports.recordReport(path, report);
      }
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception e) {
      if (hasTopics) {
        LOG.warn("cannot write notifications to {}: {}", path, e.toString());
      }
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
    // While ZooKeeper is unreachable, a process keeps the members that it last saw.
    if (!paths.isEmpty()) {
      heartbeats.setMembers(paths);
      updateSilentPaths();
    }
    updateConnected();
    paths.forEach(path -> readTopics(path, () -> {}));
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
      // The report comes first, so that a silent member that resumes as a slow one gets no work.
      readTopics(event.getPath(), () -> recordHeartbeat(event.getPath()));
    }
  }

  private synchronized void recordHeartbeat(String path) {
    if (path.equals(node.get().getActualPath())) {
      heartbeats.recordOwnHeartbeat(path, TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    } else {
      heartbeats.recordHeartbeat(path);
    }
    updateSilentPaths();
  }

  private void updateSilentPaths() {
    Set<String> paths = heartbeats.listSilentPaths();
    if (!paths.equals(silentPaths)) {
      LOG.info("members without a heartbeat: {}", paths);
      silentPaths = paths;
      notifications.invalidateAll();
      silenceListener.accept(paths);
      sendTopic(TAKEOVER_TOPIC);
    }
  }

  private void readTopics(String path, Runnable afterRead) {
    try {
      client
          .getData()
          .usingWatcher(watcher)
          .inBackground(
              (source, event) -> {
                receiveTopics(path, event.getData());
                afterRead.run();
              })
          .forPath(path);
    } catch (Exception e) {
      LOG.debug("cannot read the notifications of {}", path, e);
      receiveTopics(path, null);
    }
  }

  private synchronized void receiveTopics(String path, byte @Nullable [] data) {
    List<String> lines =
        data == null ? List.of() : new String(data, StandardCharsets.UTF_8).lines().toList();
    List<String> header = Splitter.on(' ').splitToList(lines.isEmpty() ? "" : lines.get(0));
    Long count = Longs.tryParse(header.get(0));
    boolean isOwnPath = path.equals(node.get().getActualPath());
    if (!isOwnPath && header.size() > 1) {
      reports.recordReport(path, header.get(1));
    }
    Long previousCount =
        count == null ? receivedCounts.remove(path) : receivedCounts.put(path, count);
    if (count != null && !isOwnPath) {
      long newCount = count - Objects.requireNonNullElse(previousCount, 0L);
      if (newCount < 0 || newCount >= lines.size()) {
        notifications.invalidateAll();
        newCount = lines.size() - 1;
      }
      List<String> topics = lines.subList(lines.size() - (int) newCount, lines.size());
      if (topics.contains(TAKEOVER_TOPIC)) {
        notifications.invalidateAll();
      }
      topics.forEach(notifications::publishLocally);
    }
    updateConnected();
  }
}
