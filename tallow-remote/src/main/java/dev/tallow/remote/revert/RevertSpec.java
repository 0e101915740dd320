package dev.tallow.remote.revert;

import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.TenantId;

/** The part of a revert that is fixed when it is submitted. It undoes {@code (from, to]}. */
public record RevertSpec(
    String id,
    TenantId tenant,
    String table,
    long from,
    long to,
    KeyRange rows,
    Mode mode,
    long started) {
  /** Whether the job writes to the source. */
  public enum Mode {
    DRY_RUN,
    APPLY
  }

  RevertTag toTag() {
    return new RevertTag(from, to, started, 0, 0);
  }
}
