package dev.tallow.remote.receive;

import static dev.tallow.remote.catalog.RepositoryFixture.TABLE;
import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import dev.tallow.common.crypto.EncryptedObjectStore;
import dev.tallow.common.crypto.KeyRing;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.full.Rows;
import dev.tallow.common.group.FrameReceipt;
import dev.tallow.common.group.GroupCollector;
import dev.tallow.common.group.GroupLogs;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.SegmentMerger;
import dev.tallow.remote.catalog.CatalogChange;
import dev.tallow.remote.catalog.CatalogMachine;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.RepositoryFixture;
import dev.tallow.remote.catalog.Tails;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.image.LogRange;
import dev.tallow.remote.retention.Eraser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Frames against the real catalog, on an encrypted directory. */
class FrameReceiverTest {
  @TempDir Path directory;
  private RepositoryFixture fixture;
  private TenantCatalog catalog;
  private LogReceiver receiver;
  private long start;

  @BeforeEach
  void completeFull() throws IOException {
    ObjectStore store = new FileObjectStore(directory);
    MasterKeys keys = MasterKeys.generate();
    fixture =
        new RepositoryFixture(new EncryptedObjectStore(store, new KeyRing(store, () -> keys)));
    catalog = fixture.catalog;
    receiver = new LogReceiver(fixture.repository, fixture.clock, Runnable::run);
    fixture.completeFull();
    start = catalog.refresh().logEnd();
    fixture.time.addAndGet(1_000);
  }

  @Test
  void groupLogOfAnyNodeNameIsOneValidHdfsName() {
    String process = "rack/backup1:7420";
    String log =
        new FrameReceiver(fixture.repository, process, name -> true, fixture.clock, Runnable::run)
            .getLogName();

    assertThat(log).doesNotContain(":", "/");
    assertThat(GroupLogs.parseAuthor(log)).isEqualTo(process);
  }

  /** All times are relative to the end of the full's log. */
  private LogFrame createFrame(
      long from, long to, List<Long> writeTimes, TimedOperation... operations) {
    RunFormat.Writer writer = fixture.storage.getRunFormat(TENANT).newWriter(RunFormat.Effort.FAST);
    for (long time : writeTimes) {
      byte[] row = Longs.toByteArray(time);
      writer.append(
          TABLE,
          new Cell(
              row,
              new byte[] {'f'},
              Cell.EMPTY,
              1,
              CellType.PUT,
              row,
              Cell.EMPTY,
              start + time,
              time));
    }
    RunFormat.Encoded run = writer.finish();
    Segment segment =
        new Segment(start + from, start + to, List.of(run.object()), List.of(operations), null);
    return LogFrame.encode(0, segment.withClockError(from), List.of(run.content()));
  }

  private FrameReceipt sendFrame(LogReceiver target, LogFrame frame) {
    return target.receiveFrames(Map.of(TENANT, frame)).join().get(TENANT);
  }

  private void sendWrite(long from, long to) {
    assertThat(sendFrame(receiver, createFrame(from, to, List.of(to))))
        .isEqualTo(new FrameReceipt(FrameReceipt.Status.DURABLE, start + to));
  }

  private Repository openOtherServer() {
    return new Repository(Storages.open(fixture.storage.objects()), fixture.clock);
  }

  private List<Long> foldAndListWrites() throws IOException {
    TenantCatalog other = openOtherServer().open(TENANT);
    other.foldFrames();
    List<Long> times = new ArrayList<>();
    new SegmentMerger(
            fixture.storage.objects(), other.getDirectory(), fixture.storage.getRunFormat(TENANT))
        .readCells(
            other.refresh().listSegments(start, Long.MAX_VALUE).stream()
                .filter(segment -> segment.gap() == null)
                .toList(),
            (table, cell) -> times.add(cell.commitTime() - start));
    return times;
  }

  @Test
  void everyServerSeesConfirmedFramesWithTheirOperations() throws IOException {
    TimedOperation drop = new TimedOperation(start + 15, new Operation.DropTable("secret-name"));
    sendWrite(0, 10);
    sendFrame(receiver, createFrame(10, 20, List.of(12L), drop));
    receiver.receiveIdleRanges(Map.of(TENANT, Segment.ofIdle(start + 20, start + 30))).join();

    for (CatalogState state :
        List.of(catalog.getState(), openOtherServer().open(TENANT).refresh())) {
      assertThat(state.listSegments(start, Long.MAX_VALUE))
          .extracting(
              Segment::isUnfolded, Segment::to, Segment::operations, Segment::clockErrorMillis)
          .containsExactly(
              Tuple.tuple(true, start + 20, List.of(drop), 10L),
              Tuple.tuple(false, start + 30, List.of(), null));
      assertThat(Chains.findLiveChain(state).orElseThrow().window().to()).isEqualTo(start + 30);
    }
  }

