package dev.tallow.hbase.standby;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tallow.common.config.Settings;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.link.ReturnBudget;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Term;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.wal.SourceFences;
import dev.tallow.plugin.standby.Fence;
import dev.tallow.remote.primary.PrimarySite;
import dev.tallow.remote.standby.ClockLead;
import dev.tallow.remote.standby.CopyEligibility;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyReplica;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Makes the source writable without a server, after the loss of a remote primary. The source has no
 * master key, so servers accept this term only once an operator promotes the source there too.
 */
public final class OfflinePromotion implements Closeable {
  private final HBaseStandby source;

  public OfflinePromotion(HBaseSite site, Settings settings) {
    source =
        new HBaseStandby(site, new ReturnBudget(() -> settings, InstantSource.system(), () -> 1));
  }

  /** Lists the namespaces that a record makes read-only, or whose promotion was interrupted. */
  public List<String> listNamespaces() throws IOException {
    List<String> namespaces = new ArrayList<>();
    for (String namespace : new TreeSet<>(source.getRecords().listNamespaces())) {
      SiteRecord record = requireRecord(namespace);
      if (record.role() != SiteRole.PRIMARY
          || !listFences(namespace).isEmpty()
          || !source.getRecords().readState(record.tenant()).isApplied()) {
        namespaces.add(namespace);
      }
    }
    return namespaces;
  }

  /** Throws {@link RefusedException} unless {@link #promoteNamespace} may follow. */
  public void checkNamespace(String namespace, boolean keepsCopy) throws IOException {
    SiteRecord record = requireRecord(namespace);
    if (!source.hasNamespace(namespace)) {
      throw new RefusedException("the source has no copy of tenant " + namespace);
    }
    if (!keepsCopy && record.role() == SiteRole.PRIMARY && !listFences(namespace).isEmpty()) {
      throw new RefusedException(
          "a promotion has fenced the source's copy of tenant %s, which may lack the remote site's later writes; add --keep-copy to promote it as it is"
              .formatted(namespace));
    }
    if (keepsCopy || record.role() == SiteRole.PRIMARY) {
      return;
    }
    StandbyCluster.Holder holder = source.inspect(namespace).orElse(null);
    Optional<String> defect =
        CopyEligibility.findIncompleteLoad(
                record, source.getRecords().readState(record.tenant()).mark(), holder)
            .map(state -> state + ", and lacks the primary's later writes");
    if (defect.isEmpty() && holder != null) {
      defect =
          new CopyEligibility.FileCheck(source, namespace)
              .findUnreadableTable(new TreeSet<>(holder.tables()))
              .map(failure -> "may lack rows, because " + failure);
    }
    if (defect.isPresent()) {
      throw new RefusedException(
          "the source's copy of tenant %s %s; add --keep-copy to promote it as it is"
              .formatted(namespace, defect.get()));
    }
  }

  /** Idempotent. Returns a warning if the old primary's timestamps lead too far to wait for. */
  public Optional<String> promoteNamespace(String namespace) throws IOException {
    TenantId tenant = requireRecord(namespace).tenant();
    PrimarySite.State state = source.getRecords().readState(tenant);
    String text = String.valueOf(state.recordText());
    SiteRecord record = SiteRecord.tryParse(text).orElseThrow(() -> createRefusal(namespace));
    List<TenantId> fences = listFences(namespace);
    long leadEndTime = 0;
    if (record.role() != SiteRole.PRIMARY || !fences.isEmpty()) {
      Fence fence = source.readFence(namespace);
      if (fence != null && !fence.promoted()) {
        try (StandbyReplica replica = source.claim(tenant, fence.epoch() + 1)) {
          leadEndTime = waitForClocks(tenant);
          // Only the repository has a closer bound of the stale tombstones.
          replica.promote(null, StandbyReplica.UNKNOWN_STALE_TIMESTAMP);
        }
      }
      Term term =
          new Term(
              record.term().number() + 1,
              new SecureRandom().nextLong(),
              Site.SOURCE,
              System.currentTimeMillis(),
              Term.Cause.PROMOTION);
      text =
          new SiteRecord(tenant, Site.SOURCE, SiteRole.PRIMARY, term, 0, PrimaryRecord.Phase.ACTIVE)
              .format(MasterKeys.generate());
    }
    source.getRecords().applyRecord(tenant, state, text);
    for (TenantId fence : fences) {
      openFences().releaseDrainFence(fence);
    }
    return ClockLead.describeLead(namespace, leadEndTime, System.currentTimeMillis());
  }

  /**
   * Waits until the source's clocks have passed the copy's timestamps, unless they lead too far,
   * and returns the local time of that. The appliers must be fenced.
   */
  private long waitForClocks(TenantId tenant) throws IOException {
    long maxTimestamp =
        source.inspect(tenant.name()).map(ClockLead::computeMaxTimestamp).orElse(0L);
    long siteTime = source.readClockTime(tenant.name());
    long now = System.currentTimeMillis();
    long leadMillis = ClockLead.computeLeadMillis(maxTimestamp, siteTime, now);
    if (ClockLead.delaysPromotion(leadMillis)) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(leadMillis));
    }
    return now + leadMillis;
  }

  private List<TenantId> listFences(String namespace) throws IOException {
    return openFences().listFences().stream()
        .filter(fence -> fence.name().equals(namespace))
        .toList();
  }

  private SourceFences openFences() throws IOException {
    return new SourceFences(source.getSite().getConfiguration());
  }

  private SiteRecord requireRecord(String namespace) throws IOException {
    return source.getRecords().findRecord(namespace).orElseThrow(() -> createRefusal(namespace));
  }

  private static RefusedException createRefusal(String namespace) {
    return new RefusedException(
        "tenant %s has never switched over or rejoined, so the source is not its standby"
            .formatted(namespace));
  }

  @Override
  public void close() throws IOException {
    source.close();
  }
}
