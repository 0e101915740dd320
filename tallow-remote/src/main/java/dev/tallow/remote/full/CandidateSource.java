package dev.tallow.remote.full;

import dev.tallow.common.full.Candidate;
import dev.tallow.common.full.Rows;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.FullManifest.Chunk;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.store.ChunkIndexes;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.PinLease;
import dev.tallow.remote.catalog.RestorePlan;
import dev.tallow.remote.catalog.TableGap;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.image.TenantImages;
import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds, from what the repository holds, the rows that a snapshot probably has. A candidate is
 * only a guess: a chunk is stored when its digest equals the agent's.
 */
final class CandidateSource implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(CandidateSource.class);
  private static final Duration PIN_LEASE = Duration.ofMinutes(15);
  private static final int MAX_GAP_COUNT = 8;

  private final Storage storage;
  private final TenantCatalog catalog;
  private final String backupId;
  private final PinLease lease;
  private final Map<String, Basis> bases = new HashMap<>();

  /** What one snapshot is compared with: a chain, and chunks of an earlier attempt. */
  private record Basis(
      @Nullable TenantImage image,
      boolean exact,
      List<Long> gapTimes,
      String attemptId,
      List<Chunk> attemptChunks) {}

  CandidateSource(Storage storage, TenantCatalog catalog, String backupId, InstantSource clock) {
    this.storage = storage;
    this.catalog = catalog;
    this.backupId = backupId;
    this.lease = new PinLease(catalog, backupId, PIN_LEASE, clock);
  }

  /** Returns the newest stored full that is still in the repository, damaged or not. */
  static Optional<Backup> findAnchor(CatalogState state) {
    return state.backups().stream()
        .filter(backup -> backup.findStored().isPresent() && holdsChunks(backup))
        .filter(backup -> !backup.isTableFull())
        .reduce((older, newer) -> newer);
  }

  /** Lists the fulls since the anchor that ended before they were stored, oldest first. */
  static List<Backup> listAttempts(CatalogState state) {
    long anchorStart = findAnchor(state).map(Backup::started).orElse(0L);
    return state.backups().stream()
        .filter(backup -> holdsChunks(backup) && backup.state() != Backup.State.RUNNING)
        .filter(backup -> backup.started() > anchorStart && !backup.isUsableTableFull())
        .toList();
  }

  private static boolean holdsChunks(Backup backup) {
    return backup.full() != null && !backup.full().collected();
  }

  Candidate build(FullState state, FullState.Table table, KeyRange keys, long maxRawBytes)
      throws IOException {
    try {
      Basis basis = getBasis(state, table);
      TenantImage.TableImage image =
          basis.image() == null ? null : basis.image().findTable(table.getName()).orElse(null);
      List<Chunk> chunks =
          basis.attemptChunks().stream().filter(chunk -> chunk.range().overlaps(keys)).toList();
      boolean usesChain = image != null && (basis.exact() || !covers(chunks, keys));
      Rows rows =
          Rows.read(
              image != null && usesChain
                  ? image.readAsOf(table.toBaseline(List.of()), keys, table.logFrom())
                  : readChunks(basis.attemptId(), chunks, table.getName(), keys),
              maxRawBytes);
      return new Candidate(
          rows, rows.getRawBytes() > maxRawBytes, usesChain && basis.exact(), basis.gapTimes());
    } catch (CorruptObjectException | FileNotFoundException e) {
      LOG.warn("full {} sends rows {} whole: {}", backupId, keys, e.toString());
      return new Candidate(new Rows(List.of()), false, false, List.of());
    }
  }

  /** Returns what the chain restores at the cut of {@code table}'s snapshot. */
  Rows readAtCut(FullState state, FullState.Table table, KeyRange keys, long maxRawBytes)
      throws IOException {
    TenantImage image = getBasis(state, table).image();
    Optional<TenantImage.TableImage> found =
        image == null ? Optional.empty() : image.findTable(table.getName());
    return found.isEmpty()
        ? new Rows(List.of())
        : Rows.read(found.get().read(keys, table.cut()), maxRawBytes);
  }

  private static boolean covers(List<Chunk> chunks, KeyRange keys) {
    byte[] position = keys.start();
    for (Chunk chunk : chunks) {
      if (!chunk.range().contains(position)) {
        return false;
      }
      if (chunk
          .range()
          .intersect(new KeyRange(position, keys.end()))
          .equals(new KeyRange(position, keys.end()))) {
        return true;
      }
      position = chunk.range().end();
    }
    return false;
  }

  private CellCursor readChunks(String attemptId, List<Chunk> chunks, String table, KeyRange keys)
      throws IOException {
    RunFormat format = storage.getRunFormat(catalog.getTenant());
    String directory = catalog.getFullDirectory(attemptId);
    List<Chunk> expanded = new ArrayList<>();
    for (Chunk chunk : chunks) {
      expanded.addAll(
          chunk.index() == null
              ? List.of(chunk)
              : new ChunkIndexes(storage, directory).readChunks(chunk.index()));
    }
    Iterator<ObjectRef> runs =
        expanded.stream()
            .filter(chunk -> chunk.range().overlaps(keys))
            .flatMap(chunk -> chunk.runs().stream())
            .iterator();
    return new CellCursor() {
      private CellCursor run = () -> null;

      @Override
      public @Nullable Cell next() throws IOException {
        Cell cell = run.next();
        while (cell == null && runs.hasNext()) {
          run.close();
          run = format.open(storage.objects(), directory, runs.next()).read(table, keys);
          cell = run.next();
        }
        return cell;
      }

      @Override
      public void close() throws IOException {
        run.close();
      }
    };
  }

  private synchronized Basis getBasis(FullState state, FullState.Table table) throws IOException {
    if (lease.mayHaveExpired()) {
      closeBases();
    }
    Basis basis = bases.get(table.snapshot().name());
    if (basis == null) {
      basis = openBasis(lease.acquire(), state, table);
      bases.put(table.snapshot().name(), basis);
    }
    lease.maybeRenew();
    return basis;
  }

  private Basis openBasis(CatalogState pinned, FullState state, FullState.Table table)
      throws IOException {
    String attemptId = backupId;
    List<Chunk> chunks = state.earlierChunks().getOrDefault(table.getName(), List.of());
    for (Backup attempt : listAttempts(pinned)) {
      List<Chunk> attemptChunks =
          FullMachine.openLog(storage, catalog, attempt.id())
              .refresh()
              .state()
              .listNewestChunks(table.getName());
      if (sumRawBytes(attemptChunks) > sumRawBytes(chunks)) {
        attemptId = attempt.id();
        chunks = attemptChunks;
      }
    }
    Backup anchor = findAnchor(pinned).orElse(null);
    if (anchor == null) {
      return new Basis(null, false, List.of(), attemptId, chunks);
    }
    long logFrom = anchor.findStored().orElseThrow().logFrom();
    RestorePlan plan = RestorePlan.of(catalog.getTenant(), pinned, anchor, table.cut());
    // DDL in the window makes the snapshot and the image describe different moments.
    boolean exact =
        Chains.findContiguousEnd(pinned, logFrom) >= table.cut()
            && plan.log().stream().noneMatch(Segment::isNet)
            && TableGap.listGaps(pinned, anchor, table.cut()).stream()
                .noneMatch(gap -> gap.table().equals(table.getName()) && gap.contains(table.cut()))
            && SnapshotWindows.listOperations(pinned, table.logFrom(), table.cut()).stream()
                .allMatch(Operation.PurgeTombstones.class::isInstance);
    List<Long> gapTimes =
        plan.log().stream()
            .filter(segment -> segment.gap() != null)
            .map(segment -> segment.from() + (segment.to() - segment.from()) / 2)
            .sorted(Comparator.reverseOrder())
            .limit(MAX_GAP_COUNT)
            .toList();

    return new Basis(
        TenantImages.openBestEffort(storage, catalog, plan), exact, gapTimes, attemptId, chunks);
  }

  private static long sumRawBytes(List<Chunk> chunks) {
    return chunks.stream().mapToLong(Chunk::getRawBytes).sum();
  }

  /** Frees what was built for a snapshot whose chunks are all stored. */
  synchronized void release(String snapshotName) throws IOException {
    Basis basis = bases.remove(snapshotName);
    if (basis != null && basis.image() != null) {
      basis.image().close();
    }
  }

  private void closeBases() throws IOException {
    for (String snapshotName : List.copyOf(bases.keySet())) {
      release(snapshotName);
    }
  }

  /** Frees memory. The pin stays, because another server may be using it. */
  @Override
  public synchronized void close() throws IOException {
    closeBases();
  }
}
