package dev.tallow.remote.standby;

import dev.tallow.common.config.StandbySettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.CompletedStep;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An applier's epoch: its handle on the standby, and the commits that require that epoch. Not
 * thread-safe.
 */
final class FencedCopy implements Closeable {
  /** After this time, a step that is still queued gets a commit of its own. */
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(5);

  private final StandbyContext context;
  private final TenantCatalog catalog;
  private final TenantId tenant;
  private final CopyVerifier verifier;
  private final StepQueue stepQueue;
  private @Nullable StandbyReplica replica;
  private @Nullable QueuedStep queued;
  private long epoch;
  private long claimTime;
  private long committedTarget;

  /**
   * The watermark of this epoch's last commit to the catalog. A catalog's returned state cannot
   * supply it: that includes the tail's step record, which the next step replaces.
   */
  private long committedWatermark;

  private record QueuedStep(CompletedStep step, long queueTime, CompletableFuture<Boolean> result) {
    boolean isRefused() {
      return result.isDone() && (result.isCompletedExceptionally() || !result.join());
    }
  }

  FencedCopy(StandbyContext context, CopyVerifier verifier, StepQueue stepQueue) {
    this.stepQueue = stepQueue;
    this.context = context;
    this.catalog = context.catalog();
    this.tenant = catalog.getTenant();
    this.verifier = verifier;
  }

  long getEpoch() {
    return epoch;
  }

  boolean isClaimed() {
    return replica != null;
  }

  StandbyReplica getReplica() {
    return Objects.requireNonNull(replica);
  }

  /**
   * Gives up an epoch that is superseded or due for renewal, or whose commits the repository has
   * lost.
   */
  void closeIfOutdated(StandbyState standby) throws IOException {
    Optional<Duration> interval = context.settings().get().find(StandbySettings.EPOCH_INTERVAL);
    if (replica != null && standby.target() < committedTarget) {
      verifier.requestCheck();
      close();
    } else if (standby.epoch() != epoch
        || (interval.isPresent()
            && context.clock().millis() - claimTime >= interval.get().toMillis()
            && standby.progress() == null)) {
      close();
    }
  }

  /** Commits a new epoch and fences the standby with it. */
  void claimEpoch() throws IOException, InterruptedException {
    // A new fence would hide that the standby has lost data.
    if (!verifier.verifyCopy(catalog.refresh())) {
      throw new IOException("the standby of " + tenant + " changed while it was being claimed");
    }
    // The standby's epoch is the greater one if the repository has returned to an older state.
    Optional<StandbyCluster.Holder> holder = context.cluster().inspect(tenant.name());
    long fencedEpoch = holder.map(StandbyCluster.Holder::epoch).orElse(0L);
    long logEnd = catalog.refresh().logEnd();
    StandbyState claimed =
        commitState(
            current -> {
              if (holder.isPresent() && verifier.isAhead(holder.get(), current, logEnd)) {
                throw new RefusedException(
                    "the standby of " + tenant + " is ahead of the repository");
              }
              return current.withEpoch(Math.max(current.epoch(), fencedEpoch) + 1);
            });
    epoch = claimed.epoch();
    replica = context.cluster().claim(tenant, epoch);
    claimTime = context.clock().millis();
    // Until the fence, the previous epoch could begin a short step.
    verifier.commitInterruptedStep();
  }

  void commitProgress(
      StandbyState.Phase phase, long watermark, long target, StandbyState.Replica content)
      throws IOException {
    commitChange(
        state ->
            state.withPhase(phase).withProgress(watermark, target, content.withFencedEpoch(epoch)));
  }

  /**
   * Records that the standby has acknowledged the log up to {@code to}, and holds {@code content}.
   */
  void completeStep(long to, StandbyState.Replica content) throws IOException {
    StandbyState standby = catalog.getState().standby();
    CompletedStep step =
        new CompletedStep(
            epoch, committedWatermark, to, content.tombstones(), content.indexedFrom());
    if (canWait(standby, step)
        && standby.watermark() == committedTarget
        && step.advanceStandby(standby).replica().equals(content.withFencedEpoch(epoch))) {
      queued =
          new QueuedStep(
              step, context.clock().millis(), stepQueue.submitStep(tenant, step.encode()));
      settleQueuedStep();
    } else {
      commitProgress(StandbyState.Phase.FOLLOWING, to, to, content);
    }
  }

  private static boolean canWait(StandbyState standby, CompletedStep step) {
    return step.follows(standby)
        && standby.epoch() == step.epoch()
        && !standby.promotionRequested();
  }

  /**
   * Returns false while a step waits for its group commit. No other work may begin then, because
   * each step starts from a durable watermark. A step that can no longer wait is committed.
   */
  boolean settleQueuedStep() throws IOException {
    if (queued == null) {
      return true;
    }
    CompletedStep step = queued.step();
    boolean isRefused = queued.isRefused();
    StandbyState standby = catalog.getState().standby();
    if (!isRefused
        && canWait(standby, step)
        && Math.abs(context.clock().millis() - queued.queueTime()) < QUEUE_TIMEOUT.toMillis()) {
      return false;
    }
    queued = null;
    if (step.follows(standby)) {
      StandbyState.Replica content = step.advanceStandby(standby).replica();
      commitProgress(StandbyState.Phase.FOLLOWING, step.to(), step.to(), content);
    } else if (standby.watermark() == step.to()) {
      committedTarget = step.to();
    } else {
      // Another server took the step for an interrupted one, or the repository has gone back.
      verifier.requestCheck();
      close();
    }
    return true;
  }

  /** Several ranges of a step may record a repair at once. */
  synchronized void commitChange(UnaryOperator<StandbyState> change) throws IOException {
    commitState(
        state -> {
          if (state.epoch() != epoch || state.isFinal()) {
            throw new RefusedException(
                "standby epoch %d of tenant %s was superseded by epoch %d"
                    .formatted(epoch, tenant, state.epoch()));
          }
          if (state.target() < committedTarget) {
            throw new RefusedException(
                "the repository has standby target %d for tenant %s, but had committed %d"
                    .formatted(state.target(), tenant, committedTarget));
          }
          return change.apply(state);
        });
  }

  private StandbyState commitState(UnaryOperator<StandbyState> change) throws IOException {
    AtomicLong storedWatermark = new AtomicLong();
    StandbyState committed =
        catalog.updateStandby(
            state -> {
              StandbyState changed = change.apply(state);
              // A decision without a change stores nothing, not even the steps that it has seen.
              storedWatermark.set(changed.equals(state) ? committedWatermark : changed.watermark());
              return changed;
            });
    committedTarget = committed.target();
    committedWatermark = storedWatermark.get();
    return committed;
  }

  @Override
  public void close() throws IOException {
    StandbyReplica claimed = replica;
    replica = null;
    queued = null;
    if (claimed != null) {
      // A frame may be what failed, or the repository may have gone back.
      context.frames().removeTenant(tenant);
      claimed.close();
    }
  }
}
