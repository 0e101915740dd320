package dev.tallow.bench;

import dev.tallow.workload.traffic.TrafficPlan;
import java.time.Duration;

/**
 * The parameters of one run.
 *
 * @param tableBytes data preloaded into the busiest tenant, whose full is measured
 * @param fullWindow the longest wait for the full before the outage begins
 * @param restoreCount sampled recovery points to prove by restoring them
 */
public record ScenarioPlan(
    TrafficPlan traffic,
    long tableBytes,
    int linkMbps,
    Duration target,
    Duration steadyDuration,
    Duration fullWindow,
    Duration outage,
    int restoreCount) {
  public String getLargeTenant() {
    return traffic.tenants().get(0);
  }

  public double getLinkBytesPerSecond() {
    return linkMbps * 1e6 / Byte.SIZE;
  }
}
