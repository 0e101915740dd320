package dev.tallow.remote.branch;

import dev.tallow.common.model.Event;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.Failover.Phase;
import dev.tallow.common.model.Failover.Trigger;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogChange;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.CatalogUpdate;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.Divergences;
import dev.tallow.remote.catalog.Fencing;
import dev.tallow.remote.catalog.FullRecords;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.RetentionRecords;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.TenantRepository;
import dev.tallow.remote.catalog.Window;
import java.io.IOException;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's side of promotion and failback. A promoted copy gets a tenant id of its own, the
 * branch, so the log that a returning source ships to the origin never mixes with the copy's
 * backups. Its log comes from {@link BranchLog}. Every method is idempotent and may run on any
 * server.
 */
public final class Branches {
  private final Repository repository;

  public Branches(Repository repository) {
    this.repository = repository;
  }

  /** Creates the branch of a promoted origin, and restarts its standby after the failback. */
  public void reconcileOrigin(TenantId origin) throws IOException {
    TenantRepository catalog = repository.open(origin);
    CatalogState state = catalog.getState();
    if (!Divergences.isPromotedOrigin(state)) {
      return;
    }
    if (state.controls().findOpenDivergence().isEmpty()) {
      state = catalog.commit(Divergences::openDivergence);
    }
    Controls.Divergence divergence = state.controls().findOpenDivergence().orElse(null);
    if (divergence == null || repository.isErased(divergence.branch())) {
      return;
    }
    TenantRepository branch = repository.open(divergence.branch());
    Failover failover = branch.getState().controls().failover();
    if (failover == null) {
      repository.restoreRetention(origin);
      CatalogState inherited = catalog.refreshLog();
      branch.commit(update -> createBranch(origin, divergence, inherited, update));
      repository.refreshTenants();
    } else if (!failover.isActive()) {
      catalog.commit(update -> closeDivergence(divergence, failover, update));
    }
  }

  /** Creates the branch of a namespace that began at the remote site. It is its own origin. */
  public void createOriginlessBranch(TenantId branch) throws IOException {
    var divergence = new Controls.Divergence(branch, branch.incarnation(), Long.MAX_VALUE);
    repository
        .open(branch)
        .commit(update -> createBranch(branch, divergence, update.getState(), update));
    repository.refreshTenants();
  }

  private static void createBranch(
      TenantId origin,
      Controls.Divergence divergence,
      CatalogState originState,
      CatalogUpdate update) {
    Controls inherited = originState.controls();
    Controls controls = update.getState().controls();
    if (controls.failover() == null) {
      RetentionRecords.inheritKeys(originState, update);
      long syncPoint = divergence.from();
      update.setControls(
          (inherited.hold() == null
                  ? controls
                  : controls
                      .withHold(inherited.hold())
                      .withHoldVersion(inherited.getLastHoldVersion()))
              .withFailover(
                  new Failover(
                      origin, syncPoint, Phase.PROMOTED, update.getTime(), null, 0, null, null)));
      update.add(
          new CatalogChange.SetStandby(
              StandbyState.INITIAL
                  .withPhase(StandbyState.Phase.PROMOTED)
                  .withProgress(syncPoint, syncPoint, StandbyState.Replica.NONE)));
    }
  }

  private static void closeDivergence(
      Controls.Divergence open, Failover failover, CatalogUpdate update) {
    CatalogState state = update.getState();
    if (state.controls().divergences().contains(open)) {
      long lastEpoch = Math.max(state.standby().epoch(), failover.getCopy().epoch());
      long from = Math.min(open.from(), failover.syncPoint());
      update.setControls(
          state
              .controls()
              .withDivergence(
                  new Controls.Divergence(
                      open.branch(), from, failover.protectedFrom(), lastEpoch)));
      update.add(new CatalogChange.SetStandby(StandbyState.INITIAL.withEpoch(lastEpoch + 1)));
    }
  }

  public static String describeRollback(TenantId branch) {
    return "the promoted copy lacks its later writes after a rollback of the remote HBase; restore what you need from the earlier backups in 'tallow backup list %s', then run 'tallow standby promote %1$s' to accept the copy and allow a failback"
        .formatted(branch.name());
  }

  /**
   * Abandons a failback that release 0.4.0 began, makes a read-only copy writable, and accepts a
   * rollback.
   */
  public Failover revertFailback(TenantId branch) throws IOException {
    return revertFailback(branch, () -> {});
  }

  /** {@code precondition} runs before each attempt to commit, and may throw. */
  public Failover revertFailback(TenantId branch, Runnable precondition) throws IOException {
    return changePhase(
        branch,
        (failover, update) -> {
          if (failover.phase() != Phase.PROMOTED || failover.error() != null) {
            precondition.run();
            startReverting(failover.withCopy(failover.getCopy().withRollbackAccepted()), update);
          }
        });
  }

  static void startReverting(Failover failover, CatalogUpdate update) {
    if (failover.allowsTrigger(Trigger.PROMOTION_REQUESTED)) {
      setFailover(update, failover.applyTrigger(Trigger.PROMOTION_REQUESTED, update.getTime()));
      update.addEvent(Event.Type.FAILBACK_ABANDONED, "the promoted copy becomes writable again");
    }
  }

