package dev.tallow.common.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallow.common.format.LogFrame;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.work.HeapBudget;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FoldHeapTest extends GroupLogFixture {
  @Test
  void foldOfCompressibleFramesWaitsForTheHeapOfItsRawBlocks() throws Exception {
    for (long from = 10; from < 50; from += 10) {
      RunFormat.Writer writer = first.storage.getRunFormat(ACME).newWriter(RunFormat.Effort.FAST);
      byte[] key = {'k'};
      writer.append(
          "t",
          new Cell(key, key, key, from, CellType.PUT, new byte[1 << 20], Cell.EMPTY, from + 5, 1));
      LogFrame frame = TestFrames.encodeRun(0, from, from + 10, writer.finish());
      assertThat(frame.getContent()).hasSizeLessThan(1 << 10);
      first.commitFrame(ACME, frame);
    }
    FutureTask<List<String>> fold = new FutureTask<>(() -> foldAndDescribe(ACME));
    Thread thread = new Thread(fold);

    HeapBudget.Reservation otherFolds = HeapBudget.MERGES.reserveBytes(Long.MAX_VALUE);
    try (otherFolds) {
      thread.start();
      await().forever().until(() -> fold.isDone() || isWaitingForHeap(thread));
      assertThat(fold).isNotDone();
    }

    assertThat(fold.get()).containsExactlyInAnyOrder("15", "25", "35", "45");
  }

  private static boolean isWaitingForHeap(Thread thread) {
    return thread.getState() == Thread.State.WAITING
        && Stream.of(thread.getStackTrace())
            .anyMatch(frame -> frame.getClassName().equals(HeapBudget.class.getName()));
  }
}
