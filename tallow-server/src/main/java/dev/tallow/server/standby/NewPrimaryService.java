package dev.tallow.server.standby;

import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.hbase.standby.DeferredSpaceLimits;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.standby.PrimaryScrubber;
import dev.tallow.server.ServerContext;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * Scrubs the copies that have become primary, and gives them their space limits. Each site has its
 * own threads, so one that is silent delays only its tenants.
 */
final class NewPrimaryService {
  private static final Duration INTERVAL = Duration.ofSeconds(10);
  private static final int SCRUB_THREAD_COUNT = 2;

  private final ServerContext context;
  private final SiteClusters clusters;
  private final Map<Site, DeferredSpaceLimits> limits = new ConcurrentHashMap<>();

  private NewPrimaryService(ServerContext context, SiteClusters clusters) {
    this.context = context;
    this.clusters = clusters;
  }

  static void start(
      ServerContext context, SiteClusters clusters, Supplier<Duration> scrubInterval) {
    NewPrimaryService service = new NewPrimaryService(context, clusters);
    for (Site site : Site.values()) {
      context
          .tasks()
          .repeatForEach(
              site + "-primary-scrub",
              scrubInterval,
              SCRUB_THREAD_COUNT,
              () -> service.listTenants(site),
              service::scrubPrimary);
      context.tasks().repeat(site + "-space-limits", () -> INTERVAL, () -> service.runOnce(site));
    }
  }

  private void scrubPrimary(TenantId tenant) throws IOException {
    if (new PrimaryScrubber(context.catalog().open(tenant), clusters::getStandby).runOnce()) {
      context.stalls().clearForId(PrimaryScrubber.JOB, tenant);
    }
  }

  /** Also reports their damage. Another job reports a catalog that cannot be read. */
  private Set<TenantId> listTenants(Site site) throws IOException {
    Set<TenantId> tenants = new HashSet<>();
    for (TenantId tenant : context.listOwnedTenants()) {
      try {
        CatalogState state = context.catalog().open(tenant).getCommittedState();
        if (state.controls().getPrimary().getPrimarySite() == site
            && (PrimaryScrubber.isScrubbed(state)
                || !state.conditions().damagedTables().isEmpty())) {
          tenants.add(tenant);
          PrimaryScrubber.findStall(tenant.name(), state, context.clock().millis())
              .ifPresent(stall -> context.stalls().reportForId(tenant, stall));
        }
      } catch (IOException e) {
        LoggerFactory.getLogger(NewPrimaryService.class)
            .debug("tenant {}: {}", tenant, e.toString());
      }
    }
    return tenants;
  }

  private void runOnce(Site site) throws IOException {
    Set<String> namespaces = new HashSet<>();
    listTenants(site).forEach(tenant -> namespaces.add(tenant.name()));
    if (namespaces.isEmpty()) {
      return;
    }
    try {
      limits
          .computeIfAbsent(
              site, key -> new DeferredSpaceLimits(clusters.getStandby(site), context.clock()))
          .runOnce(namespaces::contains);
    } catch (IOException e) {
      // Capture reports a primary that does not answer.
      LoggerFactory.getLogger(NewPrimaryService.class)
          .info("cannot list the {} site's deferred space limits: {}", site, e.toString());
    }
  }
}
