package dev.tallow.common.link;

import dev.tallow.common.config.Units;
import dev.tallow.common.work.Stall;
import dev.tallow.common.work.Stalls;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;

/**
 * Measures the link while this agent's requests wait for it, and reports a link that is too slow
 * for the log. {@link #updateCapacity} runs on one thread at a time.
 */
public final class CapacityMonitor {
  private static final String JOB = "catch-up";

  /** Covers the ramp-up, and the decay of the agents' send rates. */
  private static final long MIN_BUSY_MILLIS = 25_000;

  private static final long LIFETIME_MILLIS = Duration.ofDays(1).toMillis();

  private final Stalls stalls;
  private final InstantSource clock;
  private volatile @Nullable LinkCapacity capacity;

  /** Reads all agents' reports. */
  @FunctionalInterface
  public interface StatusReader {
    LinkStatus readStatus() throws IOException;
  }

  public CapacityMonitor(Stalls stalls, InstantSource clock) {
    this.stalls = stalls;
    this.clock = clock;
  }

  public @Nullable LinkCapacity getCapacity() {
    return capacity;
  }

  /** {@code busyMillis} is {@link SendQueue#getBusyMillis}; an idle agent reads no reports. */
  public void updateCapacity(long busyMillis, StatusReader reader) throws IOException {
    long now = clock.millis();
    LinkCapacity previous = capacity;
    if (busyMillis < MIN_BUSY_MILLIS) {
      capacity =
          previous == null || now - previous.measuredAt() > LIFETIME_MILLIS
              ? null
              : new LinkCapacity(
                  previous.rate(), previous.bandwidth(), previous.measuredAt(), false);
      stalls.clear(JOB, null);
      return;
    }
    LinkStatus status = reader.readStatus();
    LinkCapacity measured = new LinkCapacity(status.sendRate(), status.bandwidth(), now, true);
    capacity = measured;
    if (measured.isBelowBandwidth()
        && status.backlogs().values().stream().anyMatch(backlog -> backlog.etaSeconds() == null)) {
      String cause =
          "the link is the limit: it carries %s/s, link.bandwidth is %s/s, and the backlog grows"
              .formatted(Units.formatSize(measured.rate()), Units.formatSize(measured.bandwidth()));
      stalls.report(
          new Stall(JOB, null, now, cause, "check the link's rate, packet loss and other traffic"));
    } else {
      stalls.clear(JOB, null);
    }
  }
}
