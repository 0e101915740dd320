package dev.tallow.common.store;

import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/** A view of a commit log whose commits return the state that would result, and store nothing. */
public record DryRunLog<S, C>(CommitLog<S, C> log, CommitLog.StateMachine<S, C> machine)
    implements CommitLog<S, C> {
  /** Returns {@code storage} with such views in place of its logs. */
  public static Storage wrapLogs(Storage storage) {
    CommitLog.Factory logs =
        new CommitLog.Factory() {
          @Override
          public <T, D> CommitLog<T, D> open(String directory, StateMachine<T, D> stateMachine) {
            return new DryRunLog<>(storage.logs().open(directory, stateMachine), stateMachine);
          }
        };
    return new Storage(storage.objects(), logs, storage.documents(), storage.runFormats());
  }

  @Override
  public Versioned<S> refresh() throws IOException {
    return log.refresh();
  }

  @Override
  public Versioned<S> getCached() throws IOException {
    return log.getCached();
  }

  @Override
  public Versioned<S> commit(Function<S, List<C>> decision) throws IOException {
    Versioned<S> current = log.refresh();
    S state = current.state();
    for (C change : decision.apply(current.state())) {
      state = machine.apply(state, change);
    }
    return new Versioned<>(current.version(), state);
  }
}
