package dev.tallow.common.store;

import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A value that is loaded again once it is older than a limit. */
public final class CachedValue<T> {
  private final InstantSource clock;
  private final long maxAgeMillis;
  private final Loader<T> loader;
  private final AtomicReference<@Nullable FutureTask<T>> runningLoad = new AtomicReference<>();
  private volatile @Nullable Loaded<T> loaded;

  /** Reads the value from storage. */
  @FunctionalInterface
  public interface Loader<T> {
    T load() throws IOException;
  }

  private record Loaded<T>(T value, long time) {}

  public CachedValue(InstantSource clock, Duration maxAge, Loader<T> loader) {
    this.clock = clock;
    this.maxAgeMillis = maxAge.toMillis();
    this.loader = loader;
  }

  /** Callers that find the value outdated at the same time share one load, and its failure. */
  public T get() throws IOException {
    Loaded<T> current = loaded;
    return current != null && Math.abs(clock.millis() - current.time()) < maxAgeMillis
        ? current.value()
        : joinOrStartLoad();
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
    T value = loader.load();
    // Counted from its start, the age of a slow load would make every later call load again.
    loaded = new Loaded<>(value, clock.millis());
    return value;
  }
}
