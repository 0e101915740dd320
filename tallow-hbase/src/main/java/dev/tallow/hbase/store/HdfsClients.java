package dev.tallow.hbase.store;

import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.client.HdfsClientConfigKeys;

/** The HDFS client settings in which Tallow differs from its site. */
public final class HdfsClients {
  private static final String MSYNC_PERIOD_PREFIX =
      "dfs.client.failover.observer.auto-msync-period.";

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
}
