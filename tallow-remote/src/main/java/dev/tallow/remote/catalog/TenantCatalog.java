package dev.tallow.remote.catalog;

import dev.tallow.common.group.TailReader;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.CommitLog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * One tenant's part of the repository. Every change is one conditional commit, so any server may
 * call any method. An {@link IOException} means that the outcome is unknown, and a {@link
 * RefusedException} that nothing changed. Implementations are thread-safe.
 */
public interface TenantCatalog {
  TenantId getTenant();

  /**
   * Returns the newest state that this process has seen, extended by the tenant's idle range or by
   * its tails, whose segments may be {@link Segment#isUnfolded}.
   */
  CatalogState getState() throws IOException;

  /**
   * As {@link #getState}, without the tenant's idle range and tails. Following the tails of another
   * server's tenant reads storage, so a loop over all tenants needs this method.
   */
  CatalogState getCommittedState() throws IOException;

  /** As {@link #getState}, with every commit completed before this call. */
  CatalogState refresh() throws IOException;

  /** As {@link #getState}, for polling; see {@link CommitLog#getRecent}. */
  CatalogState getRecent() throws IOException;

  /** Returns the number of commits that this process has seen. */
  long getVersion() throws IOException;

  /**
   * Commits the steps of {@code decision}, which may run again on a newer state. Its log ends with
   * the last fold, unless it calls {@link CatalogUpdate#appendIdleRange}. A step that extends the
   * log first detaches the tenant's tails.
   */
  CatalogState commit(Consumer<CatalogUpdate> decision) throws IOException;

  /** Turns every frame that was confirmed before this call into segments. */
  void foldFrames() throws IOException;

  /** See {@link TailReader#readUnfoldedLog}. */
  TailReader.UnfoldedLog readUnfoldedLog(long afterTime, long maxBytes) throws IOException;

  /** Returns the directory of the tenant's objects; segment parts are named relative to it. */
  String getDirectory();

  /** Returns the directory that a full owns. It is deleted as a whole, once nothing needs it. */
  String getFullDirectory(String backupId);

  /** Checks a segment part against its checksum and stores it durably under a new name. */
  ObjectRef storePart(ObjectRef part, byte[] content) throws IOException;

  /**
   * Appends segments whose parts are stored. Ranges that the log already has are skipped, and so is
   * everything from the first segment that starts after the end of the log.
   *
   * @param sourceReleasedTo the source no longer has log up to this time. If the log ends before
   *     it, the difference is recorded as a gap.
   * @return the durable end of the log
   */
  long appendSegments(List<Segment> segments, long sourceReleasedTo) throws IOException;

  /** Commits an incremental at the end of the log, or refuses if no chain reaches it. */
  Backup commitIncremental() throws IOException;

  /** Starts a full, or returns the one that is running. */
  Backup startFull(Backup.Reason reason, boolean resend) throws IOException;

  /**
   * Records that a running full's chunks and manifest are durable. The full completes when the log
   * reaches its cut, and fails if the log between its start and its cut has a gap. Refuses a full
   * that lacks an object.
   */
  void storeFull(String backupId, Backup.Stored stored, long storedBytes, long linkBytes)
      throws IOException;

  /** Ends a running full as FAILED or CANCELLED. */
  Backup abortFull(String backupId, Backup.State state, String message) throws IOException;

  /** Records that an object of a full, or a segment part, is missing or corrupt. */
  void reportDamage(String objectPath, String message) throws IOException;

  /**
   * Records that a running full differs from the unbroken chain before it, in a way that HBase's
   * own behaviour does not explain. That chain's cuts become suspect, and the standby is loaded
   * again.
   */
  void reportMismatch(String backupId, String difference) throws IOException;

  /** As {@link #reportMismatch}, for a restore of {@code plan} that had wrong content. */
  void reportWrongRestore(RestorePlan plan, String cause) throws IOException;

  /**
   * Keeps every object of the returned state from deletion for {@code lease}. Repeating the call
   * renews the lease. The state has unfolded segments only if their fold has failed.
   */
  CatalogState pin(String pinId, Duration lease) throws IOException;

  /**
   * As {@link #pin}. If the tenant's tails are unreadable, it returns the state without them,
   * provided that {@code isSufficient} accepts that; otherwise it removes the pin and throws.
   */
  CatalogState pinForCut(String pinId, Duration lease, Predicate<CatalogState> isSufficient)
      throws IOException;

  /** As {@link #refresh}, without the tenant's idle range and tails. */
  CatalogState refreshLog() throws IOException;

  /** As {@link #pin}, for a reader that probably needs no unfolded segment. */
  CatalogState pinWithoutFold(String pinId, Duration lease) throws IOException;

  void unpin(String pinId) throws IOException;

  /** Changes the standby's record; {@code update} may run again on a newer one. */
  StandbyState updateStandby(UnaryOperator<StandbyState> update) throws IOException;

  /** Changes the tenant's controls; {@code update} may run again on newer ones. */
  Controls updateControls(UnaryOperator<Controls> update) throws IOException;

  void recordEvent(Event event) throws IOException;

  /** Records that no tombstone can expose a put that {@code netSegment} omits. */
  void recordProof(Segment netSegment) throws IOException;

  /** Records that no cut after the start of {@code netSegment} is exact without its backfill. */
  void requireBackfill(Segment netSegment) throws IOException;
}
