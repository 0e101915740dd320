package dev.tallow.rpc.membership;

import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.work.MemberReport;
import dev.tallow.common.work.Notifications;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.SlowdownDetector;
import dev.tallow.common.work.SpeedMeter;
import dev.tallow.common.work.TaskRunner;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.imps.CuratorFrameworkState;
import org.apache.curator.framework.recipes.nodes.PersistentNode;
import org.apache.curator.retry.RetryNTimes;
import org.apache.curator.utils.CloseableUtils;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Membership through ephemeral ZooKeeper nodes and their heartbeats. While ZooKeeper is
 * unreachable, each process keeps the members that it last saw, so work goes on.
 *
 * <p>It uses one-time watches, because servers before ZooKeeper 3.6 close the connection of a
 * client that adds a persistent one, as Curator's caches do.
 */
public final class ZooKeeperOwnership implements Ownership, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperOwnership.class);
  private static final int RETRY_COUNT = 3;
  private static final int RETRY_DELAY_MILLIS = 500;
  private static final int CONNECT_TIMEOUT_SECONDS = 10;

  /** A new session costs a member all its caches, so a short pause must not end the old one. */
  static final int MIN_SESSION_TIMEOUT_MILLIS = 6_000;

  private final String self;
  private final MemberGroup group;
  private final CuratorFramework client;
  private volatile PersistentNode node;
  private boolean isJoined = true;
  private final Watcher watcher = this::processWatch;
  private final Duration timeout;
  private final Object membersLock = new Object();
  private List<String> nodeNames = List.of();
  private Set<String> silentPaths = Set.of();
  private final MemberReports reports;
  private volatile MemberView view;
  private volatile @Nullable ZooKeeperNotifications transport;

  /** Joins {@code group} under the configured node name. */
  public ZooKeeperOwnership(MemberGroup group, Settings settings) throws InterruptedException {
    this.group = group;
    reports =
        new MemberReports(
            group.isOfAgents() ? new SlowdownDetector() : SlowdownDetector.createForServer(),
            this::getPeerReports,
            this::applyReports);
    self = settings.get(SiteSettings.NODE_NAME);
    view = MemberView.of(self, Set.of(), Map.of(), Map.of());
    timeout = settings.get(SiteSettings.SESSION_TIMEOUT);
    int timeoutMillis = Math.max(MIN_SESSION_TIMEOUT_MILLIS, Math.toIntExact(timeout.toMillis()));
    client =
        newClientBuilder(group, RETRY_COUNT)
            .sessionTimeoutMs(timeoutMillis)
            .connectionTimeoutMs(timeoutMillis)
            .build();
    // A new session has no watch, and a listing that failed has left none.
    client
        .getConnectionStateListenable()
        .addListener(
            (source, state) -> {
              if (state.isConnected()) {
                refreshMembers();
              } else {
                followNotifications(List.of());
              }
            });
    client.start();
    client.blockUntilConnected(CONNECT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    node = startNode();
  }

  private PersistentNode startNode() {
    PersistentNode started =
        new PersistentNode(
            client,
            CreateMode.EPHEMERAL,
            false,
            group.newMemberPath(self),
            ZooKeeperNotifications.INITIAL_DATA.getBytes(StandardCharsets.UTF_8));
    started.getListenable().addListener(path -> refreshMembers());
    started.start();
    return started;
  }

  /** Leaves the group, whose other members then own this one's keys, or joins it again. */
  public synchronized void setJoined(boolean shouldJoin) throws IOException {
    if (shouldJoin == isJoined) {
      return;
    }
    isJoined = shouldJoin;
    if (shouldJoin) {
      node = startNode();
      refreshMembers();
    } else {
      node.close();
    }
  }

  static CuratorFrameworkFactory.Builder newClientBuilder(MemberGroup group, int retryCount) {
    return CuratorFrameworkFactory.builder()
        .connectString(group.quorum())
        .zkClientConfig(group.clientConfig())
        .retryPolicy(new RetryNTimes(retryCount, RETRY_DELAY_MILLIS));
  }

  /** Lists a group's live processes, of any format version, without joining it. */
  public static List<String> listMembers(MemberGroup group)
      throws IOException, InterruptedException {
    try (CuratorFramework reader = newClientBuilder(group, 0).build()) {
      reader.start();
      return List.copyOf(
          group.parseNamesOfAllVersions(reader.getChildren().forPath(group.getPath())));
    } catch (KeeperException.NoNodeException e) {
      return List.of();
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception e) {
      throw new IOException(
          "cannot list the " + group.name() + " in ZooKeeper " + group.quorum() + ": " + e, e);
    }
  }

  @Override
  public String getSelf() {
    return self;
  }

  @Override
  public List<String> getMembers() {
    return view.members();
  }

  @Override
  public List<String> getSlowMembers() {
    return view.listSlowMembers();
  }

  private Map<String, MemberReport> getPeerReports() {
    return view.peerReports();
  }

  /**
   * From now on, this member's work moves to the others while it is slow. The operations of {@link
   * TaskRunner#getOperationTimer} show whether that delays anything.
   */
  public void startSlowdownDetection(TaskRunner tasks) {
    SpeedMeter meter = SpeedMeter.start(tasks);
    startReports(tasks, () -> meter.measureSpeed(tasks.getOperationTimer().pollDurationsMillis()));
  }

  void startReports(TaskRunner tasks, Supplier<SpeedMeter.Measurement> meter) {
    reports.setMeter(meter);
    // A slow member's own stalls may be stored late.
    tasks.getStalls().addSource(() -> owns(MemberView.STALL_JOB) ? view.listStalls() : List.of());
  }

  /** Connects {@code notifications} to those of the other members. */
  public void connectNotifications(Notifications notifications, TaskRunner tasks) {
    ZooKeeperNotifications created =
        new ZooKeeperNotifications(
            client,
            () -> node,
            notifications,
            new MemberHeartbeats(timeout),
            this::setSilentPaths,
            reports,
            tasks);
    notifications.setTransport(created);
    transport = created;
    refreshMembers();
  }

  private void setNodeNames(List<String> names) {
    synchronized (membersLock) {
      nodeNames = names;
      updateMembers();
    }
  }

  private void setSilentPaths(Set<String> paths) {
    synchronized (membersLock) {
      silentPaths = paths;
      updateMembers();
    }
  }

  private void applyReports() {
    synchronized (membersLock) {
      updateMembers();
    }
  }

  private void updateMembers() {
    Map<String, String> namesByPath = new HashMap<>();
    for (String nodeName : nodeNames) {
      group
          .parseNames(List.of(nodeName))
          .forEach(name -> namesByPath.put(group.getPath() + "/" + nodeName, name));
    }
    MemberView next =
        MemberView.of(self, silentPaths, namesByPath, reports.retainReports(namesByPath.keySet()));
    ZooKeeperNotifications current = transport;
    if (current != null && !next.listSlowMembers().equals(view.listSlowMembers())) {
      LOG.info("slow members, whose work the others do: {}", next.slowdowns());
      current.invalidateCaches();
    }
    view = next;
  }

  private void followNotifications(List<String> names) {
    ZooKeeperNotifications current = transport;
    if (current != null) {
      current.setMembers(
          names.stream()
              .filter(group::isMember)
              .map(name -> group.getPath() + "/" + name)
              .collect(Collectors.toSet()));
    }
  }

  private void processWatch(WatchedEvent event) {
    if (event.getType() != Watcher.Event.EventType.None) {
      refreshMembers();
    }
  }

  private void refreshMembers() {
    if (client.getState() != CuratorFrameworkState.STARTED) {
      return;
    }
    try {
      // A listing sets no watch while the group's node, which is deleted when empty, is missing.
      client.checkExists().usingWatcher(watcher).inBackground().forPath(group.getPath());
      client
          .getChildren()
          .usingWatcher(watcher)
          .inBackground(
              (source, event) -> {
                if (event.getResultCode() == KeeperException.Code.OK.intValue()) {
                  setNodeNames(event.getChildren());
                  followNotifications(event.getChildren());
                }
              })
          .forPath(group.getPath());
    } catch (Exception e) {
      LOG.warn("cannot list the members of {}: {}", group.getPath(), e.toString());
    }
  }

  @Override
  public void close() {
    CloseableUtils.closeQuietly(node);
    client.close();
  }
}
