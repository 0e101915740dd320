package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.format.LogFrame;
import dev.tallow.common.group.FrameReceipt;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.Segment;
import dev.tallow.common.store.RunFormat;
import dev.tallow.remote.catalog.StandbyState.Phase;
import dev.tallow.remote.receive.FrameReceiver;
import dev.tallow.remote.standby.StandbyStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The steps that a tail records, as every server reads them. */
class CompletedStepTest {
  private static final StandbyState.Tombstones TOMBSTONES = new StandbyState.Tombstones(7, 3, 9);

  private RepositoryFixture fixture;
  private FrameReceiver receiver;
  private long start;

  @BeforeEach
  void startFollowing(@TempDir Path directory) throws IOException {
    fixture = new RepositoryFixture(directory);
    receiver =
        new FrameReceiver(fixture.repository, "owner", name -> true, fixture.clock, Runnable::run);
    start = fixture.appendRow();
    fixture.catalog.updateStandby(
        state ->
            state
                .withEpoch(1)
                .withPhase(Phase.BASELINING)
                .withPhase(Phase.FOLLOWING)
                .withProgress(start, start, state.replica().withFencedEpoch(1)));
  }

  /** Sends the next 10 ms of log, and returns their end. */
  private long sendFrame(boolean isIdle) throws IOException {
    long from = fixture.catalog.refresh().logEnd();
    LogFrame frame = isIdle ? LogFrame.ofIdle(0, from, from + 10) : createFrame(from);
    assertThat(receiver.receiveFrames(Map.of(TENANT, frame)).join().get(TENANT).status())
        .isEqualTo(FrameReceipt.Status.DURABLE);
    return frame.getTo();
  }

  /** A tail keeps the summary of every frame with an operation, so this has only a cell. */
  private LogFrame createFrame(long from) {
    RunFormat.Writer writer = fixture.storage.getRunFormat(TENANT).newWriter(RunFormat.Effort.FAST);
    byte[] key = {'k'};
    writer.append("t", new Cell(key, key, key, 1, CellType.PUT, key, Cell.EMPTY, from + 1, 1));
    RunFormat.Encoded run = writer.finish();
    return LogFrame.encode(
        0,
        new Segment(from, from + 10, List.of(run.object()), List.of(), null),
        List.of(run.content()));
  }

  private void recordStep(long from, long to) {
    byte[] step = new CompletedStep(1, from, to, TOMBSTONES, 0).encode();
    assertThat(receiver.submitStandbyStep(TENANT, step)).isCompletedWithValue(true);
  }

  private TenantCatalog openInNewProcess() {
    return new Repository(fixture.storage, fixture.clock).open(TENANT);
  }

  private long readSyncPoint() throws IOException {
    return StandbyStatus.compute(openInNewProcess().refresh()).syncPoint();
  }

  @Test
  void stepsAdvanceTheWatermarkWithoutACommit() throws IOException {
    recordStep(start, sendFrame(false));
    long version = fixture.catalog.getVersion();
    long to = sendFrame(false);

    recordStep(start, to);

    assertThat(readSyncPoint()).isEqualTo(to);
    assertThat(openInNewProcess().refresh().standby().replica().tombstones()).isEqualTo(TOMBSTONES);
    assertThat(fixture.catalog.getVersion()).isEqualTo(version);
  }

  @Test
  void decisionOfAnyProcessSeesTheStep() throws IOException {
    long to = sendFrame(false);
    recordStep(start, to);

    openInNewProcess().updateStandby(state -> state.withBaselineRequired(Long.MAX_VALUE));

    assertThat(readSyncPoint()).isEqualTo(to);
  }

  @Test
  void stepOutlastsItsTail() throws IOException {
    long to = sendFrame(false);
    recordStep(start, to);

    fixture.repository.getTails().getFolder().detachTenant(TENANT);

    assertThat(fixture.catalog.refresh().tails().attachments()).isEmpty();
    assertThat(readSyncPoint()).isEqualTo(to);
  }

  /** The earlier epoch is not fenced yet, and may begin its next step from this record. */
  @Test
  void stepCountsAfterTheCommitOfALaterEpoch() throws IOException {
    long to = sendFrame(false);
    openInNewProcess().updateStandby(state -> state.withEpoch(2));

    recordStep(start, to);

    assertThat(readSyncPoint()).isEqualTo(to);
  }

  @Test
  void stepDoesNotEndItsReplayNorOutlastALoad() throws IOException {
    long to = sendFrame(false);
    fixture.catalog.updateStandby(
        state -> state.withEpoch(2).withProgress(start, to, state.replica()));

    recordStep(start, to);
    assertThat(readSyncPoint()).isEqualTo(start);

    fixture.catalog.updateStandby(
        state -> state.withProgress(start, start, state.replica().withFencedEpoch(2)));
    assertThat(readSyncPoint()).isEqualTo(start);
  }

  @Test
  void stepAfterACommitThatTheCatalogLacksChangesNothing() throws IOException {
    long lostWatermark = sendFrame(false);

    recordStep(lostWatermark, sendFrame(false));

    assertThat(readSyncPoint()).isEqualTo(start);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "8, false", "8, true"})
  void syncPointOfAStoppedStandbyStaysAtTheEndOfItsIdleRange(int frameCount, boolean isFolded)
      throws IOException {
    for (int count = 0; count < 8; count++) {
      sendFrame(true);
      recordStep(start, sendFrame(false));
    }
    long idleEnd = sendFrame(true);
    for (int count = 0; count < frameCount; count++) {
      sendFrame(false);
      sendFrame(true);
    }

    if (isFolded) {
      fixture.catalog.foldFrames();
    }

    assertThat(readSyncPoint()).isEqualTo(idleEnd);
  }

  @Test
  void frameAfterAnIdleRangeDoesNotMoveTheSyncPointBack() throws IOException {
    recordStep(start, sendFrame(false));
    long idleEnd = sendFrame(true);

    sendFrame(false);
    sendFrame(true);
    sendFrame(false);

    assertThat(readSyncPoint()).isEqualTo(idleEnd);
  }

  @Test
  void recordWithoutAClockTimestampIsRead() {
    byte[] content = new CompletedStep(1, 2, 3, TOMBSTONES, 4).encode();

    assertThat(CompletedStep.parse(Arrays.copyOf(content, 6 * Long.BYTES)))
        .isEqualTo(new CompletedStep(1, 2, 3, new StandbyState.Tombstones(7, 3), 4));
  }
}
