package dev.tallow.plugin;

import org.apache.hadoop.conf.Configuration;
import org.slf4j.LoggerFactory;

/**
 * With {@link #SPLIT_TO_HFILE_KEY}, a crash recovery changes a table without a WAL entry or a hook:
 * the recovered HFiles have no cell tags, and HBase loads them whatever their sequence ids.
 */
public final class WalSplitMode {
  public static final String SPLIT_TO_HFILE_KEY = "hbase.wal.split.to.hfile";

  private WalSplitMode() {}

  public static boolean splitsToHFiles(Configuration configuration) {
    return configuration.getBoolean(SPLIT_TO_HFILE_KEY, false);
  }

  /** The value overrides hbase-site.xml, also after a reload of {@code serverConfiguration}. */
  public static void disableSplitToHFiles(Configuration serverConfiguration) {
    if (splitsToHFiles(serverConfiguration)) {
      LoggerFactory.getLogger(WalSplitMode.class)
          .warn("Tallow ignores {}=true, which loses cell TTLs and ACLs", SPLIT_TO_HFILE_KEY);
    }
    serverConfiguration.setBoolean(SPLIT_TO_HFILE_KEY, false);
  }
}
