package dev.tallow.common.store;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.KeyRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One table's cells in consecutive pieces, of which a cursor has one open at a time. */
public record SortedRun(List<Piece> pieces) {
  /** Opens the cells of a key range. */
  @FunctionalInterface
  public interface Source {
    CellCursor read(KeyRange range) throws IOException;
  }

  /** The cells of one object, all of which lie in {@code range}. */
  public record Piece(KeyRange range, long rawBytes, Source source) {
    public static Piece of(List<RunFormat.Block> blocks, Source source) {
      byte[] lastRow = blocks.get(blocks.size() - 1).lastRow();
      return new Piece(
          new KeyRange(blocks.get(0).firstRow(), Arrays.copyOf(lastRow, lastRow.length + 1)),
          blocks.stream().mapToLong(RunFormat.Block::rawBytes).sum(),
          source);
    }

    /** Returns the cells in {@code span}, which must overlap this piece. */
    public Piece restrict(KeyRange span) {
      return new Piece(range.intersect(span), rawBytes, rows -> source.read(rows.intersect(span)));
    }
  }

  /** Arranges bounded pieces in as few sorted runs as their overlap allows. */
  public static List<SortedRun> arrange(List<Piece> pieces) {
    Comparator<byte[]> rowOrder = Arrays::compareUnsigned;
    Function<List<Piece>, byte[]> getEnd = run -> run.get(run.size() - 1).range().end();
    PriorityQueue<List<Piece>> runs = new PriorityQueue<>(Comparator.comparing(getEnd, rowOrder));
    List<Piece> sorted = new ArrayList<>(pieces);
    sorted.sort(Comparator.comparing(piece -> piece.range().start(), rowOrder));
    for (Piece piece : sorted) {
      boolean appendable =
          !runs.isEmpty()
              && rowOrder.compare(getEnd.apply(runs.element()), piece.range().start()) <= 0;
      List<Piece> run = appendable ? runs.remove() : new ArrayList<>();
      run.add(piece);
      runs.add(run);
    }
    return runs.stream().map(SortedRun::new).toList();
  }

  public long getRawBytes() {
    return pieces.stream().mapToLong(Piece::rawBytes).sum();
  }

  /**
   * Opens the first piece at once, so that the runs of a merge fetch their first blocks together.
   */
  public CellCursor read(KeyRange range) throws IOException {
    Iterator<Piece> remaining =
        pieces.stream().filter(piece -> piece.range().overlaps(range)).iterator();
    CellCursor first =
        remaining.hasNext() ? remaining.next().source().read(range) : CellCursor.of(List.of());
    return new CellCursor() {
      private CellCursor current = first;

      @Override
      public @Nullable Cell next() throws IOException {
        Cell cell = current.next();
        while (cell == null && remaining.hasNext()) {
          current.close();
          current = remaining.next().source().read(range);
          cell = current.next();
        }
        return cell;
      }

      @Override
      public void close() throws IOException {
        current.close();
      }
    };
  }
}
