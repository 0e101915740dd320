package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TABLE;
import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.link.DrainMessages;
import dev.tallow.common.model.Drain;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.remote.catalog.StandbyState.Phase;
import dev.tallow.remote.failover.DrainCoordinator;
import dev.tallow.remote.failover.UndoneChanges;
import dev.tallow.remote.standby.ClockLead;
import dev.tallow.remote.standby.JobWorker;
import dev.tallow.remote.standby.RecentFrames;
import dev.tallow.remote.standby.StandbyApplier;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyContext;
import dev.tallow.remote.standby.StandbyControl;
import dev.tallow.remote.standby.StandbyReplica;
import dev.tallow.remote.standby.StepQueue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long a promotion waits for the source, with an applier whose cluster accepts every call. */
class DrainedPromotionTest {
  private RepositoryFixture fixture;
  private DrainCoordinator coordinator;
  private long syncPoint;
  private long fencedEpoch = 1;
  private boolean isRemoteDown;
  private long remoteLagMillis;

  @BeforeEach
  void createCopy(@TempDir Path directory) throws IOException {
    fixture = new RepositoryFixture(directory);
    syncPoint = fixture.completeFull().requireCut();
    StandbyState.Replica content = StandbyState.Replica.NONE.withTables(Map.of(TABLE, true));
    fixture.catalog.updateStandby(
        standby ->
            standby
                .withPhase(Phase.BASELINING)
                .withPhase(Phase.FOLLOWING)
                .withEpoch(fencedEpoch)
                .withProgress(syncPoint, syncPoint, content));
    coordinator = new DrainCoordinator(fixture.repository, fixture.repository::open, fixture.clock);
  }

  @Test
  void promotionWaitsForTheLogOfTheDrain() throws Exception {
    TenantId fence = startDrain();
    long drainedTime = fixture.time.addAndGet(1_000);
    poll(Map.of(fence, drainedTime));
    assertThat(runServer().phase()).isEqualTo(Phase.FOLLOWING);
    assertThat(poll(Map.of()).fences()).isEmpty();

    fixture.catalog.appendSegments(List.of(Segment.ofIdle(syncPoint, drainedTime)), 0);

    StandbyState standby = runServer();
    assertThat(standby.phase()).isEqualTo(Phase.PROMOTED);
    assertThat(standby.watermark()).isEqualTo(drainedTime);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainWaitsForTheFullThatRepairsAGap(boolean isTableGap) throws Exception {
    TenantId fence = startDrain();
    long drainedTime =
        isTableGap
            ? appendOperation(new Operation.InvalidateTable("clone", "cloned"))
            : fixture.appendGap();
    poll(Map.of(fence, drainedTime));
    coordinator.advanceDrain(TENANT);
    assertThat(fixture.catalog.refresh().standby().drain().hasEnded()).isFalse();

    long cut = fixture.completeFull().requireCut();
    coordinator.advanceDrain(TENANT);

    assertThat(fixture.catalog.refresh().standby().drain().endLogTime()).isEqualTo(cut);
  }

  @Test
  void gapThatNoFullRepairsCannotExtendTheTimeout() throws Exception {
    TenantId fence = startDrain();
    Map<TenantId, Long> drainedTimes = Map.of(fence, fixture.appendGap());
    fixture.time.set(fence.incarnation() + Drain.TIMEOUT.toMillis());
    poll(drainedTimes);

    assertThat(runServer().phase()).isEqualTo(Phase.PROMOTED);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, Long.MAX_VALUE})
  void sourceThatAnswersCannotExtendTheTimeout(long reportedTime) throws Exception {
    TenantId fence = startDrain();
    fixture.time.set(fence.incarnation() + Drain.TIMEOUT.toMillis() - 1);
    poll(Map.of(fence, reportedTime));
    StandbyControl.requestDrainedPromotion(fixture.catalog, false, () -> {});
    assertThat(runServer().phase()).isEqualTo(Phase.FOLLOWING);

    fixture.time.incrementAndGet();

    assertThat(runServer().phase()).isEqualTo(Phase.PROMOTED);
  }

  @Test
  void logAfterTheDrainDoesNotDelayThePromotion() throws Exception {
    startDrain();
    fixture.time.addAndGet(Drain.TIMEOUT.toMillis());
    coordinator.advanceDrain(TENANT);
    fixture.appendGap();

    StandbyState standby = runServer();

    assertThat(standby.phase()).isEqualTo(Phase.PROMOTED);
    assertThat(standby.watermark()).isEqualTo(syncPoint);
  }

