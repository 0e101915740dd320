package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TABLE;
import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.Superseded;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.remote.image.NetSegmentProver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The proof of net changes, if a RegionServer assigns timestamps from a clock that leads. */
class NetSegmentClockLeadTest {
  private static final byte[] KEY = {'k'};
  private RepositoryFixture fixture;

  @BeforeEach
  void createRepository(@TempDir Path directory) throws IOException {
    fixture = new RepositoryFixture(directory);
  }

  @Test
  void netChangesWithAPlainDeleteAreRestorable() throws IOException {
    assertNetChangesAreRestorable(0);
  }

  @Test
  @ExpectedToFail(
      value = "any lead makes a tombstone future-dated",
      withExceptions = AssertionError.class)
  void netChangesWithAPlainDeleteAreRestorableIfItsServerLeadsBy50Millis() throws IOException {
    assertNetChangesAreRestorable(50);
  }

  private void assertNetChangesAreRestorable(long leadMillis) throws IOException {
    long cut = fixture.completeFull().requireCut();
    long origin = fixture.time.addAndGet(1_000);
    long to = fixture.time.addAndGet(60_000);
    var family =
        new TableSchema.Family(KEY, 1, 0, Integer.MAX_VALUE, TableSchema.KeepDeleted.FALSE, false);
    var creation =
        new Operation.CreateTable(new TableSchema(TABLE, Cell.EMPTY, List.of(family)), List.of());
    List<ObjectRef> parts =
        List.of(
            storeCell(CellType.DELETE_FAMILY, origin + 10_000, leadMillis),
            storeCell(CellType.PUT, origin + 50_000, leadMillis));
    Superseded backfill =
        Superseded.ofPending(origin, List.of(new ObjectRef("backfill", 1, 0, 1)), List.of(TABLE));
    fixture.catalog.appendSegments(
        List.of(
            new Segment(
                cut, origin, List.of(), List.of(new TimedOperation(origin, creation)), null),
            new Segment(origin, to, parts, List.of(), null, backfill, null)),
        0);

    new NetSegmentProver(
            fixture.storage, fixture.repository, fixture.clock, ForkJoinPool.commonPool())
        .runOnce(TENANT);

    assertThat(Chains.findNewestWindow(fixture.catalog.refresh()).map(Window::to)).contains(to);
  }

  private ObjectRef storeCell(CellType type, long commitTime, long leadMillis) throws IOException {
    return fixture.storeCell(
        new Cell(
            KEY,
            KEY,
            Cell.EMPTY,
            commitTime + leadMillis,
            type,
            Cell.EMPTY,
            Cell.EMPTY,
            commitTime,
            commitTime));
  }
}
