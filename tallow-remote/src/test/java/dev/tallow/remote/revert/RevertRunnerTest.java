package dev.tallow.remote.revert;

import static dev.tallow.remote.revert.ScriptedSource.createCell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.retention.Collector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs whole jobs on a repository, with faults at exact steps. */
class RevertRunnerTest {
  private static final byte[] ROW = {'r'};

  private final AtomicLong time = new AtomicLong(1_000_000);
  private final InstantSource clock = () -> Instant.ofEpochMilli(time.get());
  private Repository repository;
  private ScriptedSource source;
  private RevertStore store;
  private Reverts reverts;
  private RevertRunner runner;

  private record Membership(String getSelf, List<String> getMembers) implements Ownership {}

  @BeforeEach
  void openRepository(@TempDir Path directory) throws IOException {
    Storage storage = Storages.open(new FileObjectStore(directory));
    repository = new Repository(storage, clock);
    source = new ScriptedSource(storage, repository.open(ScriptedSource.TENANT), time);
    store = new RevertStore(storage, repository);
    var context =
        new RevertContext(
            () -> new Settings(Map.of()),
            clock,
            new Membership("server", List.of("server")),
            storage,
            repository,
            store,
            spec -> source);
    reverts = new Reverts(context);
    runner =
        new RevertRunner(
            context,
            tenant -> {
              try {
                source.sealSegment();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  @Test
  void delayedJobCreatesNoTableInARecreatedNamespace() throws IOException {
    long from = putColumns(1);
    source.dropTable();
    RevertSpec spec = submitJob(from, source.sealSegment());
    source.logOperation(new Operation.DropNamespace());

    assertThat(runJob(spec).error()).contains("namespace acme was dropped");
    assertThat(source.hasTable).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noPutReachesARecreatedNamespace(boolean isWriterOpen) throws IOException {
    RevertSpec spec = submitJob(putColumns(1), deleteRow());
    ScriptedSource.Hook recreation =
        () -> {
          source.dropTable();
          source.logOperation(new Operation.DropNamespace());
          source.hasTable = true;
        };
    if (isWriterOpen) {
      source.beforeWrite = recreation;
      assertThatThrownBy(() -> runJob(spec)).hasMessage("the region has reopened");
    } else {
      source.beforeOpen = recreation;
    }

    assertThat(runJob(spec).error()).contains("namespace acme was dropped");
    assertThat(source.puts).isEmpty();
  }

  @Test
  void revertsOfAdjacentRangesUndoARepeatedDelete() throws IOException {
    long start = putColumns(1);
    long middle = deleteRow();
    long end = deleteRow();

    runJob(submitJob(middle, end));
    runJob(submitJob(start, middle));

    assertThat(source.puts).hasSize(1);
  }

  @Test
  void deleteStaysIfItsRevertWasADryRunCoveredOtherRowsOrWasUndone() throws IOException {
    long start = putColumns(1);
    long middle = deleteRow();
    long end = deleteRow();
    runJob(submitJob(middle, end));
    runJob(submitJob(end, source.sealSegment()));
    runJob(submitJob(middle, end, KeyRange.ALL, RevertSpec.Mode.DRY_RUN));
    runJob(submitJob(middle, end, new KeyRange(Cell.EMPTY, ROW), RevertSpec.Mode.APPLY));
    submitJob(middle, end);

    assertThat(runJob(submitJob(start, middle)).state()).isEqualTo(RevertJob.State.COMPLETE);
    assertThat(source.puts).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterDropOfAFamilyStaysUnlessItWasReverted(boolean isDropReverted) throws IOException {
    long start = putColumns(1);
    long middle = deleteRow();
    recreateFamily();
    long end = source.sealSegment();
    if (isDropReverted) {
      runJob(submitJob(middle, end));
    }

    assertThat(runJob(submitJob(start, middle)).state()).isEqualTo(RevertJob.State.COMPLETE);
    assertThat(source.puts).hasSize(isDropReverted ? 1 : 0);
  }

  @Test
  void laterPutStaysAfterItsRevertWasRepeatedAndUndone() throws IOException {
    long start = putColumns(1);
    long middle = putColumns(1);
    long end = putColumns(1);
    long expected = getValue();
    runJob(submitJob(middle, end));
    long afterRevert = source.sealSegment();
    runJob(submitJob(middle, end));
    runJob(submitJob(end, afterRevert));

    assertThat(runJob(submitJob(start, middle)).totals().conflictCount()).isEqualTo(1);
    assertThat(getValue()).isEqualTo(expected);
  }

  @Test
  void repeatedRevertOfADropDoesNotRefillAFamilyThatWasDroppedLater() throws IOException {
    long from = putColumns(1);
    source.dropTable();
    long to = source.sealSegment();
    source.logOperation(new Operation.CreateTable(ScriptedSource.SCHEMA, List.of()));
    source.hasTable = true;
    recreateFamily();

    assertThat(runJob(submitJob(from, to)).state()).isEqualTo(RevertJob.State.COMPLETE);
    assertThat(source.puts).isEmpty();
  }

  @Test
  void onlyTheRevertOfATablesDropOffersQuotasAndGrants() throws IOException {
    long from = putColumns(1);
    source.dropTable();
    runJob(submitJob(from, source.sealSegment()));
    assertThat(source.offeredSettings).isNotNull();
    source.logOperation(new Operation.CreateTable(ScriptedSource.SCHEMA, List.of()));
    long laterFrom = putColumns(1);
    recreateFamily();

    runJob(submitJob(laterFrom, source.sealSegment()));

    assertThat(source.offeredSettings).isNull();
  }

  @Test
  void countsIncludeABatchWhoseAttemptFailed() throws IOException {
    RevertSpec spec = submitJob(putColumns(3), deleteRow());
    source.afterWrite =
        () -> {
          throw new IOException("the response is lost");
        };
    assertThatThrownBy(() -> runJob(spec)).hasMessage("the response is lost");

    RevertTotals totals = runJob(spec).totals();

    assertThat(totals.rowCount()).isEqualTo(1);
    assertThat(totals.restoredCellCount()).isEqualTo(3);
    assertThat(totals.deletedCellCount() + totals.conflictCount()).isZero();
  }

  @Test
  void countsIncludeTheBatchDuringWhichTheJobWasCancelled() throws IOException {
    RevertSpec spec = submitJob(putColumns(3), deleteRow());
    source.afterWrite =
        () ->
            store.commitIf(
                spec, job -> true, job -> job.withState(RevertJob.State.CANCELLED, 1, null));

    RevertJob job = runJob(spec);

    assertThat(job.getVisibleState()).isEqualTo(RevertJob.State.CANCELLED);
    assertThat(job.totals().restoredCellCount()).isEqualTo(3);
  }

  @Test
  void nextAttemptDeletesAPutThatFollowedAClientsDelete() throws IOException {
    RevertSpec spec = submitJob(putColumns(1), deleteRow());
    source.beforeWrite = this::deleteRow;
    source.afterWrite =
        () -> {
          throw new IOException("the server stops");
        };
    assertThatThrownBy(() -> runJob(spec)).hasMessage("the server stops");

    assertThat(runJob(spec).state()).isEqualTo(RevertJob.State.COMPLETE);
    assertThat(source.puts).isEmpty();
  }

  @Test
  void rangeCanBeRevertedInPartsAndAgainAfterItsRevertWasUndone() throws IOException {
    long from = putColumns(1);
    long firstValue = getValue();
    long middle = putColumns(1);
    long secondValue = getValue();
    long to = deleteRow();

    runJob(submitJob(middle, to));
    assertThat(getValue()).isEqualTo(secondValue);
    long beforeRevert = source.sealSegment();
    runJob(submitJob(from, middle));
    assertThat(getValue()).isEqualTo(firstValue);
    assertThat(runJob(submitJob(middle, to)).totals()).isEqualTo(RevertTotals.NONE);
    runJob(submitJob(beforeRevert, source.sealSegment()));
    assertThat(getValue()).isEqualTo(secondValue);

    assertThat(runJob(submitJob(from, to)).totals().conflictCount()).isZero();
    assertThat(getValue()).isEqualTo(firstValue);
  }

  @Test
  void rowOverTheLimitIsRevertedInSlices() throws IOException {
    int columnCount = 200_100;
    RevertSpec spec = submitJob(putColumns(columnCount), deleteRow());
    Cell lastColumn =
        createCell(ROW, Ints.toByteArray(columnCount - 1), CellType.DELETE_COLUMN, time.get());
    source.afterWrite = () -> source.writeCells(List.of(lastColumn));

    RevertJob job = runJob(spec);

    assertThat(job.error()).isNull();
    assertThat(job.totals().rowCount()).isEqualTo(1);
    assertThat(job.totals().restoredCellCount()).isEqualTo(columnCount - 1);
    assertThat(source.puts.size()).isEqualTo(columnCount - 1);
    assertThat(source.puts.containsKey(lastColumn)).isFalse();
  }

  @Test
  @ExpectedToFail(value = "counts are stored per row", withExceptions = AssertionError.class)
  void rowOverTheLimitReportsItsFinishedSlices() throws IOException {
    RevertSpec spec = submitJob(putColumns(200_100), deleteRow());
    AtomicLong reportedCount = new AtomicLong();
    ScriptedSource.Hook recordCount =
        () -> reportedCount.set(store.readJob(spec).totals().restoredCellCount());
    source.afterWrite = () -> source.beforeWrite = recordCount;

    runJob(spec);

    assertThat(reportedCount).hasPositiveValue();
  }

  @Test
  void rowOverTheLimitMayNeedManyVersionDeletes() throws IOException {
    long from = putColumns(200_100);
    List<Cell> expected = List.copyOf(source.puts.values());
    RevertSpec spec = submitJob(from, putColumns(1000));

    assertThat(runJob(spec).totals().deletedCellCount()).isEqualTo(1000);
    assertThat(expected.equals(List.copyOf(source.puts.values()))).isTrue();
  }

  @Test
  void writeIsDividedBeforeItsColumnResetsExceedThePluginsLimit() throws IOException {
    RevertSpec spec = submitJob(source.sealSegment(), putLargeColumns(70));

    RevertTotals totals = runJob(spec).totals();

    assertThat(source.puts.size()).isZero();
    assertThat(totals.rowCount()).isEqualTo(1);
    assertThat(totals.deletedCellCount()).isEqualTo(70);
    assertThat(source.writtenColumnCounts).allMatch(count -> count < 64);
  }

  @Test
  void batchesShrinkToTheTenantsThrottle() throws IOException {
    long from = source.sealSegment();
    for (int index = 0; index < 20; index++) {
      source.writeCells(
          List.of(createCell(Ints.toByteArray(index), ROW, CellType.PUT, time.get())));
    }
    RevertSpec spec = submitJob(from, source.sealSegment());
    source.maxReadRowCount = 6;
    assertThatThrownBy(() -> runJob(spec)).hasMessageContaining("a throttle rejects");

    assertThat(runJob(spec).totals().rowCount()).isEqualTo(20);
    assertThat(source.puts).isEmpty();
  }

  @Test
  void rowOverTheByteLimitIsRevertedInTwoWrites() throws IOException {
    RevertSpec spec = submitJob(putLargeColumns(70), deleteRow());
    source.afterWrite = () -> assertThat(source.puts.size()).isEqualTo(64);

    RevertJob job = runJob(spec);

    assertThat(job.totals().rowCount()).isEqualTo(1);
    assertThat(source.puts.size()).isEqualTo(70);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void onlyOneJobAtATimeReadsLargeRows(int valueMebibytes) throws IOException {
    long from = putLargeColumns(6, valueMebibytes);
    long to = deleteRow();
    RevertSpec first = submitJob(from, to);
    RevertSpec second = submitJob(from, to, KeyRange.ALL, RevertSpec.Mode.DRY_RUN);
    RevertSpec small = submitJob(to, source.sealSegment(), KeyRange.ALL, RevertSpec.Mode.DRY_RUN);
    source.beforeWrite =
        () -> {
          assertThat(runner.advanceJob(second.id())).isFalse();
          if (valueMebibytes == 1) {
            runJob(small);
          }
        };

    assertThat(runJob(first).totals().restoredCellCount()).isEqualTo(6);
    assertThat(runJob(second).state()).isEqualTo(RevertJob.State.COMPLETE);
  }

  @Test
  void jobOfLargeRowsYieldsAfterItsTimeSlice() throws IOException {
    long from = putLargeColumns(6);
    long to = deleteRow();
    RevertSpec first = submitJob(from, to);
    RevertSpec second = submitJob(from, to, KeyRange.ALL, RevertSpec.Mode.DRY_RUN);
    source.beforeWrite =
        () -> {
          runner.advanceJob(second.id());
          time.addAndGet(60_000);
        };

    assertThat(runner.advanceJob(first.id())).isFalse();

    assertThat(runJob(second).state()).isEqualTo(RevertJob.State.COMPLETE);
    assertThat(runJob(first).totals().restoredCellCount()).isEqualTo(6);
  }

  @Test
  void queuedJobCompletesAfterItsPinHasExpired() throws IOException {
    RevertSpec first = submitJob(putLargeColumns(6), deleteRow());
    RevertSpec second = submitJob(first.from(), first.to(), KeyRange.ALL, RevertSpec.Mode.DRY_RUN);
    source.beforeWrite =
        () -> {
          runner.advanceJob(second.id());
          time.addAndGet(Duration.ofDays(3).toMillis());
          source.sealSegment();
          assertThat(runner.advanceJob(second.id())).isFalse();
          new Collector(repository, () -> new Settings(Map.of()), clock).runOnce(first.tenant());
          assertThat(repository.open(first.tenant()).refresh().garbage().pins()).isEmpty();
        };
    assertThat(runner.advanceJob(first.id())).isFalse();

    assertThat(runJob(second).state()).isEqualTo(RevertJob.State.COMPLETE);
    assertThat(runJob(first).totals().restoredCellCount()).isEqualTo(6);
  }

  /** The other job planned its put before a client's later delete, and has yet to delete it. */
  @Test
  void unloggedPutOfAConcurrentJobIsNoConflict() throws IOException {
    RevertSpec other = submitJob(putColumns(1), deleteRow());
    Cell put = createCell(ROW, Ints.toByteArray(0), CellType.PUT, other.to());
    var column = new ColumnRevert(put.family(), put.qualifier(), null, null, null, null, null);
    Cell marker = other.toTag().createTombstone(ROW, column, 1);
    deleteRow();
    source.beforeRead = () -> source.writeCells(List.of(marker, put));

    assertThat(runJob(submitJob(other.from(), other.to())).totals().conflictCount()).isZero();
    assertThat(source.puts).isEmpty();
  }

  /** Writes values of 1 MiB, and returns a time after them. */
  private long putLargeColumns(int columnCount) throws IOException {
    return putLargeColumns(columnCount, 1);
  }

  private long putLargeColumns(int columnCount, int valueMebibytes) throws IOException {
    byte[] value = new byte[valueMebibytes << 20];
    for (int index = 0; index < columnCount; index++) {
      source.writeCells(
          List.of(
              new Cell(
                  ROW,
                  ScriptedSource.FAMILY,
                  Ints.toByteArray(index),
                  1,
                  CellType.PUT,
                  value,
                  Cell.EMPTY,
                  0,
                  0)));
      source.sealSegment();
    }
    return source.sealSegment();
  }

  @Test
  void columnWithLogOverTheLimitIsAConflictAndItsRowIsReverted() throws IOException {
    RevertSpec spec = submitJob(putColumns(3), deleteRow());
    for (int count = 0; count <= 200_000; count++) {
      source.writeCells(List.of(createCell(ROW, Ints.toByteArray(1), CellType.PUT, time.get())));
    }

    RevertJob job = runJob(spec);

    assertThat(job.error()).isNull();
    assertThat(job.totals().conflictCount()).isEqualTo(1);
    assertThat(job.totals().restoredCellCount()).isEqualTo(2);
  }

  private void recreateFamily() {
    source.logOperation(new Operation.AlterTable(new TableSchema("t", Cell.EMPTY, List.of())));
    source.logOperation(new Operation.AlterTable(ScriptedSource.SCHEMA));
  }

  private long getValue() {
    assertThat(source.puts).hasSize(1);
    return Longs.fromByteArray(source.puts.firstEntry().getValue().value());
  }

  /** Returns a time after the write. */
  private long putColumns(int columnCount) throws IOException {
    source.writeCells(
        IntStream.range(0, columnCount)
            .mapToObj(index -> createCell(ROW, Ints.toByteArray(index), CellType.PUT, time.get()))
            .toList());
    return source.sealSegment();
  }

  private long deleteRow() throws IOException {
    source.writeCells(
        List.of(createCell(ROW, Cell.EMPTY, CellType.DELETE_FAMILY, time.addAndGet(10))));
    time.addAndGet(10);
    return source.sealSegment();
  }

  private RevertSpec submitJob(long from, long to) throws IOException {
    return submitJob(from, to, KeyRange.ALL, RevertSpec.Mode.APPLY);
  }

  private RevertSpec submitJob(long from, long to, KeyRange rows, RevertSpec.Mode mode)
      throws IOException {
    time.incrementAndGet();
    RevertSpec spec =
        reverts.submitJob(new Reverts.Request("acme", "t", from, to, rows, mode)).spec();
    source.sealSegment();
    return spec;
  }

  private RevertJob runJob(RevertSpec spec) throws IOException {
    time.incrementAndGet();
    assertThat(runner.advanceJob(spec.id())).isTrue();
    return store.readJob(spec);
  }
}
