package dev.tallow.source.capture;

import com.google.common.primitives.Bytes;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BooleanSupplier;

/** One capture shard's directory in the spool: its commit log and its batch objects. */
public final class Shard {
  private final int index;
  private final ObjectStore objects;
  private final CommitLog<ShardState, ShardChange> log;
  private final String batchDirectory;
  private final LongAccumulator maxSampleTime = new LongAccumulator(Math::max, 0);

  /** The cells of one slice, as consecutive pieces that decompress to {@code rawLength} bytes. */
  public record Content(List<byte[]> pieces, long rawLength) {}

  /** The newest state after a conditional commit, and whether the change is part of it. */
  record CommitResult(ShardState state, boolean applied) {}

  Shard(int index, Storage storage) {
    String directory = Shards.DIRECTORY + "/shard-" + index;
    this.index = index;
    this.objects = storage.objects();
    this.log = storage.logs().open(directory + "/log", new ShardMachine());
    this.batchDirectory = directory + "/batches";
  }

  public int getIndex() {
    return index;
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

  /** Commits {@code change} unless another followed {@code base}; returns the newest state. */
  public ShardState commit(ShardState base, ShardChange change) throws IOException {
    return commitIf(base, change, () -> true).state();
  }

  /** As {@link #commit}, if {@code condition} holds after the current state has been read. */
  CommitResult commitIf(ShardState base, ShardChange change, BooleanSupplier condition)
      throws IOException {
    // The last run of the decision determines the outcome.
    AtomicBoolean applied = new AtomicBoolean();
    ShardState newest =
        log.commit(
                state -> {
                  applied.set(state.isSameRevision(base) && condition.getAsBoolean());
                  return applied.get() ? List.of(change) : List.of();
                })
            .state();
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
    byte[] batch =
        Bytes.concat(
            contents.stream().flatMap(content -> content.pieces().stream()).toArray(byte[][]::new));
    // If the name exists, another attempt on this revision stored the same content.
    String name =
        batchDirectory + "/" + base.revision() + "-" + Long.toHexString(Checksums.compute(batch));
    objects.create(name, batch);
    List<Slice.Extent> extents = new ArrayList<>();
    int offset = 0;
    for (Content content : contents) {
      int length = content.pieces().stream().mapToInt(piece -> piece.length).sum();
      long checksum = Checksums.compute(batch, offset, length);
      Long rawLength = content.rawLength() == length ? null : content.rawLength();
      extents.add(new Slice.Extent(name, batch.length, offset, length, checksum, rawLength));
      offset += length;
    }
    return extents;
  }

  /**
   * Deletes the batches that no state from {@code state} on can refer to.
   *
   * @return the bytes that remain, uncommitted batches included
   */
  public long deleteUnusedBatches(ShardState state) throws IOException {
    Set<String> referenced = state.getBatchSizes().keySet();
    long usedBytes = 0;
    for (ObjectStore.Entry entry : objects.list(batchDirectory)) {
      String name = batchDirectory + "/" + entry.name();
      long revision = Long.parseLong(entry.name().substring(0, entry.name().indexOf('-')));
      if (revision < state.revision() && !referenced.contains(name)) {
        objects.delete(name);
      } else {
        usedBytes += entry.size();
      }
    }
    return usedBytes;
  }
}
