package dev.tallow.common.full;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.resolve.CellResolver;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ComparisonTest {
  private static final byte[] NAME = {'f'};
  private static final long CUT = 1002;
  private static final Comparison.HistoryOpener NO_HISTORY = () -> CellCursor.of(List.of());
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

    assertThat(comparison.contradictsChain(createRows(""), keeping, CUT, NO_HISTORY)).isFalse();
    assertThat(comparison.contradictsChain(createRows("a"), keeping, CUT, NO_HISTORY)).isTrue();
  }

  @Test
  void onlyARowThatTheWindowDoesNotChangeIsAMismatch() throws IOException {
    Candidate beforeLoad = new Candidate(createRows("a"), false, true, List.of());
    Comparison comparison = new Comparison(beforeLoad, () -> createRows("ab"));

    assertThat(comparison.contradictsChain(createRows("ab"), PLAIN, CUT, NO_HISTORY)).isFalse();
    assertThat(comparison.contradictsChain(createRows("abc"), PLAIN, CUT, NO_HISTORY)).isTrue();
    assertThat(comparison.contradictsChain(createRows("b"), PLAIN, CUT, NO_HISTORY)).isTrue();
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

    assertThat(comparison.contradictsChain(createRows("f"), oneSecondTtl, CUT, NO_HISTORY))
        .isFalse();
    assertThat(comparison.contradictsChain(createRows("f"), oneSecondTtl, CUT - 1, NO_HISTORY))
        .isTrue();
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

    assertThat(comparison.contradictsChain(snapshot, PLAIN, CUT, NO_HISTORY)).isFalse();
    assertThat(comparison.contradictsChain(new Rows(List.of(tombstone)), PLAIN, CUT, NO_HISTORY))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, true"})
  void rowWithAnOutlivingVersionIsCompared(long chainTimestamp, boolean expected)
      throws IOException {
    byte[] ttlTag = {0, 9, 8, 0, 0, 0, 1, 0, 0, 0, 0};
    List<Cell> stored =
        List.of(
            new Cell(NAME, NAME, NAME, 2, CellType.PUT, NAME, ttlTag, 0, 0),
            new Cell(NAME, NAME, NAME, 1, CellType.PUT, NAME, Cell.EMPTY, 0, 0));
    Rows snapshot =
        Rows.read(
            CellResolver.resolveKeepingPositions(CellCursor.of(stored), PLAIN, CUT, null),
            Long.MAX_VALUE);
    Rows chain =
        new Rows(
            List.of(new Cell(NAME, NAME, NAME, chainTimestamp, CellType.PUT, NAME, ttlTag, 0, 0)));
    Comparison comparison =
        new Comparison(new Candidate(chain, false, true, List.of()), () -> chain);

    assertThat(snapshot.getCells()).hasSize(2);
    assertThat(comparison.contradictsChain(snapshot, PLAIN, CUT, NO_HISTORY)).isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETE_VERSION", "DELETE_FAMILY_VERSION"})
  void versionThatADeleteUncoveredAndACompactionDroppedIsNoMismatch(CellType type)
      throws IOException {
    Rows chain = createRows("fg");
    byte[] qualifier = type == CellType.DELETE_VERSION ? NAME : Cell.EMPTY;
    List<Cell> history = new ArrayList<>(chain.getCells());
    history.add(0, new Cell(NAME, NAME, qualifier, 2, type, Cell.EMPTY, Cell.EMPTY, 0, 0));
    Comparison comparison =
        new Comparison(new Candidate(chain, false, true, List.of()), () -> chain);

    assertThat(
            comparison.contradictsChain(createRows("g"), PLAIN, CUT, () -> CellCursor.of(history)))
        .isFalse();
    assertThat(
            comparison.contradictsChain(createRows("f"), PLAIN, CUT, () -> CellCursor.of(history)))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true,0,false", "true,2,true", "false,0,true"})
  void onlyAnOlderVersionCanReturnUnderNewVersionBehavior(
      boolean newVersionBehavior, long timestamp, boolean expected) throws IOException {
    Rows chain = createRows("f");
    List<Cell> snapshot = new ArrayList<>(chain.getCells());
    snapshot.add(new Cell(NAME, NAME, NAME, timestamp, CellType.PUT, NAME, Cell.EMPTY, 0, 0));
    snapshot.sort(Cell.ORDER);
    TableSchema schema =
        TableSchema.ofFamily(
            new TableSchema.Family(
                NAME, 2, 0, Integer.MAX_VALUE, TableSchema.KeepDeleted.FALSE, newVersionBehavior));
    Comparison comparison =
        new Comparison(new Candidate(chain, false, true, List.of()), () -> chain);

    assertThat(comparison.contradictsChain(new Rows(snapshot), schema, CUT, NO_HISTORY))
        .isEqualTo(expected);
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
