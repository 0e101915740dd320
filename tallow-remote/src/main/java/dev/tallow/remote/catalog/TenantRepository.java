package dev.tallow.remote.catalog;

import dev.tallow.common.model.Event;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.FactAdvancedLog;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One tenant's directory in the repository, with its commit log. */
public final class TenantRepository implements TenantCatalog {
  /** Each loss repeats the quarantine in the commit. The others stay unverified. */
  private static final int MAX_LOSSES_PER_COMMIT = 32;

  /**
   * The commits that follow a hold before it is acknowledged. A commit log cannot detect the loss
   * of its newest commit, and takes a single commit after a lost one for a stray. With two
   * successors, the loss of any one commit leaves the hold in force or the catalog reported as
   * damaged.
   */
  private static final int HOLD_CONFIRMATION_COUNT = 2;

  private final TenantId tenant;
  private final Storage storage;
  private final IdleRanges idleRanges;
  private final HoldRecords holdRecords;
  private final FullRecords fullRecords;
  private final InstantSource clock;
  private final FactAdvancedLog<TenantId, CatalogState, CatalogChange> log;
  private final ReferenceChecker references;

  TenantRepository(
      TenantId tenant,
      Storage storage,
      IdleRanges idleRanges,
      CompletedSteps steps,
      HoldRecords holdRecords,
      FullRecords fullRecords,
      InstantSource clock) {
    this.tenant = tenant;
    this.storage = storage;
    this.idleRanges = idleRanges;
    this.holdRecords = holdRecords;
    this.fullRecords = fullRecords;
    this.clock = clock;
    this.references = new ReferenceChecker(storage.objects(), getDirectory());
    this.log =
        new FactAdvancedLog<>(
            storage
                .logs()
                .open(
                    getDirectory() + "/catalog",
                    new StoredCatalogMachine(tenant, references, clock)),
            CatalogMachine.INSTANCE,
            steps.getFacts(),
            tenant);
  }

  @Override
  public TenantId getTenant() {
    return tenant;
  }

  @Override
  public CatalogState getState() throws IOException {
    return extendByIdleRange(log.getCached().state());
  }

  @Override
  public CatalogState refresh() throws IOException {
    idleRanges.refresh();
    return extendByIdleRange(log.refresh().state());
  }

  /** As {@link #refresh}, without the tenant's idle range. */
  CatalogState refreshLog() throws IOException {
    return verifyState(log.refresh().state());
  }

  @Override
  public CatalogState getRecent() throws IOException {
    return extendByIdleRange(log.getRecent().state());
  }

  @Override
  public long getVersion() throws IOException {
    return log.getCached().version();
  }

  private CatalogState extendByIdleRange(CatalogState state) throws IOException {
    CatalogUpdate view =
        new CatalogUpdate(tenant, verifyState(state), idleRanges.findRange(tenant), clock.millis());
    view.appendIdleRange();
    return view.getState();
  }

  @Override
  public String getDirectory() {
    return RepositoryLayout.getTenantDirectory(tenant);
  }

  @Override
  public String getFullDirectory(String backupId) {
    return getDirectory() + "/" + RepositoryLayout.FULLS + "/" + backupId;
  }

  /**
   * Deletes a part, or a directory of a full; {@code name} is relative to {@link #getDirectory}.
   */
  void deleteCondemned(String name) throws IOException {
    if (name.startsWith(RepositoryLayout.LOG_PARTS + "/")) {
      storage.objects().deleteObject(getDirectory() + "/" + name);
    } else {
      storage.objects().delete(getDirectory() + "/" + name);
    }
  }

  ReferenceChecker getReferenceChecker() {
    return references;
  }

  Storage getStorage() {
    return storage;
  }

  /** Commits the steps of {@code decision}, which may run again on a newer state. */
  CatalogState commit(Consumer<CatalogUpdate> decision) throws IOException {
    Segment idleRange = idleRanges.findRange(tenant);
    try {
      return verifyState(log.commit(state -> decideChanges(state, idleRange, decision)).state());
    } catch (UncheckedIOException e) {
      throw new IOException("cannot commit to the catalog of " + tenant + ": " + e.getMessage(), e);
    }
  }

  /** Returns {@code state}, or a later one that records its missing objects and its lost hold. */
  private CatalogState verifyState(CatalogState state) throws IOException {
    return references.listMissingUnverified(state).isEmpty()
            && !holdRecords.isMissingFrom(tenant, state)
        ? state
        : commit(update -> {});
  }

