package dev.tallow.source.full;

import dev.tallow.common.full.ChunkCutter;
import dev.tallow.common.full.SeedFiles;
import dev.tallow.common.full.SnapshotSource;
import dev.tallow.common.full.TableSnapshot;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.KeyRanges;
import dev.tallow.common.store.IoFutures;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;

/**
 * Writes the rows of a tenant that its seed lacks, from new snapshots.
 *
 * @param executor reads and encodes key ranges
 * @param progress receives the size of each written chunk
 */
public record SeedExporter(
    SnapshotSource source,
    SeedFiles seed,
    long chunkBytes,
    InstantSource clock,
    Executor executor,
    LongConsumer progress) {
  public SeedFiles.Summary exportTenant() throws IOException, InterruptedException {
    List<String> problems = new ArrayList<>();
    Collection<SeedFiles.Entry> entries = new ConcurrentLinkedQueue<>(seed.listEntries(problems));
    int resumedCount = entries.size();
    for (String table : source.listTables(seed.key().tenant().name())) {
      exportTable(table, entries);
    }
    long writtenBytes =
        entries.stream().skip(resumedCount).mapToLong(entry -> entry.run().size()).sum();
    return SeedFiles.Summary.of(seed.key().tenant(), entries, writtenBytes, problems);
  }

  /** A snapshot that expires or loses a file is replaced, provided that it gave a chunk. */
  private void exportTable(String table, Collection<SeedFiles.Entry> entries)
      throws IOException, InterruptedException {
    while (true) {
      int entryCount = entries.size();
      try {
        exportSnapshot(table, entries);
        return;
      } catch (FileNotFoundException e) {
        if (entries.size() == entryCount) {
          throw e;
        }
      }
    }
  }

  private void exportSnapshot(String table, Collection<SeedFiles.Entry> entries)
      throws IOException, InterruptedException {
    List<KeyRange> missing =
        KeyRanges.subtractRanges(
            KeyRange.ALL,
            entries.stream()
                .filter(entry -> entry.table().equals(table))
                .map(SeedFiles.Entry::keys)
                .sorted(KeyRanges.BY_START)
                .toList());
    if (missing.isEmpty()) {
      return;
    }
    String name = source.newSnapshotName();
    long time = clock.millis();
    try {
      List<Callable<Boolean>> calls = new ArrayList<>();
      for (TableSnapshot.Range range :
          source
              .takeSnapshot(seed.key().tenant().name(), table, name)
              .map(TableSnapshot::ranges)
              .orElse(List.of())) {
        for (KeyRange keys : KeyRanges.intersectRanges(range.keys(), missing)) {
          calls.add(
              () -> {
                try (CellCursor cells = source.readSnapshot(name, keys, time)) {
                  writeChunks(table, keys, cells, time, entries);
                }
                return true;
              });
        }
      }
      IoFutures.callAll(calls, executor);
    } finally {
      source.deleteSnapshot(name);
    }
  }

  private void writeChunks(
      String table, KeyRange keys, CellCursor cells, long time, Collection<SeedFiles.Entry> entries)
      throws IOException {
    ChunkCutter cutter = new ChunkCutter(cells, keys, chunkBytes);
    ChunkCutter.Piece piece;
    do {
      piece = cutter.nextPiece();
      // A full sends a chunk of several runs without a comparison, so the seed omits its cells.
      List<Cell> chunkCells = piece.continues() ? List.of() : piece.cells();
      while (piece.continues()) {
        piece = cutter.nextPiece();
      }
      SeedFiles.Entry entry = seed.writeChunk(table, piece.keys(), chunkCells, time);
      entries.add(entry);
      progress.accept(entry.run().size());
    } while (!Arrays.equals(piece.keys().end(), keys.end()));
  }
}
