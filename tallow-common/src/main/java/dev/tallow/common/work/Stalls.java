package dev.tallow.common.work;

import dev.tallow.common.model.TenantId;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The stalled jobs of one process, which its status report publishes. Thread-safe. */
public final class Stalls {
  /** An entry that is not repeated ends, because its job may have moved to another process. */
  private static final Duration MAX_ENTRY_AGE = Duration.ofMinutes(2);

  /** Shorter series of failures are routine while regions and tenants move. */
  private static final Duration FAILURE_DEADLINE = Duration.ofMinutes(1);

  private final InstantSource clock;
  private final Map<Key, Entry> entries = new ConcurrentHashMap<>();
  private final List<Supplier<List<Stall>>> sources = new CopyOnWriteArrayList<>();

  /** {@code tenant} is a namespace, or one of its ids. */
  private record Key(String job, @Nullable String tenant) {}

  /** {@code stall} is listed once it has been reported {@code deadline} after its start. */
  private record Entry(Stall stall, long reportedAt, Duration deadline) {
    boolean isOverdue() {
      return deadline.isZero() || reportedAt - stall.since() >= deadline.toMillis();
    }

    boolean isExpired(long now) {
      return now - reportedAt > MAX_ENTRY_AGE.toMillis();
    }
  }

  public Stalls(InstantSource clock) {
    this.clock = clock;
  }

  /**
   * Lists {@code stall} for two minutes, or until {@link #clear}. Repeats keep the earliest start.
   */
  public void report(Stall stall) {
    putEntry(stall.tenant(), stall, Duration.ZERO);
  }

  /** As {@link #report}, for a job that runs for each id of a namespace. */
  public void reportForId(TenantId tenant, Stall stall) {
    putEntry(tenant.toString(), stall, Duration.ZERO);
  }

  /** Records a failed pass. A minute of them without {@link #clear} is a stall. */
  public void recordFailure(String job, @Nullable String tenant, Throwable failure) {
    putEntry(tenant, createStall(job, tenant, failure), FAILURE_DEADLINE);
  }

  /** As {@link #recordFailure}, for a job that runs for each id of a namespace. */
  public void recordFailureForId(String job, TenantId tenant, Throwable failure) {
    putEntry(tenant.toString(), createStall(job, tenant.name(), failure), FAILURE_DEADLINE);
  }

  private Stall createStall(String job, @Nullable String tenant, Throwable failure) {
    String cause = Failures.describeFailure(failure);
    return new Stall(
        job, tenant, clock.millis(), cause, "remove the cause; the job retries by itself");
  }

  /** Leaves the stalls of the namespace's other ids. */
  public void clearForId(String job, TenantId tenant) {
    clear(job, tenant.toString());
  }

  /** Records that the job has made progress or has ended. */
  public void clear(String job, @Nullable String tenant) {
    entries.remove(new Key(job, tenant));
  }

  /** Adds stalls that are computed for each report. {@code source} must not block. */
  public void addSource(Supplier<List<Stall>> source) {
    sources.add(source);
  }

  /** Lists the current stalls, oldest first. */
  public List<Stall> listStalls() {
    long now = clock.millis();
    entries.values().removeIf(entry -> entry.isExpired(now));
    return Stream.concat(
            entries.values().stream().filter(Entry::isOverdue).map(Entry::stall),
            sources.stream().flatMap(source -> source.get().stream()))
        .sorted(Comparator.comparingLong(Stall::since))
        .toList();
  }

  private void putEntry(@Nullable String tenant, Stall stall, Duration deadline) {
    long now = clock.millis();
    entries.compute(
        new Key(stall.job(), tenant),
        (key, previous) -> {
          if (previous == null || previous.isExpired(now)) {
            return new Entry(stall, now, deadline);
          }
          long since = Math.min(previous.stall().since(), stall.since());
          return new Entry(
              new Stall(stall.job(), stall.tenant(), since, stall.cause(), stall.nextStep()),
              now,
              previous.isOverdue() ? Duration.ZERO : deadline);
        });
  }
}
