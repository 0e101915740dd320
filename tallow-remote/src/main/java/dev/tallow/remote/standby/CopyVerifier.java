package dev.tallow.remote.standby;

import com.google.common.collect.Sets;
import dev.tallow.common.config.StandbySettings;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.CopyConflict;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.StandbyState.Phase;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Compares the standby's own records with the catalog, and corrects the catalog. Not thread-safe.
 *
 * <p>Each target is recorded at the standby before its cells are written. It was committed before
 * that, unless it belongs to a short step that begins at the catalog's watermark. So any other
 * target beyond the catalog's, or a greater epoch, reveals a repository that has returned to an
 * older state.
 */
final class CopyVerifier {
  private final StandbyContext context;
  private final TenantCatalog catalog;
  private final TenantId tenant;
  private long nextCheckTime;

  CopyVerifier(StandbyContext context) {
    this.context = context;
    this.catalog = context.catalog();
    this.tenant = catalog.getTenant();
  }

  void requestCheck() {
    nextCheckTime = 0;
  }

  boolean isCheckDue(StandbyState standby) {
    return (standby.promotionRequested() && standby.progress() == null)
        || context.clock().millis() >= nextCheckTime;
  }

  private void scheduleCheck() {
    nextCheckTime =
        context.clock().millis()
            + context.settings().get().get(StandbySettings.CHECK_INTERVAL).toMillis();
  }

  /**
   * Records a promotion that the repository has lost, for a tenant that needs nothing else of the
   * standby. Its outage is therefore no error of that tenant.
   */
  void verifyPromotion(StandbyState standby) {
    try {
      tryRecordPromotion(context.cluster().inspect(tenant.name()).orElse(null), standby);
    } catch (IOException e) {
      LoggerFactory.getLogger(CopyVerifier.class)
          .warn("cannot check whether tenant {} is promoted: {}", tenant, e.toString());
    }
    scheduleCheck();
  }

  private boolean tryRecordPromotion(StandbyCluster.@Nullable Holder holder, StandbyState standby)
      throws IOException {
    if (holder == null || holder.incarnation() != tenant.incarnation() || !holder.promoted()) {
      return false;
    }
    if (holder.role() != null) {
      throw new IOException(
          "namespace %s has role %s at the standby's site".formatted(tenant.name(), holder.role()));
    }
    long fencedEpoch = standby.replica().fencedEpoch();
    if (holder.epoch() < fencedEpoch) {
      // No applier can replace a promoted fence, so that promotion ended before fencedEpoch.
      catalog.updateControls(current -> current.withLastEpochIfMissing(fencedEpoch - 1));
    }
    // A rollback of the remote HBase can bring back the fence of a promotion that has failed back.
    Controls controls = catalog.getState().controls();
    if (controls.hasFailedBackSince(holder.epoch())
        || (fencedEpoch == 0 && controls.precedesFailbackWithoutEpoch(holder.mark()))) {
      return false;
    }
    context.cluster().publishFence(tenant.name());
    // The fenced source goes on reporting idle times, so only the copy knows where its own end.
    long syncPoint = Math.min(holder.mark(), catalog.getState().computeAppliedTime());
    catalog.updateStandby(
        state ->
            state.epoch() == standby.epoch() && !state.isFinal() && syncPoint > state.target()
                ? state.withProgress(syncPoint, syncPoint, state.replica())
                : state);
    StandbyControl.recordPromotion(catalog, standby.epoch(), context.clock().millis());
    return true;
  }

