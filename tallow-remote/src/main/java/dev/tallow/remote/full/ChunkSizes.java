package dev.tallow.remote.full;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.FullManifest.Chunk;
import dev.tallow.common.model.KeyRange;
import dev.tallow.remote.image.TableChunks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Sums the raw bytes that each stored chunk has in a key range. */
final class ChunkSizes {
  private final List<KeyRange> ranges = new ArrayList<>();
  private final long[] rawBytes;
  private int index;

  ChunkSizes(TableChunks chunks, KeyRange keys) throws IOException {
    for (Chunk entry : chunks.listEntries(keys)) {
      chunks.expandEntry(entry).stream()
          .map(Chunk::range)
          .filter(keys::overlaps)
          .forEach(ranges::add);
    }
    rawBytes = new long[ranges.size()];
  }

  /** Counts the next stored cell. */
  void addCell(Cell cell) {
    while (!ranges.get(index).endsAfter(cell.row())) {
      index++;
    }
    rawBytes[index] += cell.rawSize();
  }

  long getRawBytes(Chunk chunk) {
    return rawBytes[ranges.indexOf(chunk.range())];
  }
}
