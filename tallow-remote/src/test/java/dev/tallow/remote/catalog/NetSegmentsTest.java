package dev.tallow.remote.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.link.BackfillRemote;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.Superseded;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.Checksums;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NetSegmentsTest {
  private static final TenantId TENANT = RepositoryFixture.TENANT;
  private static final Gap BREACH = new Gap(Gap.Cause.CAP_BREACH, "cap reached");

  private RepositoryFixture fixture;
  private BackfillReceiver receiver;
  private long from;

  @BeforeEach
  void completeFull(@TempDir Path directory) throws IOException {
    fixture = new RepositoryFixture(directory);
    receiver = new BackfillReceiver(fixture.repository);
    from = fixture.completeFull().requireCut();
  }

  private static ObjectRef describePart(int number) {
    return new ObjectRef("part" + number, 1, Checksums.compute(new byte[] {(byte) number}), 1);
  }

  private Segment appendNetSegment(int... partNumbers) throws IOException {
    long to = fixture.time.addAndGet(10_000);
    List<ObjectRef> awaited =
        IntStream.of(partNumbers).mapToObj(NetSegmentsTest::describePart).toList();
    Segment segment =
        new Segment(
            from,
            to,
            List.of(fixture.storeRow(to)),
            List.of(),
            null,
            Superseded.ofPending(from, awaited));
    fixture.catalog.appendSegments(List.of(segment), 0);
    return segment;
  }

  private void sendPart(int number) throws IOException {
    receiver.receivePart(
        new BackfillRemote.Part(TENANT, describePart(number)), new byte[] {(byte) number});
  }

  private List<Window> listWindows() throws IOException {
    return Chains.listWindows(fixture.catalog.refresh());
  }

  private String storeFullWithCut(long cut) throws IOException {
    String id = fixture.catalog.startFull(Backup.Reason.OPERATOR, false).id();
    fixture.storeFull(id, from, cut);
    return id;
  }

  @Test
  void cutsAndFullsInsideANetSegmentWaitForItsLastPart() throws IOException {
    Segment segment = appendNetSegment(1, 2);
    String full = storeFullWithCut(from + 1);

    sendPart(1);
    sendPart(1);
    assertThat(listWindows())
        .containsExactly(new Window(from, from), new Window(segment.to(), segment.to()));
    assertThatThrownBy(() -> Chains.planRestore(TENANT, fixture.catalog.refresh(), from + 1))
        .hasMessageContaining("is pending");
    assertThat(fixture.getBackup(full).state()).isEqualTo(Backup.State.RUNNING);

    sendPart(2);
    assertThat(listWindows()).containsExactly(new Window(from, segment.to()));
    assertThat(fixture.getBackup(full).state()).isEqualTo(Backup.State.COMPLETE);
    assertThat(fixture.catalog.refresh().listSegments(from, segment.to()).get(0).parts())
        .hasSize(3);
  }

  @Test
  void lostBackfillFailsAFullInsideItAndKeepsTheEnd() throws IOException {
    Segment segment = appendNetSegment(1);
    String full = storeFullWithCut(from + 1);

    receiver.receiveWatermark(new BackfillRemote.Watermark(TENANT, segment.to() - 1, BREACH));
    assertThat(PendingBackfill.of(fixture.catalog.refresh())).isNotNull();
    receiver.receiveWatermark(new BackfillRemote.Watermark(TENANT, segment.to(), BREACH));
    sendPart(1);

    assertThat(fixture.getBackup(full).state()).isEqualTo(Backup.State.FAILED);
    assertThat(listWindows()).endsWith(new Window(segment.to(), segment.to()));
    assertThatThrownBy(() -> Chains.planRestore(TENANT, fixture.catalog.refresh(), from + 1))
        .hasMessageContaining(BREACH.message());
  }

  @Test
  void rangeThatWasDividedAgainCompletesBothSegments() throws IOException {
    Segment first = appendNetSegment(1);
    Segment second = appendNetSegment(1, 2);

    sendPart(1);
    assertThat(listWindows()).startsWith(new Window(from, first.to())).hasSize(2);
    sendPart(2);

    assertThat(listWindows()).containsExactly(new Window(from, second.to()));
    assertThat(fixture.catalog.refresh().log()).flatMap(Segment::parts).doesNotHaveDuplicates();
  }

  @Test
  void requiredBackfillWithdrawsLaterCutsUntilItArrives() throws IOException {
    Segment segment = appendNetSegment(1);
    String incremental = fixture.catalog.commitIncremental().id();

    fixture.catalog.requireBackfill(segment);
    assertThat(listWindows()).containsExactly(new Window(from, from));
    assertThat(fixture.getBackup(incremental).state()).isEqualTo(Backup.State.FAILED);

    sendPart(1);
    assertThat(listWindows()).containsExactly(new Window(from, segment.to()));
  }
}