  @Test
  void silentSourceIsNotAwaitedAndIsDrainedWhenItReturns() throws Exception {
    fixture.time.addAndGet(10_000);
    StandbyControl.requestDrainedPromotion(fixture.catalog, false, () -> {});
    assertThat(runServer().phase()).isEqualTo(Phase.PROMOTED);

    TenantId fence = poll(Map.of()).fences().iterator().next();
    long drainedTime = fixture.time.addAndGet(1_000);
    poll(Map.of(fence, drainedTime));

    assertThat(runServer().drain().drainedTime()).isEqualTo(drainedTime);
    assertThat(fixture.catalog.refresh().controls().findOpenDivergence().orElseThrow().branch())
        .isGreaterThan(fence);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keptOrHeldCopyIsPromotedWithoutAWait(boolean keepsCopy) throws Exception {
    if (!keepsCopy) {
      fixture.catalog.updateControls(controls -> controls.withHold(new Controls.Hold(1, "audit")));
    }
    StandbyControl.requestDrainedPromotion(fixture.catalog, keepsCopy, () -> {});

    assertThat(runServer().phase()).isEqualTo(Phase.PROMOTED);
    assertThat(poll(Map.of()).fences()).hasSize(1);
  }

  @Test
  void sourceIsNotFencedWhileTheRemoteHBaseIsDown() throws Exception {
    isRemoteDown = true;
    StandbyControl.requestDrainedPromotion(fixture.catalog, false, () -> {});

    assertThatThrownBy(this::runServer).hasMessageContaining("is down");
    assertThat(poll(Map.of()).fences()).isEmpty();
  }

  @Test
  void cancelledPromotionReleasesItsFence() throws Exception {
    TenantId fence = startDrain();
    fixture.catalog.updateStandby(StandbyState::withPromotionCancelled);

    assertThat(poll(Map.of())).isEqualTo(new DrainMessages.Tasks(Set.of(), Set.of(fence)));
  }

  @Test
  void failbackNamesTheLastCutOfChangesThatTheCopyLacks() throws IOException {
    Failover failover =
        new Failover(TENANT, syncPoint, Failover.Phase.STAGED, 0, null, 0, null, null);
    fixture.catalog.appendSegments(
        List.of(Segment.ofIdle(syncPoint, fixture.time.addAndGet(1_000))), 0);
    assertThat(UndoneChanges.findLastCut(fixture.storage, fixture.catalog, failover)).isEmpty();

    long cut = fixture.appendRow();
    Gap replacement = new Gap(Gap.Cause.FAILBACK, "replaced");
    fixture.catalog.appendSegments(
        List.of(Segment.ofGap(cut, fixture.time.addAndGet(1_000), replacement)), 0);
    fixture.appendRow();

    assertThat(UndoneChanges.findLastCut(fixture.storage, fixture.catalog, failover)).hasValue(cut);
  }

  /** See journal/bug-failback-warns-without-change.md. */
  @Test
  void failbackReportsNoChangeAfterAMasterFailover() throws IOException {
    Failover failover =
        new Failover(TENANT, syncPoint, Failover.Phase.STAGED, 0, null, 0, null, null);
    appendOperation(new Operation.StartMaster(syncPoint));
    appendOperation(new Operation.DefineNamespace(NamespaceSettings.DEFAULT));

    assertThat(UndoneChanges.findLastCut(fixture.storage, fixture.catalog, failover)).isEmpty();
  }

  @Test
  void failbackReportsAChangedProperty() throws IOException {
    Failover failover =
        new Failover(TENANT, syncPoint, Failover.Phase.STAGED, 0, null, 0, null, null);
    NamespaceSettings settings =
        new NamespaceSettings(
            Map.of("owner", "acme"),
            NamespaceSettings.DEFAULT.quotas(),
            NamespaceSettings.DEFAULT.permissions());

    long cut = appendOperation(new Operation.DefineNamespace(settings));

    assertThat(UndoneChanges.findLastCut(fixture.storage, fixture.catalog, failover)).hasValue(cut);
  }

  @ParameterizedTest
  @ValueSource(longs = {40_000, 3_600_000})
  void promotionWaitsAtMostAMinuteForTheSourcesClock(long leadMillis) throws Exception {
    long cut = fixture.time.addAndGet(10_000) + leadMillis;
    fixture.catalog.appendSegments(List.of(Segment.ofIdle(syncPoint, cut)), 0);
    StandbyControl.requestDrainedPromotion(fixture.catalog, false, () -> {});

    assertThat(runServer().phase())
        .isEqualTo(leadMillis < 60_000 ? Phase.FOLLOWING : Phase.PROMOTED);
    fixture.time.set(cut);
    assertThat(runServer().phase()).isEqualTo(Phase.PROMOTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleLogAfterTheDrainDoesNotExtendTheWaitForTheClock(boolean keepsCopy) throws Exception {
    long cut = fixture.time.addAndGet(10_000) + 20_000;
    fixture.catalog.appendSegments(List.of(Segment.ofIdle(syncPoint, cut)), 0);
    StandbyControl.requestDrainedPromotion(fixture.catalog, keepsCopy, () -> {});
    assertThat(runServer().phase()).isEqualTo(Phase.FOLLOWING);

    fixture.time.set(cut);
    fixture.catalog.appendSegments(List.of(Segment.ofIdle(cut, cut + 20_000)), 0);

    assertThat(runServer().phase()).isEqualTo(Phase.PROMOTED);
  }

  @Test
  void promotionWaitsForTheTimestampsThatAnAbandonedStepMayHaveWritten() throws Exception {
    long target = fixture.time.addAndGet(10_000);
    fixture.catalog.updateStandby(
        standby ->
            standby
                .withProgress(syncPoint, target, standby.replica())
                .withBaselineRequired(syncPoint));
    StandbyControl.requestDrainedPromotion(fixture.catalog, true, () -> {});
    assertThat(runServer().phase()).isEqualTo(Phase.NEEDS_BASELINE);

    fixture.time.set(target + 31_000);

    StandbyState standby = runServer();
    assertThat(standby.phase()).isEqualTo(Phase.PROMOTED);
    assertThat(standby.replica().tombstones().maxClockTimestamp()).isEqualTo(target + 31_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {40_000, 3_600_000})
  void promotionComparesTheClocksOfTheRemoteRegionServers(long lagMillis) throws Exception {
    remoteLagMillis = fixture.time.addAndGet(10_000) - syncPoint + lagMillis;
    long leadEndTime = fixture.time.get() + lagMillis;
    StandbyControl.requestDrainedPromotion(fixture.catalog, false, () -> {});

    StandbyState standby = runServer();
    if (lagMillis < 60_000) {
      assertThat(standby.phase()).isEqualTo(Phase.FOLLOWING);
    } else {
      assertThat(ClockLead.computeMaxTimestamp(standby, standby.watermark()))
          .isEqualTo(leadEndTime);
    }
    fixture.time.set(leadEndTime);
    assertThat(runServer().phase()).isEqualTo(Phase.PROMOTED);
  }

  private long appendOperation(Operation operation) throws IOException {
    long from = fixture.catalog.refresh().logEnd();
    long to = fixture.time.addAndGet(1_000);
    List<TimedOperation> operations = List.of(new TimedOperation(to, operation));
    return fixture.catalog.appendSegments(
        List.of(new Segment(from, to, List.of(), operations, null)), 0);
  }

  /** Returns the fence that an agent gets. */
  private TenantId startDrain() throws Exception {
    StandbyControl.requestDrainedPromotion(fixture.catalog, false, () -> {});
    poll(Map.of());
    assertThat(runServer().phase()).isEqualTo(Phase.FOLLOWING);
    return poll(Map.of()).fences().iterator().next();
  }

  private DrainMessages.Tasks poll(Map<TenantId, Long> drainedTimes) throws IOException {
    return coordinator.answerPoll(
        new DrainMessages.Poll("agent", List.of("agent"), drainedTimes), List.of(TENANT));
  }

  /** Runs the coordinator and the applier in turn, often enough for a whole promotion. */
  private StandbyState runServer() throws Exception {
    StandbyContext context =
        new StandbyContext(
            fixture.catalog,
            fixture.storage,
            Reflection.newProxy(
                StandbyCluster.class,
                (proxy, method, arguments) -> answerCall(method.getName(), arguments)),
            () -> new Settings(Map.of()),
            fixture.clock,
            RepositoryFixture.ONLY_SERVER,
            Runnable::run,
            Runnable::run,
            new RecentFrames());
    try (StandbyApplier applier = new StandbyApplier(new JobWorker(context), StepQueue.NONE)) {
      for (int round = 0; round < 4; round++) {
        for (TenantId tenant : coordinator.listPendingTenants(List.of(TENANT))) {
          coordinator.advanceDrain(tenant);
        }
        applier.runOnce();
      }
    }
    return fixture.catalog.refresh().standby();
  }

  private Object answerCall(String name, Object[] arguments) throws IOException {
    if (isRemoteDown) {
      throw new IOException("the remote HBase is down");
    }
    if (name.equals("claim")) {
      fencedEpoch = (long) arguments[1];
      return Reflection.newProxy(
          StandbyReplica.class,
          (proxy, method, unused) -> method.getName().equals("listTables") ? Set.of(TABLE) : null);
    }
    if (name.equals("readClockTime")) {
      return fixture.time.get() - remoteLagMillis;
    }
    if (name.equals("readTable")) {
      return new StandbyCluster.TableRead(null, 0);
    }
    if (name.equals("scrubTable")) {
      return Optional.empty();
    }
    return Optional.of(
        new StandbyCluster.Holder(
            TENANT.incarnation(),
            fencedEpoch,
            false,
            Set.of(TABLE),
            Long.MAX_VALUE,
            StandbyCluster.Target.NONE,
            0));
  }
}
