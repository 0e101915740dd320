package dev.tallow.tests.capture;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tallow.common.config.Settings;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.work.LogStage;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.tests.harness.CpuTimes;
import dev.tallow.tests.harness.FixedOwnership;
import dev.tallow.workload.Zipf;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A component benchmark: several {@link SyntheticAgent}s in one process and in real time, on
 * generated WALs, a file store with modelled HDFS delays, and a {@link SyntheticLink}.
 */
class CaptureBenchmark {
  private static final int TENANT_COUNT = Integer.getInteger("benchmark.tenants", 400);
  private static final int SERVER_COUNT = Integer.getInteger("benchmark.regionservers", 120);
  private static final int AGENT_COUNT = Integer.getInteger("benchmark.agents", 6);
  private static final long RATE = Long.getLong("benchmark.megabytes-per-second", 83) * 1_000_000;

  private static final long WARM_UP_MILLIS = Long.getLong("benchmark.warm-up-seconds", 20) * 1000;
  private static final long MEASURED_MILLIS = Long.getLong("benchmark.seconds", 60) * 1000;

  /** After the warm-up, no WAL can be read for this long. */
  private static final long BACKLOG_MILLIS = Long.getLong("benchmark.backlog-seconds", 0) * 1000;

  /** After the warm-up, the remote site confirms nothing for this long. */
  private static final long STALL_MILLIS = Long.getLong("benchmark.stall-seconds", 0) * 1000;

  private static final long RECEIPT_MILLIS = Long.getLong("benchmark.receipt-millis", 700);
  private static final int MAX_IDLE_CALL_RATE = 80;
  private static final int SAMPLE_MILLIS = 100;
  private static final int SAMPLES_PER_PERIOD = 50;
  private static final Settings SETTINGS =
      new Settings(
          Map.of(
              "link.bandwidth", "8Gbps",
              "log.cap", System.getProperty("benchmark.cap", "10TB"),
              "capture.shards", Integer.toString(AGENT_COUNT)));

  /** A pass's commit then takes about 120 ms, as on separate machines. */
  private static final NetworkModel NETWORK =
      new NetworkModel(Long.getLong("benchmark.round-trip-millis", 8), 0.6);

  private final List<SyntheticAgent> agents = new ArrayList<>();
  private final SyntheticLink link = new SyntheticLink(RECEIPT_MILLIS);

  @TempDir private Path directory;

  @Test
  void measureCapture() throws Exception {

    SyntheticWalSource source =
        new SyntheticWalSource(
            Zipf.computeShares(TENANT_COUNT),
            SERVER_COUNT,
            RATE,
            Long.MAX_VALUE,
            InstantSource.system(),
            NETWORK);
    MeteredStore store = new MeteredStore(new FileObjectStore(directory), NETWORK);
    try (TaskRunner tasks = new TaskRunner()) {
      for (int index = 0; index < AGENT_COUNT; index++) {
        Ownership ownership = FixedOwnership.ofAgent(index, AGENT_COUNT);
        agents.add(new SyntheticAgent(SETTINGS, ownership, tasks, store, source));
      }
      agents.forEach(agent -> agent.connectPeers(agents, NETWORK));
      agents.forEach(agent -> agent.startShipping(link));
      waitForRegistration(store);
      source.startWriting(WARM_UP_MILLIS * 4 / 5);
      long measurementTime = System.currentTimeMillis() + WARM_UP_MILLIS;
      sleepUntil(measurementTime);
      source.setReadListener(server -> sleepUntil(measurementTime + BACKLOG_MILLIS));
      link.stallUntil(measurementTime + STALL_MILLIS);
      Map<String, Double> counters = readCounters(store);
      Map<LogStage, long[]> stageCounts = readStageCounts();
      printAges(measurementTime + MEASURED_MILLIS);
      readCounters(store)
          .forEach(
              (unit, value) ->
                  System.out.printf(
                      Locale.ROOT,
                      "BENCHMARK %.1f %s%n",
                      (value - counters.get(unit)) * 1000 / MEASURED_MILLIS,
                      unit));
      readStageCounts()
          .forEach((stage, counts) -> printStage(stage, stageCounts.get(stage), counts));
      assertThat(link.gapCount).hasValue(0);
      assertThat(link.listLogEnds()).hasSize(TENANT_COUNT);
    }
    // Interrupted tasks may still create files, which would fail the directory's deletion.
    Thread.sleep(3000);
  }

