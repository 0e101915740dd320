package dev.tallow.common.group;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import dev.tallow.common.format.LogFrame;
import dev.tallow.common.model.TenantId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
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

  /** Runs {@code task} in a new thread, and returns once it has ended or waits. */
  private static Future<?> runUntilWaiting(Callable<?> task) {
    FutureTask<?> future = new FutureTask<>(task);
    Thread thread = new Thread(future);
    thread.start();
    await().forever().until(() -> future.isDone() || thread.getState() == Thread.State.WAITING);
    return future;
  }

  /** A server writes packs on an executor, whereas the fixture's writers use the calling thread. */
  @Test
  void packWriteThatHangsOnItsExecutorDoesNotDelayAnotherTenantsFrame() throws Exception {
    List<Runnable> packWrites = new ArrayList<>();
    GroupWriter writer = new GroupWriter(first.logs, "third", packWrites::add);
    new TailAttacher(first.logs, first.catalog, writer, Runnable::run)
        .attachTenants(List.of(ACME, BETA));
    writer.submitFrame(ACME, createFrame(ACME, 10));
    GroupBatch hungBatch = writer.startCommit().orElseThrow();
    List<Runnable> hungWrites = List.copyOf(packWrites);
    packWrites.clear();
    CompletableFuture<FrameReceipt> receipt = writer.submitFrame(BETA, createFrame(BETA, 10));
    GroupBatch otherBatch = writer.startCommit().orElseThrow();
    packWrites.forEach(Runnable::run);

    Future<?> hungCommit = runUntilWaiting(() -> writer.finishCommit(hungBatch, frames -> {}));
    Future<?> otherCommit = runUntilWaiting(() -> writer.finishCommit(otherBatch, frames -> {}));
    boolean isConfirmedDuringTheWrite = receipt.isDone();
    hungWrites.forEach(Runnable::run);
    hungCommit.get();
    otherCommit.get();

    checkState(receipt.join().equals(createReceipt(20)), "receipt=%s", receipt.join());
    assertThat(isConfirmedDuringTheWrite).isTrue();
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
