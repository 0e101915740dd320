package dev.tallow.remote.full;

import dev.tallow.common.full.ChunkRequest;
import dev.tallow.common.full.RowHasher;
import dev.tallow.common.full.Rows;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.FullManifest.Chunk;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.RunFormat;
import dev.tallow.remote.image.TenantImage;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Builds one chunk from the chain in a single pass, without holding its cells. While they equal the
 * stored ones, they are only hashed. From the first difference on they are encoded, after a second
 * read of the equal ones.
 */
final class ChainScan {
  /** With scattered updates, the first difference comes early enough to need no second read. */
  private static final int KEPT_PREFIX_DIVISOR = 48;

  private final FullContext context;
  private final TenantImage.TableImage image;
  private final KeyRange keys;
  private final ChunkRequest request;
  private final long maxRawBytes;

  /** The stored cells that the merge has read and not yet returned. */
  private final Deque<Cell> unmatchedCells = new ArrayDeque<>();

  private final List<Cell> keptPrefix = new ArrayList<>();
  private long storedRawBytes;
  private boolean differs;

  /** The scan gives up beyond {@code maxRawBytes}, of stored or of resulting cells. */
  ChainScan(
      FullContext context, TenantImage.TableImage image, ChunkRequest request, long maxRawBytes) {
    this.context = context;
    this.image = image;
    this.keys = request.keys();
    this.request = request;
    this.maxRawBytes = maxRawBytes;
  }

  /**
   * Returns durable chunks with the expected digest; empty if the chain has other cells.
   *
   * @param logApplier turns the stored cells into those of the snapshot
   * @param sharer null if the new full must not refer to the stored chunks
   */
  Optional<ChunkBatch> buildChunks(
      IoFutures.Mapper<CellCursor, CellCursor> logApplier, @Nullable ChunkSharer sharer)
      throws IOException {
    ChunkSizes sizes = new ChunkSizes(image.getChunks(), keys);
    try (CellCursor stored = image.getChunks().read(keys);
        CellCursor cells = logApplier.apply(() -> readStoredCell(stored, sizes))) {
      RowHasher equalCells = new RowHasher();
      Cell cell = cells.next();
      while (cell != null && Rows.toStoredCell(cell).equals(unmatchedCells.poll())) {
        equalCells.addCell(cell);
        if (equalCells.getRawBytes() <= maxRawBytes / KEPT_PREFIX_DIVISOR) {
          keptPrefix.add(Rows.toStoredCell(cell));
        }
        cell = cells.next();
      }
      differs = cell != null || !unmatchedCells.isEmpty();
      unmatchedCells.clear();
      if (cell == null && !isExpected(equalCells)) {
        return Optional.empty();
      }
      if (cell == null && equalCells.getCellCount() == 0) {
        return Optional.of(ChunkBatch.of(new Chunk(keys, List.of())));
      }
      Optional<ChunkBatch> shared =
          differs || sharer == null
              ? Optional.empty()
              : sharer.shareMeasuredChunks(keys, sizes::getRawBytes);
      return shared.isPresent() ? shared : storeRun(equalCells, cell, cells);
    }
  }

  private @Nullable Cell readStoredCell(CellCursor stored, ChunkSizes sizes) throws IOException {
    Cell cell = storedRawBytes > maxRawBytes ? null : stored.next();
    if (cell != null) {
      storedRawBytes += cell.rawSize();
      if (!differs) {
        sizes.addCell(cell);
        unmatchedCells.add(cell);
      }
    }
    return cell;
  }

  /** Stores the cells that {@code hasher} has seen, then {@code next} and {@code remaining}. */
  private Optional<ChunkBatch> storeRun(RowHasher hasher, @Nullable Cell next, CellCursor remaining)
      throws IOException {
    String table = image.getSchema().name();
    RunFormat.Writer writer =
        context
            .storage()
            .getRunFormat(context.catalog().getTenant())
            .newWriter(RunFormat.Effort.LINK);
    try (CellCursor stored =
        keptPrefix.size() == hasher.getCellCount()
            ? CellCursor.of(keptPrefix)
            : image.getChunks().read(keys)) {
      for (int count = 0; count < hasher.getCellCount(); count++) {
        writer.append(table, Objects.requireNonNull(stored.next()));
      }
    }
    for (Cell cell = next; cell != null; cell = remaining.next()) {
      if (hasher.getRawBytes() > maxRawBytes) {
        return Optional.empty();
      }
      hasher.addCell(cell);
      writer.append(table, Rows.toStoredCell(cell));
    }
    if (!isExpected(hasher)) {
      return Optional.empty();
    }
    RunFormat.Encoded run = Rows.finishChunk(writer);
    context
        .storage()
        .objects()
        .create(context.getDirectory() + "/" + run.object().name(), run.content());
    return Optional.of(ChunkBatch.of(new Chunk(keys, List.of(run.object()))));
  }

  private boolean isExpected(RowHasher hasher) {
    return storedRawBytes <= maxRawBytes
        && Arrays.equals(hasher.computeDigest(), request.digest())
        && request.acceptsPositions(hasher.computePositionDigest());
  }
}
