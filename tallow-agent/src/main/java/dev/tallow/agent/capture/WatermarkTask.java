package dev.tallow.agent.capture;

import com.google.common.base.Stopwatch;
import dev.tallow.agent.AgentContext;
import dev.tallow.common.config.CaptureSettings;
import dev.tallow.common.work.Task;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.spool.BufferedSpool;
import java.io.IOException;
import java.time.Duration;

/**
 * Stores this agent's watermarks. They only free captured log, and a late one costs a repeated seal
 * at most, so they are stored rarely while the shards have space. Not thread-safe.
 */
final class WatermarkTask implements Task {
  private final AgentContext context;
  private final Shards shards;
  private final BufferedSpool spool;
  private final Stopwatch sinceRecord = Stopwatch.createStarted();

  WatermarkTask(AgentContext context, Shards shards, BufferedSpool spool) {
    this.context = context;
    this.shards = shards;
    this.spool = spool;
  }

  @Override
  public void run() throws IOException {
    Duration interval = context.settings().get().get(CaptureSettings.SEAL_INTERVAL).dividedBy(3);
    if (sinceRecord.elapsed().compareTo(interval) >= 0
        || shards.isBatchMemoryScarce()
        || shards.getView().getLargestShardBytes()
            > shards.getBudget().getSealPressureBytes() / 2) {
      spool.recordWatermarks();
      sinceRecord.reset().start();
    }
  }
}
