package dev.tallow.remote.full;

import dev.tallow.common.config.Units;
import dev.tallow.common.full.FullRemote;
import dev.tallow.common.full.FullRemote.FullId;
import dev.tallow.common.full.FullRemote.RangeId;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.FullManifest.Chunk;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.store.ChunkIndexes;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.GroupCommitter;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The server's side of one running full. It is queued until {@link #addSnapshots}, transfers until
 * every range has its chunks, and is stored by {@link #advance}. A break in the log before its cut
 * queues it again, and a missing file discards one table's snapshot. Any number of servers may
 * coordinate one full, because every step is a conditional commit.
 */
final class FullCoordinator {
  /** A range has up to 1 GiB of store files, and the plan and the manifest hold every range. */
  private static final long MAX_SOURCE_BYTES = 100_000_000_000_000L;

  /** A stored range of fewer chunks is not worth an index. */
  private static final int MIN_INDEXED_COUNT = 4;

  private final Storage storage;
  private final TenantCatalog catalog;
  private final Backup backup;
  private final InstantSource clock;
  private final CommitLog<FullState, FullChange> log;
  private final GroupCommitter<FullState, FullChange> chunkCommitter;
  private final CandidateSource candidates;

  FullCoordinator(Storage storage, TenantCatalog catalog, Backup backup, InstantSource clock) {
    this.storage = storage;
    this.catalog = catalog;
    this.backup = backup;
    this.clock = clock;
    log = FullMachine.openLog(storage, catalog, backup.id());
    chunkCommitter = new GroupCommitter<>(log, FullMachine.INSTANCE);
    candidates = new CandidateSource(storage, catalog, backup.id(), clock);
  }

  /** Returns the running full, unless its chunks are stored or a server takes it locally. */
  static Optional<Backup> findUnstoredFull(CatalogState state) {
    return state
        .findRunningFull()
        .filter(full -> full.findStored().isEmpty() && state.controls().failover() == null);
  }

  FullId getId() {
    return new FullId(catalog.getTenant(), backup.id());
  }

  String getDirectory() {
    return catalog.getFullDirectory(backup.id());
  }

  CandidateSource getCandidates() {
    return candidates;
  }

  FullState getState() throws IOException {
    return log.getCached().state();
  }

  FullState refresh() throws IOException {
    return log.refresh().state();
  }

  QueuedFull toQueued() throws IOException {
    return new QueuedFull(getId(), backup, getState(), catalog.getState());
  }

  void setEstimate(long sourceBytes) throws IOException {
    if (sourceBytes > MAX_SOURCE_BYTES) {
      catalog.abortFull(
          backup.id(),
          Backup.State.FAILED,
          "the tenant has %s of store files, over a full's limit of %s; move tables to another namespace"
              .formatted(Units.formatSize(sourceBytes), Units.formatSize(MAX_SOURCE_BYTES)));
      return;
    }
    log.commit(
        state ->
            state.estimatedBytes() == null
                ? List.of(new FullChange.SetEstimate(sourceBytes))
                : List.of());
  }

  /** Adds the snapshots, unless their request was answered or withdrawn. */
  void addSnapshots(FullRemote.Snapshots snapshots) throws IOException {
    long now = clock.millis();
    log.commit(
        state ->
            state.needsSnapshots() && state.generation() == snapshots.request().generation()
                ? List.of(new FullChange.AddSnapshots(snapshots, now))
                : List.of());
  }

  void reportMissingFile(FullRemote.MissingFile missing) throws IOException {
    FullState state = refresh();
    FullState.Table table = requireTable(state, missing.range());
    if (table.findRemainingKeys(missing.range().index()).isPresent()) {
      discardSnapshots(
          state,
          Set.of(table.getName()),
          table.cut(),
          "the snapshot of table " + table.getName() + " lacks a file: " + missing.message());
    }
  }

  FullState.Table requireTable(FullState state, RangeId range) {
    return state
        .findTable(range.snapshot())
        .orElseThrow(
            () ->
                new RefusedException(
                    "full " + backup.id() + " no longer uses snapshot " + range.snapshot()));
  }

  /** Whether the range has stored {@code keys}; refuses if it cannot get a chunk of them. */
  boolean hasChunk(FullState state, RangeId range, KeyRange keys) {
    FullState.Table table = requireTable(state, range);
    if (table.chunks().get(range.index()).stream().anyMatch(chunk -> holdsKeys(chunk, keys))) {
      return true;
    }
    if (!isNextChunk(state, range, keys)) {
      throw new RefusedException(
          "chunk %s of full %s does not start its range's remaining rows %s"
              .formatted(keys, backup.id(), table.findRemainingKeys(range.index()).orElse(null)));
    }
    return false;
  }

  private static boolean holdsKeys(Chunk chunk, KeyRange keys) {
    return chunk.index() == null
        ? chunk.range().equals(keys)
        : chunk.range().overlaps(keys) && chunk.range().intersect(keys).equals(keys);
  }

  private static boolean isNextChunk(FullState state, RangeId range, KeyRange keys) {
    return state
        .findTable(range.snapshot())
        .filter(table -> range.index() >= 0 && range.index() < table.chunks().size())
        .flatMap(table -> table.findRemainingKeys(range.index()))
        .filter(remaining -> Arrays.equals(remaining.start(), keys.start()))
        .filter(remaining -> remaining.intersect(keys).equals(keys))
        .isPresent();
  }

  /** Commits a chunk whose runs are durable. */
  void addChunk(RangeId range, Chunk chunk, long linkBytes, boolean mismatch) throws IOException {
    FullChange change =
        new FullChange.AddChunk(range.snapshot(), range.index(), chunk, linkBytes, mismatch);
    FullState committed =
        chunkCommitter.commit(
            state -> isNextChunk(state, range, chunk.range()) ? List.of(change) : List.of());
    if (!hasChunk(committed, range, chunk.range())) {
      throw new RefusedException(
          "chunk %s of full %s arrived before its predecessor"
              .formatted(chunk.range(), backup.id()));
    }
    FullState.Table table = requireTable(committed, range);
    if (table.isStored()) {
      candidates.release(range.snapshot());
    }
    maybeIndexChunks(table, range);
  }

  /** Chunks that a crash leaves without an index stay in the manifest, which is as valid. */
  private void maybeIndexChunks(FullState.Table table, RangeId range) throws IOException {
    List<Chunk> chunks = table.listUnindexedChunks(range.index());
    int minCount =
        table.findRemainingKeys(range.index()).isEmpty()
            ? MIN_INDEXED_COUNT
            : ChunkIndexes.CHUNK_COUNT;
    if (chunks.size() < minCount) {
      return;
    }
    FullChange change =
        new FullChange.IndexChunks(
            range.snapshot(),
            range.index(),
            new ChunkIndexes(storage, getDirectory()).writeIndex(chunks));
    chunkCommitter.commit(
        state ->
            state
                    .findTable(range.snapshot())
                    .filter(current -> current.chunks().get(range.index()).contains(chunks.get(0)))
                    .isPresent()
                ? List.of(change)
                : List.of());
  }

  /** Checks the plan against the log, and stores the full once nothing is missing. */
  void advance(FullState state) throws IOException {
    FullState.Plan plan = state.plan();
    if (plan == null) {
      return;
    }
    CatalogState catalogState = catalog.getState();
    if (SnapshotWindows.isBroken(plan, catalogState)) {
      long lastBreak = SnapshotWindows.findLastBreak(catalogState);
      discardSnapshots(state, null, lastBreak, "its log breaks before its cut");
    } else if (catalogState.logEnd() >= plan.cut() && !state.needsSnapshots()) {
      Set<String> uncovered =
          SnapshotWindows.listUncoveredTables(backup, state, plan, catalogState);
      if (!uncovered.isEmpty()) {
        discardSnapshots(state, uncovered, plan.cut(), "DDL hid the tables " + uncovered);
      } else if (state.tables().stream().allMatch(FullState.Table::isStored)) {
        store(state, plan);
      }
    }
  }

  private void discardSnapshots(
      FullState seen, @Nullable Set<String> tables, long notBefore, String cause)
      throws IOException {
    log.commit(
        state ->
            state.generation() == seen.generation()
                ? List.of(new FullChange.DiscardSnapshots(tables, notBefore))
                : List.of());
    recordEvent(
        Event.Type.SNAPSHOT_RESTART,
        "full %s takes new snapshots: %s".formatted(backup.id(), cause));
  }

  private void store(FullState state, FullState.Plan plan) throws IOException {
    List<FullManifest.TableBaseline> tables = new ArrayList<>();
    long storedBytes = 0;
    for (FullState.Table table : state.tables()) {
      List<Chunk> chunks = table.listChunks().stream().filter(chunk -> !chunk.isEmpty()).toList();
      tables.add(table.toBaseline(chunks));
      storedBytes += chunks.stream().mapToLong(Chunk::getStoredBytes).sum();
    }
    byte[] manifest =
        storage
            .documents()
            .encode(new FullManifest(plan.logFrom(), plan.cut(), plan.settings(), tables));
    // A generation's chunks are final, so every server writes an equivalent manifest.
    String name = "manifest-" + state.generation();
    storage.objects().create(getDirectory() + "/" + name, manifest);
    if (!state.mismatches().isEmpty()) {
      recordEvent(
          Event.Type.CHAIN_MISMATCH,
          "full %s found that the previous chain differs from the source, first in %s; restore from this full or a later backup"
              .formatted(backup.id(), String.join(", ", state.mismatches())));
    }
    catalog.storeFull(
        backup.id(),
        new Backup.Stored(name, plan.logFrom(), plan.cut(), plan.tables()),
        storedBytes + manifest.length,
        state.linkBytes());
  }

  private void recordEvent(Event.Type type, String message) throws IOException {
    catalog.recordEvent(Event.of(clock.millis(), type, catalog.getTenant().name(), message));
  }
}
