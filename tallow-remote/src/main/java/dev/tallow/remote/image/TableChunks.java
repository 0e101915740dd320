package dev.tallow.remote.image;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.FullManifest.Chunk;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.SortedRun;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** One table's chunks, as a manifest or a full's progress lists them. Thread-safe. */
public final class TableChunks {
  private static final int CACHED_INDEX_COUNT = 64;

  private final RunOpener opener;
  private final String directory;
  private final String table;
  private final List<Chunk> entries;
  private final Cache<String, List<Chunk>> indexes =
      CacheBuilder.newBuilder().maximumSize(CACHED_INDEX_COUNT).build();

  TableChunks(RunOpener opener, String directory, String table, List<Chunk> entries) {
    this.opener = opener;
    this.directory = directory;
    this.table = table;
    this.entries = entries;
  }

  /** Opens chunks that no backup depends on, so their damage is not reported to the catalog. */
  public static TableChunks openUnreferenced(
      Storage storage, TenantId tenant, String directory, String table, List<Chunk> entries) {
    return new TableChunks(
        new RunOpener(storage, tenant, (path, message) -> {}), directory, table, entries);
  }

  public String getDirectory() {
    return directory;
  }

  /** Lists the chunks and the indexes that overlap {@code keys}. */
  public List<Chunk> listEntries(KeyRange keys) {
    return entries.stream().filter(entry -> entry.range().overlaps(keys)).toList();
  }

  /** Lists the chunks that {@code entry} stands for. */
  public List<Chunk> expandEntry(Chunk entry) throws IOException {
    if (entry.index() == null) {
      return List.of(entry);
    }
    List<Chunk> chunks = indexes.getIfPresent(entry.index().name());
    if (chunks == null) {
      chunks = opener.readIndex(directory, entry.index());
      indexes.put(entry.index().name(), chunks);
    }
    return chunks;
  }

  /**
   * Returns the raw size of the largest block in the chunks of {@code keys}, without opening runs
   * of up to {@code minRunBytes}.
   */
  public long measureLargestBlock(KeyRange keys, long minRunBytes) throws IOException {
    long largestBytes = 0;
    for (Chunk entry : listEntries(keys)) {
      for (Chunk chunk : expandEntry(entry)) {
        for (ObjectRef run : chunk.runs()) {
          if (run.rawBytes() > minRunBytes && chunk.range().overlaps(keys)) {
            largestBytes =
                opener
                    .open(chunk.resolveDirectory(directory), run, chunk.getOffset())
                    .getBlocks()
                    .stream()
                    .mapToLong(RunFormat.Block::rawBytes)
                    .reduce(largestBytes, Math::max);
          }
        }
      }
    }
    return largestBytes;
  }

  public CellCursor read(KeyRange keys) throws IOException {
    return readChunks(listEntries(keys), keys);
  }

  /**
   * Verifies the cells that {@code chunk} has in {@code keys}, and returns their raw size. Only a
   * chunk that {@code keys} divide is decoded.
   */
  public long verifyCells(Chunk chunk, KeyRange keys) throws IOException {
    if (chunk.range().intersect(keys).equals(chunk.range())) {
      for (ObjectRef run : chunk.runs()) {
        opener.verifyRun(chunk.resolveDirectory(directory), run, chunk.getOffset());
      }
      return chunk.getRawBytes();
    }
    long rawBytes = 0;
    try (CellCursor cells = readChunks(List.of(chunk), keys)) {
      for (Cell cell = cells.next(); cell != null; cell = cells.next()) {
        rawBytes += cell.rawSize();
      }
    }
    return rawBytes;
  }

  private CellCursor readChunks(List<Chunk> chunks, KeyRange keys) throws IOException {
    List<SortedRun.Piece> pieces = new ArrayList<>();
    for (Chunk chunk : chunks) {
      if (chunk.index() != null) {
        pieces.add(
            new SortedRun.Piece(
                chunk.range(),
                chunk.getRawBytes(),
                range -> readChunks(expandEntry(chunk), range)));
      }
      for (ObjectRef run : chunk.runs()) {
        SortedRun.Source source =
            range ->
                opener
                    .open(chunk.resolveDirectory(directory), run, chunk.getOffset())
                    .read(table, range.intersect(chunk.range()));
        pieces.add(new SortedRun.Piece(chunk.range(), run.rawBytes(), source));
      }
    }
    return new SortedRun(pieces).read(keys);
  }
}
