package dev.tallow.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Times the large tenant's full. Repeating it lets a small table keep the link busy. */
final class FullRunner {
  private final ScenarioPlan plan;
  private final SystemUnderTest system;
  private final List<Double> durations = new ArrayList<>();
  private long startNanos;

  FullRunner(ScenarioPlan plan, SystemUnderTest system) {
    this.plan = plan;
    this.system = system;
  }

  void startFull() throws IOException, InterruptedException {
    startNanos = System.nanoTime();
    system.startFull(plan.getLargeTenant());
  }

  /** Starts the next full if one is due, and returns whether none is running. */
  boolean pollCompletion() throws IOException, InterruptedException {
    if (!system.isFullComplete()) {
      return false;
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    durations.add(seconds);
    System.err.println("The full completed in " + Report.formatSeconds(seconds));
    if (plan.repeatsFulls()) {
      startFull();
    }
    return !plan.repeatsFulls();
  }

  /** Returns the seconds that each completed full took. */
  List<Double> getDurations() {
    return List.copyOf(durations);
  }
}
