package dev.tallow.rpc.membership;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.objectstore.MountPoint;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the mount point of a directory repository in ZooKeeper, so that a server can tell a
 * missing mount from an emptied repository.
 */
public final class RepositoryMount {
  private static final Logger LOG = LoggerFactory.getLogger(RepositoryMount.class);

  private RepositoryMount() {}

  /**
   * Throws {@link ConfigException} if {@code root} holds no repository and a server of {@code
   * group} has found it on a file system that is not mounted here.
   */
  public static void requireMounted(MemberGroup group, Path root)
      throws IOException, InterruptedException {
    Path keyDirectory = root.resolve("keys");
    boolean hasRepository = Files.isDirectory(keyDirectory);
    MountPoint recorded;
    try {
      recorded = recordMountPoint(group, MountPoint.findContaining(root));
    } catch (IOException e) {
      if (!hasRepository) {
        throw e;
      }
      LOG.warn("the mount point of {} is not recorded: {}", root, e.toString());
      return;
    }
    if (!hasRepository && !recorded.isMounted()) {
      throw new ConfigException(
          "%s holds no repository, and its file system is not mounted at %s; mount it, or create the directory %s to start an empty repository"
              .formatted(root, recorded.path(), keyDirectory));
    }
  }

  /**
   * Keeps and returns the deepest mount point, because servers may mount the repository
   * differently.
   */
  private static MountPoint recordMountPoint(MemberGroup group, MountPoint current)
      throws IOException, InterruptedException {
    String node = "/tallow/mounts/" + group.scope();
    try (CuratorFramework client = ZooKeeperOwnership.newClientBuilder(group, 0).build()) {
      client.start();
      byte[] content = current.path().toString().getBytes(StandardCharsets.UTF_8);
      try {
        client.create().creatingParentsIfNeeded().forPath(node, content);
      } catch (KeeperException.NodeExistsException e) {
        Path recorded = Path.of(new String(client.getData().forPath(node), StandardCharsets.UTF_8));
        if (recorded.startsWith(current.path())) {
          return new MountPoint(recorded);
        }
        client.setData().forPath(node, content);
      }
      return current;
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception e) {
      throw new IOException(
          "cannot update " + node + " in ZooKeeper " + group.quorum() + ": " + e, e);
    }
  }
}
