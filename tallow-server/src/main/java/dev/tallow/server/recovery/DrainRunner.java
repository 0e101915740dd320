package dev.tallow.server.recovery;

import dev.tallow.common.link.SealRequests;
import dev.tallow.common.primary.Site;
import dev.tallow.remote.failover.DrainCoordinator;
import dev.tallow.rpc.LinkHandlers;
import dev.tallow.rpc.full.FailoverMethods;
import dev.tallow.server.ServerContext;
import java.time.Duration;
import java.util.function.Function;
import java.util.stream.Stream;

/** Runs the {@link DrainCoordinator} for the tenants that this server owns. */
public final class DrainRunner {
  private static final Duration INTERVAL = Duration.ofMillis(250);
  private static final int THREAD_COUNT = 16;

  private DrainRunner() {}

  public static void start(
      ServerContext context,
      DrainCoordinator drains,
      LinkHandlers handlers,
      Function<Site, SealRequests> seals) {
    handlers.register(
        FailoverMethods.POLL_DRAINS,
        (poll, payload) -> drains.answerPoll(poll, context.listOwnedTenants()));
    context
        .tasks()
        .repeatForEach(
            "drain",
            () -> INTERVAL,
            THREAD_COUNT,
            () -> drains.listPendingTenants(context.listOwnedTenants()),
            tenant -> {
              Stream.of(Site.values()).forEach(site -> seals.apply(site).add(tenant.name()));
              drains.advanceDrain(tenant);
            });
  }
}