  /** Returns false after correcting the catalog. */
  boolean verifyCopy(CatalogState state) throws IOException {
    StandbyState standby = state.standby();
    StandbyCluster.Holder holder = context.cluster().inspect(tenant.name()).orElse(null);
    if (holder != null && holder.incarnation() > tenant.incarnation()) {
      StandbyControl.recordDrop(catalog);
      return false;
    }
    if (tryRecordPromotion(holder, standby)) {
      return false;
    }
    if (holder != null && holder.frozenBranch() == 0) {
      ReloadGuard.checkEarlierCopy(context, state, holder);
    }
    if (holder != null && hasBeenPrimarySince(holder, state)) {
      catalog.commit(
          update -> {
            if (hasBeenPrimarySince(holder, update.getState())) {
              StandbyControl.fenceCopy(
                  update, "it has been primary in a term that the repository lacks");
            }
          });
      return false;
    }
    // This precedes verifyFailover, which raises the epoch that is the evidence.
    if (holder != null && isAheadOfStoppedState(holder, state)) {
      CatalogState current = catalog.refresh();
      if (isAheadOfStoppedState(holder, current)) {
        stopCopyThatIsAhead(holder, current);
      }
      return false;
    }
    if (holder != null && !verifyFailover(holder, standby)) {
      return false;
    }
    if (holder != null && !holder.target().baselining() && isAheadOfCatalog(holder, state)) {
      CatalogState current = catalog.refresh();
      if (isAheadOfCatalog(holder, current)
          && current.controls().getPrimary().equals(state.controls().getPrimary())) {
        stopCopyThatIsAhead(holder, current);
      }
      return false;
    }
    if (standby.watermark() > 0 && describeLoss(holder, standby).isPresent()) {
      // A RegionServer that was paused answers the reads that waited for it from its old state.
      Optional<String> loss =
          describeLoss(context.cluster().inspect(tenant.name()).orElse(null), standby);
      if (loss.isPresent() && catalog.refresh().standby().equals(standby)) {
        discardCopy(standby, loss.get(), holder == null ? null : standby.replica().conflict());
      }
      return false;
    }
    scheduleCheck();
    return true;
  }

  /**
   * Whether the remote site was activated after {@code state}, and has had no applier since, so
   * that its marks do not show its clients' writes. A rejoin may have saved those of a forced term.
   */
  private static boolean hasBeenPrimarySince(StandbyCluster.Holder holder, CatalogState state) {
    PrimaryRecord record = state.controls().getPrimary();
    return holder.role() != null
        && holder.epoch() > state.standby().epoch()
        && record.getPrimarySite() == Site.SOURCE
        && record.phase() == PrimaryRecord.Phase.ACTIVE
        && record.admitsApplier()
        && (state.standby().phase() == Phase.FOLLOWING
            || !record.listUninterruptedTerms().get(0).cause().isForced());
  }

  /**
   * Replaying old log over newer rows would leave states that the primary never had. A primary at
   * the remote site may have gone back with the repository, so only its standby has those rows.
   */
  private void stopCopyThatIsAhead(StandbyCluster.Holder holder, CatalogState state)
      throws IOException {
    String cause = "the repository was replaced by a copy that is older than the standby";
    if (state.controls().getStandbySite() == Site.REMOTE) {
      AheadCopies.recordCopy(context, state, holder, cause);
      return;
    }
    catalog.commit(
        update -> {
          if (update.getState().standby().epoch() == state.standby().epoch()) {
            StandbyControl.fenceCopy(update, cause);
          }
        });
  }

  /**
   * Handles a repository that is older than a promotion or a failback of the copy. Returns false
   * after correcting the catalog.
   */
  private boolean verifyFailover(StandbyCluster.Holder holder, StandbyState standby)
      throws IOException {
    if (holder.frozenBranch() != 0) {
      return verifyFrozenCopy(holder);
    }
    if (holder.incarnation() != tenant.incarnation() || holder.epoch() <= standby.epoch()) {
      return true;
    }
    StandbyState current = catalog.refresh().standby();
    boolean hasOutdatedRequest = reportOutdatedRequest(holder, current);
    catalog.updateStandby(
        state -> {
          if (holder.epoch() <= state.epoch() || state.isFinal()) {
            return state;
          }
          StandbyState updated = hasOutdatedRequest ? state.withPromotionCancelled() : state;
          // In phase FOLLOWING, the lower epoch remains the evidence for a re-baseline.
          return state.phase() == Phase.FOLLOWING ? updated : updated.withEpoch(holder.epoch() + 1);
        });
    return !hasOutdatedRequest && current.phase() == Phase.FOLLOWING;
  }

