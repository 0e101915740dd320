package dev.tallow.remote.full;

import dev.tallow.common.config.FullSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.full.ChunkCutter;
import dev.tallow.common.full.Rows;
import dev.tallow.common.full.SnapshotReader;
import dev.tallow.common.full.TableSnapshot;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.store.ChunkIndexes;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Stores a cut of a promoted copy as a full. Concurrent fulls share a few permits round-robin, one
 * chunk at a time, so a small one never waits for the end of a large one. Thread-safe.
 */
public final class LocalFullWriter {
  /** The limit on concurrent calls of {@link #writeFull}. Each keeps one region's files open. */
  public static final int MAX_OPEN_FULLS = 64;

  private static final String MANIFEST_PREFIX = "exact-manifest-";
  private static final int PERMIT_COUNT = 4;

  private final Storage storage;
  private final CutSource source;
  private final Supplier<Settings> settings;
  private final Semaphore permits = new Semaphore(PERMIT_COUNT, true);

  public LocalFullWriter(Storage storage, CutSource source, Supplier<Settings> settings) {
    this.storage = storage;
    this.source = source;
    this.settings = settings;
  }

  /** Whether a promoted copy's full is exact. Those of release 0.1.0 may hold later writes. */
  public static boolean isExact(Backup.Stored stored) {
    return stored.manifest().startsWith(MANIFEST_PREFIX);
  }

  /** The durable content and its size. */
  public record Result(Backup.Stored stored, long storedBytes) {}

  public Result writeFull(TenantCatalog catalog, String backupId)
      throws IOException, InterruptedException {
    String tenant = catalog.getTenant().name();
    try {
      // A cut can wait minutes for HBase, so it holds no permit.
      CutSource.Cut content = source.takeCut(tenant, catalog.getState().logEnd() + 1);
      return storeCut(catalog, backupId, content);
    } finally {
      source.deleteSnapshots(tenant);
    }
  }

  private Result storeCut(TenantCatalog catalog, String backupId, CutSource.Cut content)
      throws IOException, InterruptedException {
    String directory = catalog.getFullDirectory(backupId);
    permits.acquire();
    try {
      long cut = content.time();
      List<FullManifest.TableBaseline> tables = new ArrayList<>();
      for (CutSource.Table table : content.tables()) {
        TableSnapshot snapshot = table.snapshot();
        List<FullManifest.Chunk> chunks = writeChunks(catalog, backupId, table);
        tables.add(
            new FullManifest.TableBaseline(
                snapshot.schema(),
                snapshot.enabled(),
                cut,
                cut,
                snapshot.splitKeys(),
                List.of(),
                chunks));
      }
      String name = MANIFEST_PREFIX + UUID.randomUUID();
      byte[] manifest =
          storage.documents().encode(new FullManifest(cut, cut, content.settings(), tables));
      storage.objects().create(directory + "/" + name, manifest);
      long runBytes =
          tables.stream()
              .flatMap(table -> table.chunks().stream())
              .mapToLong(FullManifest.Chunk::getStoredBytes)
              .sum();
      return new Result(new Backup.Stored(name, cut, cut), runBytes + manifest.length);
    } finally {
      permits.release();
    }
  }

  private List<FullManifest.Chunk> writeChunks(
      TenantCatalog catalog, String backupId, CutSource.Table table) throws IOException {
    String directory = catalog.getFullDirectory(backupId);
    RunFormat format = storage.getRunFormat(catalog.getTenant());
    TableSnapshot snapshot = table.snapshot();
    List<FullManifest.Chunk> chunks = new ArrayList<>();
    List<FullManifest.Chunk> indexes = new ArrayList<>();
    List<ObjectRef> runs = new ArrayList<>();
    try (CellCursor cells = new SnapshotReader(table.opener(), snapshot, KeyRange.ALL)) {
      ChunkCutter cutter =
          new ChunkCutter(cells, KeyRange.ALL, settings.get().get(FullSettings.CHUNK_SIZE));
      while (writePiece(cutter, format, snapshot, directory, runs, chunks)) {
        if (chunks.size() >= ChunkIndexes.CHUNK_COUNT) {
          indexes.add(new ChunkIndexes(storage, directory).writeIndex(chunks));
          chunks.clear();
        }
        if (catalog
            .getState()
            .findBackup(backupId)
            .filter(full -> full.state() == Backup.State.RUNNING)
            .isEmpty()) {
          throw new IOException("full " + backupId + " was cancelled while it was being stored");
        }
        permits.release();
        permits.acquireUninterruptibly();
      }
    }
    return Stream.concat(indexes.stream(), chunks.stream()).toList();
  }

  /**
   * Adds the next piece to {@code runs}, and moves those to {@code chunks} at the end of a chunk.
   * Returns false after the last piece. No cell stays referenced while the caller awaits a permit.
   */
  private boolean writePiece(
      ChunkCutter cutter,
      RunFormat format,
      TableSnapshot snapshot,
      String directory,
      List<ObjectRef> runs,
      List<FullManifest.Chunk> chunks)
      throws IOException {
    ChunkCutter.Piece piece = cutter.nextPiece();
    if (piece.cells().isEmpty()) {
      return false;
    }
    RunFormat.Encoded run = Rows.encode(format, snapshot.schema().name(), piece.cells());
    storage.objects().create(directory + "/" + run.object().name(), run.content());
    runs.add(run.object());
    if (!piece.continues()) {
      chunks.add(new FullManifest.Chunk(piece.keys(), List.copyOf(runs)));
      runs.clear();
    }
    return true;
  }
}
