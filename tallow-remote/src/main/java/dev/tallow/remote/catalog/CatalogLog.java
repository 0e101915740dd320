package dev.tallow.remote.catalog;

import dev.tallow.common.group.Attachments;
import dev.tallow.common.group.GroupLogs;
import dev.tallow.common.group.TailView;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.Storage;
import dev.tallow.common.store.UnreadableObjectException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Reads and commits one tenant's catalog. No state is returned, and no decision runs, before the
 * missing objects and the lost hold of that state are recorded. Thread-safe.
 */
final class CatalogLog {
  /** Each loss repeats the quarantine in the commit. The others stay unverified. */
  private static final int MAX_LOSSES_PER_COMMIT = 32;

  private final TenantId tenant;
  private final IdleRanges idleRanges;
  private final RepositoryTails tails;
  private final HoldRecords holdRecords;
  private final ReferenceChecker references;
  private final InstantSource clock;
  private final CommitLog.Factory logs;
  private final AtomicBoolean isCheckpointRequired = new AtomicBoolean();
  private final CommitLog<CatalogState, CatalogChange> log;

  /** Saves polls the copy of the log, until the catalog or a tail changes. */
  private volatile @Nullable ExtendedState lastExtended;

  private record ExtendedState(
      CatalogState committed, TailView.Extension extension, CatalogState state) {}

  /** Ends a decision that depends on the end of the log, while that is in a tail. */
  private static final class FoldRequiredException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  CatalogLog(
      TenantId tenant,
      Storage storage,
      IdleRanges idleRanges,
      RepositoryTails tails,
      HoldRecords holdRecords,
      ReferenceChecker references,
      InstantSource clock) {
    this.tenant = tenant;
    this.idleRanges = idleRanges;
    this.tails = tails;
    this.holdRecords = holdRecords;
    this.references = references;
    this.clock = clock;
    this.logs = storage.logs();
    this.log = openLog();
  }

  private CommitLog<CatalogState, CatalogChange> openLog() {
    return logs.open(
        RepositoryLayout.getTenantDirectory(tenant) + "/catalog",
        new StoredCatalogMachine(tenant, references, clock, isCheckpointRequired));
  }

  /**
   * Reads the stored log as a restarted server would. If it is damaged, a commit and its checkpoint
   * replace it by this process's state, after which no reader needs an earlier object.
   *
   * @return the damage that remains
   */
  Optional<String> repairStoredLog() throws IOException {
    Optional<String> damage = findStoredDamage();
    if (damage.isEmpty()) {
      return damage;
    }
    LoggerFactory.getLogger(CatalogLog.class)
        .warn("writing the catalog of {} again from memory: {}", tenant, damage.get());
    isCheckpointRequired.set(true);
    try {
      commitWithoutFold(
          update -> update.add(new CatalogChange.SetControls(update.getState().controls())));
    } finally {
      isCheckpointRequired.set(false);
    }
    return findStoredDamage();
  }

