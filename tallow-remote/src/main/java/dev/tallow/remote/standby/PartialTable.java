package dev.tallow.remote.standby;

import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;

/**
 * A stale table that is loaded in batches, between which the log is applied. Each batch is read at
 * the time that the log has reached, and the log is applied only to the rows before it. This is not
 * stored: after a failure or a change of applier, the load starts again.
 *
 * @param resumeTime the log is applied up to this time before the next batch
 */
record PartialTable(String name, KeyRange loadedRows, long resumeTime) {
  /** Whether the loaded rows stay valid through the step's operations. */
  boolean survives(Step step) {
    return step.operations().stream()
        .filter(operation -> operation.findTable().filter(name::equals).isPresent())
        .allMatch(
            operation ->
                operation instanceof Operation.PurgeTombstones
                    || operation instanceof Operation.SetTableEnabled);
  }
}
