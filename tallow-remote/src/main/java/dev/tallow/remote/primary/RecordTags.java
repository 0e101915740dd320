package dev.tallow.remote.primary;

import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps the source's records tagged with the newest master key. Once the repository has lost a
 * term, only its tag proves the source's record, and the older keys may be retired by then.
 * Thread-safe.
 */
public final class RecordTags {
  /** Saves a call to the source in each check of a settled tenant. */
  private final Map<TenantId, String> fingerprintsByTenant = new ConcurrentHashMap<>();

  /** Changes no role. Both sites must have applied {@code record}. */
  public void maybeRenewTag(PrimaryCoordinator coordinator, PrimaryRecord record)
      throws IOException {
    TenantId tenant = coordinator.catalog().getTenant();
    MasterKeys newestKey = coordinator.keys().get().retainFirst();
    String fingerprint = newestKey.listFingerprints().get(0);
    if (fingerprint.equals(fingerprintsByTenant.get(tenant))) {
      return;
    }
    PrimarySite source = coordinator.sites().apply(Site.SOURCE);
    PrimarySite.State state = source.readState(tenant);
    SiteRecord expected = record.toSiteRecord(tenant, Site.SOURCE);
    String text = state.recordText();
    if (text == null || !SiteRecord.tryParse(text).equals(Optional.of(expected))) {
      return;
    }
    if (!SiteRecord.isAuthentic(text, newestKey)) {
      source.applyRecord(tenant, state, expected.format(newestKey));
    }
    fingerprintsByTenant.put(tenant, fingerprint);
  }
}
