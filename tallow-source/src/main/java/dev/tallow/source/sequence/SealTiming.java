package dev.tallow.source.sequence;

import dev.tallow.common.config.CaptureSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.source.capture.CaptureView;
import dev.tallow.source.capture.ShardBudget;
import java.time.Duration;

/** When tenants are sealed, which the sequencer decides and the collector expects. */
final class SealTiming {
  private SealTiming() {}

  /** A tenant that has not advanced for this long does not merely wait for its next seal. */
  static Duration getShortStall(Settings settings) {
    return settings.get(CaptureSettings.STALL_TIMEOUT).dividedBy(4);
  }

  /** While a shard fills up, a long seal interval must not look like a stall. */
  static long getIntervalMillis(Settings settings, CaptureView view, ShardBudget budget) {
    long intervalMillis = settings.get(CaptureSettings.SEAL_INTERVAL).toMillis();
    return view.getLargestShardBytes() > budget.getSealPressureBytes()
        ? Math.min(intervalMillis, Math.max(1, getShortStall(settings).toMillis()))
        : intervalMillis;
  }
}
