package dev.tallow.remote.restore;

import dev.tallow.common.work.Failures;
import dev.tallow.common.work.Stall;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The progress that one server has seen of its running jobs of one kind. Thread-safe. */
public final class JobDeadlines {
  private static final Duration FAILING_DEADLINE = Duration.ofMinutes(1);

  /** Allows for a whole key range over a slow link. */
  private static final Duration SILENT_DEADLINE = Duration.ofMinutes(10);

  private final String kind;
  private final InstantSource clock;
  private final Map<String, Progress> progressByJob = new ConcurrentHashMap<>();

  private record Progress(String step, long time, @Nullable String error) {}

  /** {@code kind} is the command that starts such jobs; its plural is the one that lists them. */
  public JobDeadlines(String kind, InstantSource clock) {
    this.kind = kind;
    this.clock = clock;
  }

  /** Records what job {@code id} is doing. A new {@code step} is progress. */
  public void recordStep(String id, String step) {
    progressByJob.merge(
        id,
        new Progress(step, clock.millis(), null),
        (previous, current) -> previous.step().equals(step) ? previous : current);
  }

  public void recordFailure(String id, Exception failure) {
    progressByJob.computeIfPresent(
        id,
        (key, progress) ->
            new Progress(progress.step(), progress.time(), Failures.describeFailure(failure)));
  }

  /** Forgets the jobs other than {@code ids}. */
  public void retainJobs(Collection<String> ids) {
    progressByJob.keySet().retainAll(ids);
  }

  public void removeJob(String id) {
    progressByJob.remove(id);
  }

  /** Lists the overdue jobs. They name no tenant, because no tenant's protection waits for them. */
  public List<Stall> listStalls() {
    List<Stall> stalls = new ArrayList<>();
    progressByJob.forEach(
        (id, progress) -> {
          Duration deadline = progress.error() == null ? SILENT_DEADLINE : FAILING_DEADLINE;
          if (clock.millis() - progress.time() >= deadline.toMillis()) {
            stalls.add(
                new Stall(
                    kind + " " + id,
                    null,
                    progress.time(),
                    progress.step()
                        + ": "
                        + Objects.requireNonNullElse(
                            progress.error(),
                            "a call to HBase or to the repository has not returned"),
                    "remove the cause, or run 'tallow %ss cancel %s'".formatted(kind, id)));
          }
        });
    return stalls;
  }
}
