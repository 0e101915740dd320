package dev.tallow.common.store;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a slow storage call while it runs, and returns the first result. One <em>early</em> hedge
 * follows the 90th percentile of the latency, for at most a fifth of the calls. A call that has
 * <em>stalled</em> gets further ones. One instance serves one kind of call. Thread-safe.
 */
public final class HedgedCalls {
  private static final Logger LOG = LoggerFactory.getLogger(HedgedCalls.class);

  /** The cap has no reservation for the second copy of a spool's batch or part. */
  private static final Pattern HEDGED_NAME =
      Pattern.compile("^group(s|-packs)/|\\.(commit|checkpoint)$");

  private static final int MAX_STALL_HEDGE_COUNT = 3;

  /** Bounds the threads and buffers that hedges add when all calls stall at once. */
  private static final int MAX_RUNNING_HEDGE_COUNT = 16;

  /** A loser that ends by itself leaves less to clean up than an interrupted one. */
  private static final long LOSER_TIMEOUT_MILLIS = 2_000;

  private static final ExecutorService EXECUTOR =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("hedged-call-%d").build());

  private final HedgePolicy policy = new HedgePolicy();
  private final Semaphore hedgePermits = new Semaphore(MAX_RUNNING_HEDGE_COUNT);

  /** One of the concurrent attempts of a call. */
  @FunctionalInterface
  public interface Attempt<T> extends Callable<T> {
    /** Reports that this attempt was still running long after another had succeeded. */
    default void reportTimeout() {}

    /** Removes the effects of an attempt that is not the call's result, and has been cancelled. */
    default void discard() throws IOException {}
  }

  /** Creates the hedges of one call. Neither method may block; empty means that none can help. */
  public interface HedgeFactory<T> {
    Optional<Attempt<T>> createEarlyHedge();

    /** {@code index} counts the calls of this method from zero. */
    Optional<Attempt<T>> createStallHedge(int index);
  }

  private record Started<T>(Attempt<T> attempt, Future<?> future, boolean isHedge) {}

  private record Outcome<T>(int winnerIndex, T result) {}

  /** Whether the live log waits for the object {@code name}: a pack, or part of a commit log. */
  public static boolean isHedged(String name) {
    return HEDGED_NAME.matcher(name).find();
  }

  /** As {@link #call}, for a call that is simply made again while it is stalled. */
  public <T> T callWithRepetitions(int byteCount, Attempt<T> attempt) throws IOException {
    return call(
        byteCount,
        attempt,
        new HedgeFactory<>() {
          @Override
          public Optional<Attempt<T>> createEarlyHedge() {
            return Optional.empty();
          }

          @Override
          public Optional<Attempt<T>> createStallHedge(int index) {
            return Optional.of(attempt);
          }
        });
  }

  /** Fails when {@code first} fails before a hedge has succeeded. A hedge's failure is ignored. */
  public <T> T call(int byteCount, Attempt<T> first, HedgeFactory<T> hedges) throws IOException {
    HedgePolicy.Delays delays = policy.computeDelays(byteCount);
    Race<T> race = new Race<>();
    boolean succeeded = false;
    try {
      race.startAttempt(first, false);
      if (delays.earlyMillis().isPresent() && !race.waitUntil(delays.earlyMillis().getAsLong())) {
        hedges
            .createEarlyHedge()
            .filter(hedge -> policy.tryChargeEarlyHedge())
            .ifPresent(hedge -> race.startAttempt(hedge, true));
      }
      for (int index = 0;
          index < MAX_STALL_HEDGE_COUNT && !race.waitUntil(delays.stallMillis() * (2 + index) / 2);
          index++) {
        hedges.createStallHedge(index).ifPresent(hedge -> race.startAttempt(hedge, true));
      }
      T result = IoFutures.getResult(race.outcome).result();
      policy.recordCall(byteCount, race.stopwatch.elapsed(TimeUnit.MILLISECONDS));
      succeeded = true;
      return result;
    } finally {
      race.endAttempts(succeeded);
    }
  }

  /** The attempts of one call. Only its caller's thread uses the methods. */
  private final class Race<T> {
    final Stopwatch stopwatch = Stopwatch.createStarted();
    final CompletableFuture<Outcome<T>> outcome = new CompletableFuture<>();
    private final List<Started<T>> attempts = new ArrayList<>();

    void startAttempt(Attempt<T> attempt, boolean isHedge) {
      if (isHedge && !hedgePermits.tryAcquire()) {
        return;
      }
      int index = attempts.size();
      Runnable work =
          () -> {
            try {
              outcome.complete(new Outcome<>(index, attempt.call()));
            } catch (Exception | Error e) {
              if (isHedge) {
                LOG.debug("a hedge failed", e);
              } else {
                outcome.completeExceptionally(e);
              }
            }
          };
      attempts.add(new Started<>(attempt, EXECUTOR.submit(work), isHedge));
    }

    /** Returns whether the call has ended within {@code millis} of its start. */
    boolean waitUntil(long millis) throws IOException {
      return IoFutures.waitForCompletion(
          outcome, millis - stopwatch.elapsed(TimeUnit.MILLISECONDS));
    }

    void endAttempts(boolean succeeded) {
      for (int index = 0; index < attempts.size(); index++) {
        Started<T> started = attempts.get(index);
        if (succeeded && index == outcome.join().winnerIndex()) {
          releasePermit(started);
        } else {
          EXECUTOR.execute(() -> discardAttempt(started, succeeded));
        }
      }
    }
  }

  private void discardAttempt(Started<?> loser, boolean hasWinner) {
    try {
      if (hasWinner && !IoFutures.waitForCompletion(loser.future(), LOSER_TIMEOUT_MILLIS)) {
        loser.attempt().reportTimeout();
      }
      loser.future().cancel(true);
      loser.attempt().discard();
    } catch (IOException e) {
      LOG.warn("cannot discard an attempt of a hedged call: {}", e.toString());
    } finally {
      releasePermit(loser);
    }
  }

  private void releasePermit(Started<?> started) {
    if (started.isHedge()) {
      hedgePermits.release();
    }
  }
}
