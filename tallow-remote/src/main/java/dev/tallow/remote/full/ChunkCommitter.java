package dev.tallow.remote.full;

import dev.tallow.common.config.FullSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.full.FullRemote.RangeId;
import dev.tallow.common.model.FullManifest.Chunk;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.store.ChunkIndexes;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.GroupCommitter;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Commits the chunks that one server receives for one full, and moves them into packs and indexes.
 * Thread-safe.
 *
 * <p>All servers commit to one log, so chunks that are cheap to compare again wait in memory for a
 * common commit. If they are lost, the range's next chunk is refused, and the agent resumes at the
 * committed position. A mismatch never waits, because {@link UnreadableRows} would replace its rows
 * with the chain's.
 */
final class ChunkCommitter {
  private static final long MAX_PENDING_MILLIS = 20_000;
  private static final long MAX_PENDING_LINK_BYTES = 256 << 10;

  private final Storage storage;
  private final TenantCatalog catalog;
  private final String directory;
  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final CommitLog<FullState, FullChange> log;
  private final GroupCommitter<FullState, FullChange> committer;
  private final Map<RangeId, Pending> pendingBatches = new ConcurrentHashMap<>();

  private record Pending(ChunkBatch batch, long startTime) {}

  ChunkCommitter(FullContext context, CommitLog<FullState, FullChange> log) {
    storage = context.storage();
    catalog = context.catalog();
    directory = context.getDirectory();
    settings = context.settings();
    clock = context.clock();
    this.log = log;
    committer =
        new GroupCommitter<>(
            log,
            FullMachine.INSTANCE,
            commit ->
                FullDispatcher.isDistributed(log.getCached().state(), settings.get())
                    ? context.commitQueue().runInOrder(directory, commit)
                    : commit.load());
  }

  /** Whether the range has chunks of {@code keys}; refuses if it cannot get them next. */
  boolean hasChunk(RangeId range, KeyRange keys) throws IOException {
    Pending pending = pendingBatches.get(range);
    FullState cached = log.getCached().state();
    if (pending != null && isNext(cached, range, pending.batch().getKeys())) {
      KeyRange pendingKeys = pending.batch().getKeys();
      if (Arrays.equals(pendingKeys.end(), keys.end())) {
        return true;
      }
      if (Arrays.equals(pendingKeys.end(), keys.start())) {
        return false;
      }
    }
    return !isNext(cached, range, keys) && isCommitted(log.refresh().state(), range, keys);
  }

  private static boolean isCommitted(FullState state, RangeId range, KeyRange keys) {
    Optional<KeyRange> remaining = state.requireTable(range).findRemainingKeys(range.index());
    if (remaining.filter(keys::overlaps).isEmpty()) {
      return true;
    }
    if (!isNext(state, range, keys)) {
      throw new RefusedException(
          "chunk %s of full %s does not start its range's remaining rows %s"
              .formatted(keys, range.full().backupId(), remaining.get()));
    }
    return false;
  }

  private static boolean isNext(FullState state, RangeId range, KeyRange keys) {
    return state
        .findTable(range.snapshot())
        .filter(table -> range.index() >= 0 && range.index() < table.chunks().size())
        .flatMap(table -> table.findRemainingKeys(range.index()))
        .filter(remaining -> Arrays.equals(remaining.start(), keys.start()))
        .filter(remaining -> remaining.intersect(keys).equals(keys))
        .isPresent();
  }

  /** Adds the range's next chunks. Those that end the range are committed before this returns. */
  void addChunks(RangeId range, ChunkBatch added) throws IOException {
    long now = clock.millis();
    Pending pending = pendingBatches.get(range);
    ChunkBatch batch = prependPending(range, added);
    long startTime = pending == null ? now : pending.startTime();
    KeyRange rangeKeys = getRangeKeys(range);
    if (Math.abs(now - startTime) < MAX_PENDING_MILLIS
        && batch.mismatches().isEmpty()
        && batch.linkBytes() < MAX_PENDING_LINK_BYTES
        && !Arrays.equals(batch.getKeys().end(), rangeKeys.end())) {
      pendingBatches.put(range, new Pending(batch, startTime));
    } else {
      commitChunks(range, batch);
    }
  }

