package dev.tallow.tests.capture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SpoolSettings;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.Stalls;
import dev.tallow.source.capture.CaptureClock;
import dev.tallow.source.capture.Progress;
import dev.tallow.source.capture.Shard;
import dev.tallow.source.capture.ShardCapture;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.Slice;
import dev.tallow.source.sequence.BatchCollector;
import dev.tallow.source.sequence.SealExecutors;
import dev.tallow.source.sequence.Sequencer;
import dev.tallow.source.spool.CapBudget;
import dev.tallow.source.spool.CappedSpool;
import dev.tallow.source.spool.SpoolState;
import dev.tallow.source.spool.TenantSpool;
import dev.tallow.tests.harness.FixedOwnership;
import dev.tallow.workload.Zipf;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tests when an agent captures and seals one log, live and as a backlog, and with how much work.
 */
class BacklogWorkTest {
  private static final Settings SETTINGS =
      new Settings(Map.of("log.cap", "400MB", "capture.shards", "2"));
  private static final long START_TIME = 1_000_000;
  private static final long END_TIME = START_TIME + 200_000;
  private static final long STEP_MILLIS = 500;
  private static final int STEPS_PER_INTERVAL = 4;

  @TempDir private Path directory;

  private record Work(
      long stepCount, long callCount, long createCount, long batchBytes, long peakShardBytes) {}

  @Test
  void aBacklogThatFillsTheShardsCostsNoMoreWorkThanLiveLog() throws Exception {
    Work live = new Run(directory.resolve("live"), START_TIME).captureAll();
    Work backlog = new Run(directory.resolve("backlog"), END_TIME).captureAll();

    long shardBytes = new CapBudget(SETTINGS.get(SpoolSettings.CAP)).getBatchBytes() / 2;
    assertThat(backlog.peakShardBytes()).isBetween(shardBytes / 2, shardBytes);
    assertThat(backlog.stepCount()).isLessThan(live.stepCount() / 2);
    assertThat(backlog.callCount()).isLessThan(live.callCount());
    assertThat(backlog.createCount()).isLessThan(live.createCount());
    assertThat(backlog.batchBytes()).isLessThan(live.batchBytes() * 5 / 4);
  }

  @Test
  void largeReadsOfABacklogShareASliceOnlyIfTheirTimesAreClose() throws Exception {
    Run run =
        new Run(
            directory, END_TIME, 1, new Settings(Map.of("log.cap", "1GB", "capture.shards", "2")));
    run.shardSteps.get(0).runStep();
    List<Slice> slices = run.shards.refresh().listSlices("tenant0");

    long skewedBytes = 0;
    for (Slice slice : slices) {
      LongSummaryStatistics ends =
          slice.spans().stream().mapToLong(Slice.Span::lastTime).summaryStatistics();
      skewedBytes += ends.getMax() - ends.getMin() > 5000 ? slice.getRawBytes() : 0;
    }
    assertThat(skewedBytes).isLessThan(slices.stream().mapToLong(Slice::getRawBytes).sum() / 5);
  }

  @Test
  void cellsOfAnExcludedNamespaceAreReplacedByItsLoss() throws Exception {
    Run run = new Run(directory, START_TIME + 5_000);
    run.source.setExcludedTenants(Set.of("tenant0"));

    for (ShardSteps steps : run.shardSteps) {
      steps.runStep();
    }

    assertThat(run.shards.refresh().listSlices("tenant0"))
        .allMatch(slice -> slice.extent() == null)
        .anyMatch(
            slice ->
                slice.lostRange() != null
                    && slice.lostRange().firstTime() <= START_TIME
                    && slice.lostRange().lastTime() >= run.time);
    assertThat(run.shards.getView().listSlices("tenant1"))
        .anyMatch(slice -> slice.getRawBytes() > 0);
  }

  @Test
  void slowPassesCatchUpUnderASmallCap() throws Exception {
    long passMillis = 5_000;
    Run run = new Run(directory, START_TIME + 80_000);
    run.source.stopWriting(Long.MAX_VALUE);
    for (int pass = 0; run.getCapturedTime("tenant0") < run.time - passMillis; pass++) {
      assertThat(pass).as("passes").isLessThan(30);
      run.shardSteps.forEach(steps -> steps.idleStepCount = STEPS_PER_INTERVAL - 1);
      run.runStep();
      run.time += passMillis;
    }
  }

