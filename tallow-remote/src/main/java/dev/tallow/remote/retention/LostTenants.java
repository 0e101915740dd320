package dev.tallow.remote.retention;

import dev.tallow.common.model.Gap;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.FullCompletion;
import dev.tallow.remote.catalog.Repository;
import java.io.IOException;
import java.util.List;

/**
 * Removes tenants of which the source has no record, as after a rollback of its HDFS. No agent can
 * end their log, so a server appends the gap. Their backups and standbys stay.
 */
public final class LostTenants {
  private static final String MESSAGE =
      "an operator removed the tenant, of which the source has no record";

  private LostTenants() {}

  /** The caller has confirmed that the source has neither a queue nor a namespace of the name. */
  public static void removeTenant(Repository repository, TenantId tenant, boolean dryRun)
      throws IOException {
    repository
        .open(tenant)
        .commit(
            update -> {
              Controls controls = update.getState().controls();
              if (controls.failover() != null || controls.getWritableSite() == Site.REMOTE) {
                throw new RefusedException(
                    "tenant %s is promoted or has switched over; run 'tallow standby failback %1$s' first"
                        .formatted(tenant.name()));
              }
              if (dryRun || update.getState().dropped() || isRemoved(update.getState())) {
                return;
              }
              update.appendIdleRange();
              long logEnd = update.getState().logEnd();
              Gap gap = new Gap(Gap.Cause.TENANT_REMOVED, MESSAGE);
              update.append(
                  Segment.ofGap(logEnd, logEnd + 1, gap.assignId(update.getTime(), logEnd)));
              FullCompletion.settleFulls(update);
            });
  }

  /** Whether {@link #removeTenant} ended the log, and no agent has continued it since. */
  static boolean isRemoved(CatalogState state) {
    List<Segment> log = state.log();
    Gap gap = log.isEmpty() ? null : log.get(log.size() - 1).gap();
    return gap != null && gap.message().equals(MESSAGE);
  }
}
