package dev.tallow.common.work;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A job that has missed its progress deadline.
 *
 * @param job a short name such as {@code snapshot}
 * @param tenant the namespace whose protection waits for the job; null for a job of the whole site
 * @param since the time of the job's last progress
 * @param nextStep what an operator can do about {@code cause}
 */
public record Stall(
    String job, @Nullable String tenant, long since, String cause, String nextStep) {

  /** Returns the job, the time and the cause as one clause. */
  public String describeCause() {
    return "%s has made no progress since %s: %s"
        .formatted(job, Instant.ofEpochMilli(since), cause);
  }
}