  /** Waits until every tenant is confirmed, and the calls for new tenants have ended. */
  private void waitForRegistration(MeteredStore store) throws InterruptedException {
    long callCount;
    do {
      callCount = store.callCount.get();
      Thread.sleep(3000);
    } while (link.listLogEnds().size() < TENANT_COUNT
        || store.callCount.get() - callCount > 3 * MAX_IDLE_CALL_RATE * AGENT_COUNT);
  }

  private static void sleepUntil(long time) {
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(time - System.currentTimeMillis()));
  }

  private void printAges(long endTime) throws InterruptedException {
    List<Long> worstAges = new ArrayList<>();
    List<Long> medianAges = new ArrayList<>();
    while (System.currentTimeMillis() < endTime) {
      List<Long> ends = link.listLogEnds();
      worstAges.add(System.currentTimeMillis() - ends.get(0));
      medianAges.add(System.currentTimeMillis() - ends.get(ends.size() / 2));
      Thread.sleep(SAMPLE_MILLIS);
    }
    Map.of("worst", worstAges, "median", medianAges)
        .forEach(
            (name, ages) ->
                System.out.printf(
                    "BENCHMARK %s tenant's age in ms, by percentile: %s; maximum of each 5 s: %s%n",
                    name,
                    Maps.transformValues(
                        Quantiles.percentiles().indexes(50, 99).compute(ages), Math::round),
                    Lists.transform(Lists.partition(ages, SAMPLES_PER_PERIOD), Collections::max)));
  }

  /** Returns cumulative values, by the unit of their rate. */
  private Map<String, Double> readCounters(MeteredStore store) {
    return ImmutableMap.of(
        "MB/s captured",
        agents.get(0).capture.getStatus().walBytes() / 1e6,
        "MB/s confirmed",
        link.rawBytes.get() / 1e6,
        "cores",
        CpuTimes.getOwnSeconds(),
        "calls/s",
        store.callCount.doubleValue(),
        "creates/s",
        store.createCount.doubleValue(),
        "MB/s of batches written",
        store.batchBytesWritten.get() / 1e6,
        "reads/s of batches",
        store.batchReadCount.doubleValue(),
        "MB/s read",
        store.bytesRead.get() / 1e6);
  }

  private static Map<LogStage, long[]> readStageCounts() {
    return Maps.toMap(
        List.of(LogStage.values()),
        stage ->
            IntStream.rangeClosed(0, LogStage.listBoundsMillis().size())
                .mapToLong(stage::getBucketCount)
                .toArray());
  }

  /** Spreads each bucket's values evenly over its range. */
  private static void printStage(LogStage stage, long[] startCounts, long[] endCounts) {
    List<Long> bounds = LogStage.listBoundsMillis();
    List<Long> times = new ArrayList<>();
    for (int bucket = 0; bucket < endCounts.length; bucket++) {
      long count = endCounts[bucket] - startCounts[bucket];
      long lower = bucket == 0 ? 0 : bounds.get(bucket - 1);
      long upper = bounds.get(Math.min(bucket, bounds.size() - 1));
      LongStream.range(0, count)
          .forEach(index -> times.add(lower + (upper - lower) * index / count));
    }
    if (!times.isEmpty()) {
      System.out.printf(
          "BENCHMARK %s in ms: median %d, p99 %d, count %d%n",
          stage.getLabel(),
          times.get(times.size() / 2),
          times.get(times.size() * 99 / 100),
          times.size());
    }
  }
}
