package dev.tallow.rpc.membership;

import com.google.common.util.concurrent.RateLimiter;
import dev.tallow.core.config.Settings;
import dev.tallow.core.config.SiteSettings;
import dev.tallow.core.work.Ownership;
import java.io.Closeable;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.recipes.nodes.GroupMember;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.KeeperException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Membership through ephemeral ZooKeeper nodes. While ZooKeeper is unreachable, each process keeps
 * the members that it last saw, so work goes on.
 */
public final class ZooKeeperOwnership implements Ownership, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperOwnership.class);
  private static final String ROOT = "/tallow/";
  private static final Pattern VERSION_SUFFIX = Pattern.compile("\\.v(\\d{1,9})$");
  private static final int RETRY_COUNT = 3;
  private static final int RETRY_DELAY_MILLIS = 500;
  private static final int CONNECT_TIMEOUT_SECONDS = 10;

  private final String self;
  private final CuratorFramework client;
  private final GroupMember group;
  private final String groupPath;
  private final RateLimiter versionReads = RateLimiter.create(1);
  private volatile int lowestVersion = 1;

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
    groupPath = ROOT + groupName;
    // The suffix keeps a restarted process's node apart from the one its old session still holds.
    group = new GroupMember(client, groupPath, self + "#" + UUID.randomUUID() + ".v" + VERSION);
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

  /** Lists the group in the background, since the member cache is incomplete while it loads. */
  @Override
  public int getLowestVersion() {
    if (versionReads.tryAcquire()) {
      try {
        client
            .getChildren()
            .inBackground(
                (source, event) -> {
                  if (event.getResultCode() == KeeperException.Code.OK.intValue()) {
                    lowestVersion =
                        event.getChildren().stream()
                            .mapToInt(ZooKeeperOwnership::parseVersion)
                            .min()
                            .orElse(VERSION);
                  }
                })
            .forPath(groupPath);
      } catch (Exception e) {
        LOG.warn("cannot list the members of {}: {}", groupPath, e.toString());
      }
    }
    return Math.min(VERSION, lowestVersion);
  }

  private static int parseVersion(String memberId) {
    Matcher matcher = VERSION_SUFFIX.matcher(memberId);
    return matcher.find() ? Integer.parseInt(matcher.group(1)) : 1;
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
