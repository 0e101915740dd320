package dev.tallow.remote.restore;

import org.jspecify.annotations.Nullable;

/**
 * How a restore builds one table.
 *
 * @param table the qualifier of the target table
 * @param reason why the table is not a clone
 */
public record TablePath(String table, Method method, @Nullable String reason) {
  /** Where the cells come from. */
  public enum Method {
    /** A snapshot of the standby, and the log after it. */
    CLONE,
    /** A full, and the log after it. */
    REPOSITORY
  }

  public static TablePath ofClone(String table) {
    return new TablePath(table, Method.CLONE, null);
  }

  public static TablePath ofRepository(String table, String reason) {
    return new TablePath(table, Method.REPOSITORY, reason);
  }
}