  /** Returns whether {@code standby} has a request for a promotion that precedes the fence. */
  private boolean reportOutdatedRequest(StandbyCluster.Holder holder, StandbyState standby)
      throws IOException {
    boolean hasOutdatedRequest =
        holder.epoch() > standby.epoch() && standby.promotionRequested() && !standby.isFinal();
    if (hasOutdatedRequest) {
      StandbyControl.recordEvent(
          catalog,
          context.clock().millis(),
          Event.Type.STANDBY_REBASELINE,
          "the repository is older than the standby, so its pending promotion may have ended in a failback and is cancelled; run 'tallow standby promote %s' if it is still needed"
              .formatted(tenant.name()));
    }
    return hasOutdatedRequest;
  }

  /** Until its failback has ended, a frozen copy alone may hold the writes since its promotion. */
  private boolean verifyFrozenCopy(StandbyCluster.Holder holder) throws IOException {
    CatalogState current = catalog.refresh();
    if (current.controls().divergences().stream()
        .anyMatch(divergence -> divergence.branch().incarnation() >= holder.frozenBranch())) {
      return true;
    }
    StandbyState standby = current.standby();
    if (holder.incarnation() == tenant.incarnation()) {
      reportOutdatedRequest(holder, standby);
      // Each request in the fence's epoch or a later one was made after the freeze.
      standby =
          catalog.updateStandby(
              state -> {
                if (state.isFinal()) {
                  return state;
                }
                if (state.epoch() < holder.epoch()) {
                  return state.withPromotionCancelled().withEpoch(holder.epoch());
                }
                return state.promotionRequested() ? state.withEpoch(state.epoch() + 1) : state;
              });
    }
    if (holder.incarnation() != tenant.incarnation() || !standby.promotionRequested()) {
      throw new RefusedException(
          "namespace %s at the remote site is a promoted copy whose failback the repository has lost; 'tallow standby promote %s' makes it writable"
              .formatted(tenant.name(), new TenantId(tenant.name(), holder.incarnation())));
    }
    context.cluster().unfreezeCopy(tenant, standby.epoch());
    return false;
  }

  /** Commits the target of a short step that has not ended, so that it is replayed. */
  void commitInterruptedStep() throws IOException {
    StandbyCluster.Holder holder = context.cluster().inspect(tenant.name()).orElse(null);
    if (holder != null) {
      long logEnd = catalog.refresh().logEnd();
      long target = holder.target().time();
      catalog.updateStandby(
          standby ->
              isInShortStep(holder, standby, logEnd)
                      && standby.progress() == null
                      && target > standby.target()
                  ? standby.withProgress(standby.watermark(), target, standby.replica())
                  : standby);
    }
    scheduleCheck();
  }

  private boolean isInShortStep(StandbyCluster.Holder holder, StandbyState standby, long logEnd) {
    return isFollowing(holder, standby)
        && Objects.equals(holder.target().shortStepWatermark(), standby.watermark())
        && holder.target().time() <= logEnd;
  }

  private boolean isFollowing(StandbyCluster.Holder holder, StandbyState standby) {
    return standby.phase() == Phase.FOLLOWING && holder.incarnation() == tenant.incarnation();
  }

  /** A source that has followed the log beyond a load that is running must not be loaded again. */
  private boolean isAheadOfCatalog(StandbyCluster.Holder holder, CatalogState state) {
    StandbyState standby = state.standby();
    return isAhead(holder, standby, state.logEnd())
        || (state.controls().getStandbySite() == Site.SOURCE
            && standby.phase() == Phase.BASELINING
            && holder.incarnation() == tenant.incarnation()
            && standby.target() > 0
            && holder.mark() > Math.max(standby.target(), standby.replica().mark()));
  }

