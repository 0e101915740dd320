package dev.tallow.core.full;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.core.model.Cell;
import dev.tallow.core.model.CellType;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ComparisonTest {
  @Test
  void onlyARowThatTheWindowDoesNotChangeIsAMismatch() throws IOException {
    CandidateSource.Candidate beforeLoad =
        new CandidateSource.Candidate(createRows("a"), false, true, List.of());
    Comparison comparison = new Comparison(beforeLoad, () -> createRows("ab"));

    assertThat(comparison.contradictsChain(createRows("ab"))).isFalse();
    assertThat(comparison.contradictsChain(createRows("abc"))).isTrue();
    assertThat(comparison.contradictsChain(createRows("b"))).isTrue();
  }

  /** Each character of {@code keys} is a row with one put. */
  private static Rows createRows(String keys) {
    byte[] name = {'f'};
    return new Rows(
        keys.chars()
            .mapToObj(key -> new byte[] {(byte) key})
            .map(row -> new Cell(row, name, name, 1, CellType.PUT, name, Cell.EMPTY, 0, 0))
            .toList());
  }
}
