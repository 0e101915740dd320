package dev.tallow.rpc.api;

import dev.tallow.common.config.ConfigException;
import dev.tallow.remote.revert.ColumnRevert;
import dev.tallow.remote.revert.RevertJob;
import dev.tallow.remote.revert.RevertSpec;
import dev.tallow.remote.revert.RevertTotals;
import dev.tallow.remote.revert.Reverts;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A revert as the API and the CLI show it. For a dry run, the counts are what would change. */
public record RevertView(
    String id,
    String tenant,
    String table,
    Instant from,
    Instant to,
    boolean dryRun,
    RevertJob.State state,
    long rowCount,
    long restoredCellCount,
    long deletedCellCount,
    long conflictCount,
    long rawBytes,
    List<Sample> samples,
    double progress,
    Instant started,
    @Nullable Instant finished,
    List<String> warnings,
    @Nullable String error) {

  /** The body of a request for a revert. Row keys write other bytes than ASCII as {@code \xNN}. */
  public record Request(
      String tenant,
      String table,
      Instant from,
      @Nullable Instant to,
      @Nullable String startRow,
      @Nullable String stopRow,
      Boolean dryRun) {
    public Request {
      if (tenant == null || table == null || from == null || dryRun == null) {
        throw new ConfigException("a revert needs tenant, table, from and dry_run");
      }
    }
  }

  /** One column, with the first bytes of its newest value now and before the range. */
  public record Sample(
      String row,
      String column,
      ColumnRevert.Outcome outcome,
      @Nullable String currentValue,
      @Nullable String earlierValue) {
    static Sample of(RevertTotals.Sample sample) {
      return new Sample(
          RowKeys.formatBytes(sample.row()),
          RowKeys.formatBytes(sample.family()) + ":" + RowKeys.formatBytes(sample.qualifier()),
          sample.outcome(),
          sample.currentValue() == null ? null : RowKeys.formatBytes(sample.currentValue()),
          sample.earlierValue() == null ? null : RowKeys.formatBytes(sample.earlierValue()));
    }
  }

  public static RevertView of(Reverts.Status status) {
    RevertSpec spec = status.spec();
    RevertJob job = status.job();
    RevertTotals totals = job.totals();
    return new RevertView(
        spec.id(),
        spec.tenant().name(),
        spec.table(),
        Instant.ofEpochMilli(spec.from()),
        Instant.ofEpochMilli(spec.to()),
        spec.mode() == RevertSpec.Mode.DRY_RUN,
        job.getVisibleState(),
        totals.rowCount(),
        totals.restoredCellCount(),
        totals.deletedCellCount(),
        totals.conflictCount(),
        totals.rawBytes(),
        totals.samples().stream().map(Sample::of).toList(),
        job.progress(),
        Instant.ofEpochMilli(spec.started()),
        job.getVisibleState() == RevertJob.State.RUNNING ? null : Instant.ofEpochMilli(job.time()),
        job.warnings(),
        job.error());
  }
}
