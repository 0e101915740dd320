package dev.tallow.source.sequence;

import java.util.concurrent.Executor;

/**
 * The stages of sealing, which overlap within a large segment. {@code encoders} and {@code writers}
 * bound memory: they must run a task on the calling thread when all their threads are busy.
 *
 * @param readers read slices
 * @param encoders sort and encode parts
 * @param writers store parts
 */
public record SealExecutors(Executor readers, Executor encoders, Executor writers) {
  public static final SealExecutors DIRECT =
      new SealExecutors(Runnable::run, Runnable::run, Runnable::run);
}
