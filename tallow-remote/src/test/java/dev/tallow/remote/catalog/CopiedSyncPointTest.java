package dev.tallow.remote.catalog;

import static com.google.common.base.Preconditions.checkState;
import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.format.LogFrame;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.work.HeapBudget;
import dev.tallow.remote.receive.FrameReceiver;
import dev.tallow.remote.standby.StandbyStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The standby's sync point in a second copy, which a promotion that the copy lacks is given. */
class CopiedSyncPointTest {
  @TempDir private Path directory;
  private RepositoryFixture fixture;
  private long syncPoint;

  @BeforeEach
  void recordStepInTail() throws IOException {
    fixture = new RepositoryFixture(directory.resolve("source"));
    long start = fixture.completeFull().requireCut();
    fixture.catalog.updateStandby(
        state ->
            state
                .withEpoch(1)
                .withPhase(StandbyState.Phase.BASELINING)
                .withPhase(StandbyState.Phase.FOLLOWING)
                .withProgress(start, start, state.replica().withFencedEpoch(1)));
    syncPoint = fixture.time.addAndGet(1_000);
    ObjectRef part = fixture.storeRow(syncPoint);
    byte[] content =
        fixture.storage.objects().read(fixture.catalog.getDirectory() + "/" + part.name());
    Segment segment = new Segment(start, syncPoint, List.of(part), List.of(), null);
    var receiver =
        new FrameReceiver(fixture.repository, "server", name -> true, fixture.clock, Runnable::run);
    receiver.receiveFrames(Map.of(TENANT, LogFrame.encode(0, segment, List.of(content)))).join();
    var step = new CompletedStep(1, start, syncPoint, StandbyState.Replica.NONE.tombstones(), 0);
    receiver.submitStandbyStep(TENANT, step.encode()).join();
    checkState(
        StandbyStatus.compute(fixture.catalog.refresh()).syncPoint() == syncPoint,
        "the step is not recorded");
  }

  @Test
  void copyHasAFoldedStep() throws IOException {
    fixture.repository.getTails().getFolder().detachTenant(TENANT);

    assertThat(readCopiedSyncPoint()).isEqualTo(syncPoint);
  }

  @Test
  void copyHasAnUnfoldedStep() throws IOException {
    assertThat(readCopiedSyncPoint()).isEqualTo(syncPoint);
  }

  @Test
  void copiedWatermarkIncludesTheIdleLogAfterTheLastStep() throws IOException {
    long stepEnd = syncPoint;
    syncPoint = fixture.time.addAndGet(10_000);
    fixture.catalog.appendSegments(List.of(Segment.ofIdle(stepEnd, syncPoint)), 0);

    assertThat(takeSnapshot().standby().watermark()).isEqualTo(syncPoint);
  }

  private long readCopiedSyncPoint() throws IOException {
    return StandbyStatus.compute(takeSnapshot()).syncPoint();
  }

  private CatalogState takeSnapshot() throws IOException {
    Repository source = new Repository(fixture.storage, fixture.clock);
    Repository destination = new RepositoryFixture(directory.resolve("copy")).repository;
    CatalogState snapshot =
        new CatalogCopy(source.open(TENANT), destination.open(TENANT))
            .takeSnapshot(new HeapBudget(1L << 32));
    checkState(snapshot.logEnd() == syncPoint, "the copy lacks the frame");
    return snapshot;
  }
}
