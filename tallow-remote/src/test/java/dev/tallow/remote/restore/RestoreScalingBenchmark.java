package dev.tallow.remote.restore;

import com.google.common.primitives.Longs;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.FullManifest.Chunk;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ChunkIndexes;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.RestorePlan;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.image.TenantImages;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Prints the CPU time and the live heap with which one server plans a restore. The chunks have no
 * cells, and all segments refer to the same parts. The arguments are an empty directory, the
 * table's GiB and the log's GiB.
 */
final class RestoreScalingBenchmark {
  private static final int CHUNKS_PER_GIB = 64;
  private static final int SEGMENT_GIB = 16;
  private static final int PARTS_PER_SEGMENT = 256;
  private static final int BLOCKS_PER_PART = 32;

  private RestoreScalingBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Storage storage =
        Storages.open(
            new FileObjectStore(Files.createTempDirectory(Path.of(arguments[0]), "plan")));
    TenantCatalog catalog =
        new Repository(storage, InstantSource.system()).open(new TenantId("large", 1));
    Backup full = storeFull(storage, catalog, Long.parseLong(arguments[1]) * CHUNKS_PER_GIB);
    List<ObjectRef> parts = storeParts(storage, catalog);
    List<Segment> log = new ArrayList<>();
    for (long time = 1; time <= Long.parseLong(arguments[2]) / SEGMENT_GIB; time++) {
      log.add(new Segment(time, time + 1, parts, List.of(), null));
    }
    RestorePlan plan = new RestorePlan(catalog.getTenant(), full, log, log.size() + 1L, List.of());
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    try (TenantImage image = TenantImages.open(storage, catalog, plan)) {
      RestoreLayout layout =
          RestoreLayout.divide(image.getTables(), List.of(), KeyRange.ALL, 256 << 20, 48);
      long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
      System.gc();
      System.out.printf(
          "%.1f CPU s, %d MB of live heap, %d ranges in a layout of %d kB%n",
          cpuNanos / 1e9,
          ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000,
          layout.ranges().size(),
          storage.documents().encode(layout).length / 1000);
    }
  }

  private static Backup storeFull(Storage storage, TenantCatalog catalog, long chunkCount)
      throws IOException {
    String id = catalog.startFull(Backup.Reason.BASELINE, false).id();
    ChunkIndexes indexes = new ChunkIndexes(storage, catalog.getFullDirectory(id));
    storage.objects().create(indexes.directory() + "/empty.run", Cell.EMPTY);
    List<Chunk> entries = new ArrayList<>();
    List<Chunk> chunks = new ArrayList<>();
    for (long index = 0; index < chunkCount; index++) {
      KeyRange keys = new KeyRange(formatRow(index, chunkCount), formatRow(index + 1, chunkCount));
      chunks.add(new Chunk(keys, List.of(new ObjectRef("empty.run", 7 << 20, index, 16 << 20))));
      if (chunks.size() == CHUNKS_PER_GIB) {
        entries.add(indexes.writeIndex(chunks));
        chunks.clear();
      }
    }
    var table =
        new FullManifest.TableBaseline(
            new TableSchema("t", Cell.EMPTY, List.of()), true, 1, 1, List.of(), List.of(), entries);
    var manifest = new FullManifest(1, 1, NamespaceSettings.DEFAULT, List.of(table));
    storage
        .objects()
        .create(indexes.directory() + "/manifest", storage.documents().encode(manifest));
    catalog.appendSegments(List.of(Segment.ofIdle(0, 1)), 0);
    catalog.storeFull(id, new Backup.Stored("manifest", 1, 1), 0, 0);
    return catalog.refresh().findBackup(id).orElseThrow();
  }

  /** Each part has the block index of 64 MiB of log. */
  private static List<ObjectRef> storeParts(Storage storage, TenantCatalog catalog)
      throws IOException {
    byte[] value = new byte[2 << 20];
    List<ObjectRef> parts = new ArrayList<>();
    for (long part = 0; part < PARTS_PER_SEGMENT; part++) {
      RunFormat.Writer writer =
          storage.getRunFormat(catalog.getTenant()).newWriter(RunFormat.Effort.FAST);
      for (long block = 0; block < BLOCKS_PER_PART; block++) {
        byte[] row =
            formatRow(part * BLOCKS_PER_PART + block, (long) PARTS_PER_SEGMENT * BLOCKS_PER_PART);
        writer.append(
            "t", new Cell(row, Cell.EMPTY, Cell.EMPTY, 1, CellType.PUT, value, Cell.EMPTY, 2, 1));
      }
      RunFormat.Encoded run = writer.finish();
      parts.add(catalog.storePart(run.object(), run.content()));
    }
    return parts;
  }

  /** Returns a key of 32 bytes at {@code index / count} of the table. */
  private static byte[] formatRow(long index, long count) {
    return Arrays.copyOf(Longs.toByteArray(Long.MAX_VALUE / count * index), 32);
  }
}
