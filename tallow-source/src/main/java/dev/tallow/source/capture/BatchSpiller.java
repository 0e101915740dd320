package dev.tallow.source.capture;

import com.google.common.collect.Lists;
import dev.tallow.common.config.CaptureSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Gap;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.LogStage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the remaining slices of one shard's held batches, so that their WALs can be released. That
 * is due for a batch that is old, or that this or another agent cannot read. Not thread-safe.
 */
public final class BatchSpiller {
  private static final Logger LOG = LoggerFactory.getLogger(BatchSpiller.class);

  /** Added to two seal intervals, within which a tenant that is not stalled is collected. */
  private static final long HOLD_MARGIN_MILLIS = 5_000;

  private static final int MAX_CONCURRENT_WRITES = 4;

  /** Each takes a connection and a thread of the holder. */
  private static final int MAX_CONCURRENT_FETCHES = 16;

  private static final Gap UNREPLAYABLE =
      new Gap(
          Gap.Cause.CAPTURE_LOSS,
          "captured changes cannot be read: their agent stopped, and their WAL is lost or shortened");

  private final Shards shards;
  private final Shard shard;
  private final BatchReplay replay;
  private final FormerHolders formerHolders;
  private final Executor writers;
  private final Supplier<Settings> settings;

  public BatchSpiller(Shards shards, Shard shard, WalSource source, Supplier<Settings> settings) {
    this(shards, shard, source, settings, Runnable::run);
  }

  /** Batches are fetched, replayed and written concurrently on {@code writers}. */
  public BatchSpiller(
      Shards shards, Shard shard, WalSource source, Supplier<Settings> settings, Executor writers) {
    this.writers = writers;
    this.shards = shards;
    this.shard = shard;
    this.formerHolders = new FormerHolders(shards.getExchange());
    this.replay = new BatchReplay(source, writers);
    this.settings = settings;
  }

  public boolean isDue() throws IOException {
    return !listBatches(shard.getState(), getMaxHoldMillis()).isEmpty();
  }

  private long getMaxHoldMillis() {
    return 2 * settings.get().get(CaptureSettings.SEAL_INTERVAL).toMillis() + HOLD_MARGIN_MILLIS;
  }

  private List<HeldBatch> listBatches(ShardState state, long minAgeMillis) {
    BatchExchange exchange = shards.getExchange();
    return state.heldBatches().stream()
        .filter(
            batch ->
                exchange.isSuspended()
                    || state.sampleTime() - batch.getLatestTime() >= minAgeMillis
                    || !(exchange.getMemory().hasBatch(batch.name())
                        || formerHolders.isServed(state, batch)))
        .toList();
  }

  /** Includes the batches at half the age, so that a stalled tenant costs few commits. */
  public void spillIfDue() throws IOException {
    if (!isDue()) {
      return;
    }
    try (LargeEntryBudget.Pass pass = LargeEntryBudget.PROCESS.openReplayPass()) {
      spillBatches(pass);
    }
  }

  private void spillBatches(LargeEntryBudget.Pass pass) throws IOException {
    long startNanos = System.nanoTime();
    ShardState state = shard.getState();
    retainSlices(state);
    ShardBudget budget = shards.getBudget();
    long freeBytes = budget.totalBytes() - shard.deleteUnusedBatches(state);
    List<Slice> removed = new ArrayList<>();
    List<Slice> added = new ArrayList<>();
    List<Slice> unwritten = new ArrayList<>();
    List<Shard.Content> contents = new ArrayList<>();
    List<Callable<List<Slice>>> writes = new ArrayList<>();
    Set<HeldBatch.Holder> failedHolders = new HashSet<>();
    for (HeldBatch batch : listBatches(state, getMaxHoldMillis() / 2)) {
      List<Slice> slices =
          state.slices().stream()
              .filter(
                  slice -> slice.extent() != null && slice.extent().batch().equals(batch.name()))
              .toList();
      freeBytes -= sumBytes(slices);
      if (freeBytes < 0 || (pass.hasRetainedBytes() && pass.isBudgetFull())) {
        break;
      }
      removed.addAll(slices);
      BatchReplay.Result result = readContents(batch, slices, failedHolders, pass);
      for (Slice slice : slices) {
        byte[] content = result.contents().get(slice.tenant());
        if (content != null && Checksums.compute(content) == getExtent(slice).checksum()) {
          unwritten.add(slice);
          contents.add(new Shard.Content(List.of(content), content.length));
        } else {
          added.add(abandonSlice(slice, result.losses()));
        }
      }
      if (sumBytes(unwritten) >= budget.batchBytes()) {
        writes.add(prepareWrite(state, unwritten, contents));
      }
      if (writes.size() == MAX_CONCURRENT_WRITES) {
        IoFutures.callAll(writes, writers).forEach(added::addAll);
        writes.clear();
      }
    }
    writes.add(prepareWrite(state, unwritten, contents));
    IoFutures.callAll(writes, writers).forEach(added::addAll);
    if (!removed.isEmpty()) {
      Set<String> removedIds = removed.stream().map(Slice::id).collect(Collectors.toSet());
      shard.commit(state, new ShardChange.Replace(removedIds, added, Map.of()));
    }
    LogStage.SPILL.recordSince(startNanos);
  }

