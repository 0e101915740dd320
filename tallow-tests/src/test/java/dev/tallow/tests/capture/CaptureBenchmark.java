package dev.tallow.tests.capture;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import dev.tallow.agent.capture.CaptureService;
import dev.tallow.common.config.Settings;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.tests.harness.CpuTimes;
import dev.tallow.tests.harness.FixedOwnership;
import dev.tallow.workload.Zipf;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * T13, as a component benchmark: several {@link SyntheticAgent}s in one process and in real time,
 * on generated WALs and a file store with modelled HDFS delays.
 */
class CaptureBenchmark {
  private static final int TENANT_COUNT = Integer.getInteger("benchmark.tenants", 400);
  private static final int SERVER_COUNT = Integer.getInteger("benchmark.regionservers", 120);
  private static final int AGENT_COUNT = Integer.getInteger("benchmark.agents", 4);
  private static final long RATE = Long.getLong("benchmark.megabytes-per-second", 83) * 1_000_000;
  private static final long BACKLOG_MILLIS = Long.getLong("benchmark.backlog-seconds", 100) * 1000;
  private static final int SECONDS = Integer.getInteger("benchmark.seconds", 120);
  private static final int SAMPLE_SECONDS = 5;
  private static final Settings SETTINGS =
      new Settings(
          Map.of(
              "link.bandwidth", "8Gbps", "log.cap", System.getProperty("benchmark.cap", "200GB")));
  private static final NetworkModel NETWORK =
      new NetworkModel(Long.getLong("benchmark.round-trip-millis", 3));

  @TempDir private Path directory;

  /** Cumulative values at {@code nanoTime}, by the unit of their rate. */
  private record Counters(long nanoTime, ImmutableMap<String, Double> values) {
    static Counters read(List<SyntheticAgent> agents, MeteredStore store) {
      return new Counters(
          System.nanoTime(),
          ImmutableMap.of(
              "MB/s captured", agents.get(0).capture.getStatus().walBytes() / 1e6,
              "MB/s sealed",
                  agents.stream().mapToLong(agent -> agent.sealedBytes.get()).sum() / 1e6,
              "cores", CpuTimes.getOwnSeconds(),
              "calls/s", store.callCount.doubleValue(),
              "creates/s", store.createCount.doubleValue(),
              "MB/s of batches written", store.batchBytesWritten.get() / 1e6,
              "MB/s read", store.bytesRead.get() / 1e6));
    }

    String formatRatesSince(Counters start) {
      double seconds = (nanoTime - start.nanoTime) / 1e9;
      return values.keySet().stream()
          .map(
              unit ->
                  String.format(
                      Locale.ROOT,
                      "%.1f %s",
                      (values.get(unit) - start.values.get(unit)) / seconds,
                      unit))
          .collect(Collectors.joining(", "));
    }
  }

  @Test
  void measureCapture() throws Exception {
    long startTime = System.currentTimeMillis() - BACKLOG_MILLIS;
    SyntheticWalSource source =
        new SyntheticWalSource(
            Zipf.computeShares(TENANT_COUNT),
            SERVER_COUNT,
            RATE,
            startTime,
            InstantSource.system(),
            NETWORK);
    MeteredStore store = new MeteredStore(new FileObjectStore(directory), NETWORK);
    List<Long> worstAges = new ArrayList<>();

    List<SyntheticAgent> agents = new ArrayList<>();

    try (TaskRunner tasks = new TaskRunner()) {
      for (int index = 0; index < AGENT_COUNT; index++) {
        Ownership ownership = FixedOwnership.ofAgent(index, AGENT_COUNT);
        agents.add(new SyntheticAgent(SETTINGS, ownership, tasks, store, source));
      }
      agents.forEach(agent -> agent.connectNotifications(agents));
      CaptureService capture = agents.get(0).capture;
      long peakBatchBytes = 0;
      List<Counters> samples = new ArrayList<>();
      while (worstAges.size() < SECONDS / SAMPLE_SECONDS) {
        Thread.sleep(SAMPLE_SECONDS * 1000);
        samples.add(Counters.read(agents, store));
        long sealedTime =
            agents.stream().mapToLong(SyntheticAgent::findSealedTime).min().orElseThrow();
        worstAges.add((System.currentTimeMillis() - Math.max(startTime, sealedTime)) / 1000);
        peakBatchBytes = Math.max(peakBatchBytes, capture.getStatus().batchBytes());
      }
      System.out.printf(
          "BENCHMARK worst age in s, every %d s: %s%nBENCHMARK after the first third: %s; batches %d MB at peak%n",
          SAMPLE_SECONDS,
          worstAges,
          samples.get(samples.size() - 1).formatRatesSince(samples.get((samples.size() - 1) / 3)),
          peakBatchBytes / 1_000_000);
      assertThat(agents).allMatch(agent -> agent.gapCount.get() == 0);
    }
    // Interrupted tasks may still create files, which would fail the directory's deletion.
    Thread.sleep(3000);
  }
}
