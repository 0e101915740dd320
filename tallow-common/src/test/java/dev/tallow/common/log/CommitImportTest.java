package dev.tallow.common.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.model.Operation;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.CommitLog;
import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower that gets a log's commits from their writer. */
class CommitImportTest extends CommitLogTestBase {
  private CommitLog<State, Operation> writer;
  private CommitLog<State, Operation> follower;

  @BeforeEach
  void openLogs() throws IOException {
    writer = openWriter();
    follower =
        openLog(
            pauseBefore(
                "read",
                2,
                () -> {
                  throw new AssertionError("the follower read an imported commit");
                }));
    append(writer, "a");
    follower.refresh();
  }

  @SuppressWarnings("unchecked")
  private CommitLog<State, Operation> openWriter() {
    CommitLog.StateMachine<State, Operation> machine =
        Reflection.newProxy(
            CommitLog.StateMachine.class,
            (proxy, method, arguments) ->
                method.getName().equals("isCommittedOften")
                    ? Boolean.TRUE
                    : method.invoke(new Machine(), arguments));
    return Storages.open(store, () -> Instant.EPOCH).logs().open("log", machine);
  }

  private static CommitLog.ConfirmedCommit commitTable(
      CommitLog<State, Operation> log, String table) throws IOException {
    append(log, table);
    return log.findLastConfirmedCommit().orElseThrow();
  }

  @Test
  void importedCommitIsNeverReadFromTheStore() throws IOException {
    follower.importCommit(commitTable(writer, "b"));
    assertThat(follower.getCached().state().tables()).containsExactly("a", "b");
    follower.refresh();
    follower.importCommit(commitTable(writer, "c"));
    assertThat(follower.refresh().state().tables()).containsExactly("a", "b", "c");
  }

  @Test
  void secondImportNeedsAListing() throws IOException {
    follower.importCommit(commitTable(writer, "b"));
    follower.importCommit(commitTable(writer, "c"));
    assertThat(follower.getCached().state().tables()).containsExactly("a", "b");
  }

  @Test
  void successorOfAnotherHistoryIsIgnored() throws IOException {
    store.delete(getCommitName(1));
    CommitLog<State, Operation> other = openWriter();
    append(other, "x");
    follower.importCommit(commitTable(other, "y"));
    assertThat(follower.getCached().state().tables()).containsExactly("a");
  }

  @Test
  void refreshDropsAnImportThatARollbackHasRemoved() throws IOException {
    follower = openLog(store);
    follower.refresh();
    CommitLog.ConfirmedCommit lost = commitTable(writer, "b");
    store.delete(getCommitName(2));
    follower.importCommit(lost);
    assertThat(follower.refresh().state().tables()).containsExactly("a");
  }
}
