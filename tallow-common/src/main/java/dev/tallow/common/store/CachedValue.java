package dev.tallow.common.store;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tallow.common.work.Notifications;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A value that is loaded again once it is older than a limit, or its topic is notified. */
public final class CachedValue<T> {
  private final InstantSource clock;
  private final LongSupplier sequence;
  private final Predicate<Notifications.ReadMark> isRecent;
  private final Loader<T> loader;
  private final AtomicReference<@Nullable FutureTask<T>> runningLoad = new AtomicReference<>();
  private final AtomicBoolean isReloading = new AtomicBoolean();
  private volatile @Nullable Loaded<T> loaded;

  /** Reads the value from storage. */
  @FunctionalInterface
  public interface Loader<T> {
    T load() throws IOException;
  }

  private record Loaded<T>(T value, Notifications.ReadMark mark) {}

  public CachedValue(InstantSource clock, Duration maxAge, Loader<T> loader) {
    this.clock = clock;
    this.sequence = () -> 0;
    this.isRecent = mark -> Math.abs(clock.millis() - mark.time()) < maxAge.toMillis();
    this.loader = loader;
  }

  /** Creates a value whose writers publish {@code topic}. */
  public CachedValue(
      InstantSource clock, Notifications notifications, String topic, Loader<T> loader) {
    this.clock = clock;
    this.sequence = notifications::getSequence;
    this.isRecent = mark -> notifications.isRecent(topic, mark, clock.millis());
    this.loader = loader;
  }

  /** Callers that find the value outdated at the same time share one load, and its failure. */
  public T get() throws IOException {
    Loaded<T> current = loaded;
    return current != null && isRecent.test(current.mark()) ? current.value() : joinOrStartLoad();
  }

  /**
   * As {@link #get}, but returns the previous value while a reload on {@code executor} runs. Only
   * the call that starts the reload waits for it, and for at most {@code timeout}.
   */
  public T getOrPrevious(Executor executor, Duration timeout) throws IOException {
    Loaded<T> current = loaded;
    if (current == null) {
      return joinOrStartLoad();
    }
    if (isRecent.test(current.mark()) || !isReloading.compareAndSet(false, true)) {
      return current.value();
    }
    FutureTask<T> reload = new FutureTask<>(this::joinOrStartLoad);
    executor.execute(
        () -> {
          reload.run();
          isReloading.set(false);
        });
    try {
      Uninterruptibles.getUninterruptibly(reload, timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      return current.value();
    } catch (ExecutionException e) {
      // The next statement rethrows the loader's exception.
    }
    return IoFutures.getResult(reload);
  }

  private T joinOrStartLoad() throws IOException {
    FutureTask<T> load = new FutureTask<>(this::refresh);
    FutureTask<T> other = runningLoad.compareAndExchange(null, load);
    if (other != null) {
      return IoFutures.getResult(other);
    }
    try {
      load.run();
    } finally {
      runningLoad.set(null);
    }
    return IoFutures.getResult(load);
  }

  public T refresh() throws IOException {
    long startSequence = sequence.getAsLong();
    T value = loader.load();
    // Counted from its start, the age of a slow load would make every later call load again.
    loaded = new Loaded<>(value, new Notifications.ReadMark(startSequence, clock.millis()));
    return value;
  }
}
