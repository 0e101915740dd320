package dev.tallow.bench;

import com.google.common.util.concurrent.Futures;
import dev.tallow.core.config.Units;
import dev.tallow.devcluster.Site;
import dev.tallow.workload.CheckResult;
import dev.tallow.workload.Cut;
import dev.tallow.workload.traffic.Shape;
import dev.tallow.workload.traffic.TrafficPlan;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.apache.hadoop.hbase.client.Connection;
import org.jspecify.annotations.Nullable;

/** The benchmark's script: log alone, a full beside the log, an outage, and the catch-up. */
public final class Scenario {
  private static final int SETUP_LINK_MBPS = 4000;
  private static final Duration SETUP_TIMEOUT = Duration.ofHours(3);
  private static final Duration RESTART_DURATION = Duration.ofSeconds(5);
  private static final int CATCH_UP_TIMEOUT_FACTOR = 10;

  private final ScenarioPlan plan;
  private final Testbed testbed;
  private final SystemUnderTest system;
  private volatile @Nullable Double largeRestoreSeconds;

  public Scenario(ScenarioPlan plan, Testbed testbed, SystemUnderTest system) {
    this.plan = plan;
    this.testbed = testbed;
    this.system = system;
  }

  /** Runs every phase, writing the time series to {@code csv}. */
  public Report runPhases(Writer csv) throws IOException, InterruptedException {
    testbed.setLinkMbps(SETUP_LINK_MBPS);
    System.err.println(
        "Creating "
            + plan.traffic().tenants().size()
            + " tenants and loading "
            + Units.formatSize(system.hasBackups() ? plan.tableBytes() : 0));
    try (TrafficWorkload traffic =
        new TrafficWorkload(testbed.getConnection(Site.SOURCE), plan.traffic())) {
      Recorder recorder = new Recorder(testbed, system, traffic, csv);
      system.addTables(plan.traffic());
      if (system.hasBackups()) {
        traffic.preload(plan.getLargeTenant(), plan.tableBytes());
      }
      waitUntilCurrent(recorder);
      testbed.setLinkMbps(plan.linkMbps());

      double linkRatio = measureLinkRatio(recorder, traffic, plan.steadyDuration());

      traffic.start();
      boolean fullComplete = false;
      if (system.hasBackups()) {
        system.startFull(plan.getLargeTenant());
        fullComplete =
            recorder.recordUntil(Phase.FULL, plan.fullWindow(), sample -> system.isFullComplete());
      } else {
        recorder.recordUntil(Phase.STEADY, RESTART_DURATION, sample -> false);
      }

      // Restoring while the link is down proves that the remote site held the sampled points.
      testbed.setLinkUp(false);
      List<Sample> sampled =
          recorder.getSamples().stream().filter(sample -> sample.phase() == Phase.FULL).toList();
      FutureTask<List<CheckResult>> outageChecks =
          new FutureTask<>(() -> checkPoints(traffic, sampled, plan.restoreCount() / 2));
      Thread checkThread = new Thread(outageChecks, "restore-checks");
      checkThread.setDaemon(true);
      checkThread.start();
      recorder.recordUntil(Phase.OUTAGE, plan.outage(), sample -> false);

      testbed.setLinkUp(true);
      long caughtUpAge = Report.getCaughtUpAgeMillis(recorder.getSamples());
      recorder.recordUntil(
          Phase.CATCH_UP,
          plan.outage().plusMinutes(1).multipliedBy(CATCH_UP_TIMEOUT_FACTOR),
          sample -> sample.getWorstAgeMillis() <= caughtUpAge);
      traffic.stop();

      System.err.println("Checking restores and the standby");
      List<CheckResult> checks =
          new ArrayList<>(Futures.getChecked(outageChecks, IOException.class));
      checks.addAll(
          checkPoints(
              traffic,
              recorder.getSamples().stream()
                  .filter(sample -> sample.phase() == Phase.CATCH_UP)
                  .toList(),
              plan.restoreCount() - plan.restoreCount() / 2));
      if (!system.hasBackups()) {
        checks.add(checkStandbys(recorder, traffic));
      }
      return Report.compute(
          plan,
          recorder.getSamples(),
          new Report.Observations(
              linkRatio,
              fullComplete,
              system.getRetentionCap(),
              system.hasStandby(),
              largeRestoreSeconds,
              checks));
    }
  }

  /** The link bytes per raw WAL byte of one shape, and the check of every tenant's standby. */
  public record ShapeResult(Shape shape, double linkBytesPerWalByte, CheckResult check) {}

