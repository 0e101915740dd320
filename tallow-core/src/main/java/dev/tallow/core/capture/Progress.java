package dev.tallow.core.capture;

import org.jspecify.annotations.Nullable;

/**
 * How far a tenant's changes are captured.
 *
 * @param time every change with a provisional time up to this one is in a committed batch
 * @param pass every change that was durable before this pass of the shard began is captured
 * @param blockingServer the server that keeps {@code time} behind the newest sample, if any
 */
public record Progress(long time, long pass, @Nullable String blockingServer) {
  static final Progress NONE = new Progress(0, 0, null);

  /** Returns the lower bound of both; the earlier one names the blocking server. */
  Progress limitTo(Progress other) {
    return new Progress(
        Math.min(time, other.time),
        Math.min(pass, other.pass),
        other.time < time || (other.time == time && blockingServer == null)
            ? other.blockingServer
            : blockingServer);
  }

  Progress raiseTo(Progress other) {
    return new Progress(Math.max(time, other.time), Math.max(pass, other.pass), blockingServer);
  }
}
