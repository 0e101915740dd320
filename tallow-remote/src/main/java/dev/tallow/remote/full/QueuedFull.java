package dev.tallow.remote.full;

import dev.tallow.common.config.PolicySettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.full.FullRemote;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import java.util.Comparator;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One unstored full at one moment.
 *
 * @param blocksRecoveryPoint whether the tenant's recovery point waits for this full, whatever
 *     started it
 */
record QueuedFull(
    FullRemote.FullId id,
    Backup backup,
    FullState state,
    CatalogState catalog,
    long remainingBytes,
    boolean seeded,
    boolean blocksRecoveryPoint) {
  QueuedFull(FullRemote.FullId id, Backup backup, FullState state, CatalogState catalog) {
    this(
        id,
        backup,
        state,
        catalog,
        state.getRemainingBytes(),
        false,
        blocksRecoveryPoint(backup, catalog));
  }

  /** Returns this full for a tenant that has an imported seed. */
  QueuedFull withSeed() {
    return new QueuedFull(id, backup, state, catalog, remainingBytes, true, blocksRecoveryPoint);
  }

  /**
   * Baselines first, by priority; then the least remaining work, so that small tenants never wait
   * for large.
   */
  static Comparator<QueuedFull> createOrder(Settings settings) {
    return Comparator.comparing((QueuedFull full) -> !full.blocksRecoveryPoint())
        .thenComparing(full -> full.getPriority(settings), Comparator.reverseOrder())
        .thenComparingLong(QueuedFull::remainingBytes)
        .thenComparingLong(full -> full.backup().started())
        .thenComparing(full -> full.id().tenant());
  }

  /** Returns the tenant's {@code policy.priority} for a baseline, and otherwise zero. */
  int getPriority(Settings settings) {
    return blocksRecoveryPoint ? settings.get(PolicySettings.PRIORITY, id.tenant().name()) : 0;
  }

  /** No baseline of a tenant starts before its queued full, which therefore repairs any gap. */
  private static boolean blocksRecoveryPoint(Backup backup, CatalogState catalog) {
    return isBaseline(backup) || Chains.findLiveChain(catalog).isEmpty();
  }

  /** Whether this full was started for a gap. Any other one reads every file of the source. */
  boolean isBaseline() {
    return isBaseline(backup);
  }

  private static boolean isBaseline(Backup backup) {
    return Objects.requireNonNull(backup.full()).reason() == Backup.Reason.BASELINE
        || backup.isTableFull();
  }

  /** Lists the tables that need a snapshot now; null for every table. */
  @Nullable Set<String> listRequestedTables() {
    if (state.plan() != null) {
      return state.missingTables();
    }
    return backup.isTableFull()
        ? SnapshotWindows.listInvalidTables(backup, catalog, catalog.logEnd())
        : null;
  }

  boolean isResend() {
    return Objects.requireNonNull(backup.full()).resend();
  }
}
