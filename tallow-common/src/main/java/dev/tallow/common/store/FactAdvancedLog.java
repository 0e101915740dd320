package dev.tallow.common.store;

import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A commit log, advanced by its fact in a {@link FactStore}. The log's next commit includes the
 * fact's changes, so they need no commit of their own.
 */
public final class FactAdvancedLog<K extends Comparable<K>, S, C> implements CommitLog<S, C> {
  private final CommitLog<S, C> log;
  private final StateMachine<S, C> machine;
  private final FactStore<K, ? extends Fact<S, C>> facts;
  private final K key;

  /** Callers compare states by identity to find out whether anything has changed. */
  private volatile @Nullable View<S, C> lastView;

  /** Progress that is recorded outside the log. */
  public interface Fact<S, C> {
    /** Lists the changes that advance {@code state}; none if it has passed this fact. */
    List<C> listChanges(S state);
  }

  private record View<S, C>(S stored, Fact<S, C> fact, S advanced) {}

  public FactAdvancedLog(
      CommitLog<S, C> log,
      StateMachine<S, C> machine,
      FactStore<K, ? extends Fact<S, C>> facts,
      K key) {
    this.log = log;
    this.machine = machine;
    this.facts = facts;
    this.key = key;
  }

  /** Reads the fact before the log, so the state has every commit that preceded its fact. */
  @Override
  public Versioned<S> refresh() throws IOException {
    facts.refresh();
    Fact<S, C> fact = facts.findCached(key);
    return advanceState(log.refresh(), fact);
  }

  @Override
  public Versioned<S> getCached() throws IOException {
    return advanceState(log.getCached());
  }

  @Override
  public Versioned<S> getRecent() throws IOException {
    facts.findRecent(key);
    return advanceState(log.getRecent());
  }

  /** {@code decision} sees only the facts that this process has read or written. */
  @Override
  public Versioned<S> commit(Function<S, List<C>> decision) throws IOException {
    Fact<S, C> fact = facts.findCached(key);
    return advanceState(
        log.commit(
            stored -> {
              List<C> recorded = fact == null ? List.of() : fact.listChanges(stored);
              List<C> changes = decision.apply(applyChanges(stored, recorded));
              return changes.isEmpty()
                  ? changes
                  : Stream.concat(recorded.stream(), changes.stream()).toList();
            }));
  }

  /** Commits the fact's changes, unless the cached log has them. */
  public void commitFact() throws IOException {
    Fact<S, C> fact = facts.findCached(key);
    if (fact != null && !fact.listChanges(log.getCached().state()).isEmpty()) {
      log.commit(fact::listChanges);
    }
  }

  private Versioned<S> advanceState(Versioned<S> stored) throws IOException {
    return advanceState(stored, facts.findCached(key));
  }

  @SuppressWarnings("ReferenceEquality")
  private Versioned<S> advanceState(Versioned<S> stored, @Nullable Fact<S, C> fact) {
    if (fact == null) {
      return stored;
    }
    View<S, C> view = lastView;
    if (view == null || view.stored() != stored.state() || !view.fact().equals(fact)) {
      view =
          new View<>(
              stored.state(), fact, applyChanges(stored.state(), fact.listChanges(stored.state())));
      lastView = view;
    }
    return new Versioned<>(stored.version(), view.advanced());
  }

  private S applyChanges(S initial, List<C> changes) {
    S state = initial;
    for (C change : changes) {
      state = machine.apply(state, change);
    }
    return state;
  }
}
