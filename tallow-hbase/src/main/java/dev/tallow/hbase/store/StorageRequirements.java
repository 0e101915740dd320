package dev.tallow.hbase.store;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.objectstore.ProbedStore;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.plugin.PluginSettings;
import java.io.IOException;
import java.net.URI;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.RpcNoSuchMethodException;

/**
 * Refuses, with {@link ConfigException}, the storage whose answers Tallow cannot trust. Only a
 * NameNode tells whether a WAL is still open, which {@code viewfs} hides. A router of a federation
 * omits an unreachable subcluster from a listing, and can answer from a lagging observer; a client
 * cannot see whether it does.
 */
public final class StorageRequirements {
  private StorageRequirements() {}

  /** Checks the directories from which agents read WALs and store files. */
  public static void checkSourceSite(Configuration configuration) throws IOException {
    requireNameNode(
        HConstants.HBASE_DIR, new Path(configuration.get(HConstants.HBASE_DIR)), configuration);
    String walDirectory = configuration.get(CommonFSUtils.HBASE_WAL_DIR);
    if (walDirectory != null) {
      requireNameNode(CommonFSUtils.HBASE_WAL_DIR, new Path(walDirectory), configuration);
    }
  }

  /** The spool holds cells without encryption, so it needs HDFS's wherever HBase has any. */
  public static void checkSpoolEncryption(Settings settings, Configuration configuration)
      throws IOException {
    checkEncryptionZone(
        settings, SiteSettings.SPOOL.key(), settings.get(SiteSettings.SPOOL), configuration);
  }

  /** As {@link #checkSpoolEncryption}, for the spool of the tenants that run at the remote site. */
  public static void checkRemoteSpoolEncryption(Settings settings, Configuration configuration)
      throws IOException {
    checkEncryptionZone(
        settings,
        "the spool of promoted tenants",
        PluginSettings.getRemoteSpool(configuration),
        configuration);
  }

  private static void checkEncryptionZone(
      Settings settings, String spoolName, URI spoolUri, Configuration configuration)
      throws IOException {
    if (settings.get(SiteSettings.ALLOW_PLAINTEXT_SPOOL)) {
      return;
    }
    String root = configuration.get(HConstants.HBASE_DIR);
    Path spool = new Path(spoolUri);
    boolean hasEncryption =
        configuration.getBoolean(HConstants.ENABLE_WAL_ENCRYPTION, false)
            || isInEncryptionZone(new Path(root), configuration)
            || isInEncryptionZone(
                new Path(configuration.get(CommonFSUtils.HBASE_WAL_DIR, root)), configuration);
    if (hasEncryption && !isInEncryptionZone(spool, configuration)) {
      throw new ConfigException(
          "HBase's files or WALs are encrypted, but %s is %s, which is in no encryption zone; put it into one, or set %s: true"
              .formatted(spoolName, spool, SiteSettings.ALLOW_PLAINTEXT_SPOOL.key()));
    }
  }

  /** The NameNode answers for the nearest ancestor, if {@code path} does not exist. */
  private static boolean isInEncryptionZone(Path path, Configuration configuration)
      throws IOException {
    return path.getFileSystem(configuration) instanceof DistributedFileSystem hdfs
        && hdfs.getEZForPath(path) != null;
  }

  /** Checks the directory that records holds. Servers read no WAL, so it need not be on HDFS. */
  public static void checkRemoteSite(Configuration configuration) throws IOException {
    Path root = new Path(configuration.get(HConstants.HBASE_DIR));
    FileSystem fileSystem = root.getFileSystem(configuration);
    if (isHdfs(fileSystem.getUri()) || fileSystem.getUri().getScheme().equals("viewfs")) {
      requireNameNode(HConstants.HBASE_DIR, root, configuration);
    }
  }

  /** Returns the store to use. A NameNode's specification gives what a probe would test. */
  public static ObjectStore checkStore(URI uri, ObjectStore store, Configuration configuration)
      throws IOException {
    if (!isHdfs(uri)) {
      return ProbedStore.open(uri, store);
    }
    requireNameNode("the storage URI", new Path(uri), configuration);
    return store;
  }

  private static boolean isHdfs(URI uri) {
    return "hdfs".equalsIgnoreCase(uri.getScheme());
  }

  private static void requireNameNode(String key, Path path, Configuration configuration)
      throws IOException {
    FileSystem fileSystem = path.getFileSystem(configuration);
    if (!(fileSystem instanceof DistributedFileSystem hdfs) || hasMountTable(hdfs)) {
      throw createRefusal(key, path, "opens as " + fileSystem.getClass().getSimpleName());
    }
    if (isRouter(hdfs)) {
      throw createRefusal(key, path, "is behind a router of an HDFS federation");
    }
  }

  private static ConfigException createRefusal(String key, Path path, String cause) {
    return new ConfigException(
        "%s is %s, which %s; name the NameNode or the nameservice that holds it, as hdfs://NAMESERVICE/DIRECTORY"
            .formatted(key, path, cause));
  }

  /** A {@code ViewDistributedFileSystem} without mount points is plain HDFS. */
  private static boolean hasMountTable(DistributedFileSystem hdfs) {
    FileSystem[] children = hdfs.getChildFileSystems();
    return children != null && children.length > 0;
  }

  /** A NameNode answers this call for any user, and a router does not implement it. */
  private static boolean isRouter(DistributedFileSystem hdfs) throws IOException {
    try {
      hdfs.upgradeStatus();
      return false;
    } catch (RemoteException e) {
      // An old NameNode lacks the call.
      if (RpcNoSuchMethodException.class.getName().equals(e.getClassName())) {
        return false;
      }
      if (UnsupportedOperationException.class.getName().equals(e.getClassName())) {
        return true;
      }
      throw e;
    }
  }
}
