package dev.tallow.common.log;

import dev.tallow.common.model.Operation;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.work.Task;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A log of table names in a directory, and a way to pause its writers and readers. */
abstract class CommitLogTestBase {
  @TempDir Path root;
  ObjectStore store;

  record State(List<String> tables) {}

  static final class Machine implements CommitLog.StateMachine<State, Operation> {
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

  static CommitLog<State, Operation> openLog(ObjectStore objects) {
    return Storages.open(objects, () -> Instant.EPOCH).logs().open("log", new Machine());
  }

  static void append(CommitLog<State, Operation> log, String table) throws IOException {
    log.commit(state -> List.of(new Operation.DropTable(table)));
  }

  void appendMany(String prefix, int count) throws IOException {
    CommitLog<State, Operation> log = openLog(store);
    for (int index = 0; index < count; index++) {
      append(log, prefix + index);
    }
  }

  List<String> readTables() throws IOException {
    return openLog(store).refresh().state().tables();
  }

  /** Returns a store that runs {@code pause} before call number {@code callNumber} of a method. */
  ObjectStore pauseBefore(String methodName, int callNumber, Task pause) {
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

  static String getCommitName(long version) {
    return LogListing.formatName("log", version, LogListing.COMMIT);
  }
}
