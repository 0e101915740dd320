package dev.tallow.agent.spool;

import dev.tallow.agent.AgentContext;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.rpc.LinkClient;
import dev.tallow.source.spool.BackfillSender;
import dev.tallow.source.spool.CappedSpool;
import java.time.Duration;

/** Sends the backfill of the tenants that this agent owns. */
public final class BackfillService {
  private static final Duration SEND_INTERVAL = Duration.ofSeconds(1);
  private static final Duration WATERMARK_INTERVAL = Duration.ofSeconds(60);
  private static final int CONCURRENT_TENANT_COUNT = 3;

  private BackfillService() {}

  public static void start(AgentContext context, CappedSpool spool, LinkClient link) {
    TaskRunner tasks = context.tasks();
    BackfillSender sender =
        new BackfillSender(
            spool,
            new LinkBackfillRemote(link),
            tasks.newExecutor("backfill-send", BackfillSender.STREAM_COUNT));
    TaskRunner.KeySource<String> tenants =
        () -> spool.listTenants().stream().filter(context.ownership()::owns).toList();
    tasks.repeatForEach("backfill-losses", () -> SEND_INTERVAL, 1, tenants, sender::reportLosses);
    tasks.repeatForEach(
        "backfill", () -> SEND_INTERVAL, CONCURRENT_TENANT_COUNT, tenants, sender::sendParts);
    tasks.repeat(
        "backfill-watermarks",
        () -> WATERMARK_INTERVAL,
        () -> sender.sendWatermarks(context.ownership()));
  }
}
