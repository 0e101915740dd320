package dev.tallow.common.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlowdownDetectorTest {
  private static final int HEARTBEAT_MILLIS = 500;

  private SlowdownDetector detector = new SlowdownDetector();
  private final Map<String, MemberReport> peers = new HashMap<>();
  private long nowMillis;

  private static MemberReport createReport(double speed, long passMillis, long roundTripMillis) {
    return new MemberReport(
        new SpeedMeter.Measurement(speed, Map.of("pass", passMillis)), roundTripMillis, null);
  }

  private void setPeers(MemberReport report) {
    List.of("a", "b", "c").forEach(name -> peers.put(name, report));
  }

  /** Reports {@code own} for {@code millis}, and returns the last slowdown. */
  private MemberReport.Slowdown runHeartbeats(MemberReport own, long millis) {
    MemberReport report = own;
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; ) {
      nowMillis += HEARTBEAT_MILLIS;
      report = detector.updateReport(own.measurement(), own.roundTripMillis(), peers, nowMillis, 0);
    }
    return report.slowdown();
  }

  @BeforeEach
  void runHealthyGroup() {
    setPeers(createReport(0.9, 300, 2));
    assertThat(runHeartbeats(createReport(0.9, 300, 2), 20_000)).isNull();
  }

  @Test
  void lateMemberAtAThirdOfTheSpeedIsSlow() {
    assertThat(runHeartbeats(createReport(0.3, 1_500, 2), 2_000).cause())
        .isEqualTo("a pass took 1500 ms, and it ran at 33% of the others' speed");
  }

  @Test
  void serverKeepsItsWorkDownToAFifthOfTheSpeed() {
    detector = SlowdownDetector.createForServer();
    assertThat(runHeartbeats(createReport(0.3, 1_500, 2), 60_000)).isNull();
    assertThat(runHeartbeats(createReport(0.09, 1_500, 2), 2_000).cause()).contains("10%");
  }

  @Test
  void agentAtTwoThirdsOfTheSpeedKeepsItsWork() {
    assertThat(runHeartbeats(createReport(0.6, 1_200, 2), 60_000)).isNull();
  }

  @Test
  void lateMemberWithASlowNetworkIsSlow() {
    assertThat(runHeartbeats(createReport(0.9, 1_500, 100), 2_000).cause())
        .contains("ZooKeeper took 100 ms, the others' 2 ms");
  }

  @Test
  void occasionalLatePassMovesNothing() {
    for (int round = 0; round < 10; round++) {
      assertThat(runHeartbeats(createReport(0.5, 1_500, 2), 1_000)).isNull();
      assertThat(runHeartbeats(createReport(0.5, 450, 2), 5_000)).isNull();
    }
  }

  @Test
  void memberWithMoreWorkKeepsIt() {
    assertThat(runHeartbeats(createReport(0.8, 60_000, 10), 60_000)).isNull();
  }

  @Test
  void slowMemberThatDelaysNothingKeepsItsWork() {
    setPeers(createReport(0.9, 100, 2));
    assertThat(runHeartbeats(createReport(0.5, 900, 2), 60_000)).isNull();
    assertThat(runHeartbeats(createReport(0.3, 450, 2), 60_000)).isNull();
  }

  @Test
  void shorterDelaySufficesBelowHalfOfTheSpeed() {
    assertThat(runHeartbeats(createReport(0.3, 700, 2), 2_000)).isNotNull();
  }

  @Test
  void noMemberIsSlowWhileAllAre() {
    setPeers(createReport(0.3, 300, 200));
    assertThat(runHeartbeats(createReport(0.25, 5_000, 250), 60_000)).isNull();
  }

  @Test
  void noMemberIsSlowWhileAllWaitForStorage() {
    setPeers(createReport(0.9, 4_000, 2));
    assertThat(runHeartbeats(createReport(0.5, 5_000, 2), 60_000)).isNull();
  }

  @Test
  void memberThatHasTakenOverWorkGetsTimeToCatchUp() {
    peers.remove("a");
    assertThat(runHeartbeats(createReport(0.5, 3_000, 2), 9_000)).isNull();
    assertThat(runHeartbeats(createReport(0.5, 3_000, 2), 3_000)).isNotNull();
  }

  @Test
  void pauseCountsEvenAfterATakeover() {
    peers.remove("a");
    var paused = new SpeedMeter.Measurement(0.4, Map.of(SpeedMeter.PAUSE, 2_900L));
    assertThat(runHeartbeats(new MemberReport(paused, 2, null), HEARTBEAT_MILLIS)).isNotNull();
  }

  @Test
  void pauseOfAllMembersEndsWithTheOthersNextReports() {
    var paused = new SpeedMeter.Measurement(0.01, Map.of(SpeedMeter.PAUSE, 45_000L));
    runHeartbeats(new MemberReport(paused, 2, null), HEARTBEAT_MILLIS);
    setPeers(createReport(0.12, 300, 2));
    assertThat(runHeartbeats(createReport(0.12, 300, 2), HEARTBEAT_MILLIS)).isNull();
  }

  @Test
  void recoveredMemberKeepsNoSlowerOneFromLeaving() {
    runHeartbeats(createReport(0.1, 1_500, 2), 2_000);
    MemberReport.Slowdown recovered = runHeartbeats(createReport(0.9, 0, 2), 5_000);
    SpeedMeter.Measurement any = new SpeedMeter.Measurement(1, Map.of());
    Map<String, MemberReport> reports =
        Map.of(
            "recovered", new MemberReport(any, 2, recovered),
            "slow", new MemberReport(any, 2, new MemberReport.Slowdown(0, 0.4, "cause")));
    assertThat(MemberReport.selectSlowMembers(3, reports)).containsExactly("slow");
  }

  @Test
  void recoveredMemberReturnsAtOnceWhenTheOthersAreSlow() {
    runHeartbeats(createReport(0.3, 1_500, 2), 2_000);
    setPeers(createReport(0.3, 1_500, 2));
    assertThat(runHeartbeats(createReport(0.9, 0, 2), HEARTBEAT_MILLIS)).isNull();

    setPeers(createReport(0.9, 300, 2));
    assertThat(runHeartbeats(createReport(0.3, 1_500, 2), 19_000)).isNull();
    assertThat(runHeartbeats(createReport(0.3, 1_500, 2), 3_000)).isNotNull();
  }

  @Test
  void slowdownEndsAfterTenSecondsWithoutPeers() {
    runHeartbeats(createReport(0.3, 1_500, 2), 2_000);
    peers.clear();
    assertThat(runHeartbeats(createReport(0.9, 0, 2), 9_000)).isNotNull();
    assertThat(runHeartbeats(createReport(0.9, 0, 2), 2_000)).isNull();
  }

  @Test
  void idleMemberReturnsOnlyOnceItIsFastAgain() {
    runHeartbeats(createReport(0.3, 1_500, 2), 2_000);
    assertThat(runHeartbeats(createReport(0.65, 0, 2), 600_000)).isNotNull();
    assertThat(runHeartbeats(createReport(0.9, 0, 2), 9_000)).isNotNull();
    assertThat(runHeartbeats(createReport(0.9, 0, 2), 1_000)).isNull();
  }

  @Test
  void memberThatIsSlowOnlyUnderLoadReturnsEverMoreRarely() {
    List<Long> delaysSeconds = new ArrayList<>();
    for (int healthyMillis : List.of(5_000, 5_000, 5_000, 3_600_000, 0)) {
      assertThat(runHeartbeats(createReport(0.3, 1_500, 2), 2_000)).isNotNull();
      long startMillis = nowMillis;
      while (runHeartbeats(createReport(0.9, 0, 2), HEARTBEAT_MILLIS) != null) {
        assertThat(nowMillis - startMillis).isLessThan(600_000);
      }
      delaysSeconds.add((nowMillis - startMillis) / 1000);
      runHeartbeats(createReport(0.9, 300, 2), healthyMillis);
    }
    assertThat(delaysSeconds).containsExactly(10L, 20L, 40L, 80L, 10L);
  }
}
