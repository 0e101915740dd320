package dev.tallow.source.spool;

import dev.tallow.common.config.PolicySettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SpoolSettings;
import dev.tallow.common.config.Units;
import dev.tallow.common.model.Gap;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Grants space for segments, and evicts the tenant furthest over its share when there is none. */
final class CapEnforcer {

  /** The unused parts of all quotas take at most about this fraction of the budget. */
  private static final int SLACK_DIVISOR = 16;

  private static final int MIN_SHARE_COUNT = 16;

  private final QuotaLedger ledger;
  private final Supplier<Settings> settings;
  private final Function<String, TenantQueue> queues;
  private volatile @Nullable HeldFileLender lender;

  CapEnforcer(
      QuotaLedger ledger, Supplier<Settings> settings, Function<String, TenantQueue> queues) {
    this.ledger = ledger;
    this.settings = settings;
    this.queues = queues;
  }

  void setBorrower(Borrower borrower) {
    lender = new HeldFileLender(ledger, borrower);
  }

  void updateOffer() throws IOException {
    Objects.requireNonNull(lender, "no borrower is set").updateOffer(getCapBudget());
  }

  CapBudget getCapBudget() {
    return new CapBudget(settings.get().get(SpoolSettings.CAP));
  }

  private long getBudgetBytes() {
    return getCapBudget().getQuotaBytes();
  }

  private long getSlackBytes() throws IOException {
    return getBudgetBytes()
        / SLACK_DIVISOR
        / Math.max(MIN_SHARE_COUNT, ledger.getCached().bytesByTenant().size());
  }

  private long getTenantCap(String tenant) {
    return settings.get().find(PolicySettings.LOG_CAP, tenant).orElse(Long.MAX_VALUE);
  }

  /** Reserves {@code requiredBytes} in all for the tenant if that needs no eviction. */
  boolean tryReserve(String tenant, long requiredBytes) throws IOException {
    return requiredBytes <= getTenantCap(tenant)
        && ledger.reserve(tenant, requiredBytes, getSlackBytes(), getBudgetBytes());
  }

  /**
   * Reserves {@code requiredBytes} in all for the tenant, evicting as needed.
   *
   * @return false if the tenant itself was evicted
   */
  boolean reserve(String tenant, long requiredBytes) throws IOException {
    if (requiredBytes > getTenantCap(tenant)) {
      evict(
          tenant, requiredBytes, "its policy.log-cap of " + Units.formatSize(getTenantCap(tenant)));
      return false;
    }
    while (!tryReserve(tenant, requiredBytes)) {
      if (reclaim(tenant, requiredBytes).equals(tenant)) {
        return false;
      }
    }
    return true;
  }

  /** Evicts until the quotas fit caps that the operator has lowered. */
  void enforceCaps(String tenant, long usedBytes) throws IOException {
    if (usedBytes > getTenantCap(tenant)) {
      reserve(tenant, usedBytes);
    }
    QuotaLedger.Quotas quotas = ledger.refresh();
    if (quotas.getFreeBytes(getBudgetBytes()) < 0 && findLargest(quotas).equals(tenant)) {
      reclaim(tenant, usedBytes);
    }
  }

  /**
   * Frees space from the loan, then from the largest holder. Shares are equal, so that holder is
   * the furthest over its share, and while the budget is full it cannot be under it.
   *
   * @return the evicted tenant, or an empty string if no eviction was needed
   */
  private synchronized String reclaim(String requester, long requiredBytes) throws IOException {
    HeldFileLender currentLender = lender;
    if (currentLender != null) {
      currentLender.recallLoan();
    }
    QuotaLedger.Quotas quotas = ledger.refresh();
    boolean offeredAgain = currentLender != null && quotas.getLoan().offeredBytes() > 0;
    if (offeredAgain
        || Math.max(0, requiredBytes - quotas.get(requester))
            <= quotas.getFreeBytes(getBudgetBytes())) {
      return "";
    }
    String largest = findLargest(quotas);
    String victim = requiredBytes >= quotas.get(largest) ? requester : largest;
    long usedBytes =
        victim.equals(requester) ? requiredBytes : queues.apply(victim).measureUsedBytes();
    if (!victim.equals(requester) && maybeLowerQuota(victim, usedBytes)) {
      return "";
    }
    evict(
        victim,
        usedBytes,
        "its share of the %s that log.cap (%s) leaves for segments, all of which was in use"
            .formatted(
                Units.formatSize(getBudgetBytes()), Units.formatSize(getCapBudget().capBytes())));
    return victim;
  }

  private static String findLargest(QuotaLedger.Quotas quotas) {
    return quotas.bytesByTenant().entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse("");
  }

  private void evict(String tenant, long usedBytes, String limit) throws IOException {
    String message =
        "%s of retained log exceeded %s; the log was released, and a re-baseline starts once the link allows"
            .formatted(Units.formatSize(usedBytes), limit);
    TenantQueue queue = queues.apply(tenant);
    queue.evict(new Gap(Gap.Cause.CAP_BREACH, message));
    long quota = ledger.refresh().get(tenant);
    long remainingBytes = queue.measureUsedBytes();
    if (remainingBytes > 0 && remainingBytes >= quota) {
      throw new IOException(
          "evicting tenant " + tenant + " left " + remainingBytes + " bytes in use");
    }
    ledger.lowerQuota(tenant, quota, remainingBytes);
  }

  /**
   * Gives back a quota's unused space if there is much of it, and returns whether it did. While the
   * quotas allow a loan, a tenant keeps its quota for its next segment.
   */
  boolean maybeLowerQuota(String tenant, long usedBytes) throws IOException {
    QuotaLedger.Quotas quotas = ledger.getCached();
    long quota = quotas.get(tenant);
    long slackBytes = getSlackBytes();
    if (quota <= usedBytes + 2 * slackBytes
        || quotas.getTotal() <= getCapBudget().getLendingThresholdBytes()) {
      return false;
    }
    ledger.lowerQuota(tenant, quota, usedBytes + slackBytes);
    return true;
  }
}
