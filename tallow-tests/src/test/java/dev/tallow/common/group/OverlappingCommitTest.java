package dev.tallow.common.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tallow.common.format.LogFrame;
import dev.tallow.common.model.TenantId;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Commits of one writer that begin before the previous one has ended. */
class OverlappingCommitTest extends GroupLogFixture {
  private record Started(GroupBatch batch, CompletableFuture<FrameReceipt> receipt) {}

  private Started startCommit(TenantId tenant, LogFrame frame) throws IOException {
    CompletableFuture<FrameReceipt> receipt = first.writer.submitFrame(tenant, frame);
    return new Started(first.writer.startCommit().orElseThrow(), receipt);
  }

  /** Returns whether a frame has stayed. */
  private boolean finishCommit(Started started) throws IOException {
    return first.writer.finishCommit(started.batch(), frames -> {});
  }

  private static FrameReceipt createReceipt(long end) {
    return new FrameReceipt(FrameReceipt.Status.DURABLE, end);
  }

  @Test
  void overtakenPackIsNeitherCollectedNorWrittenAgain() throws IOException {
    Started slow = startCommit(ACME, createFrame(ACME, 10));
    assertThat(first.commitFrame(BETA, createFrame(BETA, 10))).isEqualTo(createReceipt(20));
    assertThat(first.commitFrame(BETA, createFrame(BETA, 20))).isEqualTo(createReceipt(30));
    second.collectLog(first);

    assertThat(finishCommit(slow)).isFalse();

    assertThat(slow.receipt()).isCompletedWithValue(createReceipt(20));
    assertThat(listPacks()).hasSize(3);
    assertThat(foldAndDescribe(ACME)).containsExactly("15");
    assertThat(foldAndDescribe(BETA)).containsExactly("15", "25");
    new Server("collector").collectLog(first);
    assertThat(listPacks()).isEmpty();
  }

  @Test
  void frameOfAPackThatWasCollectedGoesIntoAnotherPack() throws IOException {
    Started slow = startCommit(ACME, createFrame(ACME, 10));
    GroupCollector collector = new GroupCollector(second.logs, second.catalog, Runnable::run);
    collector.collectLog(first.writer.getLogName());
    collector.collectLog(first.writer.getLogName());
    assertThat(listPacks()).isEmpty();

    assertThat(finishCommit(slow)).isTrue();
    assertThat(slow.receipt()).isNotDone();
    first.writer.commitRequests();

    assertThat(slow.receipt()).isCompletedWithValue(createReceipt(20));
    assertThat(foldAndDescribe(ACME)).containsExactly("15");
  }

  @Test
  void frameWaitsForTheRunningCommitOfItsTail() throws IOException {
    Started idle = startCommit(ACME, LogFrame.ofIdle(0, 10, 20));
    CompletableFuture<FrameReceipt> receipt = first.writer.submitFrame(ACME, createFrame(ACME, 20));

    assertThat(first.writer.startCommit()).isEmpty();
    assertThat(finishCommit(idle)).isTrue();
    first.writer.commitRequests();

    assertThat(receipt).isCompletedWithValue(createReceipt(30));
  }

  @Test
  void repeatedFrameDoesNotHideTheOneThatAnUnknownOutcomeHasCommitted() throws IOException {
    first.pauseBefore(
        "list",
        "groups/",
        () -> {
          throw new IOException("the commit cannot be confirmed");
        });
    assertThatIOException().isThrownBy(() -> first.commitFrame(ACME, createFrame(ACME, 10)));

    var longer =
        first.writer.submitFrame(ACME, TestFrames.createFrame(ACME, 0, 10, 30, List.of(15L, 25L)));
    var other = first.writer.submitFrame(BETA, createFrame(BETA, 10));
    first.writer.commitRequests();
    first.writer.commitRequests();

    assertThat(List.of(longer.join(), other.join()))
        .containsExactly(createReceipt(30), createReceipt(20));
    assertThat(foldAndDescribe(ACME)).containsExactly("15", "25");
  }
}
