package dev.tallow.remote.revert;

import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Admits one of a server's reverts of large rows at a time, because each can take hundreds of
 * megabytes of heap. The others end their attempts, and so wait without heap or threads.
 * Thread-safe.
 */
final class LargeRowQueue {
  private static final Duration TIME_SLICE = Duration.ofMinutes(1);

  private final InstantSource clock;

  /** The first one is admitted. */
  private final Set<String> jobIds = new LinkedHashSet<>();

  /** When the first job was admitted; zero until it has asked. */
  private long admissionTime;

  /** Ends the attempt of a job that keeps its position in the queue. */
  static final class NotAdmittedException extends IOException {
    private static final long serialVersionUID = 1L;

    private NotAdmittedException(String admittedId) {
      super("waiting for revert %s, which also has large rows".formatted(admittedId));
    }
  }

  LargeRowQueue(InstantSource clock) {
    this.clock = clock;
  }

  /** Adds job {@code id} to the queue, and throws unless it is the first. */
  synchronized void requireAdmission(String id) throws NotAdmittedException {
    jobIds.add(id);
    String admittedId = jobIds.iterator().next();
    if (!admittedId.equals(id)) {
      throw new NotAdmittedException(admittedId);
    }
    if (admissionTime == 0) {
      admissionTime = clock.millis();
    }
  }

  synchronized boolean hasJob(String id) {
    return jobIds.contains(id);
  }

  /** Whether job {@code id} has used up its time slice while others wait. */
  synchronized boolean mustYield(String id) {
    return jobIds.size() > 1
        && isFirst(id)
        && Math.abs(clock.millis() - admissionTime) >= TIME_SLICE.toMillis();
  }

  synchronized void removeJob(String id) {
    if (isFirst(id)) {
      admissionTime = 0;
    }
    jobIds.remove(id);
  }

  /** Removes the jobs other than {@code ids}. */
  synchronized void retainJobs(Collection<String> ids) {
    jobIds.stream().filter(id -> !ids.contains(id)).toList().forEach(this::removeJob);
  }

  private boolean isFirst(String id) {
    return !jobIds.isEmpty() && jobIds.iterator().next().equals(id);
  }
}
