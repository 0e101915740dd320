package dev.tallow.tests.restore;

import static dev.tallow.tests.restore.RestoreScenarioBase.fileSystem;
import static dev.tallow.tests.restore.RestoreScenarioBase.source;
import static org.awaitility.Awaitility.await;

import dev.tallow.tests.restore.InterferingObserver.Hook;
import java.io.IOException;
import java.util.concurrent.FutureTask;
import org.apache.hadoop.hbase.TableName;

/** Controls the source's {@link InterferingObserver}. */
final class BlockedHooks {
  private BlockedHooks() {}

  interface Action {
    void run() throws Exception;
  }

  static FutureTask<Void> startTask(Action action) {
    FutureTask<Void> task =
        new FutureTask<>(
            () -> {
              action.run();
              return null;
            });
    new Thread(task).start();
    return task;
  }

  /** Starts {@code action}, and returns once it is blocked in the hook. */
  static FutureTask<Void> startBlocked(Hook hook, TableName table, Action action)
      throws IOException {
    interfere(hook, table);
    FutureTask<Void> task = startTask(action);
    await()
        .atMost(RestoreClient.TIMEOUT)
        .until(() -> fileSystem.exists(hook.getBlockedFile(source.getConfiguration(), table)));
    return task;
  }

  static void interfere(Hook hook, TableName table) throws IOException {
    fileSystem.delete(hook.getBlockedFile(source.getConfiguration(), table), true);
    fileSystem.mkdirs(hook.getFile(source.getConfiguration(), table));
  }

  static void endInterference(Hook hook, TableName table) throws IOException {
    fileSystem.delete(hook.getFile(source.getConfiguration(), table), true);
  }
}
