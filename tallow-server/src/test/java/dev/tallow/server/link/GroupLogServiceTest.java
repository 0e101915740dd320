package dev.tallow.server.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.group.FrameReceipt;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.receive.FrameReceiver;
import dev.tallow.server.ServerContext;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupLogServiceTest {
  private static final TenantId TENANT = new TenantId("acme", 1);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** The components implement the methods of {@link Ownership}. */
  private record OnlyServer(String getSelf, List<String> getMembers) implements Ownership {}

  private static void commitFrame(FrameReceiver receiver, long from) {
    var operation =
        new TimedOperation(from + 1, new Operation.DefineNamespace(NamespaceSettings.DEFAULT));
    LogFrame frame =
        LogFrame.encode(
            0, new Segment(from, from + 1, List.of(), List.of(operation), null), List.of());
    // A slow attachment answers BUSY, and an agent then sends the frame again.
    await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(5))
        .until(
            () ->
                receiver.receiveFrames(Map.of(TENANT, frame)).get().get(TENANT).status()
                    == FrameReceipt.Status.DURABLE);
  }

  /** Without that checkpoint, a group commit would trim the log while all tenants wait. */
  @Test
  void logIsTrimmedWhileTheDeletionOfPacksHangs(@TempDir Path directory) throws Exception {
    ObjectStore files = new FileObjectStore(directory);
    CountDownLatch deleting = new CountDownLatch(1);
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (method.getName().startsWith("delete")
                  && arguments[0].toString().startsWith("group-packs/")) {
                deleting.countDown();
                new CountDownLatch(1).await();
              }
              try {
                return method.invoke(files, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
    Storage storage = Storages.open(store);
    Repository repository = new Repository(storage, InstantSource.system());
    repository.open(TENANT).appendSegments(List.of(Segment.ofIdle(0, 10)), 0);
    Settings settings = new Settings(Map.of("repository.maintenance-interval", "1s"));
    try (TaskRunner tasks = new TaskRunner()) {
      FrameReceiver receiver =
          GroupLogService.start(
              new ServerContext(
                  () -> settings,
                  InstantSource.system(),
                  new OnlyServer("server", List.of("server")),
                  tasks,
                  null,
                  storage,
                  repository),
              repository);
      commitFrame(receiver, 10);
      repository.open(TENANT).foldFrames();
      await().atMost(TIMEOUT).until(() -> deleting.getCount() == 0);

      for (long from = 11; from < 51; from++) {
        commitFrame(receiver, from);
      }

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(files.list("groups/" + receiver.getLogName()))
                      .hasSizeLessThan(40)
                      .anyMatch(entry -> entry.name().endsWith(".checkpoint")));
    }
  }
}