  /**
   * Whether the copy has advanced since a state in which it did not follow the log. A copy that was
   * discarded is beyond that state too, so the fence's epoch, the load's cut or the chains' end
   * must show that the state is the older one. Without a watermark, the tables of a tenant that has
   * changed its primary may be a former primary's, which are no copy.
   */
  private boolean isAheadOfStoppedState(StandbyCluster.Holder holder, CatalogState state) {
    StandbyState standby = state.standby();
    Controls controls = state.controls();
    long appliedTime = ReloadGuard.getAppliedTime(holder);
    return standby.phase() != Phase.FOLLOWING
        && controls.getStandbySite() == Site.REMOTE
        && (standby.watermark() > 0
            || (controls.primary() == null && controls.divergences().isEmpty()))
        && holder.incarnation() == tenant.incarnation()
        && !holder.promoted()
        && holder.frozenBranch() == 0
        && !holder.target().baselining()
        && appliedTime > Math.max(standby.target(), standby.replica().mark())
        && (holder.epoch() > standby.epoch()
            || standby.phase() == Phase.BASELINING
            || (standby.watermark() > 0 && appliedTime > ReloadGuard.findStoredEnd(state)));
  }

  boolean isAhead(StandbyCluster.Holder holder, StandbyState standby, long logEnd) {
    return isFollowing(holder, standby)
        && (holder.epoch() > standby.epoch()
            || (holder.target().time() > standby.target()
                && !isInShortStep(holder, standby, logEnd)));
  }

  /** Returns the evidence that {@code holder} lacks something that was acknowledged. */
  private Optional<String> describeLoss(
      StandbyCluster.@Nullable Holder holder, StandbyState standby) {
    StandbyState.Replica replica = standby.replica();
    if (holder == null || holder.incarnation() != tenant.incarnation()) {
      return Optional.of("its namespace or fence is missing");
    }
    if (holder.epoch() < replica.fencedEpoch()) {
      return Optional.of(
          "its fence has epoch %d, not %d".formatted(holder.epoch(), replica.fencedEpoch()));
    }
    if (holder.mark() < replica.mark()) {
      return Optional.of(
          "its mark is %s, not %s"
              .formatted(
                  Instant.ofEpochMilli(holder.mark()), Instant.ofEpochMilli(replica.mark())));
    }
    if (standby.hasJob(StandbyState.Activity.SWAP)) {
      return Optional.empty();
    }
    if (holder.target().baselining()) {
      return Optional.of("it records an unfinished baseline");
    }
    Set<String> tables =
        Sets.filter(holder.tables(), table -> !StagingTables.isStaging(table, replica));
    Set<String> differing =
        Sets.difference(
            Sets.symmetricDifference(tables, replica.tables().keySet()),
            replica.staleTables().keySet());
    return standby.hasPendingStep() || differing.isEmpty()
        ? Optional.empty()
        : Optional.of("tables " + new TreeSet<>(differing) + " are missing or unexpected");
  }

  /** {@code conflict} stays, because the tables that are left may have the only copy of writes. */
  private void discardCopy(StandbyState standby, String evidence, @Nullable CopyConflict conflict)
      throws IOException {
    StandbyControl.recordEvent(
        catalog,
        context.clock().millis(),
        Event.Type.STANDBY_DATA_LOSS,
        "the standby no longer has the copy that it acknowledged: %s; it will be re-baselined from the repository"
            .formatted(evidence));
    catalog.updateStandby(
        state ->
            state.epoch() != standby.epoch()
                ? state
                : state
                    .withPhase(Phase.NEEDS_BASELINE)
                    .withEpoch(state.epoch() + 1)
                    .withProgress(0, 0, StandbyState.Replica.NONE.withConflict(conflict)));
  }
}
