package dev.tallow.remote.standby;

import com.google.common.base.Throwables;
import com.google.common.collect.Sets;
import dev.tallow.common.config.StandbySettings;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.work.Backoff;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.NetSegments;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.StandbyState.Phase;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.catalog.Window;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one tenant's copy at the standby in step with the repository. Not thread-safe.
 *
 * <p>An applier commits a new epoch, fences the standby with it, commits the target of a step,
 * applies the step, and commits the watermark. Both commits require its epoch. After any failure it
 * starts again with a new epoch, so a write of unknown outcome cannot land after its replay.
 *
 * <p>Each target is committed, then recorded in the standby, then written. So a standby whose epoch
 * or target exceeds the catalog's reveals a repository that has returned to an older state.
 */
public final class StandbyApplier implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyApplier.class);
  private static final Backoff BACKOFF = new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(15));

  private final StandbyContext context;
  private final TenantCatalog catalog;
  private final TenantId tenant;
  private @Nullable StandbyReplica replica;
  private @Nullable PartialTable partialTable;
  private @Nullable UnindexedPuts unindexedPuts;
  private long epoch;
  private long claimTime;
  private long committedTarget;
  private long nextCheckTime;
  private long retryTime;
  private int failureCount;

  public StandbyApplier(StandbyContext context) {
    this.context = context;
    this.catalog = context.catalog();
    this.tenant = catalog.getTenant();
  }

  /** Takes at most one step, and returns whether another may be ready. */
  public boolean runOnce() throws IOException, InterruptedException {
    if (context.clock().millis() < retryTime || catalog.getState().standby().isFinal()) {
      return false;
    }
    try {
      if (isRenewalDue()) {
        close();
      }
      boolean progressed = advance(failureCount == 0 ? catalog.getRecent() : catalog.refresh());
      failureCount = 0;
      if (catalog.getState().standby().error() != null) {
        catalog.updateStandby(state -> state.withError(null));
      }
      return progressed;
    } catch (IOException | RuntimeException e) {
      retryTime = context.clock().millis() + BACKOFF.getDelay(++failureCount).toMillis();
      nextCheckTime = 0;
      partialTable = null;
      close();
      String error = String.valueOf(e.getMessage()).lines().findFirst().orElse(e.toString());
      // A single failure is routine when a region or the tenant moves.
      if (failureCount > 1) {
        catalog.updateStandby(
            state -> state.error() == null && !state.isFinal() ? state.withError(error) : state);
      }
      throw e instanceof RefusedException ? new IOException(error, e) : rethrowUnchecked(e);
    }
  }

  private static IOException rethrowUnchecked(Exception failure) {
    Throwables.throwIfUnchecked(failure);
    return (IOException) failure;
  }

  private boolean advance(CatalogState state) throws IOException, InterruptedException {
    StandbyState standby = state.standby();
    if (replica != null && standby.target() < committedTarget) {
      nextCheckTime = 0;
      close();
    } else if (standby.epoch() != epoch) {
      close();
    }
    if (standby.isFinal() || (standby.phase() == Phase.DISABLED && !standby.promotionRequested())) {
      return false;
    }
    // A step that has begun is finished first, so a held copy stops at its sync point.
    if (state.controls().hold() != null
        && !standby.promotionRequested()
        && !standby.hasPendingStep()) {
      return false;
    }
    if (state.dropped()) {
      dropCopy();
      return false;
    }
    if (isCheckDue(standby) && !verifyCopy(state)) {
      return true;
    }
    if (standby.phase() == Phase.FOLLOWING) {
      return followLog(state);
    }
    Optional<Window> window = Chains.findNewestWindow(state);
    long syncPoint = standby.replica().limitSyncPoint(standby.watermark());
    if (standby.promotionRequested()
        && syncPoint > 0
        && (window.isEmpty() || (!standby.hasPendingStep() && window.get().to() <= syncPoint))) {
      promoteCopy(standby.watermark());
      return false;
    }
    if (standby.promotionRequested() ? window.isEmpty() : Chains.findLiveChain(state).isEmpty()) {
      return false;
    }
    loadBaseline();
    return true;
  }

  private boolean followLog(CatalogState state) throws IOException, InterruptedException {
    StandbyState standby = state.standby();

    long contiguousEnd = Chains.findContiguousEnd(state, standby.watermark());
    Optional<Segment> net = NetSegments.findFirst(state, standby.watermark(), contiguousEnd);
    long reach = net.map(Segment::from).orElse(contiguousEnd);
    Optional<Step> step = reach < standby.target() ? Optional.empty() : Step.plan(state, reach);

    Optional<String> table = selectTableToLoad(state, step.isPresent());
    if (table.isPresent()) {
      return runClaimed(() -> loadStaleTable(state, table.get()));
    }
    if (step.isPresent()) {
      return runClaimed(() -> applyStep(state, step.get()));
    }
    // The sync point waits for the backfill. A promotion loads the newest restorable point instead.
    if (net.filter(Segment::isPending).isPresent() && !standby.promotionRequested()) {
      return false;
    }
    if (reach < state.logEnd()) {
      requireBaseline(
          state, "the log cannot reproduce the changes after " + Instant.ofEpochMilli(reach));
      return true;
    }
    if (standby.promotionRequested() && standby.replica().limitSyncPoint(reach) == 0) {
      requireBaseline(state, "a table is partly loaded, and its full is no longer restorable");
      return true;
    }
    if (standby.promotionRequested()) {
      promoteCopy(reach);
    }
    return false;
  }

  /** Selects a stale table that is restorable at the time that the other tables have reached. */
  private Optional<String> selectTableToLoad(CatalogState state, boolean hasStep) {
    Set<String> tables = new TreeSet<>(state.standby().replica().staleTables().keySet());
    if (tables.isEmpty() || state.standby().hasPendingStep()) {
      return Optional.empty();
    }
    long cut = StandbyStatus.computeAppliedTime(state);
    Chains.listChains(state).stream()
        .filter(chain -> chain.restores(cut, table -> false))
        .reduce((older, newer) -> newer)
        .ifPresentOrElse(chain -> tables.removeAll(chain.listInvalidTables(cut)), tables::clear);
    if (partialTable == null || !tables.contains(partialTable.name())) {
      partialTable = null;
      return tables.stream().findFirst();
    }
    return hasStep && cut < partialTable.resumeTime()
        ? Optional.empty()
        : Optional.of(partialTable.name());
  }

  private void loadStaleTable(CatalogState state, String table)
      throws IOException, InterruptedException {
    long cut = StandbyStatus.computeAppliedTime(state);
    byte[] firstRow = partialTable == null ? Cell.EMPTY : partialTable.loadedRows().end();
    StandbyState.Replica before = state.standby().replica().withFencedEpoch(epoch);
    // A table that the copy lacked is only ahead of the sync point while it is loaded.
    if (partialTable == null && before.tables().containsKey(table)) {
      Map<String, Long> staleTables = new TreeMap<>(before.staleTables());
      staleTables.put(table, 0L);
      before = before.withStaleTables(staleTables);
    }
    try (PinnedImage image = new PinnedImage(context, cut, table::equals)) {
      commitProgress(Phase.FOLLOWING, cut, cut, before);
      BaselineLoader.Batch batch =
          new BaselineLoader(context, claimCopy(), image).loadBatch(before, table, firstRow);
      commitProgress(Phase.FOLLOWING, cut, cut, batch.content());
      byte[] nextRow = batch.nextRow();
      partialTable =
          nextRow == null
              ? null
              : new PartialTable(
                  table, new KeyRange(Cell.EMPTY, nextRow), catalog.refresh().logEnd());
    }
  }

  /** Work that needs the current epoch. */
  private interface ClaimedWork {
    void run() throws IOException, InterruptedException;
  }

  private boolean runClaimed(ClaimedWork work) throws IOException, InterruptedException {
    if (replica == null) {
      // The work is planned again, from the state that the new epoch protects.
      claimCopy();
      CatalogState claimed = catalog.refresh();
      return claimed.standby().epoch() == epoch && advance(claimed);
    }
    work.run();
    return true;
  }

  private void applyStep(CatalogState state, Step step) throws IOException, InterruptedException {
    StandbyState.Replica before = state.standby().replica().withFencedEpoch(epoch);
    commitProgress(Phase.FOLLOWING, step.from(), step.to(), before);
    claimCopy().recordTarget(new StandbyCluster.Target(step.to(), false));
    if (partialTable != null && !partialTable.survives(step)) {
      partialTable = null;
    }
    TableStep.RepairListener listener =
        () -> commitProgress(Phase.FOLLOWING, step.from(), step.to(), before.withRepairing());
    Attempt attempt =
        before.repairing()
            ? Attempt.REPLAY_AFTER_REPAIR
            : state.standby().hasPendingStep() ? Attempt.REPLAY : Attempt.FIRST;
    long indexedFrom = before.indexedFrom() == 0 ? step.from() : before.indexedFrom();
    if (unindexedPuts == null || unindexedPuts.getIndexedFrom() != indexedFrom) {
      unindexedPuts = new UnindexedPuts(context, indexedFrom);
    }
    // Compaction may have replaced segments of the planning state before the target's commit.
    try (StepInput input = new StepInput(context, catalog.getState(), step)) {
      StepApplier applier =
          new StepApplier(context, claimCopy(), input, before, attempt, partialTable, listener);
      commitProgress(Phase.FOLLOWING, step.to(), step.to(), applier.applyStep(unindexedPuts));
    } catch (PinnedImage.UnavailableException e) {
      requireBaseline(catalog.refresh(), String.valueOf(e.getMessage()));
    }
  }

  private void loadBaseline() throws IOException, InterruptedException {
    StandbyReplica claimed = claimCopy();
    try (PinnedImage image = new PinnedImage(context, null, table -> true)) {
      long cut = image.getCut();
      commitProgress(Phase.BASELINING, 0, cut, StandbyState.Replica.NONE);
      commitProgress(
          Phase.FOLLOWING, cut, cut, new BaselineLoader(context, claimed, image).loadImage(epoch));
      LOG.info("the standby of {} has a baseline at {}", tenant, Instant.ofEpochMilli(cut));
    }
  }

  private void promoteCopy(long cut) throws IOException, InterruptedException {
    StandbyReplica claimed = claimCopy();
    StandbyState standby = catalog.getState().standby();
    // Another applier may have begun a step since the decision to promote.
    if (standby.phase() == Phase.BASELINING
        || standby.watermark() > cut
        || (standby.phase() == Phase.FOLLOWING && standby.hasPendingStep())) {
      return;
    }
    NamespaceSettings settings = null;
    try (PinnedImage image = new PinnedImage(context, cut, table -> false)) {
      settings = image.getImage().getSettings();
    } catch (PinnedImage.UnavailableException e) {
      LOG.warn("tenant {} is promoted without its quotas: {}", tenant, e.getMessage());
    }
    commitProgress(standby.phase(), cut, cut, standby.replica());
    claimed.promote(settings);
    completePromotion();
  }

  private void completePromotion() throws IOException {
    close();
    long cut =
        catalog
            .updateStandby(
                state -> {
                  long syncPoint = state.replica().limitSyncPoint(state.watermark());
                  return state
                      .withPhase(Phase.PROMOTED)
                      .withProgress(syncPoint, syncPoint, state.replica());
                })
            .watermark();
    StandbyControl.recordEvent(
        catalog,
        context.clock().millis(),
        Event.Type.STANDBY_PROMOTED,
        "the standby is writable and holds every write up to " + Instant.ofEpochMilli(cut));
  }

  private void dropCopy() throws IOException, InterruptedException {
    Optional<StandbyCluster.Holder> owner = context.cluster().inspect(tenant.name());
    if (owner.isPresent()
        && owner.get().incarnation() == tenant.incarnation()
        && !owner.get().promoted()) {
      StandbyReplica claimed = claimCopy();
      commitProgress(Phase.NEEDS_BASELINE, 0, 0, StandbyState.Replica.NONE);
      claimed.dropNamespace();
    }
    retire();
  }

  private void retire() throws IOException {
    close();
    catalog.updateStandby(
        state -> state.withPhase(Phase.DROPPED).withProgress(0, 0, StandbyState.Replica.NONE));
  }

  private boolean isRenewalDue() {
    Optional<Duration> interval = context.settings().get().find(StandbySettings.EPOCH_INTERVAL);
    return interval.isPresent()
        && context.clock().millis() - claimTime >= interval.get().toMillis();
  }

  private boolean isCheckDue(StandbyState standby) {
    return standby.promotionRequested() || context.clock().millis() >= nextCheckTime;
  }

  /** Compares the standby with the catalog; returns false after correcting the catalog. */
  private boolean verifyCopy(CatalogState state) throws IOException {
    StandbyState standby = state.standby();
    StandbyCluster.Holder owner = context.cluster().inspect(tenant.name()).orElse(null);
    boolean owned = owner != null && owner.incarnation() == tenant.incarnation();
    if (owner != null && owner.incarnation() > tenant.incarnation()) {
      retire();
      return false;
    }
    if (owner != null && owned && owner.promoted()) {
      completePromotion();
      return false;
    }
    if (owner != null && !owner.target().baselining() && isAhead(owner, standby)) {
      CatalogState current = catalog.refresh();
      if (isAhead(owner, current.standby())) {
        // Replaying old log over newer rows would leave states that the source never had.
        requireBaseline(
            current, "the repository was replaced by a copy that is older than the standby");
      }
      return false;
    }
    boolean intact =
        owner != null
            && owned
            && owner.epoch() >= standby.replica().fencedEpoch()
            && owner.mark() >= standby.replica().mark()
            && !owner.target().baselining()
            && (standby.hasPendingStep()
                || standby
                    .replica()
                    .staleTables()
                    .keySet()
                    .containsAll(
                        Sets.symmetricDifference(
                            owner.tables(), standby.replica().tables().keySet())));
    if (standby.watermark() > 0 && !intact) {
      if (catalog.refresh().standby().equals(standby)) {
        discardCopy(standby);
      }
      return false;
    }
    nextCheckTime =
        context.clock().millis()
            + context.settings().get().get(StandbySettings.CHECK_INTERVAL).toMillis();
    return true;
  }

  private boolean isAhead(StandbyCluster.Holder owner, StandbyState standby) {
    return standby.phase() == Phase.FOLLOWING
        && owner.incarnation() == tenant.incarnation()
        && (owner.epoch() > standby.epoch() || owner.target().time() > standby.target());
  }

  private void discardCopy(StandbyState standby) throws IOException {
    StandbyControl.recordEvent(
        catalog,
        context.clock().millis(),
        Event.Type.STANDBY_DATA_LOSS,
        "the standby no longer has the copy that it acknowledged; it will be re-baselined from the repository");
    catalog.updateStandby(
        state ->
            state.epoch() != standby.epoch()
                ? state
                : state
                    .withPhase(Phase.NEEDS_BASELINE)
                    .withEpoch(state.epoch() + 1)
                    .withProgress(0, 0, StandbyState.Replica.NONE));
  }

  private void requireBaseline(CatalogState state, String cause) throws IOException {
    StandbyControl.recordEvent(
        catalog,
        context.clock().millis(),
        Event.Type.STANDBY_REBASELINE,
        "the standby will be re-baselined from the repository: " + cause);
    StandbyControl.stopFollowing(catalog, state, Phase.NEEDS_BASELINE);
  }

  private StandbyReplica claimCopy() throws IOException, InterruptedException {
    if (replica == null) {
      // A new fence would hide that the standby has lost data.
      CatalogState state = catalog.refresh();
      if (!verifyCopy(state)) {
        throw new IOException("the standby of " + tenant + " changed while it was being claimed");
      }
      // The standby's epoch is the greater one if the repository has returned to an older state.
      Optional<StandbyCluster.Holder> owner = context.cluster().inspect(tenant.name());
      long fencedEpoch = owner.map(StandbyCluster.Holder::epoch).orElse(0L);
      StandbyState claimed =
          catalog.updateStandby(
              current -> {
                if (owner.isPresent() && isAhead(owner.get(), current)) {
                  throw new RefusedException(
                      "the standby of " + tenant + " is ahead of the repository");
                }
                return current.withEpoch(Math.max(current.epoch(), fencedEpoch) + 1);
              });
      // Any epoch in between may have changed the table.
      partialTable = claimed.epoch() == epoch + 1 ? partialTable : null;
      epoch = claimed.epoch();
      committedTarget = claimed.target();
      replica = context.cluster().claim(tenant, epoch);
      claimTime = context.clock().millis();
    }
    return replica;
  }

  private void commitProgress(
      Phase phase, long watermark, long target, StandbyState.Replica content) throws IOException {
    catalog.updateStandby(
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
          return state.withPhase(phase).withProgress(watermark, target, content);
        });
    committedTarget = target;
  }

  /** Gives up the current epoch; a later {@link #runOnce} claims a new one. */
  @Override
  public void close() throws IOException {
    StandbyReplica claimed = replica;
    replica = null;
    if (claimed != null) {
      claimed.close();
    }
  }
}
