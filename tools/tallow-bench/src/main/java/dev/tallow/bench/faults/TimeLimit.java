package dev.tallow.bench.faults;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.io.IOException;
import java.time.Duration;

/**
 * Turns a wait that succeeds after {@code limit} into a finding. A polling loop checks its timeout
 * only after a failed poll, and a poll can take many seconds.
 */
record TimeLimit(CampaignLog log, Duration limit, Ticker ticker) {
  TimeLimit(CampaignLog log, Duration limit) {
    this(log, limit, Ticker.systemTicker());
  }

  /** Returns the duration of {@code wait}, which {@code subject} names in a finding. */
  Duration runWait(String subject, Loops.Step wait) throws IOException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted(ticker);
    wait.run();
    Duration elapsed = stopwatch.elapsed();
    if (elapsed.compareTo(limit) > 0) {
      log.addFinding(
          "%s took %d ms; the limit is %d ms"
              .formatted(subject, elapsed.toMillis(), limit.toMillis()));
    }
    return elapsed;
  }
}
