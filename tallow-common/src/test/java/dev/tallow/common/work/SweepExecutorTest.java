package dev.tallow.common.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class SweepExecutorTest {
  private final Queue<Runnable> submitted = new ArrayDeque<>();
  private final SweepExecutor<String> executor = new SweepExecutor<>(submitted::add, 1);
  private final List<String> order = new ArrayList<>();

  private void submitKeys(String... keys) {
    for (String key : keys) {
      executor.execute(key, () -> order.add(key));
    }
  }

  private void runTasks(int count) {
    for (int index = 0; index < count; index++) {
      submitted.remove().run();
    }
  }

  @Test
  void waitingTasksRunInCyclicOrderAfterThoseThatFoundAThread() {
    submitKeys("z", "d", "b", "f");
    runTasks(3);
    submitKeys("b", "e");
    runTasks(3);

    assertThat(order).containsExactly("z", "b", "d", "e", "f", "b");
  }
}
