package dev.tallow.operations.status;

import com.google.common.collect.Sets;
import dev.tallow.common.config.CaptureSettings;
import dev.tallow.common.config.PolicySettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SpoolSettings;
import dev.tallow.common.link.LinkStatus;
import dev.tallow.common.primary.Site;
import dev.tallow.common.work.Stall;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Combines the reports of the two sites, either of which may be missing. */
public final class StatusMerger {
  private static final long LAG_ALLOWANCE_MILLIS = 10_000;

  /** Every tenant outside its target precedes those inside, whatever their states. */
  private static final Comparator<Status.Tenant> WORST_FIRST =
      Comparator.comparing(Status.Tenant::departed)
          .thenComparing(tenant -> !tenant.missesTarget())
          .thenComparing(Status.Tenant::state)
          .thenComparing(Comparator.comparingDouble(StatusMerger::getUsedTargetFraction).reversed())
          .thenComparing(Status.Tenant::name);

  private StatusMerger() {}

  /**
   * Builds the status from at least one report.
   *
   * @param requestedTenant the name or id that the reports are limited to, if any
   * @param accessProblems why a report is missing, or was not made by a running process
   */
  public static Status mergeReports(
      @Nullable SourceReport source,
      @Nullable RemoteReport remote,
      @Nullable String requestedTenant,
      List<String> accessProblems,
      Settings settings,
      long now) {
    long maxLagMillis = getMaxLagMillis(settings);
    LinkStatus link = source != null ? source.link() : Objects.requireNonNull(remote).link();
    List<String> problems = new ArrayList<>(accessProblems);
    Map<String, SourceTenant> queues = new HashMap<>();
    Map<String, RemoteTenant> catalogs = new HashMap<>();
    List<Stall> stalls = new ArrayList<>();
    if (source != null) {
      stalls.addAll(source.stalls());
      problems.addAll(source.problems());
      source.tenants().forEach(tenant -> queues.put(tenant.key(), tenant));
    }
    if (remote != null) {
      problems.addAll(remote.problems());
      stalls.addAll(remote.stalls());
      catalogs.putAll(remote.selectCurrentTenants());
      describeFailedDrills(catalogs.values()).ifPresent(problems::add);
    }
    problems.addAll(StallReports.describeStalls(stalls));
    Map<String, Stall> oldestStalls = findOldestStalls(stalls);
    Map<String, Long> baselineSeconds =
        requestedTenant == null ? BaselineForecast.predictEnds(catalogs, link, settings) : Map.of();
    Map<String, Site> unfencedSites = remote == null ? Map.of() : remote.listUnfencedSites();
    List<Status.Tenant> tenants = new ArrayList<>();
    for (String name : Sets.union(queues.keySet(), catalogs.keySet())) {
      SourceTenant queue = queues.get(name);
      RemoteTenant catalog = catalogs.get(name);
      if (queue != null
          && queue.id() != null
          && catalog != null
          && catalog.controls().failover() == null
          && !catalog.controls().isCapturedAtRemote()
          && !queue.id().equals(catalog.getId())) {
        // The namespace was created again, and the two reports describe different tenants.
        if (catalog.key().equals(requestedTenant)) {
          queue = null;
        } else {
          catalog = null;
        }
      }
      TenantView view =
          new TenantView(
              name,
              queue,
              catalog,
              source != null && !queues.containsKey(name),
              remote != null,
              remote != null && now - remote.lastReceivedAt() <= maxLagMillis,
              link,
              source == null ? Coverage.COMPLETE : source.getCoverage(),
              oldestStalls.get(name),
              now,
              maxLagMillis,
              settings.get(PolicySettings.TARGET, name),
              baselineSeconds.get(name),
              unfencedSites.get(name));
      tenants.add(view.buildStatus());
    }
    tenants.sort(WORST_FIRST);
    boolean isBacklogged = !link.up() || tenants.stream().anyMatch(StatusMerger::accumulatesLog);
    return new Status(
        Instant.ofEpochMilli(now),
        source == null ? null : source.retainedBytes(),
        source == null ? settings.find(SpoolSettings.CAP).orElse(null) : (Long) source.capBytes(),
        source != null && isBacklogged ? source.estimateSecondsUntilCap() : null,
        source == null ? null : source.snapshotBytes(),
        Status.Link.of(link),
        source != null,
        remote != null,
        problems,
        tenants);
  }

  /** Allows for three rounds of capture and sealing, and for shipping. */
  static long getMaxLagMillis(Settings settings) {
    return 3
            * settings
                .get(CaptureSettings.INTERVAL)
                .plus(settings.get(CaptureSettings.SEAL_INTERVAL))
                .toMillis()
        + LAG_ALLOWANCE_MILLIS;
  }

  private static double getUsedTargetFraction(Status.Tenant tenant) {
    Double ageSeconds = tenant.recoveryPointAgeSeconds();
    return ageSeconds == null ? Double.MAX_VALUE : ageSeconds / Math.max(1, tenant.targetSeconds());
  }

  private static Map<String, Stall> findOldestStalls(List<Stall> stalls) {
    Map<String, Stall> oldest = new HashMap<>();
    for (Stall stall : stalls) {
      // StandbyView diagnoses a standby, without hiding the state of the backups.
      if (stall.tenant() != null && !stall.job().equals(StandbyView.JOB_NAME)) {
        oldest.merge(
            stall.tenant(),
            stall,
            (first, second) -> first.since() <= second.since() ? first : second);
      }
    }
    return oldest;
  }

  private static boolean accumulatesLog(Status.Tenant tenant) {
    Status.State backupState = tenant.consumers().get(0).state();
    return !tenant.departed()
        && backupState != Status.State.HEALTHY
        && backupState != Status.State.BASELINING;
  }

  private static Optional<String> describeFailedDrills(Collection<RemoteTenant> tenants) {
    List<String> names =
        tenants.stream()
            .filter(tenant -> tenant.hasFailedDrill() && !tenant.dropped() && !tenant.removed())
            .map(tenant -> tenant.getId().name())
            .sorted()
            .toList();
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the last drill of "
                + StallReports.describeTenants(names)
                + " failed; see 'tallow events', then repeat it with 'tallow drill'");
  }
}
