package dev.tallow.common.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.DocumentFormat;
import dev.tallow.common.store.NewerFormatException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.UnknownOutcomeException;
import dev.tallow.common.work.Task;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CommitLogTest extends CommitLogTestBase {
  @Test
  void logOfALaterReleaseIsNotCorruptAndAcceptsNoCommit() throws IOException {
    ByteBuffer commit =
        ByteBuffer.allocate(7).put(new byte[] {'T', 'D', DocumentFormat.VERSION + 1});
    CRC32C checksum = new CRC32C();
    checksum.update(commit.array(), 0, commit.position());
    store.create(getCommitName(1), commit.putInt((int) checksum.getValue()).array());
    assertThatThrownBy(() -> append(openLog(store), "a"))
        .isInstanceOf(NewerFormatException.class)
        .hasMessageContaining("upgrade");
    assertThat(store.list("log")).hasSize(1);
  }

  @Test
  void concurrentWritersLoseNoAcknowledgedCommit() throws Exception {
    ExecutorService executor = Executors.newFixedThreadPool(6);
    List<Future<List<String>>> writers = new ArrayList<>();
    for (int writer = 0; writer < 6; writer++) {
      String prefix = writer + "-";
      writers.add(executor.submit(() -> appendAcknowledged(prefix)));
    }
    for (Future<List<String>> writer : writers) {
      List<String> acknowledged = writer.get();
      assertThat(readTables()).containsSubsequence(acknowledged).doesNotHaveDuplicates();
    }
    executor.shutdown();
  }

  private List<String> appendAcknowledged(String prefix) throws IOException {
    CommitLog<State, Operation> log = openLog(store);
    List<String> acknowledged = new ArrayList<>();
    for (int index = 0; acknowledged.size() < 40; index++) {
      try {
        append(log, prefix + index);
        acknowledged.add(prefix + index);
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("is unknown");
      }
      assertThat(openLog(store).refresh().state().tables()).containsAll(acknowledged);
    }
    return acknowledged;
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void commitThatNoListingShowsFailsWithTheCause() throws IOException {
    appendMany("t", 2);
    List<ObjectStore.Entry> listing = store.list("log");
    ObjectStore truncating =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("list") ? listing : method.invoke(store, arguments));

    assertThatThrownBy(() -> append(openLog(truncating), "late"))
        .isInstanceOf(UnknownOutcomeException.class)
        .hasMessageContaining("listings omit it");
  }

  @Test
  void fileCountStaysBounded() throws IOException {
    appendMany("t", 300);
    assertThat(store.list("log")).hasSizeLessThan(20);
    assertThat(readTables()).hasSize(300);
  }

  @Test
  void h1StaleWriterRetriesWhenItsVersionWasTrimmed() throws IOException {
    append(openLog(pauseBefore("create", 1, () -> appendMany("t", 40))), "stale");
    assertThat(readTables()).hasSize(41).startsWith("t0").endsWith("stale");
  }

  @Test
  void h1VeryStaleWriterGetsUnknownOutcome() throws IOException {
    CommitLog<State, Operation> stale =
        openLog(pauseBefore("create", 1, () -> appendMany("t", 100)));
    assertThatThrownBy(() -> append(stale, "stale")).isInstanceOf(UnknownOutcomeException.class);
    assertThat(stale.refresh().state().tables()).hasSize(100).doesNotContain("stale");
  }

  @Test
  void writerRecognizesItsCommitAfterCheckpointPassedIt() throws IOException {
    CommitLog<State, Operation> slow = openLog(pauseBefore("list", 3, () -> appendMany("t", 40)));
    append(slow, "slow");
    assertThat(readTables()).hasSize(41).startsWith("slow");
  }

  @Test
  void h1SlowReaderIgnoresRecreatedCommit() throws IOException {
    appendMany("stale", 1);
    byte[] staleCommit = store.read(getCommitName(1));
    store.delete("log");
    appendMany("first", 1);
    Task pause =
        () -> {
          appendMany("t", 40);
          assertThat(store.create(getCommitName(1), staleCommit)).isTrue();
        };
    assertThat(openLog(pauseBefore("read", 1, pause)).refresh().state().tables())
        .hasSize(41)
        .startsWith("first0");
  }

  @Test
  void h10FollowsStoreThatReturnsOlderOrDiverged() throws IOException {
    CommitLog<State, Operation> log = openLog(store);
    append(log, "a");
    append(log, "lost");
    store.delete(getCommitName(2));
    append(log, "b");
    assertThat(readTables()).containsExactly("a", "b");
    store.delete(getCommitName(2));
    appendMany("diverged", 1);
    assertThat(log.refresh().state().tables()).containsExactly("a", "diverged0");
  }

  @Test
  void damagedOrMissingObjectIsAnError() throws IOException {
    appendMany("t", 20);
    long floor = LogListing.read(store, "log").getFloor();
    for (String name :
        List.of(LogListing.formatName("log", floor, LogListing.CHECKPOINT), getCommitName(19))) {
      byte[] content = store.read(name);
      store.replace(name, Arrays.copyOf(content, content.length - 1));
      assertThatThrownBy(this::readTables).isInstanceOf(CorruptObjectException.class);
      store.delete(name);
      assertThatThrownBy(this::readTables).isInstanceOf(CorruptObjectException.class);
      store.create(name, content);
    }
    assertThat(readTables()).hasSize(20);
  }

  @Test
  void illegalChangeCommitsNothing() throws IOException {
    CommitLog<State, Operation> log = openLog(store);
    appendMany("t", 1);
    assertThatThrownBy(() -> append(log, "t0")).isInstanceOf(RefusedException.class);
    assertThat(log.refresh().version()).isEqualTo(1);
  }

  @Test
  void failedCheckpointDoesNotFailCommitOrTrim() throws IOException {
    Task failure =
        () -> {
          throw new IOException("injected");
        };
    CommitLog<State, Operation> log = openLog(pauseBefore("create", 17, failure));
    for (int index = 0; index < 16; index++) {
      append(log, "t" + index);
    }
    assertThat(LogListing.read(store, "log").getFloor()).isZero();
    append(log, "last");
    assertThat(LogListing.read(store, "log").getFloor()).isEqualTo(17);
    assertThat(readTables()).hasSize(17);
  }
}
