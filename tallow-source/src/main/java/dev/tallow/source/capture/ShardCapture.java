package dev.tallow.source.capture;

import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Futures;
import dev.tallow.common.work.LogStage;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.Stalls;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;

/**
 * Moves the WAL entries of one shard's servers into batches. Any number of processes may run it for
 * one shard, since a pass commits only on top of the state that it started from. Not thread-safe.
 */
public final class ShardCapture {
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(5);

  /**
   * Keeps entries that are read again inside the loss, also once epochs have raised their times. It
   * extends only the loss: a sample time ahead of the clock would resolve future writes.
   */
  private static final long ROLLBACK_MARGIN_MILLIS = 1_000;

  /** A shorter pass cannot span a copy of the spool, a shipment and a rollback to that copy. */
  private static final long MAX_UNCONFIRMED_PASS_MILLIS = 5_000;

  /** Without a collection, a shard lists its batches only for a former owner's late ones. */
  private static final int PASSES_PER_LISTING = 16;

  private final Shards shards;
  private final Shard shard;
  private final ShardWriter writer;
  private final WalSource source;
  private final Ownership ownership;
  private final InstantSource clock;
  private final ServerCalls calls;
  private final ReferenceClock referenceClock;
  private final SlowReads slowReads;
  private final Executor executor;
  private final PassReader.Window window = new PassReader.Window();
  private final PendingSamples pendingSamples = new PendingSamples();
  private final Map<String, Map<String, WalPosition>> released = new ConcurrentHashMap<>();

  private Optional<BatchUsage> usage = Optional.empty();
  private Future<?> lastRelease = Futures.immediateVoidFuture();
  private boolean wasIdle;

  private long lastCommitTime;
  private long lastPass;
  private long minLossEndTime;
  private boolean lastPassDiscarded;
  private volatile long referenceOffsetMillis;

  /** The bytes of the stored batches at {@code state}, {@code passCount} passes after a listing. */
  private record BatchUsage(ShardState state, long storedBytes, int passCount) {
    /** A listing is due once {@code next} has freed a stored batch. */
    BatchUsage addPass(ShardState next) {
      MapDifference<String, Integer> batches =
          Maps.difference(getStoredSizes(state), getStoredSizes(next));
      long addedBytes =
          batches.entriesOnlyOnRight().values().stream().mapToLong(Integer::longValue).sum();
      return new BatchUsage(
          next,
          storedBytes + addedBytes,
          batches.entriesOnlyOnLeft().isEmpty() ? passCount + 1 : PASSES_PER_LISTING);
    }

    private static Map<String, Integer> getStoredSizes(ShardState state) {
      return Maps.filterKeys(state.getBatchSizes(), name -> !name.contains(HeldBatch.DIRECTORY));
    }
  }

  /** How a pass ended. */
  public enum Outcome {
    /** There is too little log, space or elapsed time for a pass before the next interval. */
    WAITING,
    /** It read part of a backlog, so the next pass should follow at once. */
    BACKLOGGED,
    /** The most delayed stream cannot advance until batches are freed. */
    OUT_OF_SPACE
  }

  /** Calls to {@code source} and batch writes run on {@code executor}: one thread for each. */
  public ShardCapture(
      Shards shards,
      Shard shard,
      WalSource source,
      Ownership ownership,
      InstantSource clock,
      Stalls stalls,
      Executor executor) {
    this.shards = shards;
    this.shard = shard;
    this.writer = new ShardWriter(shard, clock);
    this.source = source;
    this.ownership = ownership;
    this.clock = clock;
    this.calls = new ServerCalls(executor, stalls);
    this.referenceClock = new ReferenceClock(source, calls, clock);
    this.slowReads = new SlowReads(source, clock);
    this.executor = executor;
  }

  public Outcome runOnce() throws IOException, InterruptedException {
    return runOnce(RemovalSource.NONE);
  }

