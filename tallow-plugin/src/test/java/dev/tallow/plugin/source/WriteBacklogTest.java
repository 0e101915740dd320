package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import dev.tallow.plugin.PluginSettings;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hdfs.protocol.DSQuotaExceededException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A {@link RecordWriter} whose first write finds the spool full. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WriteBacklogTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static volatile CompletableFuture<Void> flagCreation;

  private final AtomicBoolean isFull = new AtomicBoolean(true);
  private final AtomicInteger lossCount = new AtomicInteger();
  private ClusterFlags flags;
  private RecordWriter writer;

  /** Creates a backlog flag only once {@link #flagCreation} is complete. */
  static final class PausableFileSystem extends RawLocalFileSystem {
    @Override
    public FSDataOutputStream create(Path path, boolean overwrite) throws IOException {
      if (path.getParent().getName().equals("backlogged")) {
        flagCreation.join();
      }
      return super.create(path, overwrite);
    }
  }

  @BeforeEach
  void createWriter(@TempDir File directory) throws IOException {
    flagCreation = CompletableFuture.completedFuture(null);
    Configuration configuration = new Configuration();
    configuration.set("fs.file.impl", PausableFileSystem.class.getName());
    configuration.setBoolean("fs.file.impl.disable.cache", true);
    configuration.set(HConstants.HBASE_DIR, directory.toURI().toString());
    configuration.set(PluginSettings.SPOOL_KEY, directory.toURI().toString());
    flags = new ClusterFlags(configuration);
    writer =
        new RecordWriter(
            configuration,
            "server",
            cause -> control -> lossCount.incrementAndGet(),
            control -> {});
  }

  @Test
  void backlogEndsWithItsLastOverdueWriteWhileOtherHooksWait() throws Exception {
    Semaphore overdueWrite = new Semaphore(0);
    Semaphore awaitedWrite = new Semaphore(0);
    assertThat(writer.write(this::failIfFull)).isFalse();
    assertThat(writer.write(control -> overdueWrite.acquireUninterruptibly())).isFalse();
    assertThat(flags.listBacklogged()).containsExactly("server");
    isFull.set(false);
    await().atMost(TIMEOUT).until(overdueWrite::hasQueuedThreads);

    Future<Boolean> hook =
        startWaiting(() -> writer.write(control -> awaitedWrite.acquireUninterruptibly()));
    overdueWrite.release();
    await().atMost(TIMEOUT).until(awaitedWrite::hasQueuedThreads);

    assertThat(flags.listBacklogged()).isEmpty();
    awaitedWrite.release();
    assertThat(hook.get()).isTrue();
  }

  @Test
  void samplePassesTheWritesWhoseHooksStillWait() throws Exception {
    Semaphore runningWrite = new Semaphore(0);
    List<String> order = new CopyOnWriteArrayList<>();
    startWaiting(() -> writer.write(control -> runningWrite.acquireUninterruptibly()));
    await().atMost(TIMEOUT).until(runningWrite::hasQueuedThreads);
    Future<Boolean> hook = startWaiting(() -> writer.write(control -> order.add("write")));
    Future<Boolean> sample = startWaiting(() -> writer.callAfterWrites(() -> order.add("sample")));

    runningWrite.release();

    assertThat(sample.get()).isTrue();
    assertThat(hook.get()).isTrue();
    assertThat(order).containsExactly("sample", "write");
  }

  @Test
  void pausedNameNodeBlocksOnlyTheHooksThatNeedTheFlag() throws Exception {
    flagCreation = new CompletableFuture<>();
    Future<Boolean> opening = startWaiting(() -> writer.write(this::failIfFull));
    await().atMost(TIMEOUT).until(writer::isBacklogUnflagged);

    assertThat(writer.writeWithinDeadline(control -> {})).isFalse();
    assertThat(writer.submitWrite(control -> {})).isTrue();
    assertThatIOException().isThrownBy(() -> writer.callAfterWrites(() -> true));
    assertThat(opening).isNotDone();

    flagCreation.complete(null);
    assertThat(opening.get()).isFalse();
    assertThat(flags.listBacklogged()).containsExactly("server");
    isFull.set(false);
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> writer.callAfterWrites(() -> true));
    assertThat(lossCount).hasValue(0);
  }

  private void failIfFull(ControlDirectory control) throws IOException {
    if (isFull.get()) {
      throw new DSQuotaExceededException("the spool is full");
    }
  }

  private static Future<Boolean> startWaiting(Callable<Boolean> call) {
    FutureTask<Boolean> task = new FutureTask<>(call);
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                task.isDone()
                    || thread.getState() == Thread.State.TIMED_WAITING
                    || thread.getState() == Thread.State.WAITING);
    return task;
  }
}
