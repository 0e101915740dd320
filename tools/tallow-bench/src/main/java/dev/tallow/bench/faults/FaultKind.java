package dev.tallow.bench.faults;

import java.util.Locale;

/** What the campaign does to a cluster. Process and region faults are counted per site and role. */
enum FaultKind {
  KILL,
  PAUSE,
  /** SIGTERM, then a start as soon as the process has exited. */
  RESTART,
  /** A NameNode without a standby is killed and started. */
  NAMENODE_KILL,
  /** A DataNode and a RegionServer stop answering for longer than the HDFS timeouts, then die. */
  SILENT_HOST_LOSS,
  REGION_MOVE,
  REGION_OFFLINE,
  BULK_LOAD,
  SCHEMA_CHANGE,
  BACKUP_EXPIRY,
  HOLD,
  REGION_SPLIT,
  REGION_MERGE,
  FLUSH,
  MAJOR_COMPACTION,
  WAL_ROLL,
  LINK_DOWN,
  LINK_DOWN_TO_REMOTE,
  LINK_DOWN_TO_SOURCE,
  SPOOL_FULL,
  REPOSITORY_FULL,
  SPOOL_BIT_FLIP,
  REPOSITORY_BIT_FLIP,
  CATALOG_BIT_FLIP,
  SWITCHOVER,
  /** Without a drain, and followed by a rejoin. */
  PROMOTION,
  REPOSITORY_ROLLBACK,
  REPOSITORY_EMPTIED,
  SPOOL_ROLLBACK,
  SPOOL_EMPTIED,
  /** A link outage in which one tenant writes more than {@code log.cap}. */
  OUTAGE_OVER_CAP,
  /** Every agent and server is dead and the spool is full. */
  TALLOW_DOWN;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
