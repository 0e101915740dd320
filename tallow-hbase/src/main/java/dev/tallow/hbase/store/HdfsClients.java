package dev.tallow.hbase.store;

import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.client.HdfsClientConfigKeys;

/** Client settings for writing many small HDFS files. */
public final class HdfsClients {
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
}
