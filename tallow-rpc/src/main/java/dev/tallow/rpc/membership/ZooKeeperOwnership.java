package dev.tallow.rpc.membership;

import dev.tallow.core.config.Settings;
import dev.tallow.core.config.SiteSettings;
import dev.tallow.core.work.Ownership;
import java.io.Closeable;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.recipes.nodes.GroupMember;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.KeeperException;

/**
 * Membership through ephemeral ZooKeeper nodes. While ZooKeeper is unreachable, each process keeps
 * the members that it last saw, so work goes on.
 */
public final class ZooKeeperOwnership implements Ownership, Closeable {
  private static final String ROOT = "/tallow/";
  private static final int RETRY_COUNT = 3;
  private static final int RETRY_DELAY_MILLIS = 500;
  private static final int CONNECT_TIMEOUT_SECONDS = 10;

  private final String self;
  private final CuratorFramework client;
  private final GroupMember group;

  /** Joins {@code groupName} under the configured node name. */
  public ZooKeeperOwnership(String quorum, String groupName, Settings settings)
      throws InterruptedException {
    self = settings.get(SiteSettings.NODE_NAME);
    int timeoutMillis = Math.toIntExact(settings.get(SiteSettings.SESSION_TIMEOUT).toMillis());
    client =
        CuratorFrameworkFactory.newClient(
            quorum, timeoutMillis, timeoutMillis, new RetryNTimes(RETRY_COUNT, RETRY_DELAY_MILLIS));
    client.start();
    client.blockUntilConnected(CONNECT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    // The suffix keeps a restarted process's node apart from the one its old session still holds.
    group = new GroupMember(client, ROOT + groupName, self + "#" + UUID.randomUUID());
    group.start();
  }

  /** Lists a group's live members without joining it. */
  public static List<String> listMembers(String quorum, String groupName)
      throws IOException, InterruptedException {
    try (CuratorFramework reader =
        CuratorFrameworkFactory.newClient(quorum, new RetryNTimes(0, RETRY_DELAY_MILLIS))) {
      reader.start();
      return listNames(reader.getChildren().forPath(ROOT + groupName));
    } catch (KeeperException.NoNodeException e) {
      return List.of();
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception e) {
      throw new IOException(
          "cannot list the " + groupName + " in ZooKeeper " + quorum + ": " + e, e);
    }
  }

  @Override
  public String getSelf() {
    return self;
  }

  @Override
  public List<String> getMembers() {
    return listNames(group.getCurrentMembers().keySet());
  }

  private static List<String> listNames(Collection<String> memberIds) {
    return memberIds.stream()
        .map(id -> id.substring(0, id.lastIndexOf('#')))
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public void close() {
    group.close();
    client.close();
  }
}
