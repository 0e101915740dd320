package dev.tallow.common.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.model.Operation;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.DocumentFormat;
import dev.tallow.common.store.NewerFormatException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.UnknownOutcomeException;
import dev.tallow.common.work.Task;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CommitLogTest {
  @TempDir Path root;
  private ObjectStore store;

  record State(List<String> tables) {}

  private static final class Machine implements CommitLog.StateMachine<State, Operation> {
    @Override
    public Class<State> getStateType() {
      return State.class;
    }

    @Override
    public Class<Operation> getChangeType() {
      return Operation.class;
    }

    @Override
    public State getInitialState() {
      return new State(List.of());
    }

    @Override
    public State apply(State state, Operation change) {
      String table = ((Operation.DropTable) change).table();
      if (state.tables().contains(table)) {
        throw new RefusedException("duplicate table " + table);
      }
      return new State(Stream.concat(state.tables().stream(), Stream.of(table)).toList());
    }
  }

  @BeforeEach
  void openStore() {
    store = new FileObjectStore(root);
  }

  private static CommitLog<State, Operation> openLog(ObjectStore objects) {
    return Storages.open(objects, () -> Instant.EPOCH).logs().open("log", new Machine());
  }

  private static void append(CommitLog<State, Operation> log, String table) throws IOException {
    log.commit(state -> List.of(new Operation.DropTable(table)));
  }

  private void appendMany(String prefix, int count) throws IOException {
    CommitLog<State, Operation> log = openLog(store);
    for (int index = 0; index < count; index++) {
      append(log, prefix + index);
    }
  }

  private List<String> readTables() throws IOException {
    return openLog(store).refresh().state().tables();
  }

  /** Returns a store that runs {@code pause} before call number {@code callNumber} of a method. */
  private ObjectStore pauseBefore(String methodName, int callNumber, Task pause) {
    AtomicInteger callCount = new AtomicInteger();
    return (ObjectStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals(methodName)
                  && callCount.incrementAndGet() == callNumber) {
                pause.run();
              }
              try {
                return method.invoke(store, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  private static String getCommitName(long version) {
    return LogListing.formatName("log", version, LogListing.COMMIT);
  }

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

  /** Returns a task that puts the log's current objects back. */
  private Task copyLog() throws IOException {
    Map<String, byte[]> copy = new HashMap<>();
    for (ObjectStore.Entry entry : store.list("log")) {
      copy.put("log/" + entry.name(), store.read("log/" + entry.name()));
    }
    return () -> {
      store.delete("log");
      for (Map.Entry<String, byte[]> object : copy.entrySet()) {
        store.create(object.getKey(), object.getValue());
      }
    };
  }

  @ParameterizedTest
  @CsvSource({"3,1,0", "3,2,0", "3,2,2", "3,4,1", "20,250,0", "20,250,30", "0,5,0", "0,40,2"})
  void commitOfAWriterPausedAcrossARollbackIsSuperseded(int keptCount, int lostCount, int newCount)
      throws IOException {
    appendMany("kept", keptCount);
    Task rollback = copyLog();
    appendMany("lost", lostCount);
    Task pause =
        () -> {
          rollback.run();
          appendMany("diverged", newCount);
        };
    CommitLog<State, Operation> paused = openLog(pauseBefore("create", 1, pause));

    assertThatThrownBy(() -> append(paused, "stray")).isInstanceOf(UnknownOutcomeException.class);
    assertThat(readTables()).hasSize(keptCount + newCount).doesNotContain("stray");

    append(paused, "resumed");
    appendMany("later", 40);
    assertThat(readTables()).hasSize(keptCount + newCount + 41).doesNotContain("stray", "lost0");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5})
  void readerSupersedesTheStrayCommitOfAWriterThatDied(int newCount) throws Exception {
    appendMany("kept", 3);
    Task rollback = copyLog();
    appendMany("lost", 6);
    byte[] stray = store.read(getCommitName(9));
    rollback.run();
    appendMany("diverged", newCount);
    store.create(getCommitName(9), stray);

    appendMany("later", 1);

    assertThat(readTables()).hasSize(4 + newCount).doesNotContain("lost5").endsWith("later0");
  }

  @Test
  void checkpointOfAWriterPausedAcrossARollbackDoesNotReviveTheLostState() throws IOException {
    appendMany("kept", 3);
    Task rollback = copyLog();
    appendMany("lost", 12);

    append(openLog(pauseBefore("create", 2, rollback)), "sixteenth");

    assertThat(readTables()).containsExactly("kept0", "kept1", "kept2");
  }

  /** As {@link #pauseBefore}, for a log whose clock advances by {@code pauseMillis} meanwhile. */
  private CommitLog<State, Operation> openPausedLog(
      String methodName, int callNumber, long pauseMillis, Task pause) {
    AtomicLong time = new AtomicLong();
    Task timedPause =
        () -> {
          pause.run();
          time.addAndGet(pauseMillis);
        };
    return Storages.open(
            pauseBefore(methodName, callNumber, timedPause), () -> Instant.ofEpochMilli(time.get()))
        .logs()
        .open("log", new Machine());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 60_000})
  void writerWhoseCommitWasReplacedBeforeItsListingFollowsTheStore(long pauseMillis)
      throws IOException {
    appendMany("kept", 1);
    Task pause =
        () -> {
          assertThat(store.read(getCommitName(2))).isNotEmpty();
          store.delete(getCommitName(2));
          appendMany("diverged", 1);
        };
    CommitLog<State, Operation> paused = openPausedLog("list", 3, pauseMillis, pause);

    append(paused, "replaced");
    // A writer that detects its pause commits again, so it can also build on the result.
    append(pauseMillis > 0 ? paused : openLog(store), "later");

    assertThat(paused.refresh().state().tables())
        .isEqualTo(readTables())
        .startsWith("kept0", "diverged0")
        .endsWith("later");
  }

  @ParameterizedTest
  @CsvSource({"21,1,21", "20,9,20", "20,1,19", "21,9,20"})
  void rollbackDuringTrimmingWithoutAPauseLosesAtMostTheLastCommit(
      int keptCount, int callNumber, int expectedCount) throws IOException {
    appendMany("kept", keptCount);
    List<String> expected = readTables().subList(0, expectedCount);
    Task rollback = copyLog();
    appendMany("lost", 31 - keptCount);

    append(openPausedLog("deleteObject", callNumber, 0, rollback), "trimming");

    assertThat(readTables()).isEqualTo(expected);
  }

  /**
   * The checkpoint at version 32 deletes commits 16, 18 to 30, then 15, 17 to 29, then checkpoint
   * 16.
   */
  @ParameterizedTest
  @CsvSource({"16,1", "20,1", "20,2", "20,5", "20,10", "31,16", "16,17", "20,17"})
  void writerPausedInTrimmingAcrossARollbackPreservesTheOlderState(int keptCount, int callNumber)
      throws IOException {
    appendMany("kept", keptCount);
    List<String> expected = readTables();
    Task rollback = copyLog();
    appendMany("lost", 31 - keptCount);

    append(openPausedLog("deleteObject", callNumber, 60_000, rollback), "trimming");

    assertThat(readTables()).isEqualTo(expected);
    appendMany("later", 40);
    assertThat(readTables()).hasSize(keptCount + 40);
  }

  @Test
  void lateDeletionFromADivergedHistoryIsRepairedByAProcessThatAppliedIt() throws IOException {
    appendMany("kept", 3);
    Task rollback = copyLog();
    appendMany("lost", 12);
    CommitLog<State, Operation> survivor = openLog(store);

    Task pause =
        () -> {
          rollback.run();
          append(survivor, "deleted");
          append(survivor, "last");
        };
    append(openPausedLog("deleteObject", 2, 60_000, pause), "trimming");

    assertThatThrownBy(this::readTables).isInstanceOf(CorruptObjectException.class);
    survivor.refresh();
    assertThat(readTables()).containsExactly("kept0", "kept1", "kept2", "deleted", "last");
  }

  @Test
  void cachedParentOfAStrayCommitDoesNotReviveTheLostState() throws IOException {
    appendMany("t", 4);
    CommitLog<State, Operation> reader = openLog(store);
    reader.refresh();
    appendMany("stray", 1);
    store.delete(getCommitName(3));
    store.delete(getCommitName(4));

    assertThat(reader.refresh().state().tables()).containsExactly("t0", "t1");
  }

  @Test
  void commitsThatBuildOnEachOtherAfterAHoleAreDamage() throws IOException {
    appendMany("t", 10);
    for (long version = 4; version <= 8; version++) {
      store.delete(getCommitName(version));
    }

    assertThatThrownBy(this::readTables).isInstanceOf(CorruptObjectException.class);
    assertThat(store.list("log")).hasSize(5);
  }

  @Test
  void strayCommitInAnEmptiedStoreIsSupersededButALostCheckpointIsDamage() throws IOException {
    appendMany("t", 16);
    store.delete(LogListing.formatName("log", 16, LogListing.CHECKPOINT));
    assertThatThrownBy(this::readTables).isInstanceOf(CorruptObjectException.class);

    byte[] stray = store.read(getCommitName(16));
    store.delete("log");
    store.create(getCommitName(16), stray);
    appendMany("later", 1);

    assertThat(readTables()).containsExactly("later0");
  }
}