  /** Ends the phase of {@code step}, unless it has ended or a later epoch was reserved for it. */
  public Failover completeStep(TenantId branch, Failover step) throws IOException {
    return changePhase(
        branch,
        (failover, update) -> {
          if (!failover.isSameStep(step)
              || failover.getCopy().epoch() != step.getCopy().epoch()
              || !failover.allowsTrigger(Trigger.STEP_ENDED)) {
            return;
          }
          Failover advanced = failover.applyTrigger(Trigger.STEP_ENDED, update.getTime());
          setFailover(update, advanced);
          if (advanced.phase() == Phase.COMPLETE) {
            update.addEvent(
                Event.Type.FAILBACK_COMPLETE,
                "this id has ended; the source's own writes and DDL after %s are undone, and stay restorable as tenant %s"
                    .formatted(Instant.ofEpochMilli(failover.syncPoint()), getSourceId(failover)));
          }
        });
  }

  /** Records why the phase of {@code step} has not ended. */
  public void recordError(TenantId branch, Failover step, @Nullable String error)
      throws IOException {
    changePhase(
        branch,
        (failover, update) -> {
          if (failover.isSameStep(step) && !Objects.equals(error, failover.error())) {
            setFailover(update, failover.withError(error));
          }
        });
  }

  /** Fails the running fulls whose id may already have a cut, so that they start again. */
  public void failRepeatedFulls(TenantId branch) throws IOException {
    changePhase(
        branch,
        (failover, update) -> {
          for (Backup full : update.getState().listRunningFulls()) {
            maybeFailRepeatedFull(branch, update, full);
          }
        });
  }

  /** {@link FullRecords#requireFirstCut} would refuse such a full at its end. */
  private void maybeFailRepeatedFull(TenantId branch, CatalogUpdate update, Backup full) {
    if (full.cut() == null
        && repository
            .getFullRecords()
            .mayHaveCut(branch, update.getState(), full, update.getTime())) {
      update.abort(
          full,
          Backup.State.FAILED,
          "a server has restarted or an older copy has replaced the repository, so it starts again with a new id");
    }
  }

  Failover changePhase(TenantId branch, BiConsumer<Failover, CatalogUpdate> decision)
      throws IOException {
    return requireFailover(
        branch,
        repository
            .open(branch)
            .commit(update -> decision.accept(requireFailover(branch, update.getState()), update)));
  }

  /**
   * Refuses a cut of the source's id that lacks a promoted copy's writes. The cut is that of {@code
   * backupId}, or {@code time}, or the newest, which is also refused if another id has later
   * writes.
   */
  public static void requireUndivergedCut(
      TenantId tenant, CatalogState state, @Nullable String backupId, @Nullable Long time) {
    Optional<Long> cut =
        backupId != null
            ? state
                .findBackup(backupId)
                .filter(backup -> backup.state() == Backup.State.COMPLETE)
                .map(Backup::requireCut)
            : Optional.ofNullable(time).or(() -> Chains.findNewestWindow(state).map(Window::to));
    boolean isNewest = backupId == null && time == null;
    Failover failover = state.controls().failover();
    if (isNewest && failover != null && !failover.isActive()) {
      throw new RefusedException(
          "tenant %s has failed back, and this token is bound to its promoted copy; ask the operator for a new token, or restore %s for that copy's last backup"
              .formatted(tenant.name(), tenant));
    }
    cut.ifPresent(value -> requireNoOfflineWrites(tenant, state, value));
    for (Controls.Divergence divergence : state.controls().divergences()) {
      if (cut.filter(value -> isNewest ? value < divergence.to() : divergence.contains(value))
          .isPresent()) {
        throw new RefusedException(
            "tenant %s was promoted at %s; ask the operator to restore its promoted copy, or restore %s for the source's writes that never reached that copy"
                .formatted(tenant.name(), Instant.ofEpochMilli(divergence.from()), tenant));
      }
    }
  }

  /** Refuses a cut of the remote site that lacks the writes of an offline promotion's source. */
  public static void requireNoOfflineWrites(TenantId tenant, CatalogState state, long cut) {
    Fencing.OfflinePeriod period =
        state.controls().getFencing().findOfflinePeriod(cut).orElse(null);
    if (period != null) {
      throw new RefusedException(
          "the cuts of tenant %s from %s to %s lack the writes of a site that was promoted offline, or while the repository was full; choose another time, or have the operator restore %s for the other site's rows"
              .formatted(
                  tenant.name(),
                  Instant.ofEpochMilli(period.from()),
                  Instant.ofEpochMilli(period.to()),
                  tenant));
    }
  }

  /** Returns a branch's state, or throws {@link RefusedException} for another tenant id. */
  public static Failover requireFailover(TenantId tenant, CatalogState state) {
    Failover failover = state.controls().failover();
    if (failover == null) {
      throw new RefusedException(
          "tenant %s is not promoted; run 'tallow status %1$s'".formatted(tenant.name()));
    }
    return failover;
  }

  /** Returns the id whose backups hold the source's changes that the failback undoes. */
  public static TenantId getSourceId(Failover failover) {
    return Objects.requireNonNullElse(failover.getCopy().source(), failover.origin());
  }

  static void setFailover(CatalogUpdate update, Failover failover) {
    if (!failover.equals(update.getState().controls().failover())) {
      update.setControls(update.getState().controls().withFailover(failover));
    }
  }
}
