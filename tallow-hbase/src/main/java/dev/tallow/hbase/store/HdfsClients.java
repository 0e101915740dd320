package dev.tallow.hbase.store;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.CommonConfigurationKeys;
import org.apache.hadoop.fs.CommonConfigurationKeysPublic;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.client.HdfsClientConfigKeys;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.apache.hadoop.ipc.Client;

/** The HDFS client settings in which Tallow differs from its site. */
public final class HdfsClients {
  private static final String MSYNC_PERIOD_PREFIX =
      "dfs.client.failover.observer.auto-msync-period.";

  /** The start of the message of {@code StripeReader.checkMissingBlocks}, which has no own type. */
  private static final Pattern LOST_STRIPE = Pattern.compile("\\d+ missing blocks, the stripe is");

  private static final int WAL_TIMEOUT_MILLIS = 2_000;
  private static final int CONNECT_TIMEOUT_MILLIS = 4_000;
  private static final int NAMENODE_TIMEOUT_MILLIS = 5_000;
  private static final int FAILOVER_SLEEP_MILLIS = 1_000;
  private static final int STORE_TIMEOUT_MILLIS = 10_000;

  private HdfsClients() {}

  /**
   * Returns a copy of {@code siteConfiguration} with a fast close. A close polls until a DataNode
   * has reported the last block, and the default first delay of 400 ms would dominate a small file.
   * This backoff starts at 5 ms and still lasts 40 s in all.
   */
  public static Configuration deriveConfiguration(Configuration siteConfiguration) {
    Configuration configuration = new Configuration(siteConfiguration);
    configuration.setInt(
        HdfsClientConfigKeys.BlockWrite.LOCATEFOLLOWINGBLOCK_INITIAL_DELAY_MS_KEY, 5);
    configuration.setInt(HdfsClientConfigKeys.BlockWrite.LOCATEFOLLOWINGBLOCK_RETRIES_KEY, 13);
    return configuration;
  }

  /**
   * Makes every read from an observer NameNode wait for the active one's latest edit. By default a
   * client sees only its own writes, and would take another process's new WAL, record or object for
   * a lost one. Clients that use no observer ignore the setting.
   */
  public static void requireCurrentReads(Configuration configuration) {
    configuration
        .getPropsWithPrefix(HdfsClientConfigKeys.Failover.PROXY_PROVIDER_KEY_PREFIX + ".")
        .keySet()
        .forEach(nameService -> configuration.set(MSYNC_PERIOD_PREFIX + nameService, "0ms"));
  }

  /** Returns the configuration of an object store, which gives up a silent DataNode early. */
  static Configuration deriveStoreConfiguration(Configuration siteConfiguration) {
    Configuration configuration = deriveConfiguration(siteConfiguration);
    // A write waits 5 s longer for each replica.
    limitValue(
        configuration, HdfsClientConfigKeys.DFS_CLIENT_SOCKET_TIMEOUT_KEY, STORE_TIMEOUT_MILLIS);
    return configuration;
  }

  /**
   * Returns the configuration for reading WALs. Opening a file that is being written asks a
   * DataNode for its length, and Hadoop's default is 45 more attempts of 20 s to connect to a
   * silent host. Here the next replica is tried at once, and the next capture pass is the retry.
   */
  public static Configuration deriveWalConfiguration(Configuration siteConfiguration) {
    Configuration configuration = new Configuration(siteConfiguration);
    limitValue(
        configuration, HdfsClientConfigKeys.DFS_CLIENT_SOCKET_TIMEOUT_KEY, WAL_TIMEOUT_MILLIS);
    configuration.setInt(CommonConfigurationKeysPublic.IPC_CLIENT_CONNECT_MAX_RETRIES_KEY, 0);
    configuration.setInt(
        CommonConfigurationKeysPublic.IPC_CLIENT_CONNECT_MAX_RETRIES_ON_SOCKET_TIMEOUTS_KEY, 0);
    return configuration;
  }

