package dev.tallow.remote.standby;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.format.LogFrame;
import dev.tallow.remote.catalog.RepositoryFixture;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.StandbyState.Phase;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.receive.FrameReceiver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The watermark that an applier's steps leave in the catalog and the tail. */
class FencedCopyTest {
  private static StandbyCluster createCluster() {
    var holder =
        new StandbyCluster.Holder(
            TENANT.incarnation(),
            1,
            false,
            Set.of(),
            Long.MAX_VALUE,
            StandbyCluster.Target.NONE,
            0);
    StandbyReplica replica =
        Reflection.newProxy(StandbyReplica.class, (proxy, method, arguments) -> null);
    return Reflection.newProxy(
        StandbyCluster.class,
        (proxy, method, arguments) ->
            method.getName().equals("claim") ? replica : Optional.of(holder));
  }

  /** The group commit is slow or has an unknown outcome, so the applier commits the step too. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stepThatReachesTheTailBeforeItsOwnCommitIsContinued(
      boolean isOutcomeUnknown, @TempDir Path directory) throws Exception {
    RepositoryFixture fixture = new RepositoryFixture(directory);
    FrameReceiver receiver =
        new FrameReceiver(fixture.repository, "owner", name -> true, fixture.clock, Runnable::run);
    long start = fixture.appendRow();
    fixture.catalog.updateStandby(
        state ->
            state
                .withEpoch(1)
                .withPhase(Phase.BASELINING)
                .withPhase(Phase.FOLLOWING)
                .withProgress(start, start, state.replica()));
    receiver.receiveFrames(Map.of(TENANT, LogFrame.ofIdle(0, start, start + 20))).join();
    AtomicReference<byte[]> delayedStep = new AtomicReference<>();
    CompletableFuture<Boolean> delayedResult = new CompletableFuture<>();
    StepQueue queue =
        (tenant, step) ->
            delayedStep.compareAndSet(null, step)
                ? delayedResult
                : receiver.submitStandbyStep(tenant, step);
    AtomicReference<Runnable> beforeCommit = new AtomicReference<>(() -> {});
    StandbyContext context =
        new StandbyContext(
            Reflection.newProxy(
                TenantCatalog.class,
                (proxy, method, arguments) -> {
                  if (method.getName().equals("updateStandby")) {
                    beforeCommit.getAndSet(() -> {}).run();
                  }
                  return method.invoke(fixture.catalog, arguments);
                }),
            fixture.storage,
            createCluster(),
            () -> new Settings(Map.of()),
            fixture.clock,
            RepositoryFixture.ONLY_SERVER,
            Runnable::run,
            Runnable::run,
            new RecentFrames());
    FencedCopy copy = new FencedCopy(context, new CopyVerifier(context), queue);
    copy.claimEpoch();
    StandbyState.Replica content = StandbyState.Replica.NONE;
    copy.completeStep(start + 10, content.withCompletedWrites(content.tombstones(), start + 10, 0));

    if (isOutcomeUnknown) {
      delayedResult.completeExceptionally(new IOException("the listing failed"));
    } else {
      fixture.time.addAndGet(6_000);
    }
    beforeCommit.set(() -> receiver.submitStandbyStep(TENANT, delayedStep.get()));
    assertThat(copy.settleQueuedStep()).isTrue();
    copy.completeStep(start + 20, content.withCompletedWrites(content.tombstones(), start + 20, 0));

    assertThat(fixture.catalog.refresh().standby().watermark()).isEqualTo(start + 20);
  }
}
