package dev.tallow.common.full;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.resolve.CellResolver;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ComparisonTest {
  private static final byte[] NAME = {'f'};
  private static final long CUT = 1002;
  private static final TableSchema PLAIN = createSchema(TableSchema.KeepDeleted.FALSE);

  @Test
  void keptDeletedPutThatTheSourceDiscardedIsNoMismatch() throws IOException {
    Rows chain =
        new Rows(
            List.of(
                new Cell(NAME, NAME, NAME, 2, CellType.DELETE_COLUMN, Cell.EMPTY, Cell.EMPTY, 0, 0),
                new Cell(NAME, NAME, NAME, 1, CellType.PUT, NAME, Cell.EMPTY, 0, 0)));
    Comparison comparison =
        new Comparison(new Candidate(chain, false, true, List.of()), () -> chain);
    TableSchema keeping = createSchema(TableSchema.KeepDeleted.TRUE);

    assertThat(comparison.contradictsChain(createRows(""), keeping, CUT)).isFalse();
    assertThat(comparison.contradictsChain(createRows("a"), keeping, CUT)).isTrue();
  }

  @Test
  void onlyARowThatTheWindowDoesNotChangeIsAMismatch() throws IOException {
    Candidate beforeLoad = new Candidate(createRows("a"), false, true, List.of());
    Comparison comparison = new Comparison(beforeLoad, () -> createRows("ab"));

    assertThat(comparison.contradictsChain(createRows("ab"), PLAIN, CUT)).isFalse();
    assertThat(comparison.contradictsChain(createRows("abc"), PLAIN, CUT)).isTrue();
    assertThat(comparison.contradictsChain(createRows("b"), PLAIN, CUT)).isTrue();
  }

  @Test
  void putWhoseTombstoneExpiredInTheWindowIsNoMismatch() throws IOException {
    Rows chain =
        new Rows(
            List.of(
                new Cell(
                    NAME, NAME, NAME, 1, CellType.DELETE_COLUMN, Cell.EMPTY, Cell.EMPTY, 0, 0)));
    Comparison comparison =
        new Comparison(new Candidate(chain, false, true, List.of()), () -> createRows(""));
    TableSchema oneSecondTtl =
        TableSchema.ofFamily(
            new TableSchema.Family(NAME, 3, 0, 1, TableSchema.KeepDeleted.FALSE, false));

    assertThat(comparison.contradictsChain(createRows("f"), oneSecondTtl, CUT)).isFalse();
    assertThat(comparison.contradictsChain(createRows("f"), oneSecondTtl, CUT - 1)).isTrue();
  }

  @Test
  void maskedPutThatAPurgeInTheWindowUncoversIsNoMismatch() throws IOException {
    Cell tombstone =
        new Cell(NAME, NAME, NAME, 2, CellType.DELETE_COLUMN, Cell.EMPTY, Cell.EMPTY, 0, 1);
    Cell put = new Cell(NAME, NAME, NAME, 1, CellType.PUT, NAME, Cell.EMPTY, 0, 2);
    Rows snapshot =
        Rows.read(
            CellResolver.resolveKeepingPositions(
                CellCursor.of(List.of(tombstone, put)), PLAIN, CUT, null),
            Long.MAX_VALUE);
    Rows chain = createRows("f");
    Comparison comparison =
        new Comparison(new Candidate(chain, false, true, List.of()), () -> chain);

    assertThat(comparison.contradictsChain(snapshot, PLAIN, CUT)).isFalse();
    assertThat(comparison.contradictsChain(new Rows(List.of(tombstone)), PLAIN, CUT)).isTrue();
  }

  private static TableSchema createSchema(TableSchema.KeepDeleted keepDeleted) {
    return TableSchema.ofFamily(
        new TableSchema.Family(NAME, 1, 0, Integer.MAX_VALUE, keepDeleted, false));
  }

  /** Each character of {@code keys} is a row with one put. */
  private static Rows createRows(String keys) {
    return new Rows(
        keys.chars()
            .mapToObj(key -> new byte[] {(byte) key})
            .map(row -> new Cell(row, NAME, NAME, 1, CellType.PUT, NAME, Cell.EMPTY, 0, 0))
            .toList());
  }
}
