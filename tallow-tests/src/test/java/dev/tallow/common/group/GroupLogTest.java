package dev.tallow.common.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.Trash;
import dev.tallow.server.Server;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Single histories of the group log, on a directory. The simulation has the random ones. */
class GroupLogTest extends GroupLogFixture {
  @Test
  void commitOfManyTenantsCreatesOnePackOneCommitAndTheirCopies() throws IOException {
    first.calls.clear();
    first.commitRound(10);

    assertThat(first.calls)
        .filteredOn(call -> !call.startsWith("read"))
        .containsExactly("createUnique", "createUnique", "create", "list", "create");
  }

  @Test
  void readOfTheNewestFramesOnAnotherServerSkipsTheEarlierPacks() throws IOException {
    for (long from = 10; from < 410; from += 10) {
      first.commitRound(from);
    }
    TailReader reader = new TailReader(second.logs, second.catalog);
    second.calls.clear();

    TailReader.UnfoldedLog log = reader.readUnfoldedLog(ACME, 385, Long.MAX_VALUE);

    assertThat(log.to()).isEqualTo(410);
    assertThat(log.frames()).extracting(LogFrame::getTo).containsExactly(380L, 390L, 400L, 410L);
    // The whole tail takes two for each of its 40 packs.
    assertThat(second.calls).filteredOn("readUpTo"::equals).hasSizeLessThan(12);
  }

  @Test
  void foldKeepsTheClockErrorsOfStoredAndIdleFrames() throws IOException {
    first.commitRound(10);
    first.commitFrame(
        ACME, LogFrame.encode(0, Segment.ofIdle(20, 30).withClockError(9L), List.of()));
    second.folder.foldTenant(ACME);

    assertThat(second.catalog.refreshState(ACME).segments())
        .extracting(Segment::clockErrorMillis)
        .containsExactly(null, 3L, 9L);
  }

  @Test
  void unfoldedLogKeepsTheClockErrorOfIdleFrames() throws IOException {
    first.commitFrame(
        ACME, LogFrame.encode(0, Segment.ofIdle(10, 30).withClockError(9L), List.of()));

    assertThat(
            new TailReader(second.logs, second.catalog)
                .readUnfoldedLog(ACME, 1 << 20)
                .mergeFrames(
                    second.logs.getStorage().getRunFormat(ACME), RunFormat.Encoded::object))
        .extracting(Segment::clockErrorMillis)
        .containsExactly(9L);
  }

  @Test
  void idleFrameNeedsNoPack() throws IOException {
    first.commitFrame(ACME, LogFrame.ofIdle(0, 10, 500));

    assertThat(listPacks()).isEmpty();
    assertThat(new TailReader(second.logs, second.catalog).readLogEnd(ACME)).isEqualTo(500);
  }

  @Test
  void l1WriterThatResumesAfterAMoveConfirmsOnlyTheTenantThatStayed() throws IOException {
    first.commitRound(10);
    first.pauseBefore("create", "groups/", () -> second.attachTenants(ACME));

    CompletableFuture<FrameReceipt> stayed = first.writer.submitFrame(BETA, createFrame(BETA, 20));
    assertThat(first.commitFrame(ACME, createFrame(ACME, 20))).isEqualTo(FrameReceipt.DETACHED);
    assertThat(stayed.join().logEnd()).isEqualTo(30);
    assertThat(second.commitFrame(ACME, createFrame(ACME, 20)).logEnd()).isEqualTo(30);
    assertThat(foldAndDescribe(ACME)).containsExactly("15", "25");
  }

  @Test
  void l1FinishedLogStillFencesItsWriter() throws IOException {
    first.commitRound(10);
    second.logs.sealLog(first.writer.getLogName());
    second.folder.foldTenant(ACME);
    second.folder.foldTenant(BETA);
    second.collectLog(first);

    assertThat(second.logs.listLogs()).isEmpty();
    assertThat(store.list("groups/" + first.writer.getLogName())).hasSize(3);
    assertThat(first.commitFrame(ACME, createFrame(ACME, 20))).isEqualTo(FrameReceipt.DETACHED);
    assertThat(first.writer.isSealed()).isTrue();
  }

  @Test
  void l2AttachmentThatAGapOvertakesAcceptsNoFrame() throws IOException {
    Segment gap = Segment.ofGap(10, 17, new Gap(Gap.Cause.OPERATOR, "re-baseline"));
    second.pauseBefore(
        "create",
        "tenants/",
        () -> {
          first.folder.detachTenant(ACME);
          first.catalog.commitChanges(ACME, state -> List.of(new SegmentCatalog.Append(gap)));
        });
    second.attachTenants(ACME);

    assertThat(second.commitFrame(ACME, createFrame(ACME, 10))).isEqualTo(FrameReceipt.DETACHED);
  }

  @Test
  void frameOfAnotherTermOrWithoutItsPredecessorIsRefused() throws IOException {
    assertThat(first.commitFrame(ACME, LogFrame.ofIdle(1, 10, 20)))
        .isEqualTo(new FrameReceipt(FrameReceipt.Status.WRONG_TERM, 0));
    assertThat(first.commitFrame(ACME, createFrame(ACME, 20)))
        .isEqualTo(new FrameReceipt(FrameReceipt.Status.DISCONTIGUOUS, 10));
  }

  @Test
  void l4WriterHoldsOneFramePerTenant() {
    first.writer.submitFrame(ACME, createFrame(ACME, 10));

    assertThat(first.writer.submitFrame(ACME, createFrame(ACME, 20)))
        .isCompletedWithValue(FrameReceipt.BUSY);
  }

