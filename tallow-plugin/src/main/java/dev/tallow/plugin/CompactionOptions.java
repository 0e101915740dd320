package dev.tallow.plugin;

import org.apache.hadoop.hbase.regionserver.ScanOptions;

/** Changes what a compaction retains. */
public final class CompactionOptions {
  private CompactionOptions() {}

  /** Makes the compaction keep its tombstones. It still drops the puts that they mask. */
  public static void keepTombstones(ScanOptions options) {
    options.setTimeToPurgeDeletes(Long.MAX_VALUE);
    // HBase ignores that option unless one of the older ones is set as well.
    options.setMaxVersions(options.getMaxVersions());
  }
}
