package dev.tallow.remote.revert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMultimap;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.ColumnResets;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TableSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnPlannerTest {
  private static final byte[] NAME = {'x'};
  private static final TableSchema SCHEMA =
      TableSchema.ofFamily(
          new TableSchema.Family(
              NAME, 2, 0, Integer.MAX_VALUE, TableSchema.KeepDeleted.FALSE, false));
  private static final RevertTag RANGE = new RevertTag(50, 100, 110, 0, 0);
  private static final ColumnPlanner.Bounds BOUNDS =
      new ColumnPlanner.Bounds(
          RANGE, 120, 200, 50, Long.MAX_VALUE, List.of(), ImmutableMultimap.of());

  @Test
  void maskedVersionsMoveAboveEveryTombstoneInTheirOrder() {
    List<Cell> tombstones =
        List.of(
            createTombstone(CellType.DELETE_FAMILY, 60),
            createTombstone(CellType.DELETE_VERSION, 61));

    ColumnRevert plan =
        planColumn(List.of(createPut(20, 2), createPut(10, 1)), tombstones, List.of(), tombstones)
            .get(0);

    assertThat(plan.puts()).containsExactly(createPut(62, 1), createPut(63, 2));
  }

  @Test
  void hiddenVersionsOfTheRangeAreDeletedToo() {
    List<Cell> puts = List.of(createPut(80, 3), createPut(70, 2), createPut(60, 1));

    assertThat(planColumn(List.of(), puts, puts.subList(0, 2), puts).get(0).deletedTimestamps())
        .containsExactly(60L, 70L, 80L);
  }

  @ParameterizedTest
  @ValueSource(longs = {200, Long.MAX_VALUE})
  void tombstoneInTheFutureIsAConflict(long timestamp) {
    List<Cell> tombstone = List.of(createTombstone(CellType.DELETE_COLUMN, timestamp));

    ColumnRevert plan =
        planColumn(List.of(createPut(10, 1)), tombstone, List.of(), tombstone).get(0);

    assertThat(plan.outcome()).isEqualTo(ColumnRevert.Outcome.FUTURE_TOMBSTONE);
    assertThat(plan.hasWrites()).isFalse();
  }

  @Test
  void columnOfTheEmptyRowKeyIsUnwritable() {
    RowHistory loaded = createHistory(List.of(), List.of(createPut(60, 1)), List.of());
    RowHistory history = new RowHistory(Cell.EMPTY, loaded.columns(), loaded.revertTags());

    RowRevert plan = ColumnPlanner.planRow(history, RevertTarget.CurrentRow.EMPTY, SCHEMA, BOUNDS);

    assertThat(plan.columns())
        .extracting(ColumnRevert::outcome)
        .containsExactly(ColumnRevert.Outcome.UNWRITABLE);
    assertThat(plan.hasWrites()).isFalse();
  }

  @Test
  void laterDeleteThatTheLogLacksKeepsTheColumnEmpty() {
    Cell reverted = createTombstone(CellType.DELETE_COLUMN, 60);

    assertThat(
            planColumn(
                List.of(createPut(10, 1)),
                List.of(reverted),
                List.of(),
                List.of(createTombstone(CellType.DELETE_FAMILY, 150), reverted)))
        .isEmpty();
  }

  /** Type 1 is an ACL, and type 5 marks a MOB value. */
  @ParameterizedTest
  @CsvSource({"1, 1", "5, 0"})
  void putThatChangedOnlyAClientsTagIsReverted(byte tagType, int expectedCount) {
    byte[] tags = {0, 2, tagType, 7};
    List<Cell> put = List.of(new Cell(NAME, NAME, NAME, 10, CellType.PUT, new byte[1], tags, 0, 0));

    assertThat(planColumn(List.of(createPut(10, 1)), put, put, put))
        .hasSize(expectedCount)
        .allMatch(plan -> plan.puts().equals(List.of(createPut(10, 1))));
  }

  @Test
  void expiredLaterPutIsNoConflict() {
    byte[] ttlTag = {0, 9, 8, 0, 0, 0, 0, 0, 0, 0, 1};
    Cell expired = new Cell(NAME, NAME, NAME, 110, CellType.PUT, NAME, ttlTag, 110, 1);
    List<Cell> put = List.of(createPut(60, 1));
    RowHistory history = createHistory(List.of(), put, List.of(expired));

    RowRevert plan =
        ColumnPlanner.planRow(history, new RevertTarget.CurrentRow(put, put), SCHEMA, BOUNDS);

    assertThat(plan.columns().get(0).outcome()).isEqualTo(ColumnRevert.Outcome.DELETED);
    assertThat(plan.columns().get(0).deletedTimestamps()).containsExactly(60L);
  }

  @Test
  void cellOverThePutLimitIsAConflict() {
    List<Cell> put = List.of(createPut(60, 1));

    ColumnRevert plan = planColumn(List.of(createPut(10, 51)), put, put, put).get(0);

    assertThat(plan.outcome()).isEqualTo(ColumnRevert.Outcome.UNWRITABLE);
    assertThat(plan.hasWrites()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"130, 1", "150, 0"})
  void putThatArrivedAfterAnUnplannedDeleteIsDeletedAgain(long deleteTime, int expectedCount) {
    List<Cell> earlier = List.of(createPut(10, 1));
    List<Cell> reverted = List.of(createTombstone(CellType.DELETE_COLUMN, 60));
    RowRevert written =
        RowRevert.of(NAME, planColumn(earlier, reverted, List.of(), reverted), RANGE, null);
    List<Cell> laterLog =
        List.of(
            createTombstone(CellType.DELETE_FAMILY, deleteTime).withPosition(deleteTime, 1),
            createPut(61, 1).withPosition(140, 1));
    RowHistory history = createHistory(earlier, reverted, laterLog);

    assertThat(
            OvertakenPuts.planDeletion(written, history, BOUNDS.logEnd(), SCHEMA, RANGE).columns())
        .hasSize(expectedCount)
        .allMatch(column -> column.deletedTimestamps().equals(Set.of(61L)));
  }

  @Test
  void putThatFollowedAnotherJobsPutAndADeleteIsDeletedAgain() {
    List<Cell> earlier = List.of(createPut(10, 1));
    List<Cell> reverted = List.of(createTombstone(CellType.DELETE_COLUMN, 60));
    List<ColumnRevert> columns = planColumn(earlier, reverted, List.of(), reverted);
    RevertTag otherJob = new RevertTag(RANGE.from(), RANGE.to(), RANGE.started() + 1, 0, 0);
    List<Cell> laterLog =
        List.of(
            otherJob.createTombstone(NAME, columns.get(0), 100).withPosition(130, 1),
            createPut(61, 1).withPosition(130, 1),
            createTombstone(CellType.DELETE_FAMILY, 140).withPosition(140, 2),
            RANGE.createTombstone(NAME, columns.get(0), 100).withPosition(150, 3),
            createPut(61, 1).withPosition(150, 3));
    RowHistory history = createHistory(earlier, reverted, laterLog);
    RowRevert written = RowRevert.of(NAME, columns, RANGE, null);

    assertThat(
            OvertakenPuts.planDeletion(written, history, BOUNDS.logEnd(), SCHEMA, RANGE).columns())
        .extracting(ColumnRevert::deletedTimestamps)
        .containsExactly(Set.of(61L));
    assertThat(
            OvertakenPuts.planDeletion(written, history, BOUNDS.logEnd(), SCHEMA, otherJob)
                .columns())
        .isEmpty();
  }

  @Test
  void conflictKeepsAnOldVersionThatTheRangeOnlyUncovered() {
    Cell reset =
        new Cell(
            NAME,
            NAME,
            NAME,
            Long.MAX_VALUE,
            CellType.COLUMN_RESET,
            ColumnResets.encodeSurvivors(new long[] {30, 20, 10}),
            Cell.EMPTY,
            0,
            0);
    List<Cell> earlier = List.of(createPut(30, 3), createPut(20, 2));
    Cell uncovered = createPut(10, 1);
    List<Cell> reverted =
        Stream.concat(
                earlier.stream(),
                Stream.of(
                    reset,
                    uncovered,
                    createTombstone(CellType.DELETE_VERSION, 30),
                    createTombstone(CellType.DELETE_VERSION, 20)))
            .map(cell -> cell.withPosition(60, 1))
            .toList();
    Cell later = createPut(110, 4);
    RowHistory history = createHistory(earlier, reverted, List.of(later.withPosition(110, 2)));
    List<Cell> visible = List.of(later, uncovered);

    RowRevert plan =
        ColumnPlanner.planRow(
            history, new RevertTarget.CurrentRow(visible, visible), SCHEMA, BOUNDS);

    assertThat(plan.columns().get(0).outcome()).isEqualTo(ColumnRevert.Outcome.LATER_WRITE);
    assertThat(plan.hasWrites()).isFalse();
  }

  @Test
  void resetAfterAFlushIsNeitherARevertedNorALaterWrite() {
    byte[] survivors = ColumnResets.encodeSurvivors(new long[] {60});
    Cell put = createPut(60, 1);
    List<Cell> reset =
        List.of(
            new Cell(
                NAME,
                NAME,
                NAME,
                Long.MAX_VALUE,
                CellType.COLUMN_RESET,
                survivors,
                Cell.EMPTY,
                110,
                2),
            put.withPosition(110, 2));
    List<Cell> puts = List.of(put);

    RowRevert plan =
        ColumnPlanner.planRow(
            createHistory(List.of(), puts, reset),
            new RevertTarget.CurrentRow(puts, puts),
            SCHEMA,
            BOUNDS);

    assertThat(plan.columns().get(0).deletedTimestamps()).containsExactly(60L);
    assertThat(createHistory(puts, reset, List.of()).columns()).isEmpty();
  }

  @Test
  void rowOfManyFamilyTombstonesIsRefusedByName() {
    List<Cell> cells = Collections.nCopies(1_500_000, createTombstone(CellType.DELETE_FAMILY, 60));

    assertThatThrownBy(() -> createHistory(List.of(), cells, List.of()))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("row \\x78");
  }

  private static RowHistory createHistory(
      List<Cell> earlier, List<Cell> reverted, List<Cell> later) {
    try {
      var readers =
          new RowSlice.Readers(
              openReader(earlier), openReader(reverted), List.of(openReader(later)), () -> {});
      return RowHistory.of(
          new RowSlice(NAME, null, readers),
          time -> SCHEMA,
          new TreeSet<>(Arrays::compareUnsigned),
          cell -> false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static RowReader openReader(List<Cell> cells) {
    return new RowReader(
        range -> CellCursor.of(cells.stream().sorted(Cell.ORDER).toList()), KeyRange.ALL);
  }

  private static List<ColumnRevert> planColumn(
      List<Cell> earlier, List<Cell> log, List<Cell> visible, List<Cell> stored) {
    RowHistory history = createHistory(earlier, log, List.of());
    return ColumnPlanner.planRow(
            history, new RevertTarget.CurrentRow(visible, stored), SCHEMA, BOUNDS)
        .columns();
  }

  private static Cell createPut(long timestamp, int valueLength) {
    return new Cell(
        NAME, NAME, NAME, timestamp, CellType.PUT, new byte[valueLength], Cell.EMPTY, 0, 0);
  }

  private static Cell createTombstone(CellType type, long timestamp) {
    return new Cell(
        NAME,
        NAME,
        type.isFamilyTombstone() ? Cell.EMPTY : NAME,
        timestamp,
        type,
        Cell.EMPTY,
        Cell.EMPTY,
        0,
        0);
  }
}
