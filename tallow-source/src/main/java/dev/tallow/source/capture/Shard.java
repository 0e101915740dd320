package dev.tallow.source.capture;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One capture shard's directory in the spool: its commit log and its batch objects. */
public final class Shard {
  private final int index;
  private final ObjectStore objects;
  private final CommitLog<ShardState, ShardChange> log;
  private final String directory;
  private final String batchDirectory;
  private final BatchExchange exchange;
  private final CommitFeed feed = new CommitFeed();
  private final LongAccumulator maxSampleTime = new LongAccumulator(Math::max, 0);

  /** The cells of one slice, as consecutive pieces that decompress to {@code rawLength} bytes. */
  public record Content(List<byte[]> pieces, long rawLength) {
    int getLength() {
      return pieces.stream().mapToInt(piece -> piece.length).sum();
    }
  }

  /** {@code held} is null if the batch is stored. */
  record WrittenBatch(List<Slice.Extent> extents, @Nullable HeldBatch held) {}

  /** The newest state after a conditional commit, and whether the change is part of it. */
  record CommitResult(ShardState state, boolean applied) {}

  Shard(int index, Storage storage, Supplier<ShardBudget> budget, BatchExchange exchange) {
    this.exchange = exchange;
    this.directory = Shards.DIRECTORY + "/shard-" + index;
    this.index = index;
    this.objects = storage.objects();
    this.log = storage.logs().open(directory + "/log", new ShardMachine(budget));

    this.batchDirectory = directory + "/batches";
  }

  public int getIndex() {
    return index;
  }

  /** Returns the directory, which is also the prefix of the topic that notifies of its commits. */
  public String getDirectory() {
    return directory;
  }

  public ShardState getState() throws IOException {
    ShardState state = log.getCached().state();
    maxSampleTime.accumulate(state.sampleTime());
    return state;
  }

  /** Returns the latest sample time that this process has seen, even if the spool has lost it. */
  long getMaxSampleTime() {
    return maxSampleTime.get();
  }

  ShardState getRecent() throws IOException {
    return log.getRecent().state();
  }

  ShardState refresh() throws IOException {
    return log.refresh().state();
  }

  CommitFeed getFeed() {
    return feed;
  }

  void importCommit(CommitLog.ConfirmedCommit commit) throws IOException {
    log.importCommit(commit);
  }

  /** The shard's owner calls this every few seconds, on another thread than its passes. */
  public void checkpointIfDue() throws IOException {
    log.checkpointIfDue();
  }

  /** Commits {@code change} unless another followed {@code base}; returns the newest state. */
  public ShardState commit(ShardState base, ShardChange change) throws IOException {
    return commitIf(base, List.of(change), () -> true).state();
  }

  /** As {@link #commit}, if {@code condition} holds after the current state has been read. */
  CommitResult commitIf(ShardState base, List<ShardChange> changes, BooleanSupplier condition)
      throws IOException {
    // The last run of the decision determines the outcome.
    AtomicBoolean applied = new AtomicBoolean();
    AtomicBoolean refused = new AtomicBoolean();
    ShardState newest =
        log.commit(
                state -> {
                  boolean isCurrent = state.isSameRevision(base);
                  // A refusal on the cached state is followed by another run, and must stand.
                  refused.set(refused.get() || (isCurrent && !condition.getAsBoolean()));
                  applied.set(isCurrent && !refused.get());
                  return applied.get() ? changes : List.of();
                })
            .state();
    if (applied.get()) {
      log.findLastConfirmedCommit().ifPresent(feed::publishCommit);
    }
    return new CommitResult(newest, applied.get());
  }

  /**
   * Stores {@code contents} as one batch, which only the change that follows {@code base} may refer
   * to, and returns their extents.
   */
  public List<Slice.Extent> writeBatch(ShardState base, List<Content> contents) throws IOException {
    if (contents.isEmpty()) {
      return List.of();
    }
    List<Long> checksums = computeChecksums(contents);
    // If the name exists, another attempt on this revision stored the same content.
    String name = batchDirectory + "/" + formatBatchId(base, checksums);
    objects.create(name, Bytes.concat(listPieces(contents).toArray(byte[][]::new)));
    return listExtents(name, contents, checksums);
  }

  /**
   * As {@link #writeBatch}, but only keeps the batch in memory if there is space.
   *
   * @param reads from which {@link BatchReplay} computes {@code contents}
   */
  WrittenBatch holdBatch(ShardState base, List<Content> contents, List<HeldBatch.ReadRange> reads)
      throws IOException {
    List<Long> checksums = computeChecksums(contents);
    String name = directory + HeldBatch.DIRECTORY + formatBatchId(base, checksums);
    Optional<HeldBatch.Holder> holder = exchange.tryHold(name, listPieces(contents));
    return holder.isPresent()
        ? new WrittenBatch(
            listExtents(name, contents, checksums), new HeldBatch(name, holder.get(), reads))
        : new WrittenBatch(writeBatch(base, contents), null);
  }

  /** Returns the bytes that a pass may hold in memory, on top of {@code usedBytes}. */
  long computeHoldableBytes(ShardBudget budget, long usedBytes) {
    return Math.min(exchange.getFreeBytes(), budget.getHoldBytes() - usedBytes);
  }

  boolean ownsBatch(String name) {
    return name.startsWith(directory + "/");
  }

  private static List<Long> computeChecksums(List<Content> contents) {
    return contents.stream().map(content -> Checksums.compute(content.pieces())).toList();
  }

  private static String formatBatchId(ShardState base, List<Long> checksums) {
    return base.revision()
        + "-"
        + Long.toHexString(Checksums.compute(Lists.transform(checksums, Longs::toByteArray)));
  }

  private static List<byte[]> listPieces(List<Content> contents) {
    return contents.stream().flatMap(content -> content.pieces().stream()).toList();
  }

  private static List<Slice.Extent> listExtents(
      String name, List<Content> contents, List<Long> checksums) {
    int batchSize = contents.stream().mapToInt(Content::getLength).sum();
    List<Slice.Extent> extents = new ArrayList<>();
    int offset = 0;
    for (Content content : contents) {
      int length = content.getLength();
      Long rawLength = content.rawLength() == length ? null : content.rawLength();
      extents.add(
          new Slice.Extent(
              name, batchSize, offset, length, checksums.get(extents.size()), rawLength));
      offset += length;
    }
    return extents;
  }

  /**
   * Deletes the batches that no state from {@code state} on can refer to.
   *
   * @return the stored bytes that remain, uncommitted batches included
   */
  public long deleteUnusedBatches(ShardState state) throws IOException {
    return deleteUnusedBatches(state, Runnable::run);
  }

  long deleteUnusedBatches(ShardState state, Executor executor) throws IOException {
    List<Callable<String>> deletions = new ArrayList<>();
    Set<String> referenced = state.getBatchSizes().keySet();
    long usedBytes = 0;
    for (ObjectStore.Entry entry : objects.list(batchDirectory)) {
      String name = batchDirectory + "/" + entry.name();
      Long revision = Longs.tryParse(entry.name().split("-", 2)[0]);
      if (revision != null && revision < state.revision() && !referenced.contains(name)) {
        deletions.add(
            () -> {
              objects.delete(name);
              return name;
            });
      } else {
        usedBytes += entry.size();
      }
    }
    IoFutures.callAll(deletions, executor);
    return usedBytes;
  }
}
