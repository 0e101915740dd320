package dev.tallow.rpc.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.model.KeyRange;
import dev.tallow.operations.status.Times;
import dev.tallow.remote.restore.DestructiveOperation;
import dev.tallow.remote.restore.RestoreRequest;
import dev.tallow.remote.restore.RestoreStatus;
import dev.tallow.remote.restore.TablePath;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RestoreStatus} as the API and the CLI show it.
 *
 * @param rowCount null if a table is a clone, whose rows nothing reads
 */
public record RestoreView(
    Instant cut,
    @Nullable Long cutUncertaintyMillis,
    RestoreRequest.@Nullable Site site,
    String namespace,
    List<String> tables,
    @Nullable Long rowCount,
    String id,
    String tenant,
    RestoreStatus.State state,
    long rawBytes,
    double progress,
    long bytesPerSecond,
    @Nullable Long etaSeconds,
    Instant started,
    @Nullable Instant finished,
    List<String> warnings,
    @Nullable String error,
    @Nullable List<TablePath> paths) {

  /** The cluster that receives the tables. */
  public enum TargetSite {
    REMOTE,
    SOURCE
  }

  /** The body of a request for a restore. Row keys write other bytes than ASCII as {@code \xNN}. */
  public record Request(
      String tenant,
      @Nullable String backup,
      @Nullable Instant time,
      boolean latest,
      String toNamespace,
      @Nullable String table,
      @Nullable String toTable,
      @Nullable String startRow,
      @Nullable String stopRow,
      @Nullable String rowPrefix,
      boolean keepTtl,
      @Nullable TargetSite site,
      // A server of an earlier release refuses a field that it does not know.
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean allowSuspect,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean allowOtherTenant,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean fromRepository) {
    public Request {
      if (tenant == null || toNamespace == null) {
        throw new ConfigException(
            "a restore needs tenant and to_namespace; %s is missing"
                .formatted(tenant == null ? "tenant" : "to_namespace"));
      }
      requireOneCut("a restore", backup, time, latest);
      if (rowPrefix != null && (startRow != null || stopRow != null)) {
        throw new ConfigException(
            "a restore takes --row-prefix or --start-row and --stop-row, not both");
      }
    }
  }

  /** The kinds of files that an export writes. */
  public enum ExportFormat {
    HFILE,
    JSONL
  }

  /** The body of a request for an export, which runs as a restore job. */
  public record ExportRequest(
      String tenant,
      @Nullable String backup,
      @Nullable Instant time,
      boolean latest,
      String to,
      @Nullable String table,
      @Nullable ExportFormat format) {
    public ExportRequest {
      if (tenant == null || to == null) {
        throw new ConfigException(
            "an export needs tenant and to; %s is missing"
                .formatted(tenant == null ? "tenant" : "to"));
      }
      requireOneCut("an export", backup, time, latest);
    }

    /** An export keeps the TTLs, because they belong to the tables' definitions. */
    public RestoreRequest toRestoreRequest() {
      return new RestoreRequest(
          tenant,
          backup,
          time == null ? null : time.toEpochMilli(),
          to,
          table,
          null,
          KeyRange.ALL,
          true,
          format == ExportFormat.JSONL
              ? RestoreRequest.Site.JSONL_EXPORT
              : RestoreRequest.Site.HFILE_EXPORT,
          false,
          true);
    }
  }

  private static void requireOneCut(
      String job, @Nullable String backup, @Nullable Instant time, boolean latest) {
    if (Stream.of(backup != null, time != null, latest).filter(given -> given).count() != 1) {
      throw new ConfigException(job + " needs exactly one of --backup, --time and --latest");
    }
  }

  /** A drop or truncation; {@code restoreTime} is the last restorable cut before it. */
  public record Drop(
      Instant time, String type, @Nullable String table, @Nullable Instant restoreTime) {
    public static Drop of(DestructiveOperation operation) {
      return new Drop(
          Instant.ofEpochMilli(operation.time()),
          operation.type(),
          operation.table(),
          Times.toInstant(operation.restoreTime()));
    }
  }

  public static RestoreView of(RestoreStatus job) {
    return new RestoreView(
        Instant.ofEpochMilli(job.cut()),
        job.cutUncertaintyMillis(),
        job.site(),
        job.namespace(),
        job.tables(),
        job.paths().stream().anyMatch(path -> path.method() == TablePath.Method.CLONE)
            ? null
            : Long.valueOf(job.rowCount()),
        job.id(),
        job.tenant(),
        job.state(),
        job.rawBytes(),
        job.progress(),
        job.bytesPerSecond(),
        job.etaSeconds(),
        Instant.ofEpochMilli(job.started()),
        Times.toInstant(job.finished()),
        job.warnings(),
        job.error(),
        job.paths());
  }
}
