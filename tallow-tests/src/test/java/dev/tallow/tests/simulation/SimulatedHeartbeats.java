package dev.tallow.tests.simulation;

import com.google.common.collect.Maps;
import dev.tallow.common.work.MemberReport;
import dev.tallow.common.work.OperationTimer;
import dev.tallow.common.work.SlowdownDetector;
import dev.tallow.common.work.SpeedMeter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** One agent's speed, its production {@link SlowdownDetector}, and the reports that it has read. */
final class SimulatedHeartbeats {
  final OperationTimer timer;

  private final Scheduler scheduler;
  private final SimulatedProcess process;
  private final List<SimulatedProcess> peers;
  private final SlowdownDetector detector = new SlowdownDetector();
  private final Map<String, MemberReport> reports = new HashMap<>();
  private long slowUntil;
  private long callMillis;
  private double slowSpeed;
  private boolean hadSlowdown;

  SimulatedHeartbeats(Scheduler scheduler, SimulatedProcess process, List<SimulatedProcess> peers) {
    this.scheduler = scheduler;
    this.process = process;
    this.peers = peers;
    this.timer = new OperationTimer(() -> TimeUnit.MILLISECONDS.toNanos(scheduler.getTime()));
  }

  void start() {
    scheduler.repeat(0.5, process::isAlive, this::sendHeartbeat);
  }

  /**
   * For {@code millis}, the agent measures {@code speed}, and each call takes {@code callMillis}.
   */
  void slowDown(long millis, double speed, long callMillis) {
    this.slowUntil = scheduler.getTime() + millis;
    this.slowSpeed = speed;
    this.callMillis = callMillis;
  }

  long getCallMillis() {
    return scheduler.getTime() < slowUntil ? callMillis : 0;
  }

  List<String> selectSlowMembers(List<String> liveNames) {
    return MemberReport.selectSlowMembers(
        liveNames.size(), Maps.filterKeys(reports, liveNames::contains));
  }

  private void sendHeartbeat() {
    long now = scheduler.getTime();
    List<String> members = process.getMembers();
    MemberReport report =
        detector.updateReport(
            new SpeedMeter.Measurement(
                now < slowUntil ? slowSpeed : 1, timer.pollDurationsMillis()),
            0,
            Maps.filterKeys(
                reports, name -> members.contains(name) && !name.equals(process.getSelf())),
            now,
            process.millis());
    if (hadSlowdown != (report.slowdown() != null)) {
      hadSlowdown = !hadSlowdown;
      scheduler.count(hadSlowdown ? "slowdown" : "end of a slowdown");
    }
    // Each agent reads the report at another time, so a shard briefly has two owners or none.
    for (SimulatedProcess peer : peers) {
      scheduler.schedule(
          scheduler.drawMillis(0.35), () -> peer.heartbeats.reports.put(process.getSelf(), report));
    }
  }
}
