package dev.tallow.server.primary;

import dev.tallow.common.link.BarrierRequests;
import dev.tallow.common.link.SealRequests;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Term;
import dev.tallow.operations.status.Status.State;
import dev.tallow.remote.primary.PrimarySite;
import dev.tallow.remote.standby.CopyActivation;
import dev.tallow.remote.standby.CopyEligibility;
import dev.tallow.remote.standby.StandbyContext;
import dev.tallow.server.standby.SiteClusters;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * One site, for one step of one tenant's coordinator. It joins the site's records, its copy and its
 * capture.
 */
final class ServedSite implements PrimarySite {
  private final Site site;
  private final RecordReads reads;
  private final SiteClusters clusters;
  private final SealRequests seals;
  private final StandbyContext context;
  private long masterStartTime;

  ServedSite(
      Site site,
      SiteClusters clusters,
      SealRequests seals,
      StandbyContext context,
      RecordReads reads) {
    this.reads = reads;
    this.site = site;
    this.clusters = clusters;
    this.seals = seals;
    this.context = context;
  }

  @Override
  public State readState(TenantId tenant) throws IOException {
    State state = reads.runRead(() -> clusters.getStandby(site).getRecords().readState(tenant));
    masterStartTime = state.masterStartTime();
    return state;
  }

  @Override
  public StoredBounds readBounds(TenantId tenant) throws IOException {
    return clusters.getStandby(site).getRecords().readBounds(tenant.name());
  }

  @Override
  public Duration getFailureDuration() {
    return reads.getFailureDuration();
  }

  @Override
  public void applyRecord(TenantId tenant, State expected, String text) throws IOException {
    PrimaryRecord record = context.catalog().getCommittedState().controls().getPrimary();
    SiteRecord copy = SiteRecord.tryParse(text).orElseThrow();
    if (copy.role() == SiteRole.PRIMARY
        && record.isChangingSite()
        && copy.equals(record.toSiteRecord(tenant, site))
        && needsPreparation(tenant, record, expected)) {
      prepareActivation(tenant, record);
    }
    clusters.getStandby(site).getRecords().applyRecord(tenant, expected, text);
  }

  @Override
  public boolean verifyStandby(TenantId tenant) throws IOException {
    return CopyEligibility.verifyReadable(context);
  }

  @Override
  public long prepareActivation(TenantId tenant, PrimaryRecord record) throws IOException {
    try {
      return CopyActivation.prepareCopy(context, clusters.getStandby(site), record);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while activating tenant " + tenant);
    }
  }

  /** A switchover has prepared its target, unless that was rolled back since. */
  private boolean needsPreparation(TenantId tenant, PrimaryRecord record, State state)
      throws IOException {
    return record.getTerm().cause() == Term.Cause.SWITCHOVER
        ? clusters.getStandby(site).hasApplierFence(tenant.name())
        : isCopy(tenant, state);
  }

  /** Whether the site is a standby, or was fenced while an applier held it. */
  private boolean isCopy(TenantId tenant, State state) throws IOException {
    SiteRole role =
        Optional.ofNullable(state.recordText())
            .flatMap(SiteRecord::tryParse)
            .map(SiteRecord::role)
            .orElse(null);
    return role == SiteRole.STANDBY
        || (role != SiteRole.PRIMARY
            && clusters
                .getStandby(site)
                .inspect(tenant.name())
                .filter(holder -> !holder.promoted())
                .isPresent());
  }

  @Override
  public OptionalLong pollBarrier(TenantId tenant, String recordText) {

    String id =
        UUID.nameUUIDFromBytes((masterStartTime + recordText).getBytes(StandardCharsets.UTF_8))
            .toString();
    return seals.getBarriers().pollCommitTime(new BarrierRequests.Request(tenant.name(), id));
  }
}
