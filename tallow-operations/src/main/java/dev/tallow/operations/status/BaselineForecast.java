package dev.tallow.operations.status;

import dev.tallow.common.config.PolicySettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.link.LinkCapacity;
import dev.tallow.common.link.LinkStatus;
import dev.tallow.remote.full.FullProgress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Predicts when each running baseline ends. A baseline's own rate says little while it shares a
 * full link, so the forecast adds up the bytes that cross before its last one: all waiting log, and
 * the baselines of a higher priority or a smaller size. See journal/operator-plan.md.
 */
final class BaselineForecast {
  private BaselineForecast() {}

  private record Baseline(String name, RemoteTenant tenant, FullProgress progress, int priority) {
    long getRemainingBytes() {
      Long totalBytes = progress.totalBytes();
      return totalBytes == null ? 0 : totalBytes - progress.doneBytes();
    }

    /** Until its first chunk is stored, a table is taken to encode as well as its log. */
    double computeLinkBytes() {
      RemoteTenant.Usage usage = tenant.usage();
      double logRatio =
          usage.rawBytesPerSecond() > 0
              ? usage.storedBytesPerSecond() / usage.rawBytesPerSecond()
              : 1;
      return getRemainingBytes()
          * (progress.doneBytes() > 0
              ? (double) progress.linkBytes() / progress.doneBytes()
              : logRatio);
    }

    /** A re-baseline sends only differences, so the rate of its comparison limits it. */
    @Nullable Long predictSeconds(long linkSeconds, LinkStatus link) {
      if (progress.totalBytes() != null && tenant.window() == null && link.isSaturated()) {
        return linkSeconds;
      }
      Long ownSeconds = progress.etaSeconds();
      return ownSeconds == null ? null : Math.max(linkSeconds, ownSeconds);
    }
  }

  /** Returns the seconds by namespace; {@code tenants} must hold every tenant of the link. */
  static Map<String, Long> predictEnds(
      Map<String, RemoteTenant> tenants, LinkStatus link, Settings settings) {
    LinkCapacity capacity = link.capacity();
    double spareRate =
        (capacity == null ? link.bandwidth() : Math.min(link.bandwidth(), capacity.rate()))
            - tenants.values().stream()
                .mapToDouble(tenant -> tenant.usage().storedBytesPerSecond())
                .sum();
    List<Baseline> baselines = new ArrayList<>();
    tenants.forEach(
        (name, tenant) -> {
          if (tenant.baseline() != null && spareRate > 0) {
            baselines.add(
                new Baseline(
                    name, tenant, tenant.baseline(), settings.get(PolicySettings.PRIORITY, name)));
          }
        });
    baselines.sort(
        Comparator.comparingInt(Baseline::priority)
            .reversed()
            .thenComparingLong(Baseline::getRemainingBytes));
    double bytesAhead =
        link.backlogs().values().stream().mapToDouble(LinkStatus.Backlog::bytes).sum();
    Map<String, Long> secondsByName = new HashMap<>();
    for (Baseline baseline : baselines) {
      bytesAhead += baseline.computeLinkBytes();
      Long seconds = baseline.predictSeconds((long) Math.ceil(bytesAhead / spareRate), link);
      if (seconds != null) {
        secondsByName.put(baseline.name(), seconds);
      }
    }
    return secondsByName;
  }
}
