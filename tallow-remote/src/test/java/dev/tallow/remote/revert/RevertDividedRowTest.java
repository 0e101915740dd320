package dev.tallow.remote.revert;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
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
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reverts the drop of family f in a row of 66 MiB, which needs two slices. */
class RevertDividedRowTest {
  private static final byte[] ROW = {'r'};
  private static final int COLUMN_COUNT = 66;

  private final AtomicLong time = new AtomicLong(1_000_000);
  private final InstantSource clock = () -> Instant.ofEpochMilli(time.get());

  private record Membership(String getSelf, List<String> getMembers) implements Ownership {}

  /** The tombstone of {@code otherFamily} is in the first or the last slice. */
  @ParameterizedTest
  @CsvSource({"a, false", "z, false", "z, true"})
  void laterRowDeleteAppliesToEverySlice(
      char otherFamily, boolean isLoggedDuringJob, @TempDir Path directory) throws IOException {
    Storage storage = Storages.open(new FileObjectStore(directory));
    Repository repository = new Repository(storage, clock);
    var source = new ScriptedSource(storage, repository.open(ScriptedSource.TENANT), time);
    byte[] family = {(byte) otherFamily};
    byte[] value = new byte[1 << 20];
    for (int index = 0; index < COLUMN_COUNT; index++) {
      byte[] qualifier = Ints.toByteArray(index);
      source.writeCells(
          List.of(
              new Cell(
                  ROW,
                  ScriptedSource.FAMILY,
                  qualifier,
                  1,
                  CellType.PUT,
                  value,
                  Cell.EMPTY,
                  0,
                  0)));
      source.sealSegment();
    }
    long from = source.sealSegment();
    var remaining =
        new TableSchema.Family(
            family, 1, 0, Integer.MAX_VALUE, TableSchema.KeepDeleted.FALSE, false);
    source.logOperation(new Operation.AlterTable(TableSchema.ofFamily(remaining).withName("t")));
    source.puts.clear();
    long to = source.sealSegment();
    Cell tombstone =
        new Cell(ROW, family, Cell.EMPTY, to, CellType.DELETE_FAMILY, Cell.EMPTY, Cell.EMPTY, 0, 0);
    ScriptedSource.Hook rowDelete = () -> source.writeCells(List.of(tombstone));
    if (isLoggedDuringJob) {
      source.beforeRead = rowDelete;
    } else {
      rowDelete.runHook();
    }
    var store = new RevertStore(storage, repository);
    var context =
        new RevertContext(
            () -> new Settings(Map.of()),
            clock,
            new Membership("server", List.of("server")),
            storage,
            repository,
            store,
            spec -> source);
    time.incrementAndGet();
    var request = new Reverts.Request("acme", "t", from, to, KeyRange.ALL, RevertSpec.Mode.APPLY);
    RevertSpec spec = new Reverts(context).submitJob(request).spec();
    source.sealSegment();
    time.incrementAndGet();

    assertThat(new RevertRunner(context, tenant -> shipLog(source)).advanceJob(spec.id())).isTrue();

    RevertJob job = store.readJob(spec);
    assertThat(job.error()).isNull();
    assertThat(source.puts.size()).isZero();
    assertThat(job.totals().conflictCount()).isEqualTo(COLUMN_COUNT);
  }

  private static void shipLog(ScriptedSource source) {
    try {
      source.sealSegment();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
