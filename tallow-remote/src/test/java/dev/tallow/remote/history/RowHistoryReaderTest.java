package dev.tallow.remote.history;

import static dev.tallow.remote.catalog.RepositoryFixture.TABLE;
import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.primitives.Ints;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.store.RunFormat;
import dev.tallow.remote.catalog.RepositoryFixture;
import dev.tallow.remote.history.RowChanges.Change;
import dev.tallow.remote.history.RowChanges.Type;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowHistoryReaderTest {
  private static final byte[] ROW = {'r'};
  private static final byte[] FAMILY = {'f'};

  private RepositoryFixture fixture;
  private long start;

  @BeforeEach
  void createTable(@TempDir Path directory) throws IOException {
    fixture = new RepositoryFixture(directory);
    start = fixture.completeFull().requireCut();
    var family =
        new TableSchema.Family(
            FAMILY, 3, 0, Integer.MAX_VALUE, TableSchema.KeepDeleted.TRUE, false);
    appendOperation(
        new Operation.CreateTable(new TableSchema(TABLE, Cell.EMPTY, List.of(family)), List.of()));
  }

  @Test
  void changesAreListedInCommitOrderWithEventsAndRestoreTimes() throws IOException {
    long created = fixture.time.get();
    long written = appendCells(1, CellType.PUT, 2);
    fixture.appendRow();
    long deleted = appendCells(2, CellType.DELETE_COLUMN, 1);
    appendOperation(new Operation.DropTable("other"));
    long truncated = appendOperation(new Operation.TruncateTable(TABLE));
    long gapEnd = fixture.appendGap();
    long rewritten = appendCells(3, CellType.PUT, 1);

    assertThat(openReader().readChanges(start, rewritten).changes())
        .extracting(
            Change::time,
            Change::type,
            change -> change.cells().size(),
            Change::endTime,
            Change::restoreTime)
        .containsExactly(
            tuple(created, Type.CREATE_TABLE, 0, null, created - 1),
            tuple(written, Type.MUTATION, 2, null, written - 1),
            tuple(deleted, Type.MUTATION, 1, null, deleted - 1),
            tuple(truncated, Type.TRUNCATE_TABLE, 0, null, truncated - 1),
            tuple(truncated, Type.GAP, 0, gapEnd, truncated),
            tuple(rewritten, Type.MUTATION, 1, null, null));
    assertThat(openReader().readChanges(written, deleted).changes())
        .extracting(Change::time)
        .containsExactly(deleted);
    assertThat(openReader().readCells(written).orElseThrow()).hasSize(2);
    // The family keeps the deleted cell, which a scan does not return.
    assertThat(openReader().readCells(deleted).orElseThrow()).hasSize(1);
    assertThat(openReader().readCells(rewritten)).isEmpty();
  }

  @Test
  void slicesOfABusyRowCoverEveryChangeOnce() throws IOException {
    int maxCount = RowHistoryReader.MAX_CELL_COUNT;
    List<Integer> cellCounts = List.of(maxCount - 1, 2, maxCount, maxCount + 5, 1);
    long from = fixture.time.get();
    for (int cellCount : cellCounts) {
      appendCells(1, CellType.PUT, cellCount);
    }

    List<Change> changes = new ArrayList<>();
    RowChanges slice;
    do {
      slice = openReader().readChanges(from, fixture.time.get());
      changes.addAll(slice.changes());
      from = slice.to();
    } while (!slice.remaining().isEmpty());

    assertThat(changes)
        .extracting(Change::type, change -> Math.min(maxCount, change.cells().size()))
        .containsExactly(
            tuple(Type.MUTATION, maxCount - 1),
            tuple(Type.MUTATION, 2),
            tuple(Type.MUTATION, maxCount),
            tuple(Type.PARTIAL_MUTATION, maxCount),
            tuple(Type.MUTATION, 1));
  }

  @Test
  void longQualifiersShortenTheSlicesAndTheRow() throws IOException {
    long from = fixture.time.get();
    for (int index = 0; index < 4; index++) {
      appendCells(index + 1, CellType.PUT, 50, 80_000);
    }

    List<Integer> sliceCellCounts = new ArrayList<>();
    RowChanges slice;
    do {
      slice = openReader().readChanges(from, fixture.time.get());
      sliceCellCounts.add(slice.changes().stream().mapToInt(change -> change.cells().size()).sum());
      from = slice.to();
    } while (!slice.remaining().isEmpty());

    assertThat(sliceCellCounts).containsExactly(50, 50, 50, 50);
    assertThat(openReader().readCells(from).orElseThrow()).hasSizeBetween(51, 80);
  }

  private RowHistoryReader openReader() throws IOException {
    return new RowHistoryReader(
        fixture.storage, fixture.catalog, fixture.catalog.refresh(), TABLE, ROW, Runnable::run);
  }

  private long appendOperation(Operation operation) throws IOException {
    long to = fixture.time.addAndGet(1_000);
    return appendSegment(List.of(), List.of(new TimedOperation(to, operation)));
  }

  /**
   * Appends one WAL entry for the first {@code count} columns of the row, and one for its
   * successor.
   */
  private long appendCells(long timestamp, CellType type, int count) throws IOException {
    return appendCells(timestamp, type, count, Integer.BYTES);
  }

  private long appendCells(long timestamp, CellType type, int count, int qualifierBytes)
      throws IOException {
    long to = fixture.time.addAndGet(1_000);
    RunFormat.Writer writer = fixture.storage.getRunFormat(TENANT).newWriter(RunFormat.Effort.FAST);
    for (byte[] row : List.of(ROW, new byte[] {'r', 0})) {
      for (int column = 0; column < count; column++) {
        writer.append(
            TABLE,
            new Cell(
                row,
                FAMILY,
                Arrays.copyOf(Ints.toByteArray(column), qualifierBytes),
                timestamp,
                type,
                Cell.EMPTY,
                Cell.EMPTY,
                to,
                to));
      }
    }
    RunFormat.Encoded run = writer.finish();
    return appendSegment(
        List.of(fixture.catalog.storePart(run.object(), run.content())), List.of());
  }

  private long appendSegment(List<ObjectRef> parts, List<TimedOperation> operations)
      throws IOException {
    Segment segment =
        new Segment(
            fixture.catalog.refresh().logEnd(), fixture.time.get(), parts, operations, null);
    return fixture.catalog.appendSegments(List.of(segment), 0);
  }
}
