package dev.tallow.common.config;

/** Retention at the source. */
public final class SpoolSettings {
  public static final Setting<Long> CAP =
      Setting.ofSize(
          "log.cap", null, "hard cap on retained log at the source, before HDFS replication");
  public static final Setting<Integer> MERGE_THREADS =
      Setting.ofCount(
          "log.merge-threads",
          2,
          "tenants whose backlog one agent merges and encodes again at once");

  private SpoolSettings() {}
}
