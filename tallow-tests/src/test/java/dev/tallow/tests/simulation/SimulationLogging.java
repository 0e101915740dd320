package dev.tallow.tests.simulation;

import org.apache.log4j.Level;
import org.apache.log4j.LogManager;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Injected faults would log gigabytes of warnings, which help only with a single seed. */
final class SimulationLogging implements BeforeAllCallback, AfterAllCallback {
  @Override
  public void beforeAll(ExtensionContext context) {
    LogManager.getLoggerRepository()
        .setThreshold(Long.getLong("simulation.seed") == null ? Level.OFF : Level.ALL);
  }

  @Override
  public void afterAll(ExtensionContext context) {
    LogManager.getLoggerRepository().setThreshold(Level.ALL);
  }
}