  /** A holder that fails is added to {@code failedHolders}, so that it costs only one timeout. */
  private BatchReplay.Result readContents(
      HeldBatch batch,
      List<Slice> slices,
      Set<HeldBatch.Holder> failedHolders,
      LargeEntryBudget.Pass pass)
      throws IOException {
    BatchMemory memory = shards.getExchange().getMemory();
    if (!memory.hasBatch(batch.name())) {
      if (shards.getExchange().isPeer(batch.holder()) && !failedHolders.contains(batch.holder())) {
        try {
          return new BatchReplay.Result(fetchContents(batch, slices), List.of());
        } catch (IOException e) {
          LOG.info("replaying the batches of {}: {}", batch.holder(), e.getMessage());
          failedHolders.add(batch.holder());
        }
      }
      return replay.replayBatch(
          batch, slices.stream().map(Slice::tenant).collect(Collectors.toSet()), pass);
    }
    Map<String, byte[]> contents = new HashMap<>();
    for (Slice slice : slices) {
      Slice.Extent extent = getExtent(slice);
      contents.put(
          slice.tenant(),
          memory.readRange(batch.name(), extent.offset(), extent.length()).orElseThrow());
    }
    return new BatchReplay.Result(contents, List.of());
  }

  /** A replay parses every tenant's entries, although few slices of an old batch remain. */
  private Map<String, byte[]> fetchContents(HeldBatch batch, List<Slice> slices)
      throws IOException {
    Map<String, byte[]> contents = new ConcurrentHashMap<>();
    List<Callable<Integer>> fetches = new ArrayList<>();
    for (List<Slice> group : Lists.partition(slices, slices.size() / MAX_CONCURRENT_FETCHES + 1)) {
      fetches.add(
          () -> {
            for (Slice slice : group) {
              Slice.Extent extent = getExtent(slice);
              byte[] content =
                  shards.getExchange().fetchRange(batch, extent.offset(), extent.length());
              if (Checksums.compute(content) != extent.checksum()) {
                throw new IOException("a slice of %s fails its checksum".formatted(batch.name()));
              }
              contents.put(slice.tenant(), content);
            }
            return group.size();
          });
    }
    IoFutures.callAll(fetches, writers);
    return contents;
  }

  /** The gap has the cause of its WAL's loss, such as a release at the cap, if that is known. */
  private static Slice abandonSlice(Slice slice, List<WalSource.Loss> losses) {
    Gap gap =
        losses.stream()
            .filter(loss -> loss.table() == null && loss.tenants().contains(slice.tenant()))
            .map(WalSource.Loss::gap)
            .findFirst()
            .orElse(UNREPLAYABLE);
    LOG.warn("tenant {} loses captured log: {}", slice.tenant(), gap.message());
    return Slice.abandon(List.of(slice), gap);
  }

  /** Returns a call that yields the slices with their new extents, and clears both arguments. */
  private Callable<List<Slice>> prepareWrite(
      ShardState state, List<Slice> slices, List<Shard.Content> contents) {
    List<Slice> batchSlices = List.copyOf(slices);
    List<Shard.Content> batchContents = List.copyOf(contents);
    slices.clear();
    contents.clear();
    return () -> {
      Iterator<Slice.Extent> extents = shard.writeBatch(state, batchContents).iterator();
      List<Slice> stored = new ArrayList<>();
      batchSlices.forEach(slice -> stored.add(Slice.merge(List.of(slice), extents.next(), null)));
      return stored;
    };
  }

  /** Frees the memory of the slices that the shard no longer has. No pass of it may be running. */
  public void releaseMemory() throws IOException {
    retainSlices(shard.getState());
  }

  private void retainSlices(ShardState state) {
    Map<String, List<Slice.Extent>> extentsByBatch =
        state.slices().stream()
            .flatMap(slice -> Stream.ofNullable(slice.extent()))
            .filter(HeldBatch::isHeld)
            .collect(Collectors.groupingBy(Slice.Extent::batch));
    BatchMemory memory = shards.getExchange().getMemory();
    memory.removeBatches(name -> shard.ownsBatch(name) && !extentsByBatch.containsKey(name));
    extentsByBatch.forEach(memory::retainExtents);
  }

  private static Slice.Extent getExtent(Slice slice) {
    return Objects.requireNonNull(slice.extent());
  }

  private static long sumBytes(List<Slice> slices) {
    return slices.stream().mapToLong(Slice::getStoredBytes).sum();
  }
}
