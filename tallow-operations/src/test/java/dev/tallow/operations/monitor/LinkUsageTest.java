package dev.tallow.operations.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.link.LinkStatus;
import dev.tallow.common.link.TrafficClass;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinkUsageTest {
  @Test
  void smoothedRateOfABurstOfLogIsNotAttributedToControlTraffic(@TempDir Path directory) {
    AtomicLong time = new AtomicLong();
    LinkUsage usage =
        new LinkUsage(
            Storages.open(new FileObjectStore(directory)), () -> Instant.ofEpochMilli(time.get()));

    for (long logBytes : List.of(0L, 10_000_000L, 10_000_000L, 10_000_000L)) {
      long controlBytes = time.addAndGet(2_000);
      usage.addSample(
          new LinkStatus(
              true,
              100_000_000,
              1_000_000,
              Map.of(TrafficClass.LIVE_LOG, logBytes, TrafficClass.CONTROL, controlBytes),
              Map.of(),
              null));
    }

    assertThat(usage.listSamples().get(3).rates().get("live_log")).isGreaterThan(990_000);
  }
}