  /** Must precede the first use of HDFS: all clients of a process share the first one's timeout. */
  public static void limitConnectTimeout(Configuration configuration) {
    limitValue(
        configuration,
        CommonConfigurationKeysPublic.IPC_CLIENT_CONNECT_TIMEOUT_KEY,
        CONNECT_TIMEOUT_MILLIS);
  }

  /**
   * With NameNode HA, makes a call fail over after 5 s instead of 2 minutes. Hadoop repeats the
   * call through the NameNode's retry cache. {@link SharedFailoverProxyProvider} sets that timeout
   * for its own calls, and lifts it for a slow NameNode. Any other provider needs it in the
   * configuration, where it applies to every NameNode.
   */
  public static void limitNameNodeTimeout(Configuration configuration) {
    String prefix = HdfsClientConfigKeys.Failover.PROXY_PROVIDER_KEY_PREFIX + ".";
    Map<String, String> providers = configuration.getPropsWithPrefix(prefix);
    if (providers.isEmpty()) {
      return;
    }
    providers.forEach(
        (nameService, provider) -> {
          if (provider.trim().equals(ConfiguredFailoverProxyProvider.class.getName())) {
            configuration.set(prefix + nameService, SharedFailoverProxyProvider.class.getName());
          } else if (!provider.equals(SharedFailoverProxyProvider.class.getName())) {
            limitRpcTimeout(configuration);
          }
        });
    // More attempts keep the time for which a call outlasts the lack of an active NameNode, and
    // its safe mode.
    int sleepMillis =
        configuration.getInt(
            HdfsClientConfigKeys.Failover.SLEEPTIME_MAX_KEY,
            HdfsClientConfigKeys.Failover.SLEEPTIME_MAX_DEFAULT);
    if (sleepMillis > FAILOVER_SLEEP_MILLIS) {
      configuration.setInt(HdfsClientConfigKeys.Failover.SLEEPTIME_MAX_KEY, FAILOVER_SLEEP_MILLIS);
      Map.of(
              HdfsClientConfigKeys.Failover.MAX_ATTEMPTS_KEY,
              HdfsClientConfigKeys.Failover.MAX_ATTEMPTS_DEFAULT,
              HdfsClientConfigKeys.Retry.MAX_ATTEMPTS_KEY,
              HdfsClientConfigKeys.Retry.MAX_ATTEMPTS_DEFAULT)
          .forEach(
              (key, defaultCount) -> {
                long attemptCount = configuration.getInt(key, defaultCount);
                configuration.setInt(
                    key, Ints.saturatedCast(attemptCount * sleepMillis / FAILOVER_SLEEP_MILLIS));
              });
    }
  }

  static void limitRpcTimeout(Configuration configuration) {
    // Zero means no timeout.
    int timeoutMillis = Client.getRpcTimeout(configuration);
    if (timeoutMillis == 0 || timeoutMillis > NAMENODE_TIMEOUT_MILLIS) {
      configuration.setInt(
          CommonConfigurationKeys.IPC_CLIENT_RPC_TIMEOUT_KEY, NAMENODE_TIMEOUT_MILLIS);
    }
  }

  /** Returns a client that avoids silent DataNodes. The caller must close it. */
  public static FileSystem createFileSystem(URI uri, Configuration configuration)
      throws IOException {
    FileSystem fileSystem = FileSystem.newInstance(uri, configuration);
    if (fileSystem instanceof DistributedFileSystem hdfs) {
      SuspectAvoidance.install(hdfs.getClient(), configuration);
    }
    return fileSystem;
  }

  /** Whether a read found no intact replica of a block, or too few blocks of an erasure code. */
  public static boolean isLostBlock(Throwable failure) {
    return failure instanceof BlockMissingException
        || failure instanceof ChecksumException
        || LOST_STRIPE.matcher(String.valueOf(failure.getMessage())).lookingAt();
  }

  private static void limitValue(Configuration configuration, String key, int maxValue) {
    configuration.setInt(key, Math.min(maxValue, configuration.getInt(key, maxValue)));
  }
}