  @Test
  void aSealRequestDoesNotWaitForAnotherCapturePass() throws Exception {
    Run run = new Run(directory, START_TIME);
    run.runStep();
    String tenant = run.source.listTenants().iterator().next();
    TenantSpool queue = run.spool.open(tenant);
    for (int step = 0; !run.hasSealableCells(tenant); step++) {
      assertThat(step).as("steps").isLessThan(100);
      run.time += STEP_MILLIS;
      run.runStep();
    }
    long sealedBefore = queue.getState().sealedTo();

    run.sequencer.requestSeal(tenant);
    run.sequencer.runOnce(tenant);

    assertThat(queue.getState().sealedTo()).isGreaterThan(sealedBefore);
    assertThat(run.hasSealableCells(tenant)).isFalse();
  }

  @Test
  void aPassCommitsASlowStreamBeforeItsReadTimesOut() throws Exception {
    Run run = new Run(directory, END_TIME);
    List<String> readServers = new ArrayList<>();
    run.source.setReadListener(
        server -> {
          readServers.add(server);
          // Two such reads of one stream exceed the timeout of 20 s.
          run.time += 12_000;
        });

    run.runStep();

    assertThat(readServers).containsExactlyInAnyOrderElementsOf(run.source.listServers());
    assertThat(run.shards.getView().getProgress("tenant0").time()).isGreaterThan(START_TIME);
  }

  @Test
  void aBarrierEndsWhenATrailingStreamPassesIt() throws Exception {
    Run run = Run.startTrailing(directory, SETTINGS);
    long barrierTime = run.time;
    CaptureClock.Barrier barrier = run.sequencer.startBarrier("tenant0");

    run.trailUntil(() -> barrier.poll().isPresent());

    assertThat(run.getCapturedTime("tenant0")).isGreaterThan(barrierTime);
  }

  @Test
  void aHoldEndsWhenATrailingStreamPassesItsEnd() throws Exception {
    // The journal is read without a time window, so the shards must have space for the backlog.
    Run run =
        Run.startTrailing(directory, new Settings(Map.of("log.cap", "1GB", "capture.shards", "2")));
    run.source.setJournalServers(true);
    long heldSampleTime = run.time;
    Progress held = run.holdForOneStep();

    run.trailUntil(() -> run.getCapturedTime("tenant0") > held.time());

    assertThat(run.getCapturedTime("tenant0")).isGreaterThan(heldSampleTime);
  }

  @Test
  void aRegionServersHoldDelaysBarriersUntilATrailingStreamPassesItsEnd() throws Exception {
    Run run = Run.startTrailing(directory, SETTINGS);
    long heldSampleTime = run.time;
    Progress held = run.holdForOneStep();

    run.trailUntil(() -> run.shards.getView().getProgress("tenant0").pass() > held.pass());

    assertThat(run.getCapturedTime("tenant0")).isGreaterThan(Math.max(heldSampleTime, held.time()));
  }

  /** One agent. In a step, each shard makes at most one pass, and then the sequencer runs. */
  private static final class Run {
    private final List<ShardSteps> shardSteps = new ArrayList<>();
    private final MeteredStore store;
    private final SyntheticWalSource source;
    private final CappedSpool spool;
    private final Shards shards;
    private final Sequencer sequencer;
    private long time;
    private long sealedCellCount;

    Run(Path directory, long firstTime) throws IOException {
      this(directory, firstTime, 40, SETTINGS);
    }

    Run(Path directory, long firstTime, int tenantCount, Settings settings) throws IOException {
      time = firstTime;
      InstantSource clock = () -> Instant.ofEpochMilli(time);
      Ownership ownership = FixedOwnership.ofAgent(0, 1);
      store = new MeteredStore(new FileObjectStore(directory), NetworkModel.NONE);
      source =
          new SyntheticWalSource(
              Zipf.computeShares(tenantCount), 24, 1_000_000, START_TIME, clock, NetworkModel.NONE);
      source.stopWriting(END_TIME);
      Storage storage = Storages.open(store);
      spool = new CappedSpool(storage, () -> settings, clock);
      shards = Shards.open(storage, () -> settings);
      sequencer =
          new Sequencer(
              storage,
              shards,
              spool,
              source,
              () -> settings,
              ownership,
              clock,
              SealExecutors.DIRECT);
      for (Shard shard : shards.listShards()) {
        shardSteps.add(
            new ShardSteps(
                new ShardCapture(
                    shards, shard, source, ownership, clock, new Stalls(clock), Runnable::run),
                new BatchCollector(
                    shards, shard, spool, source, () -> settings, clock, Runnable::run)));
      }
    }

