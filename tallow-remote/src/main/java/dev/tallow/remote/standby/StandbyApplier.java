package dev.tallow.remote.standby;

import dev.tallow.common.model.Drain;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.work.Backoff;
import dev.tallow.common.work.Failures;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.NetSegments;
import dev.tallow.remote.catalog.PartialTable;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.StandbyState.Phase;
import dev.tallow.remote.catalog.Suspects;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.catalog.Window;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides the next work for one tenant's copy at the standby. Not thread-safe.
 *
 * <p>An applier commits a new epoch and fences the standby with it. Each of its later commits
 * requires that epoch. After any failure it starts again with a new epoch, so a write of unknown
 * outcome cannot land after its replay.
 */
public final class StandbyApplier implements Closeable {
  private static final Backoff BACKOFF = new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(15));

  /** The message of each attempt can differ, and each new one costs a commit. */
  private static final int FAILURES_PER_ERROR = 5;

  private static final long CLOCK_POLL_INTERVAL_MILLIS = 1_000;

  private final StandbyContext context;
  private final TenantCatalog catalog;
  private final CopyVerifier verifier;
  private final CopyScrubber scrubber;
  private final FencedCopy copy;
  private final LogFollower follower;
  private final BaselineLoader loader;
  private final StagingCleaner cleaner;
  private long retryTime;
  private int failureCount;

  /** Work that needs the current epoch. */
  @FunctionalInterface
  private interface Work {
    /** Returns whether more work may be ready. */
    boolean run() throws IOException;
  }

  /** {@code worker} is this server's only one for the tenant. */
  public StandbyApplier(JobWorker worker, StepQueue stepQueue) {
    this.context = worker.getContext();
    this.catalog = context.catalog();
    this.verifier = new CopyVerifier(context);
    this.scrubber = new CopyScrubber(context);
    this.copy = new FencedCopy(context, verifier, stepQueue);
    JobCoordinator jobs = new JobCoordinator(copy, worker);
    this.follower = new LogFollower(copy, worker, jobs);
    this.loader = new BaselineLoader(context, copy, jobs);
    this.cleaner = new StagingCleaner(context, copy);
  }

  @SuppressWarnings("ReferenceEquality") // Two catalogs of one tenant differ in their commit log.
  public boolean usesCatalog(TenantCatalog other) {
    return catalog == other;
  }

  /**
   * Returns whether every file of the copy was readable. Unlike the other methods, any thread may
   * call it.
   */
  public boolean scrubCopy() throws IOException {
    CatalogState state = catalog.getState();
    return !state.controls().getPrimary().admitsApplier() || scrubber.scrubTables(state.standby());
  }

  /** Whether {@link #runOnce} probably takes no more than a short step from frames in memory. */
  public boolean isCurrent() throws IOException {
    return copy.isClaimed() && follower.hasOnlyShortSteps(catalog.getState());
  }

  /** Takes at most one step, or one slice of a job, and returns whether another may be ready. */
  public boolean runOnce() throws IOException, InterruptedException {
    StandbyState known = catalog.getState().standby();
    if (context.clock().millis() < retryTime || known.isFinal()) {
      return false;
    }
    try {
      if (!copy.settleQueuedStep()) {
        return false;
      }
      boolean progressed = runWork(failureCount == 0 ? catalog.getRecent() : catalog.refresh());
      // While other threads retry a share, its failure is neither repeated nor over.
      if (progressed || catalog.getState().standby().progress() == null) {
        failureCount = 0;
        String error =
            ReloadGuard.findPendingDecision(catalog.getTenant(), catalog.getState())
                .or(scrubber::findError)
                .orElse(null);
        if (!Objects.equals(catalog.getState().standby().error(), error)) {
          catalog.updateStandby(state -> state.withError(error));
        }
      }
      if (catalog.getState().standby().isFinal()) {
        close();
      }
      return progressed;
    } catch (IOException | RuntimeException e) {
      retryTime = context.clock().millis() + BACKOFF.getDelay(++failureCount).toMillis();
      verifier.requestCheck();
      close();
      String error = Failures.describeFailure(e);
      // A single failure is routine when a region or the tenant moves.
      if (failureCount > 1) {
        boolean replacesError = failureCount % FAILURES_PER_ERROR == 0;
        catalog.updateStandby(
            state ->
                (state.error() == null || replacesError) && !state.isFinal()
                    ? state.withError(error)
                    : state);
      }
      if (e instanceof RefusedException) {
        throw new IOException(error, e);
      }
      throw e;
    }
  }

  private boolean runWork(CatalogState state) throws IOException, InterruptedException {
    StandbyState standby = state.standby();
    copy.closeIfOutdated(standby);
    if (!state.controls().admitsApplier()) {
      return false;
    }
    if (scrubber.maybeCondemnTables(standby)) {
      return true;
    }
    if (isStopped(state)) {
      cleaner.dropTablesIfDisabled(state);
      if (standby.isFinal() || !verifier.isCheckDue(standby)) {
        return false;
      }
      if (standby.phase() == Phase.DISABLED || standby.watermark() == 0 || state.dropped()) {
        verifier.verifyPromotion(standby);
        return false;
      }
      if (!verifier.verifyCopy(state)) {
        return false;
      }
      verifier.commitInterruptedStep();
      return !isStopped(catalog.getState());
    }
    if (!state.dropped() && verifier.isCheckDue(standby) && !verifier.verifyCopy(state)) {
      return true;
    }
    if (!state.dropped()
        && StandbyControl.isDisablingPending(catalog, state, context.settings().get())) {
      return false;
    }
    Optional<Work> work = selectWork(state);
    if (work.isPresent() && !copy.isClaimed()) {
      // The work is selected again, from the state that the new epoch protects.
      copy.claimEpoch();
      CatalogState claimed = catalog.refresh();
      if (claimed.standby().epoch() != copy.getEpoch()
          || isStopped(claimed)
          || !claimed.controls().admitsApplier()) {
        return false;
      }
      if (claimed.standby().progress() == null) {
        StagingTables.dropUnused(copy.getReplica(), claimed.standby().replica());
      }
      work = selectWork(claimed);
    }
    return work.isPresent()
        ? work.get().run()
        : catalog.getState().standby().phase() != standby.phase();
  }

  /** A step that has begun is finished first, so a copy on hold stops at its sync point. */
  private static boolean isStopped(CatalogState state) {
    StandbyState standby = state.standby();

    return standby.isFinal()
        || (state.dropped() && isHeldAtSyncPoint(state) && !isKeptAfterDrop(state))
        || (!standby.promotionRequested()
            && (isHeldAtSyncPoint(state) || standby.phase() == Phase.DISABLED));
  }

  /** The log of a dropped namespace drops every table, so only its present copy can be promoted. */
  private static boolean isKeptAfterDrop(CatalogState state) {
    StandbyState standby = state.standby();
    return state.dropped()
        && standby.skipsLoads()
        && StandbyStatus.compute(state).syncPoint() > 0
        && isAtSyncPoint(standby);
  }

  /** Outside phase FOLLOWING, only a new baseline could end a pending step. */
  private static boolean isAtSyncPoint(StandbyState standby) {
    return (!standby.hasPendingStep() || standby.phase() != Phase.FOLLOWING)
        && standby.progress() == null;
  }

  private static boolean isHeldAtSyncPoint(CatalogState state) {
    return state.controls().hold() != null && isAtSyncPoint(state.standby());
  }

  /** Also ends phase FOLLOWING if the log cannot continue it. */
  private Optional<Work> selectWork(CatalogState state) throws IOException {
    StandbyState standby = state.standby();
    if (isKeptAfterDrop(state)) {
      return selectPromotion(state, StandbyStatus.computeAppliedTime(state));
    }
    if (state.dropped() && state.controls().hold() == null) {
      return selectDrop();
    }
    long syncPoint = standby.replica().limitSyncPoint(standby.watermark());
    boolean skipsLoads = standby.skipsLoads() && syncPoint > 0;
    StandbyState.Progress progress = standby.progress();
    if (progress != null) {
      return Optional.of(
          () ->
              switch (progress.activity()) {
                case STEP -> follower.advanceJob(state, progress);
                case LOAD ->
                    skipsLoads ? loader.abandonJob(standby) : loader.advanceJob(state, progress);
                case SWAP -> loader.advanceJob(state, progress);
              });
    }
    if (standby.phase() == Phase.FOLLOWING) {
      return selectLogWork(state, skipsLoads);
    }
    Optional<Window> window = CopyEligibility.findLoadableWindow(state);
    if (standby.promotionRequested()
        && syncPoint > 0
        && (skipsLoads
            || (window.isEmpty() && Suspects.findUnrepairedDisproof(state).isEmpty())
            || ReloadGuard.isCopyNewer(state)
            || window.filter(newest -> isCopyPreferred(state, syncPoint, newest)).isPresent())) {
      return selectPromotion(state, standby.watermark());
    }
    return window
            .filter(newest -> standby.promotionRequested() || canFollow(state, newest))
            .filter(newest -> ReloadGuard.admitsCut(state, newest.to()))
            .isEmpty()
        ? Optional.empty()
        : Optional.of(() -> loader.startBaseline(standby));
  }

  /**
   * Whether the log continues a copy of the recovery point. After a partial baseline, that point
   * precedes the live chain, and may be older than the copy that a load would replace.
   */
  private static boolean canFollow(CatalogState state, Window newest) {
    return Chains.findLiveChain(state)
        .filter(chain -> !chain.lacksProof() && chain.logFrom() <= newest.to())
        .isPresent();
  }

  /**
   * A load of an older cut would delete the only copy of the later writes. Only a suspect copy is
   * worth less. At the same cut, a load removes what an abandoned step has applied.
   */
  private static boolean isCopyPreferred(CatalogState state, long syncPoint, Window newest) {
    return state.standby().hasPendingStep()
        ? newest.to() < syncPoint && Suspects.findUnrepairedDisproof(state).isEmpty()
        : newest.to() <= syncPoint;
  }

  private Optional<Work> selectLogWork(CatalogState state, boolean skipsLoads) throws IOException {
    StandbyState standby = state.standby();
    if (isDrainDue(standby) || (skipsLoads && isHeldAtSyncPoint(state))) {
      return selectPromotion(state, StandbyStatus.computeAppliedTime(state));
    }
    long contiguousEnd = Chains.findContiguousEnd(state, standby.watermark());
    Optional<Segment> net = NetSegments.findFirst(state, standby.watermark(), contiguousEnd);
    long reach =
        net.map(segment -> isPromotedThrough(state, segment) ? segment.to() : segment.from())
            .orElse(contiguousEnd);
    Optional<Step> step =
        reach < standby.target() ? Optional.empty() : Step.plan(state, context.getWindow(), reach);
    Optional<String> table =
        skipsLoads ? Optional.empty() : selectTableToLoad(state, step.isPresent());
    if (table.isPresent()) {
      return Optional.of(() -> loader.startBatch(state, table.get()));
    }
    if (isPastDrain(state)) {
      return selectPromotion(state, StandbyStatus.computeAppliedTime(state));
    }
    if (step.isPresent()) {
      return Optional.of(() -> follower.applyLog(state, step.get(), reach));
    }
    if (net.filter(Segment::isPending).isPresent() && !standby.promotionRequested()) {
      return Optional.empty();
    }
    if (reach < state.logEnd()) {
      StandbyControl.requireBaseline(
          context,
          state,
          "the log cannot reproduce the changes after " + Instant.ofEpochMilli(reach));
    } else if (standby.promotionRequested() && standby.replica().limitSyncPoint(reach) == 0) {
      StandbyControl.requireBaseline(
          context, state, "a table is partly loaded, and its full is no longer restorable");
    } else if (standby.promotionRequested()) {
      return selectPromotion(state, reach);
    }
    return Optional.empty();
  }

  /**
   * The sync point waits for the backfill of a net segment. A promotion applies the segment as one
   * step instead, unless a stored tombstone may uncover an omitted version; it then needs a
   * baseline.
   */
  private static boolean isPromotedThrough(CatalogState state, Segment net) {
    return state.standby().promotionRequested()
        && StandbyStatus.computeAppliedTime(state) == net.from()
        && StandbyStatus.canApplyAsOneStep(state.standby(), net);
  }

  /**
   * Selects a stale table that is restorable at the time that the other tables have reached. A
   * table's rows may have moved to one that is still invalid, so a load begins only when none is,
   * and the tables that the copy lacks come first. A promotion cannot wait, and loads those anyway.
   */
  private static Optional<String> selectTableToLoad(CatalogState state, boolean hasStep) {
    Set<String> tables = new TreeSet<>(state.standby().replica().staleTables().keySet());
    if (tables.isEmpty() || state.standby().hasPendingStep()) {
      return Optional.empty();
    }
    long cut = StandbyStatus.computeAppliedTime(state);
    Chains.listChains(state).stream()
        .filter(chain -> chain.restores(cut, table -> false))
        .reduce((older, newer) -> newer)
        .ifPresentOrElse(chain -> tables.removeAll(chain.listInvalidTables(cut)), tables::clear);
    PartialTable partial = state.standby().replica().partialTable();
    if (partial == null || !tables.contains(partial.name())) {
      StandbyState.Replica content = state.standby().replica();
      return tables.stream()
          .filter(
              table ->
                  tables.size() == content.staleTables().size()
                      || (state.standby().promotionRequested()
                          && !content.tables().containsKey(table)))
          .min(
              Comparator.<String, Boolean>comparing(content.tables()::containsKey)
                  .thenComparingLong(table -> content.staleTables().getOrDefault(table, 0L)));
    }
    return hasStep && cut < partial.resumeTime() ? Optional.empty() : Optional.of(partial.name());
  }

  /**
   * Whether the copy has the log that had arrived when the drain ended. Later log is not applied,
   * so a source that keeps sending cannot postpone the promotion.
   */
  private static boolean isPastDrain(CatalogState state) {
    StandbyState standby = state.standby();
    Drain drain = standby.drain();
    long appliedTime = StandbyStatus.computeAppliedTime(state);
    return standby.promotionRequested()
        && drain != null
        && drain.hasEnded()
        && appliedTime >= drain.endLogTime()
        && !standby.hasPendingStep()
        && standby.replica().limitSyncPoint(appliedTime) > 0;
  }

  private static boolean isDrainDue(StandbyState standby) {
    return standby.promotionRequested() && Drain.REQUESTED.equals(standby.drain());
  }

  /**
   * The drain starts as work of an epoch, so the source is fenced only once the remote HBase has
   * answered and holds a readable copy. {@code cut} must come from {@code state}, which then has
   * all the log that the drain waited for.
   */
  private Optional<Work> selectPromotion(CatalogState state, long cut) {
    StandbyState standby = state.standby();
    if (isDrainDue(standby)) {
      return Optional.of(
          () -> {
            if (scrubber.verifyReadable(standby)) {
              StandbyControl.startDrain(catalog, state, copy.getEpoch(), context.clock().millis());
            }
            return true;
          });
    }
    Drain drain = standby.drain();
    return drain == null || drain.hasEnded()
        ? Optional.of(() -> promoteCopy(standby, cut))
        : Optional.empty();
  }

  private boolean promoteCopy(StandbyState standby, long cut) throws IOException {
    // A tenant with a record may move to either site, so its term waits for that site's clocks.
    long leadMillis =
        catalog.getCommittedState().controls().primary() == null
            ? ClockLead.readLeadMillis(context, standby, cut)
            : 0;
    if (ClockLead.delaysPromotion(leadMillis)) {
      retryTime = context.clock().millis() + Math.min(leadMillis, CLOCK_POLL_INTERVAL_MILLIS);
      return false;
    }
    if (!scrubber.verifyReadable(standby)) {
      return true;
    }
    // A copy with a conflict has later settings than those at its sync point.
    NamespaceSettings settings =
        standby.replica().conflict() == null ? CopyActivation.findSettings(context, cut) : null;
    StandbyState.Replica content =
        ClockLead.recordMaxTimestamp(
                standby, leadMillis > 0 ? context.clock().millis() + leadMillis : 0)
            .withPartialTable(null);
    copy.commitProgress(standby.phase(), cut, cut, content);
    StagingTables.dropUnused(copy.getReplica(), content);
    for (String table : content.staleTables().keySet()) {
      copy.getReplica()
          .setTableEnabled(
              table, StaleTableState.isEnabled(catalog.getState(), content, table, cut));
    }
    if (catalog.getCommittedState().controls().primary() != null) {
      catalog.commit(
          update -> {
            if (update.getState().standby().epoch() == copy.getEpoch()
                && update.getState().standby().promotionRequested()) {
              StandbyControl.recordCopy(update, content.limitSyncPoint(cut));
            }
          });
      return false;
    }
    if (content.limitSyncPoint(cut) > content.mark()) {
      // A repository that loses this promotion takes its sync point from the mark.
      copy.getReplica().advanceMark(content.mark(), content.limitSyncPoint(cut));
    }
    copy.getReplica().promote(settings, content.tombstones().maxStaleTimestamp());
    if (context
        .cluster()
        .inspect(catalog.getTenant().name())
        .map(StandbyCluster.Holder::role)
        .isPresent()) {
      throw new IOException(
          "the copy of %s stays read-only, because the repository has lost its site's record"
              .formatted(catalog.getTenant()));
    }
    StandbyControl.recordPromotion(catalog, copy.getEpoch(), context.clock().millis());
    return false;
  }

  private Optional<Work> selectDrop() throws IOException {
    TenantId tenant = catalog.getTenant();
    if (context
        .cluster()
        .inspect(tenant.name())
        .filter(holder -> holder.incarnation() == tenant.incarnation() && !holder.promoted())
        .isPresent()) {
      return Optional.of(this::dropCopy);
    }
    StandbyControl.recordDrop(catalog);
    return Optional.empty();
  }

  private boolean dropCopy() throws IOException {
    copy.commitProgress(Phase.NEEDS_BASELINE, 0, 0, StandbyState.Replica.NONE);
    copy.getReplica().dropNamespace();
    StandbyControl.recordDrop(catalog);
    return false;
  }

  /** Gives up the current epoch; a later {@link #runOnce} claims a new one. */
  @Override
  public void close() throws IOException {
    copy.close();
  }
}
