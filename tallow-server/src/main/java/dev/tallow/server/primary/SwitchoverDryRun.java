package dev.tallow.server.primary;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tallow.common.config.CaptureSettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.primary.Site;
import dev.tallow.common.work.Failures;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.primary.SwitchoverObstacles;
import dev.tallow.server.ServerContext;
import dev.tallow.server.standby.SiteClusters;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Tries what a switchover's preparation needs of both sites, and changes nothing. Thread-safe. */
final class SwitchoverDryRun {
  /** Without this, each tenant of a run over all would wait for a silent site. */
  private static final Duration FAILURE_CACHE_TIME = Duration.ofSeconds(5);

  private final ServerContext context;
  private final SiteClusters clusters;
  private final Cache<Site, String> siteFailures =
      CacheBuilder.newBuilder().expireAfterWrite(FAILURE_CACHE_TIME).build();

  SwitchoverDryRun(ServerContext context, SiteClusters clusters) {
    this.context = context;
    this.clusters = clusters;
  }

  /** Throws {@link RefusedException} with the first obstacle. */
  void checkTenant(TenantCatalog catalog, Site target) throws IOException, InterruptedException {
    for (Site site : Site.values()) {
      checkSite(catalog, site);
    }
    Optional<String> obstacle =
        new SwitchoverObstacles(catalog, clusters.getStandby(target), context.clock())
            .findObstacle(context.settings().get().get(CaptureSettings.SEAL_INTERVAL));
    if (obstacle.isPresent()) {
      throw createRefusal(catalog, obstacle.get());
    }
  }

  private void checkSite(TenantCatalog catalog, Site site) {
    String failure = siteFailures.getIfPresent(site);
    if (failure == null) {
      try {
        clusters.getStandby(site).getRecords().readState(catalog.getTenant());
        return;
      } catch (IOException e) {
        failure = "the %s site does not answer: %s".formatted(site, Failures.describeFailure(e));
        siteFailures.put(site, failure);
      }
    }
    throw createRefusal(catalog, failure);
  }

  private static RefusedException createRefusal(TenantCatalog catalog, String cause) {
    return new RefusedException(
        "tenant %s cannot switch over now: %s".formatted(catalog.getTenant().name(), cause));
  }
}
