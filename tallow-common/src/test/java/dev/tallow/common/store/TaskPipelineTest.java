package dev.tallow.common.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskPipelineTest {
  private final List<Runnable> queuedTasks = new ArrayList<>();
  private final List<Integer> finishedIndexes = new ArrayList<>();
  private final TaskPipeline pipeline = new TaskPipeline(queuedTasks::add, 2);

  @Test
  void producerRunsTheTasksOfABusyExecutorOnce() throws IOException {
    for (int index : List.of(0, 1, 2)) {
      pipeline.submitTask(() -> finishedIndexes.add(index));
    }
    assertThat(finishedIndexes).containsExactly(0);

    queuedTasks.get(2).run();
    pipeline.close();
    queuedTasks.forEach(Runnable::run);

    assertThat(finishedIndexes).containsExactly(0, 2, 1);
  }

  @Test
  void failureThatTasksShareIsThrownUnchanged() {
    RuntimeException failure = new IllegalStateException("the shared request failed");

    assertThatThrownBy(
            () ->
                pipeline.runProducer(
                    () -> {
                      for (int index = 0; index < 3; index++) {
                        pipeline.submitTask(
                            () -> {
                              throw failure;
                            });
                      }
                    }))
        .isSameAs(failure);
  }

  @Test
  void closeThrowsAFailureAfterEveryTaskHasEnded() throws IOException {
    pipeline.submitTask(() -> finishedIndexes.add(0));
    pipeline.submitTask(
        () -> {
          throw new IOException("refused");
        });

    assertThatThrownBy(pipeline::close).hasMessageContaining("refused");
    assertThat(finishedIndexes).containsExactly(0);
  }
}
