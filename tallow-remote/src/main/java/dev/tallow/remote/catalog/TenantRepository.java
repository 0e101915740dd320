package dev.tallow.remote.catalog;

import dev.tallow.common.crypto.EncryptedObjectStore;
import dev.tallow.common.crypto.KeyRing;
import dev.tallow.common.group.TailReader;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.Storage;
import dev.tallow.common.store.UnreadableObjectException;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One tenant's directory in the repository. Each change is a decision that {@link CatalogLog}
 * commits.
 */
public final class TenantRepository implements TenantCatalog {
  private static final Logger LOG = LoggerFactory.getLogger(TenantRepository.class);

  /**
   * The commits that follow a hold before it is acknowledged. A commit log cannot detect the loss
   * of its newest commit, and takes a single commit after a lost one for a stray. With two
   * successors, the loss of any one commit leaves the hold in force or the catalog reported as
   * damaged.
   */
  private static final int HOLD_CONFIRMATION_COUNT = 2;

  private final TenantId tenant;
  private final Storage storage;

  private final RepositoryTails tails;
  private final HoldRecords holdRecords;
  private final FullRecords fullRecords;
  private final InstantSource clock;
  private final CatalogLog log;
  private final ReferenceChecker references;

  TenantRepository(
      TenantId tenant,
      Storage storage,
      IdleRanges idleRanges,
      RepositoryTails tails,
      HoldRecords holdRecords,
      FullRecords fullRecords,
      InstantSource clock) {
    this.tenant = tenant;
    this.storage = storage;

    this.tails = tails;
    this.holdRecords = holdRecords;
    this.fullRecords = fullRecords;
    this.clock = clock;
    this.references = new ReferenceChecker(storage, getDirectory());
    this.log = new CatalogLog(tenant, storage, idleRanges, tails, holdRecords, references, clock);
  }

  @Override
  public TenantId getTenant() {
    return tenant;
  }

  @Override
  public CatalogState getState() throws IOException {
    return log.getState();
  }

  @Override
  public CatalogState getCommittedState() throws IOException {
    return log.getCommittedState();
  }

  @Override
  public CatalogState refresh() throws IOException {
    return log.refresh();
  }

  @Override
  public CatalogState getRecent() throws IOException {
    return log.getRecent();
  }

  @Override
  public long getVersion() throws IOException {
    return log.getVersion();
  }

  @Override
  public CatalogState commit(Consumer<CatalogUpdate> decision) throws IOException {
    return log.commit(decision);
  }

  @Override
  public void foldFrames() throws IOException {
    tails.getFolder().foldTenant(tenant);
  }

  @Override
  public TailReader.UnfoldedLog readUnfoldedLog(long afterTime, long maxBytes) throws IOException {
    return tails.getReader().readUnfoldedLog(tenant, afterTime, maxBytes);
  }

  /**
   * Reads the tenant's stored key and catalog, which this process otherwise only caches, and writes
   * damaged ones again. Returns one message for each that stays damaged.
   */
  public List<String> repairKeyAndCatalog() throws IOException {
    List<String> problems = new ArrayList<>();
    if (storage.objects() instanceof EncryptedObjectStore encrypted) {
      for (String scope : List.of(KeyRing.SHARED_SCOPE, tenant.toString())) {
        encrypted.getKeys().repairKey(scope).ifPresent(problems::add);
      }
    }
    getLog().repairStoredLog().ifPresent(problems::add);
    return problems;
  }

  CatalogLog getLog() {
    return log;
  }

  @Override
  public CatalogState refreshLog() throws IOException {
    return log.refreshLog();
  }

  /** As {@link #commit}, for a poll: it reads no storage while the recent state needs no step. */
  public CatalogState commitIfDue(Consumer<CatalogUpdate> decision) throws IOException {
    return log.commitIfDue(decision);
  }

  @Override
  public String getDirectory() {
    return RepositoryLayout.getTenantDirectory(tenant);
  }

  @Override
  public String getFullDirectory(String backupId) {
    return getDirectory() + "/" + RepositoryLayout.FULLS + "/" + backupId;
  }

  public ReferenceChecker getReferenceChecker() {
    return references;
  }

  public InstantSource getClock() {
    return clock;
  }

  public Storage getStorage() {
    return storage;
  }

  @Override
  public ObjectRef storePart(ObjectRef part, byte[] content) throws IOException {
    if (content.length != part.size() || Checksums.compute(content) != part.checksum()) {
      throw new CorruptObjectException(
          part.name(), "the received bytes do not match its size and checksum");
    }
    // A clock that is behind the collector's must not produce names below the floor.
    CatalogState state = log.getCommitted();
    long time = Math.max(clock.millis(), state.garbage().orphanFloor());
    long partCount = state.log().stream().mapToLong(Segment::countParts).sum();
    String name = RepositoryLayout.newPartName(time, partCount);
    storage.objects().createUnique(getDirectory() + "/" + name, content);
    return new ObjectRef(name, part.size(), part.checksum(), part.rawBytes());
  }

