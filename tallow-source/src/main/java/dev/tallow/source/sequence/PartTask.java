package dev.tallow.source.sequence;

import dev.tallow.common.model.ObjectRef;
import dev.tallow.source.spool.PartReservation;
import java.util.List;

/**
 * The work of encoding {@code cells} into parts of up to {@code maxPartBytes}, and storing them.
 */
record PartTask(PartReservation reservation, CellSelection cells, long maxPartBytes) {

  /** How a task ended. */
  enum Outcome {
    STORED,
    /** The agent is overloaded, and did not start the task. */
    OVERLOADED,
    /** The reservation is invalid or too small. No part remains. */
    REFUSED,
    /** The task failed or timed out. Some of its parts may exist, or appear later. */
    FAILED
  }

  /** The answer to a task; only {@link Outcome#STORED} has parts. */
  record Result(String taskId, Outcome outcome, List<ObjectRef> parts) {}

  String getId() {
    return reservation.id();
  }

  Result createEmptyResult(Outcome outcome) {
    return new Result(getId(), outcome, List.of());
  }
}