  /** Writes one shape for {@code duration}, at the plan's rate, to a new table of every tenant. */
  public ShapeResult measureShape(Shape shape, Duration duration)
      throws IOException, InterruptedException {
    TrafficPlan mix = plan.traffic();
    TrafficPlan single =
        new TrafficPlan(
            mix.tenants(), shape.name(), List.of(shape), mix.walBytesPerSecond(), mix.seed() + 1);
    try (TrafficWorkload traffic =
        new TrafficWorkload(testbed.getConnection(Site.SOURCE), single)) {
      system.addTables(single);
      Recorder recorder = new Recorder(testbed, system, traffic, Writer.nullWriter());
      return new ShapeResult(
          shape, measureLinkRatio(recorder, traffic, duration), checkStandbys(recorder, traffic));
    }
  }

  /** Both ends of the interval have no backlog, so its byte counts belong to the same writes. */
  private double measureLinkRatio(Recorder recorder, TrafficWorkload traffic, Duration duration)
      throws IOException, InterruptedException {
    Sample before = waitUntilCurrent(recorder);
    traffic.start();
    recorder.recordUntil(Phase.STEADY, duration, sample -> false);
    traffic.stop();
    Sample after = waitUntilCurrent(recorder);
    return (double) (after.linkBytes() - before.linkBytes())
        / (after.walBytes() - before.walBytes());
  }

  /** Checks that every tenant's standby holds all of the stopped traffic. */
  private CheckResult checkStandbys(Recorder recorder, TrafficWorkload traffic)
      throws IOException, InterruptedException {
    Cut cut = Cut.atLeast(System.currentTimeMillis());
    // A replicated heartbeat may overtake the rest of its batch, but not an earlier batch.
    waitUntilCurrent(recorder);
    if (!system.hasBackups()) {
      waitUntilCurrent(recorder);
    }
    CheckResult result = CheckResult.EMPTY;
    for (String tenant : traffic.getTenants()) {
      result = result.merge(traffic.check(tenant, testbed.getConnection(Site.REMOTE), tenant, cut));
    }
    return result;
  }

  private Sample waitUntilCurrent(Recorder recorder) throws IOException, InterruptedException {
    long time = System.currentTimeMillis();
    if (!recorder.recordUntil(
        Phase.SETUP,
        SETUP_TIMEOUT,
        sample ->
            sample.progress().stream()
                .allMatch(
                    tenant -> Math.min(tenant.recoveryPoint(), tenant.syncPoint()) >= time))) {
      throw new IOException(
          "some tenants did not reach " + Instant.ofEpochMilli(time) + " within " + SETUP_TIMEOUT);
    }
    List<Sample> samples = recorder.getSamples();
    return samples.get(samples.size() - 1);
  }

  /**
   * Restores the large tenant's last sampled point, then random tenants' at random samples, and
   * checks their standbys.
   */
  private List<CheckResult> checkPoints(TrafficWorkload traffic, List<Sample> samples, int count)
      throws IOException, InterruptedException {
    Random random = new Random(plan.traffic().seed() + samples.size());
    Connection remote = testbed.getConnection(Site.REMOTE);
    List<CheckResult> results = new ArrayList<>();
    for (int index = 0; index < count && system.hasBackups(); index++) {
      Sample sample = samples.get(index == 0 ? samples.size() - 1 : random.nextInt(samples.size()));
      int tenantIndex = index == 0 ? 0 : random.nextInt(traffic.getTenants().size());
      String tenant = traffic.getTenants().get(tenantIndex);
      long recoveryPoint = sample.progress().get(tenantIndex).recoveryPoint();
      long syncPoint = system.getProgress(List.of(tenant)).get(0).syncPoint();
      CheckResult standby =
          system.hasStandby()
              ? traffic.check(
                  tenant,
                  remote,
                  tenant,
                  Cut.atLeast(syncPoint).withClockUncertainty(testbed.clockUncertainty()))
              : CheckResult.EMPTY;
      long startNanos = System.nanoTime();
      String namespace = system.restoreTenant(tenant, recoveryPoint);
      if (index == 0) {
        largeRestoreSeconds = (System.nanoTime() - startNanos) / 1e9;
      }
      results.add(
          standby.merge(
              traffic.check(
                  tenant,
                  remote,
                  namespace,
                  Cut.at(recoveryPoint).withClockUncertainty(testbed.clockUncertainty()))));
    }
    return results;
  }
}
