package dev.tallow.common.store;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * An append-only log of changes that fold into an immutable state, extended by create-if-absent.
 * Any number of processes may commit to one log. Implementations are thread-safe.
 *
 * @param <S> the state
 * @param <C> a change
 */
public interface CommitLog<S, C> {
  /** Returns a state that includes every commit completed before this call. */
  Versioned<S> refresh() throws IOException;

  /** Returns the newest state that this instance has seen; reads storage only on first use. */
  Versioned<S> getCached() throws IOException;

  /**
   * Returns a state for polling. It reads storage after a notification or a failure, and otherwise
   * may lack the commits that other processes made in the last fallback interval.
   */
  default Versioned<S> getRecent() throws IOException {
    return refresh();
  }

  /**
   * Atomically commits the changes that {@code decision} derives from the current state. After a
   * conflict, {@code decision} runs again on the newer state, so it must have no side effects. An
   * empty list commits nothing. An empty list and an exception from {@code decision} count only
   * when they were derived from a refreshed state.
   *
   * @return the state after the commit
   * @throws UnknownOutcomeException if the commit may have taken effect
   * @throws IOException of any other type if it has not
   */
  Versioned<S> commit(Function<S, List<C>> decision) throws IOException;

  /**
   * As {@link #commit}, which takes effect only after {@code prerequisite}. That runs at most once,
   * and need not run if nothing is committed. See {@link OverlappingStore#createAfter}.
   */
  default Versioned<S> commitAfter(
      OverlappingStore.Prerequisite prerequisite, Function<S, List<C>> decision)
      throws IOException {
    prerequisite.run();
    return commit(decision);
  }

  /**
   * Returns once every commit up to {@code version} has a copy, in a log with {@link
   * StateMachine#isEveryObjectCopied}. {@link #commit} attempts that itself, and {@link
   * #commitAfter} leaves it to its caller. It delays no commit.
   */
  default void copyCommits(long version) throws IOException {}

  /** Whether {@link #copyCommits} has reached the commit that produced the cached state. */
  default boolean isHeadCopied() throws IOException {
    return true;
  }

  /**
   * Writes the checkpoint that {@link StateMachine#isCommittedOften} defers. It delays no commit.
   */
  default void checkpointIfDue() throws IOException {}

  /**
   * Returns this instance's last commit, if {@link StateMachine#isCommittedOften}. Never blocks.
   */
  default Optional<ConfirmedCommit> findLastConfirmedCommit() {
    return Optional.empty();
  }

  /**
   * Applies another process's {@link #findLastConfirmedCommit} to the cached state, without reading
   * storage. Does nothing unless it directly follows a state that storage has confirmed.
   */
  default void importCommit(ConfirmedCommit commit) throws IOException {}

  /** Frees the memory of the cached state. The next use reads storage, as after a restart. */
  default void releaseState() {}

  /**
   * A durable commit, with what its writer's listing showed afterwards.
   *
   * @param fingerprint the commit's entry
   * @param floor the version of the newest checkpoint
   */
  @SuppressWarnings("ArrayRecordComponent")
  record ConfirmedCommit(long version, byte[] content, ObjectStore.Entry fingerprint, long floor) {}

  /** A state and the number of commits that produced it. */
  record Versioned<S>(long version, S state) {}

  /** Defines one kind of log. States and changes are records that serialize with Jackson. */
  interface StateMachine<S, C> {
    Class<S> getStateType();

    Class<C> getChangeType();

    S getInitialState();

    /** Applies a change without modifying {@code state}; throws on an illegal transition. */
    S apply(S state, C change);

    /**
     * Returns the state with which a log continues once the commits after {@code state} are lost.
     */
    default S markRollback(S state) {
      return state;
    }

    /**
     * Returns the size of a log's objects above which its next commit writes a checkpoint of {@code
     * state}.
     */
    default long computeMaxLogBytes(S state) {
      return Long.MAX_VALUE;
    }

    /**
     * Whether one process commits about every second, and waits for it. Such a commit starts from
     * the cached state without a listing, and leaves checkpoints to {@link #checkpointIfDue}, which
     * that process should call every minute.
     */
    default boolean isCommittedOften() {
      return false;
    }

    /**
     * Returns the size of the commits up to which {@link #isCommittedOften} defers a checkpoint.
     */
    default long getMaxDeferredBytes() {
      return Long.MAX_VALUE;
    }

    /** Whether the log keeps a copy of its newest commit, whose loss is otherwise undetectable. */
    default boolean isNewestCommitCopied() {
      return false;
    }

    /**
     * Whether every commit and checkpoint up to {@code state} needs a copy, so that the log
     * survives the loss of any one object. It must be true for the initial state if it is for any.
     */
    default boolean isEveryObjectCopied(S state) {
      return false;
    }

    /** Whether the store has the objects that the last change of {@code state} has added to it. */
    default boolean hasObjectsOfLastChange(S state) throws IOException {
      return true;
    }

    /**
     * Whether the store has an object that was written before {@code state} referred to it, which
     * proves that the store was not emptied since.
     */
    default boolean hasStoredObject(S state) throws IOException {
      return false;
    }

    /**
     * Whether objects outside the log show that it has had a commit. A log without its history is
     * then damaged, and does not start again from the initial state.
     */
    default boolean hasCommitted() throws IOException {
      return false;
    }
  }

  /** Opens the logs of one object store. */
  interface Factory {
    <S, C> CommitLog<S, C> open(String directory, StateMachine<S, C> machine);
  }
}
