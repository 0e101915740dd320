package dev.tallow.remote.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.HeapBudget;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class StepHeapTest {
  private static final byte[] KEY = {'k'};
  private static final TableSchema SCHEMA =
      TableSchema.ofFamily(
          new TableSchema.Family(
              KEY, 1, 0, Integer.MAX_VALUE, TableSchema.KeepDeleted.FALSE, false));

  private final AtomicInteger writeCount = new AtomicInteger();
  @TempDir private Path directory;

  @Test
  @Timeout(300)
  void onlyALargeRangeWaitsForTheServersHeapBudget() throws Exception {
    TableStep large = createStep("large", 10_000_000);
    FutureTask<?> task = new FutureTask<>(() -> large.applyRange(null));
    Thread thread = new Thread(task);

    try (var unused = HeapBudget.RANGES.reserveBytes(Long.MAX_VALUE)) {
      thread.start();
      await().forever().until(() -> task.isDone() || LockSupport.getBlocker(thread) != null);
      assertThat(writeCount).hasValue(0);

      createStep("small", 1000).applyRange(null);
      assertThat(writeCount).hasValue(1);
    }

    task.get();
    assertThat(writeCount).hasValue(2);
  }

  @Test
  @Timeout(300)
  void smallRangeFromFramesWaitsOnlyForTheBudgetOfShortSteps() throws Exception {
    TableStep current = createStep("current", 1_000_000, /* keepsFrame= */ true);
    FutureTask<?> task = new FutureTask<>(() -> current.applyRange(null));
    Thread thread = new Thread(task);

    try (var unused = HeapBudget.RANGES.reserveBytes(Long.MAX_VALUE)) {
      try (var unusedToo = HeapBudget.SHORT_STEPS.reserveBytes(Long.MAX_VALUE)) {
        thread.start();
        await().forever().until(() -> task.isDone() || LockSupport.getBlocker(thread) != null);
        assertThat(writeCount).hasValue(0);
      }
      task.get();
    }
    assertThat(writeCount).hasValue(1);
  }

  private TableStep createStep(String name, int valueBytes) throws IOException {
    return createStep(name, valueBytes, /* keepsFrame= */ false);
  }

  private TableStep createStep(String name, int valueBytes, boolean keepsFrame) throws IOException {
    Storage storage = Storages.open(new FileObjectStore(directory));
    TenantCatalog catalog =
        new Repository(storage, InstantSource.system()).open(new TenantId(name, 1));
    RunFormat.Writer run =
        storage.getRunFormat(catalog.getTenant()).newWriter(RunFormat.Effort.FAST);
    run.append(
        "t", new Cell(KEY, KEY, KEY, 1, CellType.PUT, new byte[valueBytes], Cell.EMPTY, 1, 1));
    RunFormat.Encoded part = run.finish();
    Segment segment =
        new Segment(
            0, 1, List.of(catalog.storePart(part.object(), part.content())), List.of(), null);
    catalog.appendSegments(List.of(segment), 0);
    RecentFrames frames = new RecentFrames();
    if (keepsFrame) {
      frames.addFrame(catalog.getTenant(), LogFrame.encode(0, segment, List.of(part.content())));
    }

    StandbyReplica replica =
        Reflection.newProxy(
            StandbyReplica.class,
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "findSchema" -> Optional.of(SCHEMA);
                  case "writeCells" -> writeCount.incrementAndGet();
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    StandbyContext context =
        new StandbyContext(catalog, storage, null, null, null, null, null, Runnable::run, frames);
    return new TableStep(
        replica,
        new StepInput(context, catalog.getState(), new Step(0, 1, List.of())),
        new TableRange("t", "t", KeyRange.ALL, TableRange.WriteMethod.MUTATIONS),
        new StandbyState.Tombstones(-1, -1),
        Attempt.FIRST,
        () -> {});
  }
}