  @Override
  public long appendSegments(List<Segment> segments, long sourceReleasedTo) throws IOException {
    return commit(update -> ReceivedLog.appendSegments(update, tenant, segments, sourceReleasedTo))
        .logEnd();
  }

  /**
   * As {@link #appendSegments(List, long)}, for what {@code site} has captured. Unless that site's
   * log is accepted, this extends at most its {@link UnsentLog}.
   */
  public long appendSegments(Site site, List<Segment> segments, long releasedTo)
      throws IOException {
    return commit(update -> ReceivedLog.appendSiteLog(update, tenant, site, segments, releasedTo))
        .logEnd();
  }

  /** Returns the record that this process has seen last. Only the first call reads storage. */
  public PrimaryRecord getCachedPrimary() throws IOException {
    return log.getCommitted().controls().getPrimary();
  }

  @Override
  public Backup commitIncremental() throws IOException {

    String id = RepositoryLayout.newBackupId(tenant, 'i', clock.millis());
    return Chains.requireBackup(tenant, commit(update -> Incrementals.add(update, tenant, id)), id);
  }

  @Override
  public Backup startFull(Backup.Reason reason, boolean resend) throws IOException {
    CatalogState state = commit(update -> RunningFulls.startFull(update, reason, resend));
    return state.listRunningFulls().stream()
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "the full of tenant " + tenant + " ended as it started; try again"));
  }

  @Override
  public void storeFull(String backupId, Backup.Stored stored, long storedBytes, long linkBytes)
      throws IOException {
    FullObjectChecker.requireObjects(this, backupId, stored);
    fullRecords.requireFirstCut(this, backupId, stored.cut(), clock.millis());
    CatalogState state =
        commit(update -> RunningFulls.storeFull(update, backupId, stored, storedBytes, linkBytes));
    fullRecords.recordFull(tenant, Chains.requireBackup(tenant, state, backupId), stored.cut());
  }

  @Override
  public Backup abortFull(String backupId, Backup.State state, String message) throws IOException {
    return Chains.requireBackup(
        tenant,
        commit(
            update -> update.abort(RunningFulls.requireRunning(update, backupId), state, message)),
        backupId);
  }

  @Override
  public void reportDamage(String objectPath, String message) throws IOException {
    recordDamage(objectPath, new Gap(Gap.Cause.CORRUPTION, message));
  }

  /** As {@link #reportDamage}, for an object that does not exist. */
  public void reportMissingObject(String objectPath) throws IOException {
    recordDamage(objectPath, Damage.MISSING_OBJECT);
  }

  private void recordDamage(String objectPath, Gap gap) throws IOException {
    String prefix = getDirectory() + "/";
    String name =
        objectPath.startsWith(prefix) ? objectPath.substring(prefix.length()) : objectPath;
    Set<String> unaffectedIds = SharedObjects.listUnaffectedFulls(this, name);
    commit(update -> Damage.record(update, name, gap, unaffectedIds));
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
    try {
      return commit(update -> addPin(update, pinId, lease));
    } catch (IOException | RefusedException e) {
      if (log.getCommitted().tails().attachments().isEmpty()) {
        throw e;
      }
      LOG.warn("pinning {} without a fold of its frames: {}", tenant, e.toString());
      return pinWithoutFold(pinId, lease);
    }
  }

  @Override
  public CatalogState pinForCut(String pinId, Duration lease, Predicate<CatalogState> isSufficient)
      throws IOException {
    try {
      return pin(pinId, lease);
    } catch (CorruptObjectException | UnreadableObjectException e) {
      CatalogState committed = refreshLog();
      if (committed.garbage().pins().containsKey(pinId) && isSufficient.test(committed)) {
        return committed;
      }
      unpin(pinId);
      throw e;
    }
  }

  @Override
  public CatalogState pinWithoutFold(String pinId, Duration lease) throws IOException {
    log.commitWithoutFold(update -> addPin(update, pinId, lease));
    return refresh();
  }

  private static void addPin(CatalogUpdate update, String pinId, Duration lease) {
    update.appendIdleRange();
    Garbage garbage = update.getState().garbage();
    Garbage.Pin previous = garbage.pins().get(pinId);
    long generation = previous == null ? garbage.generation() : previous.generation();
    update.add(
        new CatalogChange.SetPin(
            pinId,
            new Garbage.Pin(generation, update.getTime() + lease.toMillis(), lease.toMillis())));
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
                Divergences.openDivergence(update);
              }
            })
        .standby();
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
    applyHoldRequest(HoldRequest.ofAge(hold, clock.millis(), 0).withNamedTenant());
  }

  /** Returns false if a later request has superseded {@code request}. */
  public boolean applyHoldRequest(HoldRequest request) throws IOException {
    Controls controls = commit(request::applyTo).controls();
    for (int count = 0; request.hold() != null && count < HOLD_CONFIRMATION_COUNT; count++) {
      commit(update -> update.add(new CatalogChange.SetControls(update.getState().controls())));
    }
    holdRecords.recordControls(tenant, controls);
    return request.isSatisfiedBy(controls);
  }
}
