package dev.tallow.source.spool;

import dev.tallow.common.config.PolicySettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SpoolSettings;
import dev.tallow.common.config.Units;
import dev.tallow.common.model.Gap;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Grants space for segments, and evicts a tenant that is over its share when there is none. */
final class CapEnforcer {

  /** The unused parts of all quotas take at most about this fraction of the budget. */
  private static final int SLACK_DIVISOR = 16;

  private static final int MIN_SHARE_COUNT = 16;

  /**
   * Optional work may fill this fraction of a limit, so that new log does not evict because of it.
   */
  private static final double MAX_SPARE_FILL = 0.85;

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
   * Whether a quota of {@code requiredBytes} leaves the tenant and the budget far from eviction.
   */
  boolean hasSpareSpace(String tenant, long requiredBytes) throws IOException {
    QuotaLedger.Quotas quotas = ledger.getCached();
    return requiredBytes <= MAX_SPARE_FILL * getTenantCap(tenant)
        && quotas.getTotal() - quotas.get(tenant) + requiredBytes
            <= MAX_SPARE_FILL * getBudgetBytes();
  }

  /**
   * Reserves {@code requiredBytes} in all for the tenant, evicting as needed.
   *
   * @return false if the tenant itself was evicted
   */
  boolean reserve(String tenant, long requiredBytes) throws IOException {
    long bytes = requiredBytes;
    while (!tryReserve(tenant, bytes)) {
      boolean evicted =
          bytes > getTenantCap(tenant)
              ? evict(
                  tenant, bytes, "its policy.log-cap of " + Units.formatSize(getTenantCap(tenant)))
              : reclaim(tenant, bytes);
      if (evicted) {
        return false;
      }
      bytes = queues.apply(tenant).getUsedBytes();
    }
    return true;
  }

  /** Evicts until the quotas fit caps that the operator has lowered. */
  void enforceCaps(String tenant, long usedBytes) throws IOException {
    if (usedBytes > getTenantCap(tenant)) {
      reserve(tenant, usedBytes);
    }
    QuotaLedger.Quotas quotas = ledger.refresh();
    if (quotas.getFreeBytes(getBudgetBytes()) < 0
        && selectVictim(quotas.bytesByTenant()).equals(Optional.of(tenant))) {
      reclaim(tenant, queues.apply(tenant).getUsedBytes());
    }
  }

  /**
   * Frees space from the loan, then from the tenant that {@link EvictionOrder} selects.
   *
   * @return whether the queue of {@code requester} was evicted
   */
  private synchronized boolean reclaim(String requester, long requiredBytes) throws IOException {
    HeldFileLender currentLender = lender;
    if (currentLender != null) {
      currentLender.recallLoan();
    }
    QuotaLedger.Quotas quotas = ledger.refresh();
    boolean offeredAgain = currentLender != null && quotas.getLoan().offeredBytes() > 0;
    if (offeredAgain
        || Math.max(0, requiredBytes - quotas.get(requester))
            <= quotas.getFreeBytes(getBudgetBytes())) {
      return false;
    }
    Map<String, Long> demands = new TreeMap<>(quotas.bytesByTenant());
    demands.merge(requester, requiredBytes, Math::max);
    String victim = selectVictim(demands).orElseThrow();
    long usedBytes =
        victim.equals(requester) ? requiredBytes : queues.apply(victim).measureUsedBytes();
    if (maybeLowerQuota(victim, usedBytes)) {
      return false;
    }
    String limit =
        "its share of the %s that log.cap (%s) leaves for segments, all of which was in use"
            .formatted(
                Units.formatSize(getBudgetBytes()), Units.formatSize(getCapBudget().capBytes()));
    return evict(victim, usedBytes, limit) && victim.equals(requester);
  }

  private Optional<String> selectVictim(Map<String, Long> bytesByTenant) {
    return EvictionOrder.selectVictim(bytesByTenant, getBudgetBytes(), settings.get());
  }

  /**
   * Releases the tenant's oldest backfill, which costs no recovery point, or else its whole queue.
   *
   * @return whether the queue was evicted
   */
  private boolean evict(String tenant, long usedBytes, String limit) throws IOException {
    TenantQueue queue = queues.apply(tenant);
    String breach = Units.formatSize(usedBytes) + " of retained log exceeded " + limit;
    String consequence = " released, and a re-baseline starts once the link allows";
    if (queue.evictBackfill(
        backfill -> true,
        new Gap(Gap.Cause.CAP_BREACH, breach + "; superseded puts were" + consequence))) {
      ledger.lowerQuota(tenant, ledger.refresh().get(tenant), queue.measureUsedBytes());
      return false;
    }
    queue.evict(new Gap(Gap.Cause.CAP_BREACH, breach + "; the log was" + consequence));
    long quota = ledger.refresh().get(tenant);
    long remainingBytes = queue.measureUsedBytes();
    if (remainingBytes > 0 && remainingBytes >= quota) {
      throw new IOException(
          "evicting tenant " + tenant + " left " + remainingBytes + " bytes in use");
    }
    ledger.lowerQuota(tenant, quota, remainingBytes);
    return true;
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
