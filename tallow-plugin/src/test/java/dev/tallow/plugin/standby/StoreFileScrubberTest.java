package dev.tallow.plugin.standby;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreFileScrubberTest {
  /** A server with 10,000 regions probes each of them every 83 minutes. */
  @ParameterizedTest
  @ValueSource(longs = {1, 8, 83})
  void probesReadARegionWithinAWeek(long intervalMinutes) {
    long regionBytes = 20L << 30;
    Duration interval = Duration.ofMinutes(intervalMinutes);

    long probeBytes = StoreFileScrubber.computeProbeBytes(regionBytes, interval.toMillis());

    assertThat(interval.multipliedBy(regionBytes / probeBytes))
        .isBetween(Duration.ofDays(6), Duration.ofDays(7));
  }
}
