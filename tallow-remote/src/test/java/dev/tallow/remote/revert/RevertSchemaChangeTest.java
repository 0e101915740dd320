package dev.tallow.remote.revert;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMultimap;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows whose table changes its families in or after the range (50, 100]. */
class RevertSchemaChangeTest {
  private static final byte[] ROW = {'r'};
  private static final ColumnPlanner.Bounds BOUNDS =
      new ColumnPlanner.Bounds(
          new RevertTag(50, 100, 110, 0, 0),
          120,
          200,
          50,
          Long.MAX_VALUE,
          List.of(),
          ImmutableMultimap.of());

  /** The range drops family e, and a later WAL entry deletes {@code deletedFamilies}. */
  @ParameterizedTest
  @CsvSource({
    "cd, cd, 105, LATER_WRITE",
    "cd, d, 105, RESTORED",
    "cd, cd, 5, RESTORED",
    "cde, cd, 105, RESTORED"
  })
  void droppedFamilyDoesNotReturnToARowThatWasDeletedLater(
      String laterFamilies, String deletedFamilies, long timestamp, ColumnRevert.Outcome expected)
      throws IOException {
    TableSchema earlier = createSchema("cde", false);
    List<Cell> laterLog =
        deletedFamilies
            .chars()
            .mapToObj(name -> createCell(name, CellType.DELETE_FAMILY, timestamp, 105))
            .toList();
    RowHistory history =
        createHistory(
            List.of(createCell('e', CellType.PUT, 10, 0)),
            List.of(),
            laterLog,
            time -> time < 55 ? earlier : createSchema(laterFamilies, false),
            List.of(new byte[] {'e'}));

    RowRevert plan = ColumnPlanner.planRow(history, RevertTarget.CurrentRow.EMPTY, earlier, BOUNDS);

    assertThat(plan.columns()).extracting(ColumnRevert::outcome).containsExactly(expected);
    assertThat(plan.hasWrites()).isEqualTo(!expected.isConflict());
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 0"})
  void putWithAResetIsAWriteIfTheAddedFamilyHasNewVersionBehavior(
      boolean newVersionBehavior, int expectedCount) throws IOException {
    List<Cell> log =
        List.of(
            createCell('e', CellType.COLUMN_RESET, Long.MAX_VALUE, 60),
            createCell('e', CellType.PUT, 60, 60));

    RowHistory history =
        createHistory(
            List.of(),
            log,
            List.of(),
            time -> createSchema(time < 55 ? "d" : "de", newVersionBehavior),
            List.of());

    assertThat(history.columns()).hasSize(expectedCount);
  }

  /** Family e is dropped after the range, and a revert of that drop has created it again. */
  @Test
  void rowDeleteAlsoAppliesToAFamilyThatWasDroppedAfterTheRange() throws IOException {
    TableSchema schema = createSchema("de", false);
    RowHistory history =
        createHistory(
            List.of(createCell('e', CellType.PUT, 10, 0)),
            List.of(createCell('e', CellType.DELETE_COLUMN, 60, 60)),
            List.of(createCell('d', CellType.DELETE_FAMILY, 105, 105)),
            time -> time < 102 ? schema : createSchema("d", false),
            List.of());

    RowRevert plan = ColumnPlanner.planRow(history, RevertTarget.CurrentRow.EMPTY, schema, BOUNDS);

    assertThat(plan.columns())
        .extracting(ColumnRevert::outcome)
        .containsExactly(ColumnRevert.Outcome.LATER_WRITE);
    assertThat(plan.hasWrites()).isFalse();
  }

  /** A region writes tombstones for family e only once it has reopened after the second alter. */
  @ParameterizedTest
  @CsvSource({"d, LATER_WRITE", "de,"})
  void rowDeleteAppliesToAFamilyThatItsRegionDidNotHaveYet(
      String deletedFamilies, ColumnRevert.Outcome expected, @TempDir Path directory)
      throws IOException {
    AtomicLong time = new AtomicLong(1);
    Storage storage = Storages.open(new FileObjectStore(directory));
    TenantCatalog catalog =
        new Repository(storage, () -> Instant.ofEpochMilli(time.get())).open(ScriptedSource.TENANT);
    ScriptedSource source = new ScriptedSource(storage, catalog, time);
    TableSchema schema = createSchema("de", false);
    long from = source.sealSegment();
    source.logOperation(new Operation.AlterTable(createSchema("d", false)));
    long to = source.sealSegment();
    source.logOperation(new Operation.AlterTable(schema));
    long deleteTime = source.sealSegment();
    RevertSpec spec =
        new RevertSpec(
            "id", ScriptedSource.TENANT, "t", from, to, KeyRange.ALL, RevertSpec.Mode.APPLY, to);
    RevertRange range = RevertRange.analyzeLog(spec, catalog.refresh(), schema);
    RowHistory history =
        createHistory(
            List.of(createCell('e', CellType.PUT, 10, 0)),
            List.of(),
            deletedFamilies
                .chars()
                .mapToObj(name -> createCell(name, CellType.DELETE_FAMILY, 105, 105))
                .toList(),
            unused -> range.getSchemaAt(deleteTime),
            List.of(new byte[] {'e'}));

    RowRevert plan = ColumnPlanner.planRow(history, RevertTarget.CurrentRow.EMPTY, schema, BOUNDS);

    assertThat(plan.hasWrites()).isFalse();
    assertThat(plan.columns())
        .extracting(ColumnRevert::outcome)
        .containsExactlyElementsOf(Stream.ofNullable(expected).toList());
  }

  private static RowHistory createHistory(
      List<Cell> earlier,
      List<Cell> reverted,
      List<Cell> later,
      LongFunction<TableSchema> schemas,
      List<byte[]> clearedFamilies)
      throws IOException {
    Set<byte[]> cleared = new TreeSet<>(Arrays::compareUnsigned);
    cleared.addAll(clearedFamilies);
    var readers =
        new RowSlice.Readers(
            openReader(earlier), openReader(reverted), List.of(openReader(later)), () -> {});
    return RowHistory.of(new RowSlice(ROW, null, readers), schemas, cleared, cell -> false);
  }

  private static RowReader openReader(List<Cell> cells) {
    return new RowReader(range -> CellCursor.of(cells), KeyRange.ALL);
  }

  private static TableSchema createSchema(String families, boolean newVersionBehavior) {
    return new TableSchema(
        "t",
        Cell.EMPTY,
        families
            .chars()
            .mapToObj(
                name ->
                    new TableSchema.Family(
                        new byte[] {(byte) name},
                        1,
                        0,
                        Integer.MAX_VALUE,
                        TableSchema.KeepDeleted.FALSE,
                        newVersionBehavior))
            .toList());
  }

  private static Cell createCell(int family, CellType type, long timestamp, long commitTime) {
    byte[] qualifier = type.isFamilyTombstone() ? Cell.EMPTY : ROW;
    return new Cell(
        ROW,
        new byte[] {(byte) family},
        qualifier,
        timestamp,
        type,
        Cell.EMPTY,
        Cell.EMPTY,
        commitTime,
        commitTime);
  }
}