  private List<CatalogChange> decideChanges(
      CatalogState state, @Nullable Segment idleRange, Consumer<CatalogUpdate> decision) {
    try {
      CatalogUpdate losses = new CatalogUpdate(tenant, state, idleRange, clock.millis());
      holdRecords.restoreHold(tenant, losses);
      List<String> missingNames = references.listMissingUnverified(state);
      int recordedCount = Math.min(missingNames.size(), MAX_LOSSES_PER_COMMIT);
      missingNames
          .subList(0, recordedCount)
          .forEach(name -> Damage.record(losses, this, name, Damage.MISSING_OBJECT, Set.of()));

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
    decision.accept(trial);
    return trial.getChanges().isEmpty() ? recent : commit(decision);
  }

  @Override
  public ObjectRef storePart(ObjectRef part, byte[] content) throws IOException {
    if (content.length != part.size() || Checksums.compute(content) != part.checksum()) {
      throw new CorruptObjectException(
          part.name(), "the received bytes do not match its size and checksum");
    }
    // A clock that is behind the collector's must not produce names below the floor.
    CatalogState state = log.getCached().state();
    long time = Math.max(clock.millis(), state.garbage().orphanFloor());
    long partCount = state.log().stream().mapToLong(segment -> segment.parts().size()).sum();
    String name = RepositoryLayout.newPartName(time, partCount);
    storage.objects().createUnique(getDirectory() + "/" + name, content);
    return new ObjectRef(name, part.size(), part.checksum(), part.rawBytes());
  }

  @Override
  public long appendSegments(List<Segment> segments, long sourceReleasedTo) throws IOException {
    return commit(update -> ReceivedLog.appendSegments(update, tenant, segments, sourceReleasedTo))
        .logEnd();
  }

  @Override
  public Backup commitIncremental() throws IOException {
    idleRanges.refresh();
    String id = RepositoryLayout.newBackupId(tenant, 'i', clock.millis());
    return Chains.requireBackup(tenant, commit(update -> Incrementals.add(update, tenant, id)), id);
  }

  @Override
  public Backup startFull(Backup.Reason reason, boolean resend) throws IOException {
    CatalogState state =
        commit(
            update -> {
              if (update.getState().dropped()) {
                throw new RefusedException(
                    "namespace " + tenant.name() + " was dropped, so it has nothing to back up");
              }
              Failover failover = update.getState().controls().failover();
              if (failover != null && !failover.phase().isBefore(Failover.Phase.FROZEN)) {
                throw new RefusedException(
                    "a failback froze the promoted copy "
                        + tenant
                        + ", so it needs no further backup");
              }
              update.getState().listRunningFulls().stream()
                  .findFirst()
                  .filter(Backup::isTableFull)
                  .ifPresent(
                      full ->
                          update.abort(
                              full, Backup.State.CANCELLED, "a full of every table replaces it"));
              if (update.getState().findRunningFull().isEmpty()) {
                addFull(update, reason, resend);
              }
            });
    return state.listRunningFulls().stream()
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "the full of tenant " + tenant + " ended as it started; try again"));
  }

  void addTableFull(CatalogUpdate update, Backup anchor) {
    addFull(update, Backup.Reason.TABLE_BASELINE, false, anchor.id());
  }

  void addFull(CatalogUpdate update, Backup.Reason reason, boolean resend) {
    addFull(update, reason, resend, null);
  }

  /** A null {@code anchor} stands for the full itself. */
  private void addFull(
      CatalogUpdate update, Backup.Reason reason, boolean resend, @Nullable String anchor) {
    String id = RepositoryLayout.newBackupId(tenant, 'f', update.getTime());
    Backup.Full full = new Backup.Full(reason, resend, null, false, false);
    update.put(
        new Backup(
            id,
            Backup.State.RUNNING,
            anchor,
            anchor == null ? id : anchor,
            null,
            update.getTime(),
            null,
            0,
            0,
            full));
  }

  @Override
  public void storeFull(String backupId, Backup.Stored stored, long storedBytes, long linkBytes)
      throws IOException {
    FullObjectChecker.requireObjects(this, backupId, stored);
    fullRecords.requireFirstCut(this, backupId, stored.cut(), clock.millis());
    CatalogState state =
        commit(update -> storeFull(update, backupId, stored, storedBytes, linkBytes));
    fullRecords.recordFull(tenant, Chains.requireBackup(tenant, state, backupId), stored.cut());
  }

  void storeFull(
      CatalogUpdate update,
      String backupId,
      Backup.Stored stored,
      long storedBytes,
      long linkBytes) {
    if (Chains.requireBackup(tenant, update.getState(), backupId).findStored().isPresent()) {
      return;
    }
    Backup running = requireRunning(update, backupId);
    if (!stored.sharing().hasIntactBases(update.getState())) {
      throw new RefusedException(
          "full %s shares chunks with the fulls %s, of which one is damaged or collected"
              .formatted(backupId, stored.sharing().bases()));
    }
    update.requireObject(RepositoryLayout.getManifestName(backupId, stored));
    update.put(
        new Backup(
                backupId,
                running.state(),
                running.parent(),
                running.anchor(),
                stored.cut(),
                running.started(),
                null,
                storedBytes,
                linkBytes,
                running.full())
            .withFull(full -> new Backup.Full(full.reason(), full.resend(), stored, false, false)));
    update.settleRunningFull();
  }

  @Override
  public Backup abortFull(String backupId, Backup.State state, String message) throws IOException {
    return Chains.requireBackup(
        tenant,
        commit(update -> update.abort(requireRunning(update, backupId), state, message)),
        backupId);
  }

  private Backup requireRunning(CatalogUpdate update, String backupId) {
    Backup backup = Chains.requireBackup(tenant, update.getState(), backupId);
    if (backup.state() != Backup.State.RUNNING) {
      throw new RefusedException(
          "backup "
              + backupId
              + " is "
              + backup.state().name().toLowerCase(Locale.ROOT)
              + ", not running");
    }
    return backup;
  }

  @Override
  public Backup expire(String backupId, Duration minimumRetention) throws IOException {
    CatalogState state =
        commit(
            update -> {
              update.getState().controls().requireNoHold(tenant, "expiry");
              Retention.expire(
                  update,
                  Chains.requireBackup(tenant, update.getState(), backupId),
                  minimumRetention);
              Retention.condemnUnneeded(update);
            });
    return Chains.requireBackup(tenant, state, backupId);
  }

  @Override
  public void reportDamage(String objectPath, String message) throws IOException {
    recordDamage(objectPath, new Gap(Gap.Cause.CORRUPTION, message));
  }

  /** As {@link #reportDamage}, for an object that does not exist. */
  void reportMissingObject(String objectPath) throws IOException {
    recordDamage(objectPath, Damage.MISSING_OBJECT);
  }

  private void recordDamage(String objectPath, Gap gap) throws IOException {
    String prefix = getDirectory() + "/";
    String name =
        objectPath.startsWith(prefix) ? objectPath.substring(prefix.length()) : objectPath;
    Set<String> unaffectedIds = SharedObjects.listUnaffectedFulls(this, name);
    commit(update -> Damage.record(update, this, name, gap, unaffectedIds));
  }

  @Override
  public void reportMismatch(String backupId, String difference) throws IOException {
    commit(
        update -> {
          if (update.getState().findBackup(backupId).isPresent()) {
            Suspects.recordMismatch(update, backupId, difference);
          }
        });
  }

  @Override
  public void reportWrongRestore(RestorePlan plan, String cause) throws IOException {
    commit(update -> Suspects.recordWrongRestore(update, plan, cause));
  }

  @Override
  public CatalogState pin(String pinId, Duration lease) throws IOException {
    idleRanges.refresh();
    return commit(
        update -> {
          update.appendIdleRange();
          Garbage garbage = update.getState().garbage();
          Garbage.Pin previous = garbage.pins().get(pinId);
          long generation = previous == null ? garbage.generation() : previous.generation();
          update.add(
              new CatalogChange.SetPin(
                  pinId,
                  new Garbage.Pin(
                      generation, update.getTime() + lease.toMillis(), lease.toMillis())));
        });
  }

  @Override
  public void recordProof(Segment netSegment) throws IOException {
    commit(update -> NetSegments.recordProof(update, netSegment));
  }

  @Override
  public void requireBackfill(Segment netSegment) throws IOException {
    commit(update -> NetSegments.requireBackfill(update, netSegment));
  }

  @Override
  public void unpin(String pinId) throws IOException {
    commit(
        update -> {
          if (update.getState().garbage().pins().containsKey(pinId)) {
            update.add(new CatalogChange.SetPin(pinId, null));
          }
        });
  }

  @Override
  public StandbyState updateStandby(UnaryOperator<StandbyState> change) throws IOException {
    return commit(
            update -> {
              StandbyState standby = change.apply(update.getState().standby());
              if (!standby.equals(update.getState().standby())) {
                update.add(new CatalogChange.SetStandby(standby));
                Branches.openDivergence(getTenant(), update);
              }
            })
        .standby();
  }

  @Override
  public void commitCompletedStep() throws IOException {
    log.commitFact();
  }

  @Override
  public void recordEvent(Event event) throws IOException {
    commit(update -> update.add(new CatalogChange.AddEvent(event)));
  }

  @Override
  public Controls updateControls(UnaryOperator<Controls> change) throws IOException {
    return commit(update -> update.setControls(change.apply(update.getState().controls())))
        .controls();
  }

  /** Sets a hold unless there is one, or releases it if {@code hold} is null, as of now. */
  public void setHold(Controls.@Nullable Hold hold) throws IOException {
    applyHoldRequest(HoldRequest.ofAge(hold, clock.millis(), 0));
  }

  /** Returns false if a later request has superseded {@code request}. */
  boolean applyHoldRequest(HoldRequest request) throws IOException {
    Controls controls = commit(request::applyTo).controls();
    for (int count = 0; request.hold() != null && count < HOLD_CONFIRMATION_COUNT; count++) {
      commit(update -> update.add(new CatalogChange.SetControls(update.getState().controls())));
    }
    holdRecords.recordControls(tenant, controls);
    return request.isSatisfiedBy(controls);
  }
}
