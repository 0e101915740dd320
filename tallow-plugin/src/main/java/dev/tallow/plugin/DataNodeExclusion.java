package dev.tallow.plugin;

import org.apache.hadoop.conf.Configuration;

/**
 * By default, HBase's asynchronous WAL excludes up to three DataNodes for six hours after one
 * refused connection or slow acknowledgement. A site with few DataNodes then writes its WALs with
 * one replica, and a crash of that DataNode can lose the acknowledged entries of the last chunk.
 */
public final class DataNodeExclusion {
  private static final String MAX_COUNT_KEY =
      "hbase.regionserver.async.wal.max.exclude.datanode.count";

  private DataNodeExclusion() {}

  /**
   * Limits an exclusion to the WAL file whose creation failed, unless {@code serverConfiguration}
   * sets a count. Must precede the creation of the server's {@code WALFactory}.
   */
  public static void disableCacheByDefault(Configuration serverConfiguration) {
    serverConfiguration.setIfUnset(MAX_COUNT_KEY, "0");
  }
}
