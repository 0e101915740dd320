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
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Stores a cut of a promoted copy as a full. */
public record LocalFullWriter(Storage storage, CutSource source, Supplier<Settings> settings) {
  private static final String MANIFEST_PREFIX = "exact-manifest-";

  /** Whether a promoted copy's full is exact. Those of release 0.1.0 may hold later writes. */
  public static boolean isExact(Backup.Stored stored) {
    return stored.manifest().startsWith(MANIFEST_PREFIX);
  }

  /** The durable content and its size. */
  public record Result(Backup.Stored stored, long storedBytes) {}

  public Result writeFull(TenantCatalog catalog, String backupId)
      throws IOException, InterruptedException {
    String tenant = catalog.getTenant().name();
    String directory = catalog.getFullDirectory(backupId);
    try {
      CutSource.Cut content = source.takeCut(tenant, catalog.getState().logEnd() + 1);
      long cut = content.time();
      List<FullManifest.TableBaseline> tables = new ArrayList<>();
      for (CutSource.Table table : content.tables()) {
        TableSnapshot snapshot = table.snapshot();
        List<FullManifest.Chunk> chunks = writeChunks(catalog, directory, table);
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
      source.deleteSnapshots(tenant);
    }
  }

  private List<FullManifest.Chunk> writeChunks(
      TenantCatalog catalog, String directory, CutSource.Table table) throws IOException {
    RunFormat format = storage.getRunFormat(catalog.getTenant());
    TableSnapshot snapshot = table.snapshot();
    List<FullManifest.Chunk> chunks = new ArrayList<>();
    List<FullManifest.Chunk> indexes = new ArrayList<>();
    List<ObjectRef> runs = new ArrayList<>();
    try (CellCursor cells = new SnapshotReader(table.opener(), snapshot, KeyRange.ALL)) {
      ChunkCutter cutter =
          new ChunkCutter(cells, KeyRange.ALL, settings.get().get(FullSettings.CHUNK_SIZE));
      for (ChunkCutter.Piece piece = cutter.nextPiece();
          !piece.cells().isEmpty();
          piece = cutter.nextPiece()) {
        RunFormat.Encoded run = Rows.encode(format, snapshot.schema().name(), piece.cells());
        storage.objects().create(directory + "/" + run.object().name(), run.content());
        runs.add(run.object());
        if (!piece.continues()) {
          chunks.add(new FullManifest.Chunk(piece.keys(), List.copyOf(runs)));
          runs.clear();
        }
        if (chunks.size() >= ChunkIndexes.CHUNK_COUNT) {
          indexes.add(new ChunkIndexes(storage, directory).writeIndex(chunks));
          chunks.clear();
        }
      }
    }
    return Stream.concat(indexes.stream(), chunks.stream()).toList();
  }
}
