package dev.tallow.remote.full;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.work.TaskRunner;
import java.io.Closeable;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PromotedFullSlotsTest {
  @Test
  void largeFullsLeaveSlotsForASmallOne() throws Exception {
    PromotedFullSlots slots = new PromotedFullSlots();
    BlockingQueue<Closeable> acquiredSlots = new LinkedBlockingQueue<>();
    try (TaskRunner tasks = new TaskRunner()) {
      ExecutorService executor = tasks.newExecutor("full", 2 * LocalFullWriter.MAX_OPEN_FULLS);
      for (int count = 0; count < LocalFullWriter.MAX_OPEN_FULLS; count++) {
        executor.submit(
            () -> acquiredSlots.add(slots.acquireSlot(PromotedFullSlots.LARGE_TENANT_BYTES)));
      }
      Closeable largeSlot = acquiredSlots.take();
      for (int count = 1; count < PromotedFullSlots.LARGE_SLOT_COUNT; count++) {
        acquiredSlots.take();
      }
      assertThat(acquiredSlots.poll(200, TimeUnit.MILLISECONDS)).isNull();

      assertThat(executor.submit(() -> slots.acquireSlot(1))).succeedsWithin(Duration.ofMinutes(1));

      largeSlot.close();
      assertThat(acquiredSlots.poll(1, TimeUnit.MINUTES)).isNotNull();
    }
  }
}
