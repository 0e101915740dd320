package dev.tallow.remote.standby;

import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.CompletedStep;
import dev.tallow.remote.catalog.CompletedSteps;
import java.util.function.BooleanSupplier;

/** Takes completed steps, to record those of many tenants in one object. */
@FunctionalInterface
public interface StepQueue {
  /** Returns false if the applier must commit {@code step} itself. */
  boolean tryQueueStep(TenantId tenant, CompletedStep step);

  /** Returns a queue that adds to {@code steps} whenever {@code isEnabled} holds. */
  static StepQueue of(CompletedSteps steps, BooleanSupplier isEnabled) {
    return (tenant, step) -> {
      boolean enabled = isEnabled.getAsBoolean();
      if (enabled) {
        steps.queueStep(tenant, step);
      }
      return enabled;
    };
  }
}
