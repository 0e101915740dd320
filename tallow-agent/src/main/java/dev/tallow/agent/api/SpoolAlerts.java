package dev.tallow.agent.api;

import dev.tallow.agent.AgentContext;
import dev.tallow.common.config.MonitoringSettings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.hbase.wal.PluginMonitor;
import dev.tallow.hbase.wal.WebhookPublisher;
import dev.tallow.operations.monitor.AlertSource;
import dev.tallow.operations.status.SourceReporter;
import dev.tallow.operations.status.TenantReports;
import dev.tallow.rpc.api.Webhook;
import java.io.IOException;

/** Alerts on a spool's losses, from its agents and from HBase's master. */
public final class SpoolAlerts {
  private static final int READER_THREAD_COUNT = 4;

  private SpoolAlerts() {}

  /** Tells HBase's master where to post a breach while no agent runs. */
  public static void publishWebhook(AgentContext context) throws IOException {
    WebhookPublisher webhook =
        new WebhookPublisher(
            context.site().getConfiguration(), context.settings().get().get(SiteSettings.SPOOL));
    context
        .tasks()
        .repeat(
            "webhook-publication",
            () -> context.settings().get().get(MonitoringSettings.SAMPLE_INTERVAL),
            () -> {
              if (context.ownership().owns("monitoring/alerts")) {
                webhook.publishWebhook(context.settings().get());
              }
            });
  }

  /** Starts the alerts of an agent that is embedded in a server, and so has no API. */
  public static void startEmbedded(AgentContext context) throws IOException {
    PluginMonitor plugin =
        new PluginMonitor(
            context.site().getConfiguration(), context.settings().get().get(SiteSettings.SPOOL));
    SourceReporter reporter =
        new SourceReporter(
            context.storage(),
            context.spool(),
            new SpoolProbe(context.storage(), plugin, context.clock()),
            context.settings(),
            context.clock(),
            context.tasks().newExecutor("spool-reader", READER_THREAD_COUNT));
    context
        .tasks()
        .repeat(
            "spool-status",
            () -> TenantReports.PUBLISH_INTERVAL,
            () -> {
              if (context.settings().get().find(MonitoringSettings.WEBHOOK).isPresent()) {
                reporter.publish(context.ownership());
              }
            });
    Webhook.start(
        new AlertSource.RemoteSpool(reporter, context.settings()),
        context.storage(),
        context.settings(),
        context.clock(),
        context.ownership(),
        context.tasks());
    publishWebhook(context);
  }
}