  /** Commits the range's next chunks, with those that wait in memory. */
  void commitChunks(RangeId range, ChunkBatch added) throws IOException {
    ChunkBatch batch = maybeIndexSharedChunks(range, prependPending(range, added));
    FullChange change =
        new FullChange.AddChunks(range.snapshot(), range.index(), batch, clock.millis());
    FullState committed =
        committer.commit(
            state -> isNext(state, range, batch.getKeys()) ? List.of(change) : List.of());
    if (!isCommitted(committed, range, batch.getKeys())) {
      throw new RefusedException(
          "chunk %s of full %s arrived before its predecessor"
              .formatted(batch.getKeys(), range.full().backupId()));
    }
    TableProgress table = committed.requireTable(range);
    if (table.needsIndex(range.index())) {
      indexChunks(table, range.index());
    }
  }

  /** Indexes a whole range that has nothing to pack before its commit, which saves a second one. */
  private ChunkBatch maybeIndexSharedChunks(RangeId range, ChunkBatch batch) throws IOException {
    if (batch.chunks().size() < TableProgress.MIN_INDEXED_COUNT
        || !batch.getKeys().equals(getRangeKeys(range))
        || !batch.chunks().stream()
            .flatMap(chunk -> chunk.listLayers().stream())
            .allMatch(layer -> layer.isEmpty() || layer.extent() != null)) {
      return batch;
    }
    Chunk index = new ChunkIndexes(storage, directory).writeIndex(batch.chunks());
    return new ChunkBatch(List.of(index), batch.sharing(), batch.linkBytes(), batch.mismatches());
  }

  private KeyRange getRangeKeys(RangeId range) throws IOException {
    return log.getCached()
        .state()
        .requireTable(range)
        .snapshot()
        .ranges()
        .get(range.index())
        .keys();
  }

  private ChunkBatch prependPending(RangeId range, ChunkBatch added) {
    Pending pending = pendingBatches.remove(range);
    return pending != null
            && Arrays.equals(pending.batch().getKeys().end(), added.getKeys().start())
        ? pending.batch().appendBatch(added)
        : added;
  }

  /**
   * Packs and indexes the chunks of a range that {@link TableProgress#needsIndex}. Nothing else
   * refers to the runs that this deletes: a manifest is written only when no range needs an index,
   * and a full that has no manifest shares only indexed chunks.
   */
  void indexChunks(TableProgress table, int rangeIndex) throws IOException {
    String snapshot = table.snapshot().name();
    List<Chunk> chunks = table.listUnindexedChunks(rangeIndex);
    Predicate<FullState> isUnindexed =
        state ->
            state
                .findTable(snapshot)
                .filter(
                    current ->
                        Collections.indexOfSubList(current.listUnindexedChunks(rangeIndex), chunks)
                            == 0)
                .isPresent();
    ChunkPacker packer =
        new ChunkPacker(storage.objects(), directory, settings.get().get(FullSettings.PACK_SIZE));
    List<Chunk> packed;
    try {
      packed = packer.packChunks(chunks);
    } catch (ChunkPacker.DamagedRunException e) {
      // Another server may have packed and deleted the run.
      if (isUnindexed.test(log.refresh().state())) {
        catalog.reportDamage(e.path, String.valueOf(e.getMessage()));
      }
      return;
    }
    Chunk index = new ChunkIndexes(storage, directory).writeIndex(packed);
    FullChange change = new FullChange.IndexChunks(snapshot, rangeIndex, index);
    Optional<TableProgress> committed =
        committer
            .commit(state -> isUnindexed.test(state) ? List.of(change) : List.of())
            .findTable(snapshot);
    if (committed.isEmpty()) {
      return;
    }
    if (committed.get().chunks().get(rangeIndex).contains(index)) {
      packer.deleteReplacedObjects(chunks, packed);
    } else {
      packer.deleteReplacedObjects(packed, chunks);
    }
  }
}
