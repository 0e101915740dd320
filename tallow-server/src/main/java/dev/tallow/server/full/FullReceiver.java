package dev.tallow.server.full;

import dev.tallow.common.link.SealRequests;
import dev.tallow.common.primary.Site;
import dev.tallow.common.store.CommitQueue;
import dev.tallow.remote.full.FullServer;
import dev.tallow.rpc.LinkHandlers;
import dev.tallow.rpc.RpcMethod;
import dev.tallow.rpc.full.FullMethods;
import dev.tallow.rpc.full.FullMethods.Done;
import dev.tallow.server.ServerContext;
import java.io.IOException;
import java.time.Duration;

/** Runs a server's side of fulls. */
public final class FullReceiver {
  private static final Duration STEP_INTERVAL = Duration.ofMillis(500);
  private static final int THREAD_COUNT = 8;
  private static final int INDEX_THREAD_COUNT = 16;

  /** How long a server's commit of chunks may delay those of the others. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(2);

  private FullReceiver() {}

  public static void start(
      ServerContext context, Site site, LinkHandlers handlers, SealRequests seals) {
    FullServer server =
        new FullServer(
            site,
            context.storage(),
            context.catalog(),
            context.ownership(),
            context.settings(),
            context.clock(),
            context.tasks().newExecutor("full-index", INDEX_THREAD_COUNT),
            new CommitQueue(
                context.storage().notifications(), context.ownership().getSelf(), COMMIT_TIMEOUT));
    handlers.register(FullMethods.POLL, (poll, payload) -> server.poll(poll).get(0));
    handlers.register(FullMethods.SEND_CHUNK, server::sendChunk);
    handlers.register(
        FullMethods.LIST_NEEDED_SNAPSHOTS,
        (tenant, payload) -> server.listNeededSnapshots(tenant.name()));
    registerCommand(handlers, FullMethods.REPORT_SIZE, server::reportSize);
    registerCommand(handlers, FullMethods.ADD_SNAPSHOTS, server::addSnapshots);
    registerCommand(handlers, FullMethods.REPORT_MISSING_FILE, server::reportMissingFile);
    context
        .tasks()
        .repeatForEach(
            "full",
            () -> STEP_INTERVAL,
            THREAD_COUNT,
            server::listActiveTenants,
            tenant -> {
              server.runOnce(tenant);
              if (server.needsEarlySeal(tenant)) {
                seals.add(tenant.name());
              }
            });
  }

  @FunctionalInterface
  private interface Command<Q> {
    void execute(Q request) throws IOException;
  }

  private static <Q> void registerCommand(
      LinkHandlers handlers, RpcMethod<Q, Done> method, Command<Q> command) {
    handlers.register(
        method,
        (request, payload) -> {
          command.execute(request);
          return new Done();
        });
  }
}
