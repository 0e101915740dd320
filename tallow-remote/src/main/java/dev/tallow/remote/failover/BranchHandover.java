package dev.tallow.remote.failover;

import com.google.common.collect.Lists;
import dev.tallow.common.model.Drain;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.branch.CopyRecords;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.Divergences;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.RetentionRecords;
import dev.tallow.remote.primary.DeposedPrimaries;
import dev.tallow.remote.primary.TermChanges;
import dev.tallow.remote.standby.Predecessors;
import java.io.IOException;
import java.util.Optional;

/**
 * Begins the failback of a branch. The promoted copy stays writable, and its log continues under
 * the id that the source knows, in a term of the remote site. That id then rejoins and switches
 * over like any other. Every method is idempotent and may run on any server.
 */
public record BranchHandover(Repository repository) {
  /** Throws {@link RefusedException} if the active {@code branch} must not replace the source. */
  public static void checkBranch(TenantId branch, CatalogState state) {
    Failover failover = Branches.requireFailover(branch, state);
    state.controls().requireNoHold(branch, "a failback");
    if (failover.getCopy().rolledBack()) {
      throw new RefusedException(Branches.describeRollback(branch));
    }
    if (failover.getCopy().missing() && Chains.findNewestWindow(state).isPresent()) {
      throw new RefusedException(
          "the promoted copy of tenant %s is missing; run 'tallow restore %1$s --latest --to-namespace %1$s --keep-ttl', and repeat"
              .formatted(branch.name()));
    }
    if (failover.phase() != Failover.Phase.PROMOTED
        || (failover.error() != null && !failover.getCopy().missing())) {
      throw new RefusedException(
          "the promoted copy of tenant %s is read-only; run 'tallow standby promote %1$s', and repeat"
              .formatted(branch.name()));
    }
  }

  /**
   * Returns the newest id under which the source may still send the namespace of {@code branch}.
   */
  public Optional<TenantId> findSourceId(TenantId branch) throws IOException {
    repository.refreshTenants();
    for (TenantId id : Lists.reverse(Predecessors.listIncarnations(repository, branch.name()))) {
      CatalogState state = repository.open(id).refresh();
      if (state.controls().failover() == null) {
        return state.dropped() ? Optional.empty() : Optional.of(id);
      }
    }
    return Optional.empty();
  }

  /**
   * Makes the remote site the primary of {@code target}, unless that has a record. The divergence
   * marks the range in which the branch has the tenant's history.
   *
   * @param target the source's id, or a new one if the source lacks the namespace
   * @param precondition runs before each attempt to commit, and may throw
   */
  public void startTerm(TenantId branch, TenantId target, long termId, Runnable precondition)
      throws IOException {
    CatalogState branchState = repository.open(branch).refresh();
    checkBranch(branch, branchState);
    Failover failover = Branches.requireFailover(branch, branchState);
    repository
        .open(target)
        .commit(
            update -> {
              if (update.getState().controls().primary() != null) {
                return;
              }
              precondition.run();
              RetentionRecords.inheritKeys(branchState, update);
              long lastEpoch =
                  Math.max(update.getState().standby().epoch(), failover.getCopy().epoch());
              Drain drain = update.getState().standby().drain();
              TermChanges.forceTerm(update, 0, termId, Site.REMOTE, Term.Cause.PROMOTION);
              DeposedPrimaries.inheritBranch(update, failover.syncPoint(), drain);
              long end = Math.max(update.getState().logEnd(), target.incarnation());
              update.setControls(
                  update
                      .getState()
                      .controls()
                      .withDivergence(
                          new Controls.Divergence(branch, failover.syncPoint(), end, lastEpoch)));
            });
    repository.refreshTenants();
  }

  /**
   * Ends the branches that {@code tenant} has taken over, which removes their fences at the source.
   * Both sites must have its record, which then decides who writes.
   */
  public void endBranches(TenantId tenant) throws IOException {
    Controls controls = repository.findControls(tenant);
    for (Controls.Divergence divergence : controls.divergences()) {
      if (!repository.isErased(divergence.branch())
          && repository.findControls(divergence.branch()).isActiveBranch()) {
        // A recovery from an older repository has not closed the divergence.
        long end =
            divergence.to() == Long.MAX_VALUE
                ? controls.getPrimary().getLogBoundary()
                : divergence.to();
        var closed =
            new Controls.Divergence(
                divergence.branch(), divergence.from(), end, divergence.lastEpoch());
        repository.open(tenant).updateControls(current -> current.withDivergence(closed));
        new CopyRecords(repository).recordFinishedFailback(divergence.branch(), end);
      } else if (divergence.to() == Long.MAX_VALUE) {
        closeEndedDivergence(tenant, divergence);
      }
    }
  }

  /**
   * As {@link #endBranches}, while the remote site is silent. A source that was promoted after the
   * handover is writable only without the fences of those branches.
   */
  public void maybeEndBranchesOfSource(TenantId tenant) throws IOException {
    Controls controls = repository.findControls(tenant);
    PrimaryRecord record = controls.getPrimary();
    if (record.getPrimarySite() == Site.SOURCE
        && record.phase() == PrimaryRecord.Phase.ACTIVE
        && controls.findOpenDivergence().isEmpty()) {
      endBranches(tenant);
    }
  }

  /**
   * After a return to an older repository, the source can report a branch's end before the sites'
   * terms are recovered. The recovered term ends the phase in which {@link
   * Branches#reconcileOrigin} would close the divergence.
   */
  private void closeEndedDivergence(TenantId tenant, Controls.Divergence open) throws IOException {
    Failover ended =
        repository.isErased(open.branch())
            ? null
            : repository.findControls(open.branch()).failover();
    if (ended == null || ended.isActive()) {
      return;
    }
    repository
        .open(tenant)
        .commit(
            update -> {
              Controls controls = update.getState().controls();
              if (!Divergences.isPromotedOrigin(update.getState())
                  && controls.divergences().contains(open)) {
                long end = Math.max(ended.protectedFrom(), controls.getPrimary().getLogBoundary());
                update.setControls(
                    controls.withDivergence(
                        new Controls.Divergence(
                            open.branch(),
                            open.from(),
                            end,
                            Math.max(open.lastEpoch(), ended.getCopy().epoch()))));
              }
            });
  }
}