  @Test
  void l4FoldOfALongTailTakesSeveralCommits() throws IOException {
    for (long from = 10; from < 50; from += 10) {
      first.commitRound(from);
    }
    int twoFrameBytes = 2 * createFrame(ACME, 10).getContent().length;

    new TailFolder(second.logs, second.catalog, twoFrameBytes - 9).foldTenant(ACME);

    assertThat(second.catalog.refreshState(ACME).segments())
        .extracting(Segment::to)
        .containsExactly(10L, 30L, 50L);
  }

  @Test
  void l5DamageAtAnyOffsetOfAPackCostsAtMostOneFrame() throws IOException {
    first.commitRound(10);
    String name = deleteCopy(listPacks().get(0));
    byte[] content = store.read(name);
    List<Integer> lostCounts = new ArrayList<>();
    for (int offset = 0; offset < content.length; offset += 5) {
      byte[] damaged = content.clone();
      damaged[offset] ^= 1;
      store.replace(name, damaged);
      Server server = new Server("reader");
      TailReader reader = new TailReader(server.logs, server.catalog);
      lostCounts.add(
          2
              - reader.readUnfoldedLog(ACME, 1 << 20).frames().size()
              - reader.readUnfoldedLog(BETA, 1 << 20).frames().size());
    }

    assertThat(lostCounts).containsOnly(0, 1);
  }

  @Test
  void l5LostPackIsAGapOnlyOfItsTenants() throws IOException {
    first.commitRound(10);
    first.writer.submitFrame(BETA, LogFrame.ofIdle(0, 20, 30));
    first.commitFrame(ACME, createFrame(ACME, 20));
    first.commitRound(30);
    store.delete(deleteCopy(listPacks().get(1)));

    assertThat(foldAndDescribe(ACME)).containsExactly("15", "CORRUPTION (20, 30]", "35");
    assertThat(foldAndDescribe(BETA)).containsExactly("15", "35");
  }

  @Test
  void l5WriterFoldsALostPackFromItsCache() throws IOException {
    first.commitRound(10);
    store.delete(deleteCopy(listPacks().get(0)));

    first.folder.foldTenant(ACME);

    assertThat(foldAndDescribe(ACME)).containsExactly("15");
  }

  @Test
  void frameWithACorruptRunIsAGapOfItsOwnRange() throws IOException {
    RunFormat.Encoded run = new RunFormat.Encoded(new ObjectRef("", 40, 0, 1), new byte[40]);
    first.commitRound(10);
    first.commitFrame(ACME, TestFrames.encodeRun(0, 20, 30, run));
    first.commitFrame(ACME, createFrame(ACME, 30));

    assertThat(foldAndDescribe(ACME)).containsExactly("15", "CORRUPTION (20, 30]", "35");
  }

  @Test
  void l6ReaderFollowsAFoldThatDeletesItsPacks() throws IOException {
    first.commitRound(10);
    second.pauseBefore(
        "readUpTo",
        PackStore.DIRECTORY,
        () -> {
          first.folder.foldTenant(ACME);
          first.folder.foldTenant(BETA);
          first.collectLog(first);
          first.commitRound(20);
        });

    TailReader.UnfoldedLog log =
        new TailReader(second.logs, second.catalog).readUnfoldedLog(ACME, 1 << 20);

    assertThat(listPacks()).hasSize(1);
    assertThat(List.of(log.from(), log.to())).containsExactly(20L, 30L);
    assertThat(log.frames()).hasSize(1);
  }

  @Test
  void l6ErasingAKeyMakesOnlyThatTenantsFramesUnreadable() throws IOException {
    first.commitRound(10);
    keys.eraseKey(ACME, Trash.open(keyStore));

    assertThat(
            Bytes.indexOf(store.read(listPacks().get(0)), "acme".getBytes(StandardCharsets.UTF_8)))
        .isNegative();
    assertThatThrownBy(() -> foldAndDescribe(ACME)).hasMessageContaining("no key for acme@1");
    assertThat(foldAndDescribe(BETA)).containsExactly("15");
  }

  @Test
  void olderCopyKeepsFramesWhoseFoldItLacks() throws IOException {
    first.commitRound(10);
    Path copy = copyStore();
    first.folder.foldTenant(ACME);
    first.folder.foldTenant(BETA);
    // The collector has then confirmed both folds, and is about to commit the release.
    first.pauseBefore(
        "list",
        "tenants/",
        () -> {
          time.addAndGet(60_000);
          first.pauseBefore("list", "groups/", () -> store = new FileObjectStore(copy));
        });
    first.collectLog(first);

    assertThat(foldAndDescribe(ACME)).containsExactly("15");
    assertThat(foldAndDescribe(BETA)).containsExactly("15");
  }

  @Test
  void standbyStepSharesTheCommitAndReachesTheCatalogWithTheFold() throws IOException {
    CompletableFuture<Boolean> recorded = first.writer.submitStandbyStep(ACME, new byte[] {7});
    first.commitRound(10);
    second.folder.detachTenant(ACME);
    CompletableFuture<Boolean> late = first.writer.submitStandbyStep(ACME, new byte[] {8});
    first.writer.commitRequests();

    assertThat(recorded).isCompletedWithValue(true);
    assertThat(late).isCompletedWithValue(false);
    assertThat(second.catalog.refreshState(ACME).standbyStep()).containsExactly(7);
  }
}