  private List<Long> readWrites(CatalogState state, long from, long to) throws IOException {
    try (LogRange log =
        new LogRange(
            fixture.storage, openOtherServer().open(TENANT), state, start + from, start + to)) {
      return Rows.readCells(log.read(TABLE, KeyRange.ALL), Long.MAX_VALUE).stream()
          .map(cell -> cell.commitTime() - start)
          .toList();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void readerFindsEachWriteOnceWhereverAFoldOvertakesIt(int foldedFrameCount) throws IOException {
    for (int index = 0; index < 3; index++) {
      sendFrame(
          receiver,
          createFrame(10 * index, 10 * index + 10, List.of(10L * index + 3, 10L * index + 10)));
      if (index + 1 == foldedFrameCount) {
        catalog.foldFrames();
      }
    }
    // The state of a reader that has seen no fold.
    CatalogState stale =
        CatalogMachine.INSTANCE.apply(
            CatalogState.EMPTY,
            new CatalogChange.AppendSegment(Segment.ofUnfolded(start, start + 30, List.of())));

    assertThat(readWrites(stale, 5, 25)).containsExactly(10L, 13L, 20L, 23L);
  }

  @Test
  void readerNeverTakesLostFramesForAnIdleRange() throws IOException {
    sendWrite(0, 10);
    CatalogState state = catalog.getState();
    FileObjectStore files = new FileObjectStore(directory);
    String marker = "group-packs/" + files.list("group-packs").get(0).name() + "/active";
    files.delete("group-packs");

    assertThatThrownBy(() -> readWrites(state, 0, 10)).hasMessageContaining("cannot be read");
    // Without the marker, a fold waits for the directory to return.
    files.create(marker, new byte[0]);
    openOtherServer().open(TENANT).foldFrames();
    assertThatThrownBy(() -> readWrites(state, 0, 10)).hasMessageContaining("cannot be read");
  }

  /** Submits frames of one write each, starting at {@code starts}, before any commit. */
  private List<FrameReceipt.Status> sendBeforeCommit(long... starts) throws IOException {
    FrameReceiver frames =
        new FrameReceiver(fixture.repository, "server", name -> true, fixture.clock, Runnable::run);
    frames.receiveFrames(Map.of(TENANT, createFrame(0, 10, List.of(10L)))).join();
    frames.setWakeUp(() -> {});
    List<CompletableFuture<Map<TenantId, FrameReceipt>>> receipts = new ArrayList<>();
    for (long from : starts) {
      receipts.add(
          frames.receiveFrames(Map.of(TENANT, createFrame(from, from + 10, List.of(from + 10)))));
    }
    while (frames.commitIfDue().isPresent()) {
      fixture.time.addAndGet(100);
    }
    assertThat(receipts).allMatch(CompletableFuture::isDone);
    return receipts.stream().map(receipt -> receipt.join().get(TENANT).status()).toList();
  }

  @Test
  void oneSuccessorWaitsForTheCommitOfItsPredecessor() throws IOException {
    assertThat(sendBeforeCommit(10, 20, 30))
        .containsExactly(
            FrameReceipt.Status.DURABLE, FrameReceipt.Status.DURABLE, FrameReceipt.Status.BUSY);
    assertThat(foldAndListWrites()).containsExactly(10L, 20L, 30L);
  }

  @Test
  void frameReplacesTheSuccessorThatOvertookIt() throws IOException {
    assertThat(sendBeforeCommit(20, 10))
        .containsExactly(FrameReceipt.Status.BUSY, FrameReceipt.Status.DURABLE);
    assertThat(foldAndListWrites()).containsExactly(10L, 20L);
  }

  @Test
  void overlappingFrameIsTrimmed() throws IOException {
    sendWrite(0, 10);

    assertThat(sendFrame(receiver, createFrame(0, 5, List.of(3L))))
        .isEqualTo(new FrameReceipt(FrameReceipt.Status.DURABLE, start + 10));
    assertThat(sendFrame(receiver, createFrame(0, 20, List.of(10L, 20L))))
        .isEqualTo(new FrameReceipt(FrameReceipt.Status.DURABLE, start + 20));
    assertThat(foldAndListWrites()).containsExactly(10L, 20L);
  }

  @Test
  void startOfAMasterInsideTheLogNeedsASegment() {
    sendWrite(0, 10);
    TimedOperation restart = new TimedOperation(start + 5, new Operation.StartMaster(start + 15));

    assertThat(sendFrame(receiver, createFrame(0, 20, List.of(20L), restart)))
        .isEqualTo(new FrameReceipt(FrameReceipt.Status.DISCONTIGUOUS, start + 10));
  }

  @Test
  void gapFollowsTheConfirmedFramesAndLaterFramesFollowIt() throws IOException {
    sendWrite(0, 10);
    Gap gap = new Gap(Gap.Cause.CAP_BREACH, "cap reached");

    openOtherServer()
        .open(TENANT)
        .appendSegments(List.of(Segment.ofGap(start, start + 20, gap)), 0);

    assertThat(sendFrame(receiver, createFrame(20, 30, List.of(30L)))).isEqualTo(FrameReceipt.BUSY);
    sendWrite(20, 30);
    assertThat(foldAndListWrites()).containsExactly(10L, 30L);
    assertThat(catalog.refresh().listSegments(start + 10, start + 20))
        .containsExactly(Segment.ofGap(start + 10, start + 20, gap));
  }

  @Test
  void incrementalAndPinIncludeTheConfirmedFramesAsSegments() throws IOException {
    sendWrite(0, 10);
    assertThat(catalog.commitIncremental().cut()).isEqualTo(start + 10);
    sendWrite(10, 20);

    CatalogState pinned = openOtherServer().open(TENANT).pin("reader", Duration.ofMinutes(1));

    assertThat(pinned.logEnd()).isEqualTo(start + 20);
    assertThat(pinned.log()).noneMatch(Segment::isUnfolded);
  }

  @Test
  void tenantMovesToTheServerThatReceivesItsFrames() throws IOException {
    sendWrite(0, 10);
    LogReceiver other = new LogReceiver(openOtherServer(), fixture.clock, Runnable::run);

    assertThat(sendFrame(other, createFrame(10, 20, List.of(20L))).logEnd()).isEqualTo(start + 20);
    assertThat(catalog.refresh().logEnd()).isEqualTo(start + 20);
    assertThat(foldAndListWrites()).containsExactly(10L, 20L);
  }

  @Test
  void outdatedCatalogIsReadAgainOnceItsFramesAreReleased() throws IOException {
    TimedOperation drop = new TimedOperation(start + 5, new Operation.DropTable(TABLE));
    sendFrame(receiver, createFrame(0, 10, List.of(2L), drop));
    Repository other = openOtherServer();
    other.open(TENANT).foldFrames();
    collectLogs(other);
    sendWrite(10, 20);

    assertThat(catalog.getState().listSegments(start, Long.MAX_VALUE))
        .flatExtracting(Segment::operations)
        .containsExactly(drop);
  }

  @Test
  void frameOfATenantWithoutLogNeedsASegment() {
    TenantId unknown = new TenantId("unknown", 1);

    assertThat(receiver.receiveFrames(Map.of(unknown, createFrame(0, 10, List.of(5L)))).join())
        .containsEntry(unknown, FrameReceipt.DETACHED);
  }

  @Test
  void shortIdleRangeOfAnEarlierAgentAttachesNoTail() throws IOException {
    receiver.receiveHeartbeat(Map.of(TENANT, Segment.ofIdle(start, start + 12_000))).join();
    assertThat(catalog.refresh().tails().attachments()).isEmpty();

    receiver.receiveHeartbeat(Map.of(TENANT, Segment.ofIdle(start, start + 30_000))).join();
    assertThat(catalog.refresh().logEnd()).isEqualTo(start + 30_000);
  }

  @Test
  void idleTenantIsAttachedAgainAfterItsCatalogLostTheAttachment() throws IOException {
    receiver.receiveIdleRanges(Map.of(TENANT, Segment.ofIdle(start, start + 10))).join();
    catalog.commit(update -> update.add(new CatalogChange.SetTails(Tails.NONE)));

    collectLogs(fixture.repository);
    receiver.receiveIdleRanges(Map.of(TENANT, Segment.ofIdle(start, start + 20))).join();

    assertThat(catalog.refresh().logEnd()).isEqualTo(start + 20);
  }

  @Test
  void erasedTenantKeepsNoPackAndGetsNoFrame() throws Exception {
    sendWrite(0, 10);

    new Eraser(fixture.repository, fixture.storage, tenant -> {}, (tenant, trash) -> true)
        .eraseTenant(TENANT);
    collectLogs(fixture.repository);

    String log = Iterables.getOnlyElement(fixture.repository.getTails().getLogs().listLogs());
    assertThat(fixture.storage.objects().list("group-packs/" + log))
        .extracting(ObjectStore.Entry::name)
        .containsExactly("active");
    assertThat(sendFrame(receiver, createFrame(10, 20, List.of(20L))))
        .isEqualTo(FrameReceipt.DETACHED);
  }

  private static void collectLogs(Repository server) throws IOException {
    GroupLogs logs = server.getTails().getLogs();
    for (String log : logs.listLogs()) {
      new GroupCollector(logs, server.getTails(), Runnable::run).collectLog(log);
    }
  }

  @Test
  void controlsOfAnotherServersTenantNeedNoGroupLog() throws IOException {
    sendWrite(0, 10);
    fixture.storage.objects().delete("groups");
    Repository other = openOtherServer();
    fixture.repository.open(TENANT).setHold(new Controls.Hold(1, "legal request"));

    assertThat(other.findControls(TENANT).hold()).isNotNull();
  }
}
