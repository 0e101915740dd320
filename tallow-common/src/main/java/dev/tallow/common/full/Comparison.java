package dev.tallow.common.full;

import dev.tallow.common.full.ChunkReply.Hole;
import dev.tallow.common.full.ChunkReply.Outcome;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.resolve.CellResolver;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The server's copy of one chunk, which it changes until its digest equals the agent's. */
public final class Comparison {
  private final Candidate candidate;
  private final RowsReader rowsAtCut;
  private Rows rows;
  private @Nullable RowSketch sketch;
  private long[] differenceSymbols = new long[0];
  private @Nullable ChunkReply sketchReply;

  /** Reads the chunk's rows from the chain, at the end of the snapshot's window. */
  @FunctionalInterface
  public interface RowsReader {
    Rows read() throws IOException;
  }

  /** Opens the chunk's cells in the chain's full and log, with those that are no longer visible. */
  @FunctionalInterface
  public interface HistoryOpener {
    CellCursor openHistory() throws IOException;
  }

  public Comparison(Candidate candidate, RowsReader rowsAtCut) {
    this.rowsAtCut = rowsAtCut;
    this.candidate = candidate;
    rows = candidate.rows();
  }

  public synchronized Rows getRows() {
    return rows;
  }

  /**
   * Whether an unbroken chain would restore other puts than {@code snapshotRows} has. Cutoffs do
   * not say whether the snapshot holds a bulk load, so rows that the rest of its window changes are
   * not checked. Nor are {@link Rows#listUnstableRows} and {@link UnstableVersions}. TTLs apply at
   * {@code cut}: a flush in the window drops an expired tombstone, and the snapshot then has its
   * put from an older file. A truncated candidate is checked only up to its last row.
   */
  public boolean contradictsChain(
      Rows snapshotRows, TableSchema schema, long cut, HistoryOpener history) throws IOException {
    if (!candidate.exact() || snapshotRows == candidate.rows()) {
      return false;
    }
    Rows chain = candidate.rows().resolveCells(schema, cut);
    Rows snapshot =
        UnstableVersions.omitReturnedVersions(
            snapshotRows.resolveCells(schema, cut), chain, schema);
    Set<ByteBuffer> differing = new HashSet<>(chain.listRowsWithOtherPuts(snapshot));
    if (candidate.truncated()) {
      List<Cell> cells = candidate.rows().getCells();
      byte[] incompleteRow = cells.get(cells.size() - 1).row();
      differing.removeIf(row -> Arrays.compareUnsigned(row.array(), incompleteRow) >= 0);
    }
    differing.removeAll(candidate.rows().listUnstableRows(schema));
    differing.removeAll(snapshotRows.listUnstableRows(schema));
    if (!differing.isEmpty()) {
      differing.removeAll(candidate.rows().listRowsWithOtherPuts(rowsAtCut.read()));
    }
    if (!differing.isEmpty()) {
      differing.removeAll(UnstableVersions.listRows(history.openHistory(), cut));
    }
    if (!differing.isEmpty()) {
      differing.retainAll(
          chain.listRowsWithOtherPuts(
              UnstableVersions.omitUncoveredVersions(snapshot, history.openHistory(), cut)));
    }
    return !differing.isEmpty();
  }

  /**
   * Describes the copy to the agent. Most timestamps are write times, so the cells written during a
   * gap fall into the hole around the gap's middle, and no cell in a hole is sent needlessly.
   */
  public synchronized ChunkReply describe() {
    if (rows.getRowCount() == 0 || candidate.truncated()) {
      return ChunkReply.of(Outcome.NEEDS_ALL);
    }
    List<Hole> holes =
        Stream.concat(candidate.gapTimes().stream(), Stream.of(Long.MAX_VALUE))
            .map(this::findHole)
            .distinct()
            .toList();
    return new ChunkReply(Outcome.DIFFERS, rows.getRowCount(), holes, Cell.EMPTY);
  }

  /** Applies cells as a restore applies log. */
  public synchronized ChunkReply applyCells(List<Cell> cells, TableSchema schema, long ttlTime)
      throws IOException {
    List<Cell> later = cells.stream().map(cell -> cell.withPosition(1, cell.sequenceId())).toList();
    setRows(Rows.read(CellResolver.resolve(mergeCells(later), schema, ttlTime), Long.MAX_VALUE));
    return new ChunkReply(Outcome.DIFFERS, rows.getRowCount(), List.of(), Cell.EMPTY);
  }

  public synchronized ChunkReply checkProbes(byte[] probes) {
    byte[] missing = SequenceProbes.findMissingProbes(probes, rows.getCells());
    return new ChunkReply(Outcome.DIFFERS, rows.getRowCount(), List.of(), missing);
  }

  /** Adds the agent's symbols. Once they decode, removes the rows that the agent does not have. */
  public synchronized ChunkReply addSymbols(int symbolIndex, long[] symbols) {
    if (sketchReply != null && symbolIndex + symbols.length == differenceSymbols.length) {
      return sketchReply;
    }
    if (symbolIndex != differenceSymbols.length) {
      return ChunkReply.of(Outcome.NEEDS_ALL);
    }
    if (sketch == null) {
      sketch = new RowSketch(rows.listRowIds());
    }
    long[] ownSymbols = sketch.nextSymbols(symbols.length);
    differenceSymbols = Arrays.copyOf(differenceSymbols, symbolIndex + symbols.length);
    for (int i = 0; i < symbols.length; i++) {
      differenceSymbols[symbolIndex + i] = symbols[i] ^ ownSymbols[i];
    }
    sketchReply =
        RowSketch.decode(differenceSymbols)
            .map(this::removeRows)
            .orElse(ChunkReply.of(Outcome.NEEDS_SYMBOLS));
    return sketchReply;
  }

  /** Adds the rows that {@link #addSymbols} asked for; nothing is left to try after that. */
  public synchronized ChunkReply addRows(List<Cell> cells) throws IOException {
    setRows(Rows.read(mergeCells(cells), Long.MAX_VALUE));
    return ChunkReply.of(Outcome.NEEDS_ALL);
  }

  /** Gives the cells, which must equal the agent's, the agent's sequence ids. */
  public synchronized void applyPositions(byte[] packed) throws IOException {
    setRows(new Rows(CellPositions.applyPositions(rows.getCells(), packed)));
  }

  private ChunkReply removeRows(Set<Long> differingIds) {
    Set<Long> missingIds = new HashSet<>(differingIds);
    Arrays.stream(rows.listRowIds()).forEach(missingIds::remove);
    rows = new Rows(rows.selectRows(id -> !differingIds.contains(id)));
    return new ChunkReply(Outcome.NEEDS_ROWS, 0, List.of(), RowSketch.packIds(missingIds));
  }

  private void setRows(Rows newRows) {
    rows = newRows;
    sketch = null;
    sketchReply = null;
    differenceSymbols = new long[0];
  }

  private CellCursor mergeCells(List<Cell> cells) {
    return CellCursors.merge(List.of(CellCursor.of(rows.getCells()), CellCursor.of(cells)));
  }

  private Hole findHole(long time) {
    long after = Long.MIN_VALUE;
    long before = Long.MAX_VALUE;
    for (Cell cell : rows.getCells()) {
      if (cell.timestamp() <= time) {
        after = Math.max(after, cell.timestamp());
      } else {
        before = Math.min(before, cell.timestamp());
      }
    }
    return new Hole(after, before);
  }
}
