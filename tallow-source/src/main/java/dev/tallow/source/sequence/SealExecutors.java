package dev.tallow.source.sequence;

import java.util.concurrent.Executor;

/**
 * The stages of sealing, which overlap within a large segment. {@code encoders} and {@code writers}
 * bound memory: they must run a task on the calling thread when all their threads are busy.
 *
 * @param readers read slices
 * @param encoders sort and encode parts
 * @param writers store parts
 * @param workers run the {@link PartTask}s of all agents on {@code workerCount} threads
 */
public record SealExecutors(
    Executor readers, Executor encoders, Executor writers, Executor workers, int workerCount) {
  public static final SealExecutors DIRECT =
      new SealExecutors(Runnable::run, Runnable::run, Runnable::run, Runnable::run, 1);

  SealExecutors withSequentialParts() {
    return new SealExecutors(readers, Runnable::run, Runnable::run, workers, workerCount);
  }
}
