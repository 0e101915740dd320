package dev.tallow.plugin.standby;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.mob.MobFileName;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @CsvSource({"86400,true", "864000,false", "2147483647,false"})
  void mobFileThatHBaseMayHaveExpiredIsNotChecked(int ttlSeconds, boolean isExpired) {
    String name =
        MobFileName.create(new byte[0], "20270101", "0".repeat(32), "region").getFileName();
    ColumnFamilyDescriptor family =
        ColumnFamilyDescriptorBuilder.newBuilder(new byte[] {'m'})
            .setTimeToLive(ttlSeconds)
            .build();
    long now = Instant.parse("2027-01-05T00:00:00Z").toEpochMilli();

    assertThat(StoreFileScrubber.isExpiredMobFile(family, name, now)).isEqualTo(isExpired);
  }
}
