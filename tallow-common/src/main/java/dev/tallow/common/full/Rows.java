package dev.tallow.common.full;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.hash.Hasher;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.resolve.CellResolver;
import dev.tallow.common.resolve.LayeredHistory;
import dev.tallow.common.resolve.MaskedCells;
import dev.tallow.common.store.RunFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * Canonical and {@link MaskedCells} in memory, with a hash of each row. Hashes leave out sequence
 * ids, except layers.
 */
public final class Rows {
  private static final int DIGEST_LENGTH = 16;

  private final List<Cell> cells;
  private final long[] hashes;
  private final int[] ends;
  private int rowCount;

  public Rows(List<Cell> cells) {
    this.cells = cells;
    hashes = new long[cells.size()];
    ends = new int[cells.size()];
    HashStream64 stream = Hashing.xxh3_64().hashStream();
    for (int i = 0; i < cells.size(); i++) {
      Cell cell = cells.get(i);
      putColumn(stream, cell);
      if (LayeredHistory.getLayer(cell) < 0) {
        stream.putLong(LayeredHistory.getLayer(cell));
      }
      if (i + 1 == cells.size() || !Arrays.equals(cell.row(), cells.get(i + 1).row())) {
        hashes[rowCount] = stream.putByteArray(cell.row()).getAsLong();
        ends[rowCount++] = i + 1;
        stream.reset();
      }
    }
  }

  static int hashCell(Cell cell) {
    return putColumn(Hashing.xxh3_64().hashStream(), cell).putByteArray(cell.row()).getAsInt();
  }

  private static HashStream64 putColumn(HashStream64 stream, Cell cell) {
    return stream
        .putByteArray(cell.family())
        .putByteArray(cell.qualifier())
        .putLong(cell.timestamp())
        .putByte((byte) cell.type().ordinal())
        .putByteArray(cell.value())
        .putByteArray(cell.tags());
  }

  /** Reads and closes {@code cursor}, stopping at the first cell beyond {@code maxRawBytes}. */
  public static Rows read(CellCursor cursor, long maxRawBytes) throws IOException {
    return new Rows(readCells(cursor, maxRawBytes));
  }

  /** As {@link #read}, without hashes. */
  public static List<Cell> readCells(CellCursor cursor, long maxRawBytes) throws IOException {
    try (cursor) {
      List<Cell> cells = new ArrayList<>();
      long rawBytes = 0;
      for (Cell cell = cursor.next(); cell != null; cell = cursor.next()) {
        cells.add(cell);
        rawBytes += cell.rawSize();
        if (rawBytes > maxRawBytes) {
          break;
        }
      }
      return cells;
    }
  }

  public static RunFormat.Encoded encode(RunFormat format, String table, List<Cell> cells) {
    RunFormat.Writer writer = format.newWriter(RunFormat.Effort.LINK);
    for (Cell cell : cells) {
      writer.append(table, toStoredCell(cell));
    }
    RunFormat.Encoded run = writer.finish();
    ObjectRef object = run.object();
    // An HDFS directory holds 2^20 files by default, and 10 TB are 600,000 chunks per snapshot.
    String name = object.name().charAt(0) + "/" + object.name().substring(1);
    return new RunFormat.Encoded(
        new ObjectRef(name, object.size(), object.checksum(), object.rawBytes()), run.content());
  }

  private static Cell toStoredCell(Cell cell) {
    return MaskedCells.isMarked(cell) ? cell : CellResolver.clearPosition(cell);
  }

  /** Whether a run of these rows would decode to exactly {@code storedCells}. */
  public boolean isStoredAs(List<Cell> storedCells) {
    return cells.size() == storedCells.size()
        && storedCells.equals(Lists.transform(cells, Rows::toStoredCell));
  }

  public List<Cell> getCells() {
    return cells;
  }

  public int getRowCount() {
    return rowCount;
  }

  public long getRawBytes() {
    return cells.stream().mapToLong(Cell::rawSize).sum();
  }

  public byte[] computeDigest() {
    Hasher hasher = com.google.common.hash.Hashing.sha256().newHasher();
    Arrays.stream(hashes, 0, rowCount).forEach(hasher::putLong);
    return Arrays.copyOf(hasher.hash().asBytes(), DIGEST_LENGTH);
  }

  /** Returns what a restore of these cells has at {@code ttlTime}. */
  Rows resolveCells(TableSchema schema, long ttlTime) throws IOException {
    return read(CellResolver.resolve(CellCursor.of(cells), schema, ttlTime), Long.MAX_VALUE);
  }

  /** Lists the rows whose puts differ: when tombstones are purged is not visible to a scan. */
  Set<ByteBuffer> listRowsWithOtherPuts(Rows other) {
    return Sets.symmetricDifference(hashPuts().entrySet(), other.hashPuts().entrySet()).stream()
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /**
   * Lists the rows whose puts a compaction may change: those with {@link MaskedCells}, or with a
   * tombstone in a family with KEEP_DELETED_CELLS.
   */
  Set<ByteBuffer> listUnstableRows(TableSchema schema) {
    return cells.stream()
        .filter(
            cell ->
                MaskedCells.isMarked(cell)
                    || (cell.type() != CellType.PUT && schema.keepsDeletedCells(cell.family())))
        .map(cell -> ByteBuffer.wrap(cell.row()))
        .collect(Collectors.toSet());
  }

  private Map<ByteBuffer, Long> hashPuts() {
    Rows puts = new Rows(cells.stream().filter(cell -> cell.type() == CellType.PUT).toList());
    Map<ByteBuffer, Long> hashByRow = new HashMap<>();
    for (int row = 0; row < puts.rowCount; row++) {
      hashByRow.put(ByteBuffer.wrap(puts.cells.get(puts.ends[row] - 1).row()), puts.hashes[row]);
    }
    return hashByRow;
  }

  public long[] listRowIds() {
    return Arrays.stream(hashes, 0, rowCount).map(RowSketch::toId).toArray();
  }

  /** Returns the cells of the rows whose ids satisfy {@code predicate}. */
  public List<Cell> selectRows(LongPredicate predicate) {
    List<Cell> selected = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      if (predicate.test(RowSketch.toId(hashes[row]))) {
        selected.addAll(cells.subList(row == 0 ? 0 : ends[row - 1], ends[row]));
      }
    }
    return selected;
  }
}