    /** Returns a run whose reads are slower than its busiest servers' writes. */
    static Run startTrailing(Path directory, Settings settings) throws Exception {
      Run run = new Run(directory, START_TIME + 30_000, 40, settings);
      run.source.stopWriting(Long.MAX_VALUE);
      run.source.setReadListener(server -> run.time += 400);
      run.runStep();
      return run;
    }

    /** Requires that no shard advances tenant0, and returns its maximum time and pass. */
    Progress holdForOneStep() throws Exception {
      Progress before = getMaxProgress();
      long capturedTime = getCapturedTime("tenant0");
      source.setHeldTenants(Set.of("tenant0"));
      runStep();
      source.setHeldTenants(Set.of());
      assertThat(getMaxProgress()).isEqualTo(before);
      assertThat(getCapturedTime("tenant0")).isEqualTo(capturedTime);
      return before;
    }

    private Progress getMaxProgress() {
      long maxTime = 0;
      long maxPass = 0;
      for (Shard shard : shards.listShards()) {
        Progress progress = shards.getView().getState(shard).getProgress("tenant0");
        maxTime = Math.max(maxTime, progress.time());
        maxPass = Math.max(maxPass, progress.pass());
      }
      return new Progress(maxTime, maxPass, maxPass, null);
    }

    void trailUntil(Callable<Boolean> condition) throws Exception {
      for (int step = 0; !condition.call(); step++) {
        assertThat(step).as("steps").isLessThan(40);
        runStep();
        assertThat(shards.getView().getProgress("tenant0").blockingServer()).isNotNull();
      }
    }

    long getCapturedTime(String tenant) {
      return shards.getView().getProgress(tenant).time();
    }

    Work captureAll() throws Exception {
      long stepCount = 0;
      long peakShardBytes = 0;
      while (time <= END_TIME || sealedCellCount < source.countEntries()) {
        assertThat(stepCount++).as("steps").isLessThan(1000);
        runStep();
        peakShardBytes = Math.max(peakShardBytes, shards.getView().getLargestShardBytes());
        time += STEP_MILLIS;
      }
      assertThat(sealedCellCount).isEqualTo(source.countEntries());
      return new Work(
          stepCount,
          store.callCount.get(),
          store.createCount.get(),
          store.batchBytesWritten.get(),
          peakShardBytes);
    }

    void runStep() throws Exception {
      for (ShardSteps steps : shardSteps) {
        steps.runStep();
      }
      for (String tenant : sequencer.listTenantsToSeal()) {
        sequencer.runOnce(tenant);
        releaseSegments(spool.open(tenant));
      }
    }

    boolean hasSealableCells(String tenant) throws IOException {
      long sealedTo = spool.open(tenant).getState().sealedTo();
      long resolvedTime = shards.getView().getProgress(tenant).time();
      return sealedTo > 0
          && shards.getView().listSlices(tenant).stream()
              .flatMap(slice -> slice.spans().stream())
              .anyMatch(span -> span.lastTime() > sealedTo && span.lastTime() <= resolvedTime);
    }

    private void releaseSegments(TenantSpool queue) throws IOException {
      SpoolState state = queue.getState();
      for (SpoolState.Queued queued : state.queue()) {
        assertThat(queued.segment().gap()).isNull();
        sealedCellCount += queued.segment().getRawBytes() / SyntheticWalSource.ENTRY_BYTES;
        queue.release(queued.tenant(), queued.segment().to());
      }
    }
  }

  private static final class ShardSteps {
    private final ShardCapture capture;
    private final BatchCollector collector;
    private ShardCapture.Outcome outcome = ShardCapture.Outcome.BACKLOGGED;
    private int idleStepCount;

    ShardSteps(ShardCapture capture, BatchCollector collector) {
      this.capture = capture;
      this.collector = collector;
    }

    void runStep() throws Exception {
      if (outcome == ShardCapture.Outcome.BACKLOGGED || ++idleStepCount == STEPS_PER_INTERVAL) {
        idleStepCount = 0;
        collector.runOnce(outcome);
        outcome = capture.runOnce();
      }
    }
  }
}
