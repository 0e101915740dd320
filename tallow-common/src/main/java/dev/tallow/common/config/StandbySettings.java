package dev.tallow.common.config;

import java.time.Duration;

/** The standby cluster. */
public final class StandbySettings {
  public static final Setting<Integer> THREADS =
      Setting.ofCount(
          "standby.threads", 16, "tenants whose loads, DDL or backlogs one server applies at once");
  public static final Setting<Integer> LOAD_THREADS =
      Setting.ofCount(
          "standby.load-threads",
          8,
          "key ranges of baselines and large steps that one server applies at once");
  public static final Setting<Long> LOAD_BATCH_SIZE =
      Setting.ofSize(
          "standby.load-batch-size",
          "2GiB",
          "raw bytes of an invalidated table that each server loads before the tenant's log is applied again");
  public static final Setting<Long> CAP =
      Setting.ofSize(
          "standby.cap",
          "1TB",
          "per-tenant cap on stored log that the standby has not applied; over it, the standby is"
              + " re-baselined from the repository");
  public static final Setting<Long> BULK_LOAD_THRESHOLD =
      Setting.ofSize(
          "standby.bulk-load-threshold",
          "32MB",
          "raw bytes of one table's log, for every eight regions that it spans, from which it is applied as HFiles");
  public static final Setting<Long> JOB_THRESHOLD =
      Setting.ofSize(
          "standby.job-threshold",
          "256MB",
          "raw bytes of one tenant's unapplied log from which all servers apply it together");

  public static final Setting<Duration> CHECK_INTERVAL =
      Setting.ofDuration(
          "standby.check-interval",
          "30s",
          "time between checks that the standby still has a tenant");
  public static final Setting<Duration> SCRUB_INTERVAL =
      Setting.ofDuration(
          "standby.scrub-interval",
          "1m",
          "time between checks of a standby's files, which read every block once a week; at least 0.5 s for each region of a server's tenants");
  public static final Setting<Duration> UNAVAILABLE_TIMEOUT =
      Setting.ofDuration(
          "standby.unavailable-timeout",
          "10m",
          "time after which a standby table is reloaded if HDFS cannot serve one of its files");

  /**
   * Off by default: renewals add no safety, and those of all tenants fall together and delay their
   * log. Set it to test fencing. See journal/standby-lag.md.
   */
  public static final Setting<Duration> EPOCH_INTERVAL =
      Setting.ofDuration(
          "standby.epoch-interval",
          null,
          "time between renewals of a tenant's fence; by default, only a failure or a move renews it");

  private StandbySettings() {}
}