  private Optional<String> findStoredDamage() throws IOException {
    // The cached log fills a hole from memory, which a new reader could take for a rollback.
    log.refresh();
    try {
      openLog().refresh();
      references.readCatalogObjects();
      return Optional.empty();
    } catch (CorruptObjectException | UnreadableObjectException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /** Returns the cached state as it was committed, whose objects may be missing. */
  CatalogState getCommitted() throws IOException {
    return log.getCached().state();
  }

  /** Returns the cached standby state, with the steps of the tails that are readable. */
  StandbyState getStandby() throws IOException {
    CatalogState committed = getCommitted();
    return CompletedStep.advanceState(committed, readStandbySteps(committed)).standby();
  }

  /** As {@link #getCommitted}, with every commit completed before this call. */
  CatalogState refreshCommitted() throws IOException {
    return log.refresh().state();
  }

  CatalogState getState() throws IOException {
    return extendState(log.getCached().state(), GroupLogs.Freshness.CACHED);
  }

  CatalogState getCommittedState() throws IOException {
    return verifyState(log.getCached().state());
  }

  CatalogState refresh() throws IOException {

    return extendState(log.refresh().state(), GroupLogs.Freshness.CURRENT);
  }

  /** As {@link #refresh}, without the tenant's idle range and tails. */
  CatalogState refreshLog() throws IOException {
    return verifyState(log.refresh().state());
  }

  CatalogState getRecent() throws IOException {
    return extendState(log.getRecent().state(), GroupLogs.Freshness.RECENT);
  }

  /** See {@link CommitLog#releaseState}. */
  void releaseState() {
    log.releaseState();
    lastExtended = null;
  }

  long getVersion() throws IOException {
    return log.getCached().version();
  }

  /** Returns {@code stored} or a later state, with the log that is recorded outside the catalog. */
  private CatalogState extendState(CatalogState stored, GroupLogs.Freshness freshness)
      throws IOException {
    CatalogState state = verifyState(stored);
    if (state.tails().attachments().isEmpty()) {
      CatalogUpdate view =
          new CatalogUpdate(tenant, state, idleRanges.findRange(tenant), clock.millis());
      view.appendIdleRange();
      return view.getState();
    }
    TailView.Extension extension =
        tails.getView().readExtension(state.tails().attachments(), freshness);
    if (!extension.complete()) {
      // Either log may be outdated. The catalog is read last, so it has every fold whose frames
      // the group log has released.
      extension =
          tails.getView().readExtension(state.tails().attachments(), GroupLogs.Freshness.CURRENT);
      CatalogState later = extension.complete() ? state : refreshCommitted();
      if (!later.tails().equals(state.tails())) {
        return extendState(later, GroupLogs.Freshness.CURRENT);
      }
    }
    return appendUnfolded(state, extension);
  }

  @SuppressWarnings("ReferenceEquality")
  private CatalogState appendUnfolded(CatalogState committed, TailView.Extension extension) {
    ExtendedState last = lastExtended;
    if (last == null || last.committed() != committed || !last.extension().equals(extension)) {
      CatalogState state = TailChanges.appendUnfolded(committed, extension.segments());
      last =
          new ExtendedState(
              committed, extension, CompletedStep.advanceState(state, extension.standbySteps()));
      lastExtended = last;
    }
    return last.state();
  }

  /**
   * Commits the steps of {@code decision}, which may run again on a newer state. The tenant's tails
   * are folded first if the decision depends on the log's end, and detached if it requires that.
   */
  CatalogState commit(Consumer<CatalogUpdate> decision) throws IOException {
    Consumer<CatalogUpdate> attempt =
        update -> {
          update.setTailExtension(
              state -> {
                throw new FoldRequiredException();
              });
          decision.accept(update);
        };
    while (true) {
      try {
        return commitWithoutFold(attempt);
      } catch (FoldRequiredException e) {
        tails.getFolder().foldTenant(tenant);
        attempt = decision;
      } catch (AttachedTenantException e) {
        if (tails.getCachedAttachments(tenant).equals(Attachments.ERASED)) {
          throw new RefusedException("tenant " + tenant + " is erased");
        }
        tails.getFolder().detachTenant(tenant);
        attempt = decision.andThen(update -> TailChanges.blockAttachments(update, 0));
      }
    }
  }

  /** As {@link #commit}, on a log that ends with the last fold. */
  CatalogState commitWithoutFold(Consumer<CatalogUpdate> decision) throws IOException {
    Segment idleRange = idleRanges.findRange(tenant);
    try {
      CatalogState committed =
          verifyState(log.commit(state -> decideAfterSteps(state, idleRange, decision)).state());
      return CompletedStep.advanceState(committed, readStandbySteps(committed));
    } catch (UncheckedIOException e) {
      throw new IOException("cannot commit to the catalog of " + tenant + ": " + e.getMessage(), e);
    }
  }

  /** The decision sees the standby's completed steps, and its commit includes them. */
  private List<CatalogChange> decideAfterSteps(
      CatalogState stored, @Nullable Segment idleRange, Consumer<CatalogUpdate> decision) {
    List<byte[]> steps = readStandbySteps(stored);
    List<CatalogChange> changes =
        decideChanges(CompletedStep.advanceState(stored, steps), idleRange, decision);
    return changes.isEmpty()
        ? changes
        : Stream.concat(CompletedStep.listChanges(stored, steps).stream(), changes.stream())
            .toList();
  }

  /**
   * An unreadable group log must not block a hold or an erasure. Without its steps the watermark is
   * too low, which is true of any reader that a step overtakes.
   */
  List<byte[]> readStandbySteps(CatalogState state) {
    try {
      return tails
          .getView()
          .readStandbySteps(state.tails().attachments(), GroupLogs.Freshness.RECENT);
    } catch (IOException e) {
      LoggerFactory.getLogger(CatalogLog.class)
          .warn("cannot read the standby's steps of {}: {}", tenant, e.toString());
      return List.of();
    }
  }

  /** Returns {@code state}, or a later one that records its missing objects and its lost hold. */
  private CatalogState verifyState(CatalogState state) throws IOException {
    return references.listMissingUnverified(state).isEmpty()
            && !holdRecords.isMissingFrom(tenant, state)
        ? references.getPageStore().attachTo(state)
        : commitWithoutFold(update -> {});
  }

  private List<CatalogChange> decideChanges(
      CatalogState state, @Nullable Segment idleRange, Consumer<CatalogUpdate> decision) {
    try {
      CatalogUpdate losses =
          new CatalogUpdate(
              tenant, references.getPageStore().attachTo(state), idleRange, clock.millis());
      holdRecords.restoreHold(tenant, losses);
      List<String> missingNames = references.listMissingUnverified(state);
      int recordedCount = Math.min(missingNames.size(), MAX_LOSSES_PER_COMMIT);
      missingNames
          .subList(0, recordedCount)
          .forEach(name -> Damage.record(losses, name, Damage.MISSING_OBJECT, Set.of()));

      CatalogUpdate update =
          new CatalogUpdate(tenant, losses.getState(), idleRange, losses.getTime());
      decision.accept(update);
      List<String> newNames = new ArrayList<>(update.getNewObjectNames());
      references.requireStored(newNames, update.getTime());
      newNames.addAll(missingNames.subList(recordedCount, missingNames.size()));

      List<CatalogChange> changes = new ArrayList<>(losses.getChanges());
      changes.addAll(update.getChanges());
      if (!newNames.isEmpty()) {
        changes.add(new CatalogChange.SetUnverified(new UnverifiedObjects.Added(newNames)));
      } else if (state.unverified() != null && !(changes.isEmpty() && missingNames.isEmpty())) {
        changes.add(new CatalogChange.SetUnverified(null));
      }
      return changes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** As {@link #commit}, for a poll: it reads no storage while the recent state needs no step. */
  CatalogState commitIfDue(Consumer<CatalogUpdate> decision) throws IOException {
    CatalogState recent = verifyState(log.getRecent().state());
    CatalogUpdate trial =
        new CatalogUpdate(tenant, recent, idleRanges.findRange(tenant), clock.millis());
    trial.setTailExtension(this::extendTrialState);
    try {
      decision.accept(trial);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    return trial.getChanges().isEmpty() ? recent : commit(decision);
  }

  private CatalogState extendTrialState(CatalogState state) {
    try {
      return appendUnfolded(
          state,
          tails.getView().readExtension(state.tails().attachments(), GroupLogs.Freshness.RECENT));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
