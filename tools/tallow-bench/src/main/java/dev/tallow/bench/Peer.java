package dev.tallow.bench;

import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Site;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.apache.hadoop.hbase.io.compress.zstd.ZstdCodec;

/** The uses of stock HBase that Tallow is compared with. */
enum Peer {
  /** Replication without compression; edits of a moved region may arrive out of order. */
  DEFAULT,
  /** The same, but each region's edits arrive in order. */
  SERIAL,
  /** Like the default, with HBase's own zstd codec on the replication RPCs. */
  TUNED,
  /** No replication: snapshots and WALs are copied as files, and replayed by puts. */
  SNAPSHOT;

  /** Higher levels compress more slowly than the link drains. */
  private static final int ZSTD_LEVEL = 15;

  private static final int BATCH_BYTES = 8 * 1024 * 1024;

  /** The number of concurrent RPCs to each sink, so that compression and the link overlap. */
  static final int STREAMS_PER_SINK = 4;

  /** Replaces Tallow in {@code spec} by the settings with which this peer recovers fastest. */
  void configureCluster(ClusterSpec spec) {
    Map<String, String> properties = new HashMap<>();
    // By default the retry interval grows to 5 minutes during an outage.
    properties.put("replication.source.maxretriesmultiplier", "1");
    properties.put("replication.source.ratio", "1");
    properties.put("replication.source.size.capacity", "" + BATCH_BYTES);
    properties.put("hbase.serial.replication.waiting.ms", "500");
    // A reader that opens a block as its only DataNode finalizes it stalls, so WALs roll rarely.
    properties.put("hbase.regionserver.hlog.blocksize", "" + (4L << 30));
    // A node that stalls on a shared machine must not lose its session.
    properties.put("zookeeper.session.timeout", "60000");
    if (this == TUNED) {
      properties.put("hbase.io.compress.zstd.level", "" + ZSTD_LEVEL);
      properties.put("hbase.io.compress.zstd.buffersize", "" + BATCH_BYTES);
    }
    for (Site site : Site.values()) {
      properties.forEach((key, value) -> spec.withSiteProperty(site, key, value));
    }
    spec.withoutTallow();
  }

  /** Returns the properties of the source's connection to the remote cluster. */
  Map<String, String> getPeerProperties() {
    Map<String, String> properties = new HashMap<>();
    properties.put("hbase.client.ipc.pool.size", "" + STREAMS_PER_SINK);
    properties.put("zookeeper.session.timeout", "120000");
    // An RPC that times out is sent again, which would count its bytes twice.
    properties.put("hbase.rpc.timeout", "3600000");
    if (this == TUNED) {
      properties.put("hbase.client.rpc.compressor", ZstdCodec.class.getName());
    }
    return properties;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
