package dev.tallow.plugin.standby;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hbase.regionserver.Region;
import org.junit.jupiter.api.Test;

class EarlyFlusherTest {
  private final EarlyFlusher flusher = new EarlyFlusher();
  private final List<Long> flushedSizes = new ArrayList<>();

  private Region createRegion(long heapBytes) {
    return Reflection.newProxy(
        Region.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "getMemStoreHeapSize" -> heapBytes;
              case "requestFlush" -> flushedSizes.add(heapBytes);
              case "hashCode" -> System.identityHashCode(proxy);
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }

  private Region createStandbyRegion(long heapBytes) {
    Region region = createRegion(heapBytes);
    flusher.addRegion(region);
    return region;
  }

  @Test
  void twoLargestRegionsAreFlushedOnlyUnderPressure() {
    List<Region> regions =
        List.of(createStandbyRegion(70), createStandbyRegion(90), createStandbyRegion(80));

    flusher.requestFlushes(0.7, regions);
    assertThat(flushedSizes).isEmpty();

    flusher.requestFlushes(0.8, regions);
    assertThat(flushedSizes).containsExactly(90L, 80L);
  }

  @Test
  void pressureFromAnotherRegionFlushesNeitherItNorASmallStandby() {
    flusher.requestFlushes(0.9, List.of(createRegion(90), createStandbyRegion(10)));

    assertThat(flushedSizes).isEmpty();
  }
}
