package dev.tallow.tests.capture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.agent.AgentContext;
import dev.tallow.agent.capture.CaptureService;
import dev.tallow.core.capture.Progress;
import dev.tallow.core.capture.WalSource;
import dev.tallow.core.config.Settings;
import dev.tallow.core.model.Segment;
import dev.tallow.core.spool.CappedSpool;
import dev.tallow.core.spool.SpoolState;
import dev.tallow.core.spool.TenantSpool;
import dev.tallow.core.store.ObjectStore;
import dev.tallow.core.store.Storage;
import dev.tallow.core.work.Ownership;
import dev.tallow.core.work.TaskRunner;
import dev.tallow.storage.Storages;
import dev.tallow.storage.store.FileObjectStore;
import dev.tallow.tests.harness.CpuTimes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * T13, as a component benchmark: the production capture and sequencer of several agents in one
 * process and in real time, on generated WALs and a file store with modelled HDFS delays. Sealed
 * segments are released in place of shipping.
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
      new Settings(Map.of("log.cap", System.getProperty("benchmark.cap", "200GB")));
  private static final NetworkModel NETWORK =
      new NetworkModel(Long.getLong("benchmark.round-trip-millis", 3));

  private final Map<String, TenantSpool> queues = new ConcurrentHashMap<>();
  private final AtomicLong sealedBytes = new AtomicLong();
  private final AtomicLong gapCount = new AtomicLong();
  @TempDir private Path directory;

  @Test
  void measureCapture() throws Exception {
    long startTime = System.currentTimeMillis() - BACKLOG_MILLIS;
    SyntheticWalSource source =
        new SyntheticWalSource(
            TENANT_COUNT, SERVER_COUNT, RATE, startTime, InstantSource.system(), NETWORK);
    MeteredStore store = new MeteredStore(new FileObjectStore(directory), NETWORK);
    List<Long> worstAges = new ArrayList<>();
    List<Long> captureDelays = new ArrayList<>();
    double cpuBefore = CpuTimes.getOwnSeconds();
    try (TaskRunner tasks = new TaskRunner()) {
      CaptureService agent = null;
      for (int index = 0; index < AGENT_COUNT; index++) {
        agent = startAgent(FixedOwnership.of(index, AGENT_COUNT), tasks, store, source);
      }
      long peakBatchBytes = 0;
      while (worstAges.size() < SECONDS / SAMPLE_SECONDS) {
        Thread.sleep(SAMPLE_SECONDS * 1000);
        worstAges.add(measureWorstAge(startTime) / 1000);
        long resolvedTime =
            queues.keySet().stream()
                .map(agent::getProgress)
                .mapToLong(Progress::time)
                .min()
                .orElseThrow();
        captureDelays.add((System.currentTimeMillis() - Math.max(startTime, resolvedTime)) / 1000);
        peakBatchBytes = Math.max(peakBatchBytes, agent.getStatus().batchBytes());
      }
      System.out.printf(
          "BENCHMARK worst age in s, every %d s: %s%nBENCHMARK capture delay: %s%n"
              + "BENCHMARK captured %d MB/s, sealed %d MB/s,"
              + " %.1f cores, %d calls/s, %d creates/s, batches %d MB written and %d MB at peak%n",
          SAMPLE_SECONDS,
          worstAges,
          captureDelays,
          agent.getStatus().walBytes() / SECONDS / 1_000_000,
          sealedBytes.get() / SECONDS / 1_000_000,
          (CpuTimes.getOwnSeconds() - cpuBefore) / SECONDS,
          store.callCount.get() / SECONDS,
          store.createCount.get() / SECONDS,
          store.batchBytesWritten.get() / 1_000_000,
          peakBatchBytes / 1_000_000);
      assertThat(gapCount).hasValue(0);
    }
    // Interrupted tasks may still create files, which would fail the directory's deletion.
    Thread.sleep(3000);
  }

  private CaptureService startAgent(
      Ownership ownership, TaskRunner tasks, ObjectStore store, WalSource source)
      throws IOException {
    Storage storage = Storages.open(store);
    InstantSource clock = InstantSource.system();
    CappedSpool spool = new CappedSpool(storage, () -> SETTINGS, clock);
    List<String> tenants = source.listTenants().stream().filter(ownership::owns).toList();
    tenants.forEach(tenant -> queues.put(tenant, spool.open(tenant)));
    tasks.repeatForEach(
        "release", () -> Duration.ofMillis(500), 16, () -> tenants, this::releaseSegments);
    return CaptureService.start(
        new AgentContext(() -> SETTINGS, clock, ownership, tasks, null, storage, spool), source);
  }

  private void releaseSegments(String tenant) throws IOException {
    TenantSpool queue = queues.get(tenant);
    SpoolState state = queue.getState();
    if (!state.queue().isEmpty()) {
      queue.release(state.tenant(), state.sealedTo());
    }
    for (SpoolState.Queued queued : state.queue()) {
      sealedBytes.addAndGet(queued.segment().getRawBytes());
      gapCount.addAndGet(queued.segment().gap() == null ? 0 : 1);
    }
  }

  /** Returns the age of the oldest end of a tenant's sealed or idle log. */
  private long measureWorstAge(long startTime) throws IOException {
    long oldestTime = Long.MAX_VALUE;
    for (TenantSpool queue : queues.values()) {
      long time = queue.findIdleRange().map(Segment::to).orElse(queue.getState().sealedTo());
      oldestTime = Math.min(oldestTime, Math.max(startTime, time));
    }
    return System.currentTimeMillis() - oldestTime;
  }
}
