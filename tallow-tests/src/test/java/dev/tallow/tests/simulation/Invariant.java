package dev.tallow.tests.simulation;

import dev.tallow.core.catalog.CatalogState;
import dev.tallow.core.model.TenantId;
import java.io.IOException;

/** One promise, checked against the true history while the simulation runs. */
abstract class Invariant {
  final Simulation simulation;
  final Scheduler scheduler;
  private final String promise;

  Invariant(String promise, Simulation simulation) {
    this.promise = promise;
    this.simulation = simulation;
    this.scheduler = simulation.scheduler;
  }

  void check(TenantId tenant, CatalogState state) throws IOException {}

  void checkSite() throws IOException {}

  final void require(boolean condition, String format, Object... arguments) {
    if (!condition) {
      AssertionError violation =
          new AssertionError(
              "%s (%s) is violated: %s"
                  .formatted(promise, getClass().getSimpleName(), format.formatted(arguments)));
      scheduler.recordFailure(violation);
      throw violation;
    }
  }
}
