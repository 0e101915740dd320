package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tallow.plugin.PluginSettings;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hdfs.protocol.DSQuotaExceededException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordWriterTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void interruptedHookStillWaitsForItsRecord(@TempDir File directory) throws IOException {
    Configuration configuration = createConfiguration(directory);
    RecordWriter writer =
        new RecordWriter(configuration, "server", cause -> control -> {}, control -> {});

    Thread.currentThread().interrupt();
    boolean durable = writer.write(ControlDirectory::markAttached);

    assertThat(Thread.interrupted()).isTrue();
    assertThat(durable).isTrue();
    assertThat(ControlDirectory.open(configuration).findAttachTime()).isPresent();
  }

  /** Otherwise hooks that outpace the NameNode prolong the backlog, which stalls capture. */
  @Test
  void hookWaitsForABacklogThatMakesProgress(@TempDir File directory) throws Exception {
    RecordWriter writer =
        new RecordWriter(
            createConfiguration(directory), "server", cause -> control -> {}, control -> {});
    AtomicBoolean isFull = new AtomicBoolean(true);
    Semaphore secondWrite = new Semaphore(0);
    writer.write(
        control -> {
          if (isFull.get()) {
            throw new DSQuotaExceededException("the spool is full");
          }
        });
    writer.write(control -> secondWrite.acquireUninterruptibly());
    isFull.set(false);
    await().atMost(TIMEOUT).until(secondWrite::hasQueuedThreads);

    FutureTask<Boolean> hook = new FutureTask<>(() -> writer.write(control -> {}));
    Thread thread = new Thread(hook);
    thread.start();
    await()
        .atMost(TIMEOUT)
        .until(() -> hook.isDone() || thread.getState() == Thread.State.TIMED_WAITING);
    secondWrite.release();
    boolean durable = hook.get();
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> writer.callAfterWrites(() -> true));

    assertThat(durable).isTrue();
  }

  @Test
  void waitOutlastsItsTimeoutWhileEarlierWritesComplete() throws Exception {
    SlowResult result = new SlowResult(30_000);

    assertThat(RecordWriter.waitForResult(result, 10_000, () -> result.waitedMillis, () -> false))
        .isEqualTo("durable");
  }

  @ParameterizedTest
  @CsvSource({"0, 10000", "7000, 17000", "3600000, 50000"})
  void waitEndsWithoutProgressOrAtItsBound(long lastProgressMillis, long expectedMillis) {
    SlowResult result = new SlowResult(Long.MAX_VALUE);

    assertThatThrownBy(
            () ->
                RecordWriter.waitForResult(
                    result,
                    10_000,
                    () -> Math.min(result.waitedMillis, lastProgressMillis),
                    () -> false))
        .isInstanceOf(TimeoutException.class);
    assertThat(result.waitedMillis).isEqualTo(expectedMillis);
  }

  private static Configuration createConfiguration(File directory) {
    Configuration configuration = new Configuration();
    configuration.set(HConstants.HBASE_DIR, directory.toURI().toString());
    configuration.set(PluginSettings.SPOOL_KEY, directory.toURI().toString());
    return configuration;
  }

  /** Completes after {@code durationMillis} of simulated waiting. */
  private static final class SlowResult extends CompletableFuture<String> {
    private final long durationMillis;
    private long waitedMillis;

    SlowResult(long durationMillis) {
      this.durationMillis = durationMillis;
    }

    @Override
    public String get(long timeout, TimeUnit unit) throws TimeoutException {
      waitedMillis += unit.toMillis(timeout);
      if (waitedMillis < durationMillis) {
        throw new TimeoutException();
      }
      return "durable";
    }
  }
}
