package dev.tallow.source.capture;

import org.jspecify.annotations.Nullable;

/**
 * How far a tenant's changes are captured.
 *
 * @param time every change with a provisional time up to this one is in a committed batch
 * @param pass every change that was durable before this pass of the shard began is captured
 * @param scannedPass as {@code pass}, but a change may be in a {@link Lookahead} instead
 * @param blockingServer the server that keeps {@code time} behind the newest sample, if any
 */
public record Progress(long time, long pass, long scannedPass, @Nullable String blockingServer) {
  static final Progress NONE = new Progress(0, 0, 0, null);

  Progress withBlockingServer(String server) {
    return new Progress(time, pass, scannedPass, server);
  }

  /** Returns the lower bound of both; the earlier one names the blocking server. */
  Progress limitTo(Progress other) {
    return new Progress(
        Math.min(time, other.time),
        Math.min(pass, other.pass),
        Math.min(scannedPass, other.scannedPass),
        other.time < time || (other.time == time && blockingServer == null)
            ? other.blockingServer
            : blockingServer);
  }

  /** {@code scannedPass} may fall, because a lookahead is discarded after a loss. */
  Progress raiseTo(Progress other) {
    long newPass = Math.max(pass, other.pass);
    return new Progress(
        Math.max(time, other.time), newPass, Math.max(scannedPass, newPass), blockingServer);
  }
}