  public Outcome runOnce(RemovalSource removals) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long startTime = clock.millis();
    // A commit reads the log again, so an outdated base only fails the pass. The age of a cached
    // base counts as part of the pass, like a pause after reading it.
    boolean reusesBase =
        wasIdle && Math.abs(startTime - lastCommitTime) < MAX_UNCONFIRMED_PASS_MILLIS / 2;
    long baseTime = reusesBase ? lastCommitTime : startTime;
    ShardState base = reusesBase ? shard.getRecent() : shard.refresh();
    checkForRollback(base);
    wasIdle = false;
    BatchUsage baseUsage = measureUsage(base);
    // A held batch may have to be stored, so it counts too.
    long usedBytes = baseUsage.storedBytes() + base.getHeldBytes();
    usage = Optional.empty(); // A pass that fails may leave batches.
    boolean rolledBack = base.sampleTime() < shard.getMaxSampleTime();
    Optional<ShardState> acquired = writer.acquireBase(base);
    if (acquired.isEmpty()) {
      return Outcome.WAITING;
    }
    base = acquired.get();
    ClockOffset reference = referenceClock.measureOffset();
    referenceOffsetMillis = reference.millis();
    // Following the newest shard keeps the shards together when one agent's clock is wrong.
    long minSampleTime = Math.max(base.sampleTime() + 1, shards.getView().getSampleTime());
    if (rolledBack) {
      // The spool has gone back, but snapshots and watermarks of its lost times may still exist.
      long unusedTime = findUnusedTime();
      minSampleTime = Math.max(minSampleTime, unusedTime);
      minLossEndTime = unusedTime + ROLLBACK_MARGIN_MILLIS;
      base = base.withMinCommitTime(unusedTime);
    }
    PassClock passClock = new PassClock(base, clock, reference, minSampleTime);
    // Sample times never decrease, so a wrong one would outlast the correction of the clock.
    source.verifyTime(passClock.getLocalStartTime());
    List<String> servers = listServers();
    ShardBudget budget = shards.getBudget().shareHeap(shards.listOwnedShards(ownership).size());
    pendingSamples.startPass(base.pass(), servers);
    CapturePass pass;
    ShardChange.Capture change;
    try (BatchBuilder batches =
        new BatchBuilder(base, shard, ownership, budget, usedBytes, executor)) {
      pass =
          new CapturePass(
              base, source, calls, batches, passClock, minLossEndTime, writer.getOwnedMillis());
      pass.sampleServers(servers);
      LogStage.SAMPLE.recordSince(startNanos);
      pass.readStreams(clock, budget, usedBytes, window, slowReads);
      if (shards.getView().needsLookahead(budget)) {
        pass.scanBacklog(clock);
      }
      if (rolledBack) {
        pass.addRollbackLosses(servers);
      }
      change = pass.finish(servers, pendingSamples);
    }
    lastCommitTime = clock.millis();

    Shard.CommitResult result =
        writer.commitPass(
            base, change, removals.pollRemoval(base), () -> admitPass(pass, baseTime));

    if (result.applied()) {
      removals.recordCommit(result.state());
      pendingSamples.recordCommit(base.pass() + 1);
      wasIdle = usedBytes == 0 && change.walBytes() == 0 && result.state().getBatchBytes() == 0;
      usage = Optional.of(baseUsage.addPass(result.state()));
    }
    releaseServers(servers, result.state());
    if (pass.isOutOfSpace()) {
      return Outcome.OUT_OF_SPACE;
    }
    boolean hasBacklog = change.walBytes() > 0 && result.state().isBacklogged();
    return hasBacklog && budget.hasSpaceForPass(usedBytes) && !passClock.isAtLeadLimit()
        ? Outcome.BACKLOGGED
        : Outcome.WAITING;
  }

  private void checkForRollback(ShardState base) throws IOException {
    if (base.pass() == 0 || base.pass() < lastPass) {
      shards.restoreLayout();
      released.clear();
    }
    lastPass = base.pass();
  }

  /** Returns the reference clock's time, by the offset of the last pass. Any thread may call it. */
  public Instant readReferenceTime() {
    return clock.instant().plusMillis(referenceOffsetMillis);
  }

  private long findUnusedTime() {
    return 1 + shards.listShards().stream().mapToLong(Shard::getMaxSampleTime).max().orElseThrow();
  }

  private List<String> listServers() throws IOException {
    return source.listServers().stream()
        .filter(server -> shards.selectShard(server) == shard)
        .sorted()
        .toList();
  }

  /** Deletes the batches that a collection has freed, so that the next pass need not. */
  public void deleteCollectedBatches() throws IOException {
    if (usage.isPresent()) {
      usage = Optional.of(measureUsage(shard.getState()));
    }
  }

  /** Lists the batches, and deletes the unused ones, unless only own passes follow a listing. */
  private BatchUsage measureUsage(ShardState state) throws IOException {
    Optional<BatchUsage> known =
        usage.filter(
            last -> last.state().isSameRevision(state) && last.passCount() < PASSES_PER_LISTING);
    return known.isPresent()
        ? known.get()
        : new BatchUsage(state, shard.deleteUnusedBatches(state, executor), 0);
  }

  /**
   * Discards a pass that a rollback of the spool may have overtaken. Another agent may have shipped
   * its entries with other commit times, and its samples lack the loss that hides the difference.
   * Two consecutive passes are never discarded, so repeated losses cannot stop capture.
   */
  private boolean admitPass(CapturePass pass, long startTime) {
    lastPassDiscarded =
        !lastPassDiscarded
            && clock.millis() - startTime > MAX_UNCONFIRMED_PASS_MILLIS
            && !pass.confirmSamples();
    return !lastPassDiscarded;
  }

  /**
   * A release can delete hundreds of files, so no pass waits for it, and passes skip it meanwhile.
   */
  private void releaseServers(List<String> servers, ShardState state) {
    if (lastRelease.isDone()) {
      released.keySet().retainAll(servers);
      lastRelease =
          Futures.submit(
              () ->
                  calls.callEach(
                      "release", servers, RELEASE_TIMEOUT, server -> release(server, state)),
              executor);
    }
  }

  private boolean release(String server, ShardState state) throws IOException {
    Map<String, WalPosition> positions = state.findReleasablePositions(server);
    if (state.canRetire(server)) {
      source.retire(server);
    } else if (!positions.equals(released.getOrDefault(server, Map.of()))) {
      source.release(server, positions);
      released.put(server, positions);
    }
    return true;
  }
}
