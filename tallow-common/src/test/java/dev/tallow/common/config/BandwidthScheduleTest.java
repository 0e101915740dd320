package dev.tallow.common.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BandwidthScheduleTest {
  private final BandwidthSchedule schedule =
      BandwidthSchedule.parse("800Mbps, 8:00-18:00 Europe/London 80 Mbps, 22:00 - 02:00 1.6Gbps");

  @ParameterizedTest
  @CsvSource({
    "2026-01-05T07:59:59Z,800",
    "2026-01-05T08:00:00Z,80",
    "2026-07-05T07:00:00Z,80",
    "2026-07-05T17:00:00Z,800",
    "2026-07-05T23:00:00Z,1600",
    "2026-07-05T01:59:00Z,1600",
    "2026-07-05T02:00:00Z,800"
  })
  void periodsFollowTheirZoneAndCrossMidnight(Instant time, long expectedMbps) {
    assertThat(schedule.getRate(time.toEpochMilli())).isEqualTo(expectedMbps * 125_000);
  }

  @Test
  void theMeanRateIsLimitedByTheCapacityInEachPeriod() {
    assertThat(
            BandwidthSchedule.parse("100MB/s, 12:00-24:00 20MB/s").computeMeanRate(0, 60_000_000))
        .isEqualTo(40_000_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "08:00-18:00 1Mbps|first",
        "1Mbps, 2Mbps|expected a period",
        "1Mbps, 08:00-25:00 2Mbps|25",
        "1Mbps, 08:00-08:00 2Mbps|ends when it starts",
        "1Mbps, 08:00-09:00 Mars/Base 2Mbps|Mars/Base",
        "1Mbps, 08:00-09:00 0Mbps|above zero"
      })
  void aBadValueIsRefusedWithItsCause(String text, String expectedCause) {
    assertThatThrownBy(() -> new Settings(Map.of("link.bandwidth", text)))
        .isInstanceOf(ConfigException.class)
        .hasMessageMatching(".*link.bandwidth.*': .*" + expectedCause + ".*");
  }
}
