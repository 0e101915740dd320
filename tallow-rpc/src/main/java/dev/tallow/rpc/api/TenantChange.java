package dev.tallow.rpc.api;

import java.util.Locale;

/**
 * The outcome of pausing, resuming, re-baselining or removing a tenant.
 *
 * @param releasedBytes retained log that the change discards, or would discard in a dry run
 */
public record TenantChange(String tenant, Action action, boolean dryRun, long releasedBytes) {
  /** Each is the last segment of a route. */
  public enum Action {
    PAUSE,
    RESUME,
    REBASELINE,
    REMOVE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
