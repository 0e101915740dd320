package dev.tallow.remote.standby;

import dev.tallow.common.model.KeyRange;

/**
 * Rows of one table that one thread writes.
 *
 * @param destination the table at the standby: {@code table}, or one that is loaded beside it
 */
public record TableRange(String table, String destination, KeyRange rows, WriteMethod method) {
  /** How cells reach the standby. */
  public enum WriteMethod {
    MUTATIONS,
    FILES
  }
}
