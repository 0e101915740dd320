package dev.tallow.operations.monitor;

import java.util.concurrent.atomic.AtomicLong;
import dev.tallow.common.objectstore.FileObjectStore;
import java.time.Instant;
import dev.tallow.common.link.LinkStatus;
import java.util.List;
import java.util.Map;
import java.nio.file.Path;
import dev.tallow.common.storage.Storages;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.Test;
import dev.tallow.common.link.TrafficClass;
import static org.assertj.core.api.Assertions.assertThat;
class LinkUsageTest {
  @Test
  void smoothedRateOfABurstOfLogIsNotAttributedToControlTraffic(@TempDir Path directory) {
    AtomicLong time = new AtomicLong();
    LinkUsage usage = new LinkUsage(Storages.open(new FileObjectStore(directory)), () -> Instant.ofEpochMilli(time.get()));

    for (long logBytes : List.of(0L, 10_000_000L, 10_000_000L, 10_000_000L)) {
      long controlBytes = time.addAndGet(2_000);
      usage.addSample(new LinkStatus(true, 100_000_000, 1_000_000, Map.of(TrafficClass.LIVE_LOG, logBytes, TrafficClass.CONTROL, controlBytes), Map.of()));
    }

    assertThat(usage.listSamples().get(3).rates().get("live_log")).isGreaterThan(990_000);
  }
}
