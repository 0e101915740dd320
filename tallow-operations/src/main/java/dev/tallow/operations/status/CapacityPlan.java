package dev.tallow.operations.status;

import dev.tallow.common.config.LinkSettings;
import dev.tallow.common.config.PolicySettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SpoolSettings;
import dev.tallow.source.spool.CapBudget;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an outage implies at the measured rates.
 *
 * @param compressionRatio stored bytes per raw byte of cells
 * @param requiredCapBytes a {@code log.cap} that holds the backlog with a margin
 * @param sourceDiskBytes {@code requiredCapBytes} after HDFS replication
 * @param repositoryBytes fulls and log over the retention, before replication
 * @param catchUpSeconds null if the link does not keep pace with the writes
 * @param survivableSeconds the longest outage that the current cap holds; null without writes
 */
public record CapacityPlan(
    long outageSeconds,
    long rawBytesPerSecond,
    long storedBytesPerSecond,
    @Nullable Double compressionRatio,
    double linkUtilization,
    long backlogBytes,
    long requiredCapBytes,
    long sourceDiskBytes,
    long repositoryBytes,
    @Nullable Long catchUpSeconds,
    long currentCapBytes,
    @Nullable Long survivableSeconds) {
  private static final double MARGIN = 1.2;

  /** A cap small enough that the fraction left for quotas is at its lowest. */
  private static final CapBudget REFERENCE_BUDGET = new CapBudget(1_000_000);

  public static CapacityPlan compute(
      List<RemoteTenant> tenants, Settings settings, Duration outage, int replication) {
    double rawRate = 0;
    double storedRate = 0;
    double repositoryBytes = 0;
    for (RemoteTenant tenant : tenants) {
      if (!tenant.dropped() && !tenant.removed()) {
        RemoteTenant.Usage usage = tenant.usage();
        rawRate += usage.rawBytesPerSecond();
        storedRate += usage.storedBytesPerSecond();
        double retention = toSeconds(settings.get(PolicySettings.RETENTION, tenant.getId().name()));
        double interval =
            toSeconds(settings.get(PolicySettings.FULL_INTERVAL, tenant.getId().name()));
        // The start of the window needs the full before it, and the log since that full.
        repositoryBytes +=
            usage.fullBytes() * (Math.ceil(retention / interval) + 1)
                + usage.storedBytesPerSecond() * (retention + interval);
      }
    }
    long bandwidth = settings.get(LinkSettings.BANDWIDTH).defaultRate();
    CapBudget current = new CapBudget(settings.get(SpoolSettings.CAP));
    double backlog = storedRate * toSeconds(outage);
    double requiredCap =
        backlog * MARGIN * REFERENCE_BUDGET.capBytes() / REFERENCE_BUDGET.getQuotaBytes();
    return new CapacityPlan(
        outage.toSeconds(),
        Math.round(rawRate),
        Math.round(storedRate),
        rawRate > 0 ? storedRate / rawRate : null,
        storedRate / bandwidth,
        Math.round(backlog),
        Math.round(requiredCap),
        Math.round(requiredCap * replication),
        Math.round(repositoryBytes),
        storedRate < bandwidth ? Math.round(backlog / (bandwidth - storedRate)) : null,
        current.capBytes(),
        storedRate > 0 ? Math.round(current.getQuotaBytes() / storedRate) : null);
  }

  private static double toSeconds(Duration duration) {
    return duration.toMillis() / 1000.0;
  }
}
