package dev.tallow.hbase.wal;

import com.google.common.base.Ticker;
import dev.tallow.common.work.Failures;
import dev.tallow.plugin.source.NameNodeClock;
import dev.tallow.plugin.source.SampleService;
import dev.tallow.source.capture.ClockOffset;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.jspecify.annotations.Nullable;

/** Refuses a time that none of the source site's other clocks confirms. Thread-safe. */
final class ClockVerifier {
  static final Duration MAX_SKEW = ClockOffset.MAX_SKEW;

  private static final Duration READING_LIFETIME = Duration.ofMinutes(1);

  /** Returns the current time of another process, in epoch milliseconds. */
  interface TimeReader {
    long readTime() throws IOException;
  }

  record ReferenceClock(String name, TimeReader reader) {}

  private record Reading(long time, long tickerNanos) {}

  private final List<ReferenceClock> references;
  private final Ticker ticker;
  private volatile @Nullable Reading confirmingReading;

  /** Each of {@code references} is read only if the earlier ones do not confirm a time. */
  ClockVerifier(List<ReferenceClock> references, Ticker ticker) {
    this.references = references;
    this.ticker = ticker;
  }

  static ClockVerifier createVerifier(Configuration configuration, SampleClient client)
      throws IOException {
    return new ClockVerifier(
        List.of(
            new ReferenceClock("the NameNode", new NameNodeClock(configuration)::readTime),
            new ReferenceClock(
                "the master", () -> client.sampleMaster(SampleService.Purpose.CLOCK).time())),
        Ticker.systemTicker());
  }

  void verifyTime(long time) throws IOException {
    Reading cached = confirmingReading;
    if (cached != null && confirmsTime(cached, time)) {
      return;
    }
    List<String> results = new ArrayList<>();
    for (ReferenceClock reference : references) {
      try {
        Reading reading = new Reading(reference.reader().readTime(), ticker.read());
        if (confirmsTime(reading, time)) {
          confirmingReading = reading;
          return;
        }
        results.add(reference.name() + " has " + Instant.ofEpochMilli(reading.time()));
      } catch (IOException e) {
        results.add(reference.name() + " has no answer (" + Failures.describeFailure(e) + ")");
      }
    }
    throw new IOException(
        "no other clock is within %d s of this agent's time %s: %s; synchronize the clocks"
            .formatted(
                MAX_SKEW.toSeconds(), Instant.ofEpochMilli(time), String.join(", ", results)));
  }

  private boolean confirmsTime(Reading reading, long time) {
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(ticker.read() - reading.tickerNanos());
    return ageMillis < READING_LIFETIME.toMillis()
        && Math.abs(time - (reading.time() + ageMillis)) <= MAX_SKEW.toMillis();
  }
}
