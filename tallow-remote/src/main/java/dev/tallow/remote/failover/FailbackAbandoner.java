package dev.tallow.remote.failover;

import dev.tallow.common.model.Failover;
import dev.tallow.common.model.Failover.Phase;
import dev.tallow.common.model.Failover.Trigger;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.Branches;
import dev.tallow.remote.catalog.OverflowPromotions;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.failover.PromotedCopies.CopyFence;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;

/**
 * Abandons a failback, also while the repository is full. The copy is then unfrozen without a
 * commit. {@link CopyReconciler} finds it writable before each later step, and records the
 * abandonment once there is space.
 */
public record FailbackAbandoner(Repository repository, PromotedCopies copies) {
  private static final String PROBE_PIN = "space-probe";

  /**
   * From each of these, a check of the fence precedes the end of the failback. That of REPLACED may
   * have passed already, and FREEZING would freeze the copy again.
   */
  private static final Set<Phase> UNCOMMITTED_PHASES =
      Set.of(Phase.REVERTING, Phase.FROZEN, Phase.SENDING, Phase.STAGED);

  /**
   * Returns the branch's state, or one in phase PROMOTED if the copy is writable without a commit.
   * {@code precondition} runs before each change, and may throw.
   */
  public Failover abandonFailback(TenantId branch, Runnable precondition) throws IOException {
    TenantCatalog catalog = repository.open(branch);
    try {
      Failover previous = readStep(branch);
      Failover current = new Branches(repository).revertFailback(branch, precondition);
      if (previous.phase() == Phase.REVERTING && current.isSameStep(previous)) {
        // The repeated request has committed nothing, so it cannot show a lack of space.
        catalog.pin(PROBE_PIN, Duration.ZERO);
        catalog.unpin(PROBE_PIN);
      }
      return current;
    } catch (IOException e) {
      OverflowPromotions.requireLackOfSpace(e);
      return unfreezeCopy(branch, precondition).orElseThrow(() -> e);
    }
  }

  private Optional<Failover> unfreezeCopy(TenantId branch, Runnable precondition)
      throws IOException {
    CopyFence fence = copies.findFence(branch.name()).orElse(null);
    Failover step = readStep(branch);
    if (fence == null || step.getCopy().missing() || !UNCOMMITTED_PHASES.contains(step.phase())) {
      return Optional.empty();
    }
    TenantId holder = new TenantId(branch.name(), fence.incarnation());
    long epoch = Math.max(step.getCopy().epoch(), fence.epoch()) + 1;
    // A paused server's freeze has a committed epoch, which a writable copy must exceed too.
    if (!fence.promoted() || fence.epoch() < step.getCopy().epoch()) {
      precondition.run();
      copies.unfreezeCopy(holder, epoch);
      if (Phase.STAGED.isBefore(readStep(branch).phase())) {
        // The repository has space again, and the failback may end without another check.
        copies.freezeCopy(holder, epoch + 1, branch);
        return Optional.empty();
      }
    }
    long time = step.phaseTime();
    Failover reverting =
        step.phase() == Phase.REVERTING
            ? step
            : step.applyTrigger(Trigger.PROMOTION_REQUESTED, time);
    return Optional.of(reverting.applyTrigger(Trigger.STEP_ENDED, time));
  }

  private Failover readStep(TenantId branch) throws IOException {
    return Branches.requireFailover(branch, repository.open(branch).refresh());
  }
}
