package dev.tallow.remote.retention;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Suspects;
import dev.tallow.remote.catalog.Window;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Distinguishes expiry from destruction, for a copy of the repository. It trusts only the retention
 * and the hold that the copy has recorded, because an attacker can change the source's.
 */
public final class CopyLosses {
  /** Covers a server's clock that is ahead of this process's. */
  private static final Duration MAX_CLOCK_LEAD = Duration.ofMinutes(5);

  private CopyLosses() {}

  /**
   * Describes what {@code copied} must still restore at {@code time}, and {@code source} cannot.
   */
  public static Optional<String> findLoss(
      TenantId tenant, CatalogState copied, CatalogState source, long time) {
    RangeSet<Long> copiedCuts = listCuts(copied);
    RangeSet<Long> sourceCuts = listCuts(source);
    if (copiedCuts.isEmpty()) {
      return Optional.empty();
    }
    RetentionPolicy policy = readPolicy(tenant, copied);
    Optional<String> weakening = findWeakening(tenant, copied, source);
    if (weakening.isPresent()) {
      return weakening;
    }
    long horizon =
        copied.controls().hold() != null
            ? Long.MIN_VALUE
            : time + MAX_CLOCK_LEAD.toMillis() - policy.getRetentionMillis();
    RangeSet<Long> lostCuts = TreeRangeSet.create(copiedCuts.subRangeSet(Range.atLeast(horizon)));
    // The newest chain never expires, however old it is.
    long newestCut = copiedCuts.span().upperEndpoint() - 1;
    if (!sourceCuts.intersects(Range.atLeast(newestCut))) {
      lostCuts.add(Range.closedOpen(newestCut, newestCut + 1));
    }
    List<Backup> oldFulls =
        Stream.concat(copied.backups().stream(), source.backups().stream())
            .filter(backup -> backup.isFull() && backup.state() == Backup.State.COMPLETE)
            .filter(full -> full.requireCut() < horizon)
            .toList();
    Set<String> keptIds = policy.selectKeptFulls(oldFulls);
    oldFulls.stream()
        .filter(full -> keptIds.contains(full.id()) && copiedCuts.contains(full.requireCut()))
        .forEach(full -> lostCuts.add(Range.closedOpen(full.requireCut(), full.requireCut() + 1)));
    lostCuts.removeAll(sourceCuts);
    return lostCuts.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the source can no longer restore times between %s and %s, which the copy's %s keeps"
                .formatted(
                    Instant.ofEpochMilli(lostCuts.span().lowerEndpoint()),
                    Instant.ofEpochMilli(lostCuts.span().upperEndpoint() - 1),
                    copied.controls().hold() != null ? "hold" : "retention"));
  }

  /**
   * Describes a protection that {@code source} has given up. It counts before anything has expired,
   * because the next run trusts the protection that this run records.
   */
  private static Optional<String> findWeakening(
      TenantId tenant, CatalogState copied, CatalogState source) {
    RetentionPolicy policy = readPolicy(tenant, copied);
    RetentionPolicy sourcePolicy = readPolicy(tenant, source);
    if (sourcePolicy.getRetentionMillis() < policy.getRetentionMillis()) {
      return Optional.of(
          "the source has shortened the retention from %d s to %d s"
              .formatted(
                  policy.getRetentionMillis() / 1000, sourcePolicy.getRetentionMillis() / 1000));
    }
    for (KeepPeriod period : KeepPeriod.values()) {
      if (sourcePolicy.getKeptCount(period) < policy.getKeptCount(period)) {
        return Optional.of(
            "the source has lowered %s from %d to %d"
                .formatted(
                    period.getSetting().key(),
                    policy.getKeptCount(period),
                    sourcePolicy.getKeptCount(period)));
      }
    }
    return copied.controls().hold() != null && source.controls().hold() == null
        ? Optional.of("the source has released the hold")
        : Optional.empty();
  }

  private static RetentionPolicy readPolicy(TenantId tenant, CatalogState state) {
    return new RetentionPolicy(
        RetentionPolicy.getRecordedSettings(state), tenant.name(), Set.of(), state);
  }

  /** A suspect cut counts, because it is as suspect in the copy, and still restores. */
  private static RangeSet<Long> listCuts(CatalogState state) {
    RangeSet<Long> cuts = TreeRangeSet.create();
    for (Window window : Chains.listWindows(Suspects.includeSuspectCuts(state))) {
      cuts.add(Range.closedOpen(window.from(), window.to() + 1));
    }
    return cuts;
  }
}
