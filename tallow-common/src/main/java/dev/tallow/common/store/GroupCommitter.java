package dev.tallow.common.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets the decisions that wait for one commit of a log share the next. If that commit fails, each
 * of them is retried by its own thread, so decisions must be idempotent and must not throw.
 * Thread-safe.
 */
public final class GroupCommitter<S, C> {
  private final CommitLog<S, C> log;
  private final CommitLog.StateMachine<S, C> machine;
  private final Scheduler<S> scheduler;
  private final BlockingQueue<Request> waiting = new LinkedBlockingQueue<>();

  /** Runs each commit, and may delay it. Decisions that arrive meanwhile share that commit. */
  @FunctionalInterface
  public interface Scheduler<S> {
    S runCommit(CachedValue.Loader<S> commit) throws IOException;
  }

  public GroupCommitter(CommitLog<S, C> log, CommitLog.StateMachine<S, C> machine) {
    this(log, machine, CachedValue.Loader::load);
  }

  public GroupCommitter(
      CommitLog<S, C> log, CommitLog.StateMachine<S, C> machine, Scheduler<S> scheduler) {
    this.log = log;
    this.machine = machine;
    this.scheduler = scheduler;
  }

  /** Decides on a state that is read after this call begins, and returns the committed state. */
  public S commit(Function<S, List<C>> decision) throws IOException {
    Request request = new Request(decision);
    waiting.add(request);
    synchronized (this) {
      if (request.result != null) {
        return request.result;
      }
      return scheduler.runCommit(() -> commitGroup(request));
    }
  }

  private S commitGroup(Request request) throws IOException {
    Set<Request> group = new LinkedHashSet<>();
    waiting.drainTo(group);
    group.add(request);
    S state = log.commit(current -> decideInOrder(current, group)).state();
    group.forEach(member -> member.result = state);
    return state;
  }

  private List<C> decideInOrder(S initial, Set<Request> group) {
    List<C> changes = new ArrayList<>();
    S state = initial;
    for (Request request : group) {
      for (C change : request.decision.apply(state)) {
        changes.add(change);
        state = machine.apply(state, change);
      }
    }
    return changes;
  }

  private final class Request {
    final Function<S, List<C>> decision;
    @Nullable S result;

    Request(Function<S, List<C>> decision) {
      this.decision = decision;
    }
  }
}
