package dev.tallow.operations.status;

import dev.tallow.operations.status.Status.State;
import org.jspecify.annotations.Nullable;

/** A consumer's state, with its cause and the operator's next step unless it is healthy. */
record Diagnosis(State state, @Nullable String cause, @Nullable String nextStep) {
  static final Diagnosis HEALTHY = new Diagnosis(State.HEALTHY, null, null);
}
