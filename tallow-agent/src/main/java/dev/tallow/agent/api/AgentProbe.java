package dev.tallow.agent.api;

import dev.tallow.agent.AgentContext;
import dev.tallow.agent.capture.CaptureService;
import dev.tallow.agent.full.FullService;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.model.Event;
import dev.tallow.hbase.wal.PluginMonitor;
import dev.tallow.operations.status.Coverage;
import dev.tallow.operations.status.SourceProbe;
import dev.tallow.source.capture.Progress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Adds what a running agent knows to the health that the spool shows. */
final class AgentProbe implements SourceProbe {
  private static final Duration COVERAGE_INTERVAL = Duration.ofSeconds(10);

  private final SpoolProbe spool;
  private final CaptureService capture;
  private final FullService fulls;
  private volatile Coverage coverage = Coverage.COMPLETE;

  private AgentProbe(SpoolProbe spool, CaptureService capture, FullService fulls) {
    this.spool = spool;
    this.capture = capture;
    this.fulls = fulls;
  }

  /** Checks the plugin's coverage in the background, because a paused RegionServer blocks that. */
  static AgentProbe start(AgentContext context, CaptureService capture, FullService fulls)
      throws IOException {
    PluginMonitor plugin =
        new PluginMonitor(
            context.site().getConfiguration(), context.settings().get().get(SiteSettings.SPOOL));
    AgentProbe probe =
        new AgentProbe(new SpoolProbe(context.storage(), plugin, context.clock()), capture, fulls);
    context
        .tasks()
        .repeat(
            "plugin-coverage",
            () -> COVERAGE_INTERVAL,
            () -> probe.coverage = plugin.readCoverage());
    return probe;
  }

  @Override
  public Health readHealth() throws IOException {
    Health health = spool.readHealth();
    return new Health(
        health.retainedBytes(), fulls.getPinnedBytes(), health.link(), coverage, health.events());
  }

  @Override
  public Optional<CaptureProgress> findCaptureProgress(String tenant) {
    Progress progress = capture.getProgress(tenant);
    return Optional.of(new CaptureProgress(progress.time(), progress.blockingServer()));
  }

  @Override
  public List<Event> listLossEvents() throws IOException {
    return spool.listLossEvents();
  }
}
