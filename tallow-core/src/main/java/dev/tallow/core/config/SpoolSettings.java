package dev.tallow.core.config;

/** Retention at the source. */
public final class SpoolSettings {
  public static final Setting<Long> CAP =
      Setting.ofSize(
          "log.cap", null, "hard cap on retained log at the source, before HDFS replication");

  private SpoolSettings() {}
}
