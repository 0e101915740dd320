package dev.tallow.remote.restore;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.UnsentLog;
import org.jspecify.annotations.Nullable;

/**
 * What to restore and where. Without {@code backupId} and {@code time}, the cut is the newest
 * restorable point.
 *
 * @param tenant a namespace, or a tenant id such as {@code acme@17}
 * @param toNamespace for an export, the URI of its directory
 * @param table the only table to restore; null for all
 * @param toTable a new name for {@code table}
 * @param keepTtl whether TTLs stay in force. By default they are removed, so that the tables show
 *     what the source showed at the cut however old it is.
 * @param allowSuspect whether the cut may be one that a full or a drill has withdrawn
 * @param allowOtherTenant whether {@code toNamespace} may belong to another tenant
 * @param fromRepository whether no table may be a clone of a standby snapshot
 */
public record RestoreRequest(
    String tenant,
    @Nullable String backupId,
    @Nullable Long time,
    String toNamespace,
    @Nullable String table,
    @Nullable String toTable,
    KeyRange rows,
    boolean keepTtl,
    Site site,
    boolean allowSuspect,
    boolean allowOtherTenant,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean fromRepository) {
  /** The cluster that receives the tables, or the kind of files that do. */
  public enum Site {
    REMOTE,
    SOURCE,
    HFILE_EXPORT,
    JSONL_EXPORT;

    public boolean isExport() {
      return this == HFILE_EXPORT || this == JSONL_EXPORT;
    }
  }

  public RestoreRequest {
    // The standby's snapshots belong to the primary's history.
    fromRepository |= backupId != null && UnsentLog.isBackupId(backupId);
    if (backupId != null && time != null) {
      throw new IllegalArgumentException(
          "a restore takes a backup id or a time, not both; backupId is %s and time is %d"
              .formatted(backupId, time));
    }
    if (toTable != null && table == null) {
      throw new IllegalArgumentException("the new name " + toTable + " needs a table to restore");
    }
    if (!rows.endsAfter(rows.start())) {
      throw new IllegalArgumentException("the row range " + rows + " must end after its start");
    }
  }

  /** Creates a request that allows clones. */
  public RestoreRequest(
      String tenant,
      @Nullable String backupId,
      @Nullable Long time,
      String toNamespace,
      @Nullable String table,
      @Nullable String toTable,
      KeyRange rows,
      boolean keepTtl,
      Site site,
      boolean allowSuspect,
      boolean allowOtherTenant) {
    this(
        tenant,
        backupId,
        time,
        toNamespace,
        table,
        toTable,
        rows,
        keepTtl,
        site,
        allowSuspect,
        allowOtherTenant,
        false);
  }

  /** Creates a request for a cut that is not suspect. */
  public RestoreRequest(
      String tenant,
      @Nullable String backupId,
      @Nullable Long time,
      String toNamespace,
      @Nullable String table,
      @Nullable String toTable,
      KeyRange rows,
      boolean keepTtl,
      Site site) {
    this(tenant, backupId, time, toNamespace, table, toTable, rows, keepTtl, site, false, false);
  }

  /** Whether the restore tests the repository. */
  public boolean targetsDrill() {
    return toNamespace.startsWith(DrillRunner.NAMESPACE_PREFIX);
  }

  /** Whether the cut is the newest restorable point. */
  public boolean selectsLatestCut() {
    return backupId == null && time == null;
  }

  /** Returns this request with its tenant's name, and "latest", resolved. */
  RestoreRequest withCut(TenantId tenantId, long cut) {
    return new RestoreRequest(
        tenantId.toString(),
        backupId,
        backupId == null ? Long.valueOf(cut) : null,
        toNamespace,
        table,
        toTable,
        rows,
        keepTtl,
        site,
        allowSuspect,
        allowOtherTenant,
        fromRepository);
  }
}
