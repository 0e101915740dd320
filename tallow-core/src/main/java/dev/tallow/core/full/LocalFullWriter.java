package dev.tallow.core.full;

import dev.tallow.core.catalog.Backup;
import dev.tallow.core.catalog.TenantCatalog;
import dev.tallow.core.config.FullSettings;
import dev.tallow.core.config.Settings;
import dev.tallow.core.model.CellCursor;
import dev.tallow.core.model.FullManifest;
import dev.tallow.core.model.KeyRange;
import dev.tallow.core.model.NamespaceSettings;
import dev.tallow.core.model.ObjectRef;
import dev.tallow.core.store.RunFormat;
import dev.tallow.core.store.Storage;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Stores snapshots of a promoted copy as a full. There is no log to align the regions, so the full
 * holds every write acknowledged before its cut, and may hold writes that ran during its snapshots.
 */
public record LocalFullWriter(
    Storage storage, SnapshotSource source, Supplier<Settings> settings, InstantSource clock) {

  /** The durable content and its size. */
  public record Result(Backup.Stored stored, long storedBytes) {}

  public Result writeFull(TenantCatalog catalog, String backupId)
      throws IOException, InterruptedException {
    String tenant = catalog.getTenant().name();
    String directory = catalog.getFullDirectory(backupId);
    long cut = Math.max(clock.millis(), catalog.getState().logEnd() + 1);
    try {
      NamespaceSettings namespace = source.readSettings(tenant);
      List<TableSnapshot> snapshots = new ArrayList<>();
      for (String table : source.listTables(tenant)) {
        source.takeSnapshot(tenant, table, source.newSnapshotName()).ifPresent(snapshots::add);
      }
      List<FullManifest.TableBaseline> tables = new ArrayList<>();
      for (TableSnapshot snapshot : snapshots) {
        List<FullManifest.Chunk> chunks =
            writeChunks(storage.getRunFormat(catalog.getTenant()), directory, snapshot, cut);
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
      String name = "manifest-" + UUID.randomUUID();
      byte[] manifest = storage.documents().encode(new FullManifest(cut, cut, namespace, tables));
      storage.objects().create(directory + "/" + name, manifest);
      long runBytes =
          tables.stream()
              .flatMap(table -> table.chunks().stream())
              .flatMap(chunk -> chunk.runs().stream())
              .mapToLong(ObjectRef::size)
              .sum();
      return new Result(new Backup.Stored(name, cut, cut), runBytes + manifest.length);
    } finally {
      SnapshotReader.deleteSnapshots(source, tenant);
    }
  }

  private List<FullManifest.Chunk> writeChunks(
      RunFormat format, String directory, TableSnapshot snapshot, long cut) throws IOException {
    List<FullManifest.Chunk> chunks = new ArrayList<>();
    List<ObjectRef> runs = new ArrayList<>();
    try (CellCursor cells = new SnapshotReader(source, snapshot, KeyRange.ALL, cut)) {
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
      }
    }
    return chunks;
  }
}
