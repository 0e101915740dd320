package dev.tallow.common.log;

import dev.tallow.common.format.CborDocumentFormat;
import dev.tallow.common.log.LogReplayer.Replay;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.CommitLog.StateMachine;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.OverlappingStore;
import dev.tallow.common.store.UnknownOutcomeException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A commit log as numbered objects in one directory.
 *
 * <p>A commit counts only after a later listing shows that no checkpoint has passed its version
 * (see {@link LogListing}). Writers check this after creating a commit, and readers after reading
 * one. If the store returns to an older state, this class follows it: the store is the truth.
 *
 * <p>A writer that was paused across such a rollback creates a stray commit, whose parent is not in
 * the store. Nobody acknowledges it or builds on it. Whoever finds it supersedes it by a checkpoint
 * of the history before it. A deletion instead could remove a valid commit that reused its name. A
 * checkpoint names the commit at its version, so a stray one is recognized too, and ignored.
 *
 * <p>A writer that trims across a rollback can delete objects of the older state (see {@link
 * LogTrimmer}). Any process that has applied a commit after such a hole, including this writer,
 * repairs the log with a checkpoint of that commit's state.
 *
 * <p>A log's format version never decreases, and covers the objects that the log refers to. A
 * release that cannot read those cannot commit either, so it cannot record them as damaged.
 */
public final class ObjectCommitLog<S, C> implements CommitLog<S, C> {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectCommitLog.class);

  /** A writer that falls further behind than this cannot learn the outcome of its commit. */
  static final int RECENT_ID_COUNT = 64;

  /** A commit on an older state is more likely to follow a rollback, and so to leave a stray. */
  private static final long MAX_UNLISTED_MILLIS = 2_000;

  private static final int MAX_UNLISTED_ATTEMPT_COUNT = 100;

  private final ObjectStore store;
  private final LogFiles<S, C> files;
  private final String directory;
  private final StateMachine<S, C> machine;
  private final InstantSource clock;
  private final LogTrimmer trimmer;
  private final CommitCopies<S, C> copies;
  private final LogRedundancy<S, C> redundancy;
  private final LogHistory<S, C> history;
  private final StrayDetector<S, C> strays;
  private final LogReplayer<S, C> replayer;
  private final Set<ObjectStore.Entry> strayCheckpoints = new HashSet<>();

  private volatile @Nullable Checkpoint<S> cached;
  private ObjectStore.@Nullable Entry cachedFingerprint;
  private volatile @Nullable ConfirmedCommit lastConfirmed;

  /** The listing that confirmed {@code cached}; null after a failed commit or an import. */
  private @Nullable TimedListing lastListing;

  /** One stored commit. {@code id} is random, and {@code parentId} is its predecessor's. */
  record Commit<C>(long version, long id, long parentId, List<C> changes) {}

  /**
   * A state with the ids of the last commits that produced it, oldest first.
   *
   * @param commitId the id of the stored commit at {@code version}, which may be a superseded one;
   *     null before format version 3, and if there is no readable commit
   */
  record Checkpoint<S>(long version, List<Long> recentIds, S state, @Nullable Long commitId) {
    long getHeadId() {
      return recentIds.isEmpty() ? 0 : recentIds.get(recentIds.size() - 1);
    }

    /** Whether {@code recentIds} holds every commit that follows the one with {@code id}. */
    boolean listsSuccessorsOf(long id) {
      return id == 0 ? recentIds.size() < RECENT_ID_COUNT : recentIds.contains(id);
    }

    Versioned<S> toVersioned() {
      return new Versioned<>(version, state);
    }
  }

  private record TimedListing(LogListing listing, long time) {}

  /** One create of a commit, and the state that it leads to. */
  private record Attempt<S>(Checkpoint<S> result, long parentId, byte[] content, boolean created) {}

  public ObjectCommitLog(
      ObjectStore store,
      CborDocumentFormat documents,
      String directory,
      StateMachine<S, C> machine,
      InstantSource clock) {
    this.store = store;
    this.files = new LogFiles<>(store, documents, directory, machine);
    this.directory = directory;
    this.machine = machine;
    this.clock = clock;
    this.strays = new StrayDetector<>(files, machine, clock);
    this.replayer = new LogReplayer<>(directory, files, machine, strays);
    this.trimmer = new LogTrimmer(store, directory, clock);
    this.copies = new CommitCopies<>(store, files);
    this.redundancy = new LogRedundancy<>(store, files, machine, replayer);
    this.history = new LogHistory<>(createInitialCheckpoint(), replayer::applyCommit);
  }

  @Override
  public Versioned<S> getCached() throws IOException {
    Checkpoint<S> head = cached;
    return head == null ? refresh() : head.toVersioned();
  }

  @Override
  public synchronized Versioned<S> refresh() throws IOException {
    return readHead().toVersioned();
  }

  @Override
  public Versioned<S> commit(Function<S, List<C>> decision) throws IOException {
    Versioned<S> result = commitAfter(null, decision);
    if (machine.isEveryObjectCopied(result.state())) {
      redundancy.maybeCopyOwnCommit(result.version());
    }
    return result;
  }

  @Override
  public void copyCommits(long version) throws IOException {
    redundancy.copyCommits(version);
  }

  @Override
  public boolean isHeadCopied() throws IOException {
    return redundancy.hasCopy(getCached().version());
  }

  @Override
  public synchronized Versioned<S> commitAfter(
      OverlappingStore.@Nullable Prerequisite prerequisite, Function<S, List<C>> decision)
      throws IOException {
    Checkpoint<S> head = cached;
    List<C> changes = head == null ? List.of() : decideWithoutListing(head, decision);
    if (head == null || changes.isEmpty()) {
      head = readHead();
      changes = decision.apply(head.state());
    }
    // A listing can show an attempt late on a faulty store. Each is therefore looked for in every
    // later head, or the changes would be committed twice.
    List<Attempt<S>> attempts = new ArrayList<>();
    for (int unlistedCount = 0; !changes.isEmpty(); ) {
      lastListing = null;
      long version = head.version() + 1;
      long id = ThreadLocalRandom.current().nextLong();
      String name = files.getCommitName(version);

      Commit<C> commit = new Commit<>(version, id, head.getHeadId(), changes);
      byte[] content = files.encodeCommit(commit);
      // Applying the decoded form rejects a change that other processes could not replay.
      Commit<C> decoded = files.decodeCommit(version, content);
      Checkpoint<S> next = replayer.applyCommit(head, decoded);
      boolean created;
      try {
        created =
            prerequisite == null
                ? store.create(name, content)
                : OverlappingStore.createInOrder(store, prerequisite, name, content);
        prerequisite = null;
        if (created) {
          if (confirmCommit(new Replay<>(head, List.of(decoded), next), content)) {
            return next.toVersioned();
          }
          strays.addUnconfirmed(version);
        }
        attempts.add(new Attempt<>(next, commit.parentId(), content, created));
        head = readHead();
        if (head.version() < version && ++unlistedCount == MAX_UNLISTED_ATTEMPT_COUNT) {
          throw new IOException("the store has this object, but its listings omit it");
        }
      } catch (IOException e) {
        // A create that fails may still take effect.
        strays.addUnconfirmed(version);
        throw new UnknownOutcomeException(name, e);
      }
      for (Attempt<S> attempt : attempts) {
        if (isApplied(attempt, head)) {
          return attempt.result().toVersioned();
        }
      }
      attempts.removeIf(attempt -> !attempt.created());
      changes = decision.apply(head.state());
    }
    return head.toVersioned();
  }

  /**
   * Returns no changes unless they may be tried on the cached state. That is as safe as a pause
   * after a listing, because only the listing that follows confirms a commit.
   */
  private List<C> decideWithoutListing(Checkpoint<S> head, Function<S, List<C>> decision) {
    if (!machine.isCommittedOften()
        || lastListing == null
        || Math.abs(clock.millis() - lastListing.time()) > MAX_UNLISTED_MILLIS) {
      return List.of();
    }
    try {
      return decision.apply(head.state());
    } catch (RuntimeException e) {
      LOG.debug("a decision failed on the cached state of {}", directory, e);
      return List.of();
    }
  }

  @Override
  public void checkpointIfDue() {
    Checkpoint<S> head;
    ObjectStore.Entry fingerprint;
    synchronized (this) {
      head = cached;
      fingerprint = cachedFingerprint;
      if (head == null || lastListing == null || !lastListing.listing().isDeferredCheckpointDue()) {
        return;
      }
    }
    writeCheckpoint(head, fingerprint);
  }

  @Override
  public Optional<ConfirmedCommit> findLastConfirmedCommit() {
    return Optional.ofNullable(lastConfirmed);
  }

  /**
   * The cache is at most one import ahead of a listing. Commits that a rollback has removed can
   * thus add no more to a refreshed state than one commit that was running during the refresh.
   */
  @Override
  public synchronized void importCommit(ConfirmedCommit confirmed) throws IOException {
    Checkpoint<S> head = cached;
    if (head == null || lastListing == null || confirmed.version() != head.version() + 1) {
      return;
    }
    Commit<C> commit = files.decodeCommit(confirmed.version(), confirmed.content());
    if (commit.parentId() == head.getHeadId()) {
      cached = replayer.applyCommit(head, commit);
      history.addCommits(head, List.of(commit), confirmed.floor());
      cachedFingerprint = confirmed.fingerprint();
      lastListing = null;
    }
  }

  @Override
  public synchronized void releaseState() {
    cached = null;
    cachedFingerprint = null;
    lastListing = null;
    lastConfirmed = null;
    history.reset(createInitialCheckpoint());
  }

  private boolean isApplied(Attempt<S> attempt, Checkpoint<S> head) throws UnknownOutcomeException {
    long version = attempt.result().version();
    if (head.recentIds().contains(attempt.result().getHeadId())) {
      redundancy.addOwnCommit(version, attempt.content());
      if (machine.isNewestCommitCopied() && head.version() == version) {
        copies.storeCopy(version, attempt.content(), LogListing.createEmpty());
      }
      return true;
    }
    if (attempt.created() && !head.listsSuccessorsOf(attempt.parentId())) {
      throw new UnknownOutcomeException(
          files.getCommitName(version), "the log is now at version " + head.version());
    }
    return false;
  }

  /** Whether a listing shows that the commit just created follows the cached head. */
  private boolean confirmCommit(Replay<S, C> replay, byte[] content) throws IOException {
    long version = replay.head().version();
    LogListing listing = readListing();
    if (listing.getFloor() >= version
        || !listing.commits().containsKey(version)
        || !listing.isContiguous()
        || !Objects.equals(cachedFingerprint, listing.findFingerprint(version - 1))) {
      return false;
    }
    // After a rollback, the listed commit may be another writer's.
    if (!files.isHeadCommitStored(replay.head())) {
      return false;
    }
    updateCache(replay, listing);
    redundancy.addOwnCommit(version, content);
    if (machine.isCommittedOften()) {
      lastConfirmed =
          new ConfirmedCommit(
              version, content, Objects.requireNonNull(cachedFingerprint), listing.getFloor());
    }
    if (machine.isNewestCommitCopied()) {
      copies.storeCopy(version, content, listing);
    }
    if (version == listing.getHeadVersion()
        && listing.isCheckpointDue(
            machine.computeMaxLogBytes(replay.head().state()),
            machine.isCommittedOften() ? machine.getMaxDeferredBytes() : 0)) {
      writeCheckpoint(replay.head(), cachedFingerprint);
    }
    return true;
  }

  private Checkpoint<S> readHead() throws IOException {
    LogListing listing = readListing();
    Checkpoint<S> head = readHead(listing);
    boolean isRestored =
        files.hasCopies()
            ? redundancy.restoreSuccessor(head, listing)
            : copies.restoreSuccessor(head, listing);
    return isRestored ? readHead(readListing()) : head;
  }

  private Checkpoint<S> readHead(LogListing firstListing) throws IOException {
    LogListing listing = firstListing;
    boolean useCache = true;
    while (true) {
      Checkpoint<S> start = useCache ? findUsableCache(listing) : null;
      if (start != null && start.version() == listing.getHeadVersion() && listing.isContiguous()) {
        setLastListing(listing);
        return start;
      }
      Replay<S, C> replay = null;
      IOException failure = null;
      try {
        replay = replayer.replayCommits(start == null ? readCheckpoint(listing) : start, listing);
      } catch (FileNotFoundException e) {
        failure = new CorruptObjectException(directory, "the log is incomplete: " + e.getMessage());
      } catch (CorruptObjectException e) {
        failure = e;
      }
      LogListing later = readListing();
      if (replay != null && later.getFloor() == listing.getFloor()) {
        LogHistory.warnIfRolledBack(directory, cached, replay.head());
        updateCache(replay, listing);
        return replay.head();
      }
      // A concurrent checkpoint, or a listing that was not atomic, can explain a failure.
      if (failure != null && later.equals(listing)) {
        if (start != null && listing.isContiguous()) {
          // The cached head may be a commit that a rollback replaced before it was listed.
          useCache = false;
        } else if (strays.hasStrayFloor(listing)) {
          LOG.warn(
              "ignoring {}, which a rollback separated from its commit",
              files.getCheckpointName(listing.getFloor()));
          strayCheckpoints.add(listing.checkpoints().lastEntry().getValue());
          later = listing.withoutFloor();
        } else if (!repairHole(listing)
            && !redundancy.restoreMissingObject(listing, this::readCheckpoint)
            && !supersedeStrayCommits(listing)) {
          throw failure;
        }
      }
      listing = later;
    }
  }

  private LogListing readListing() throws IOException {
    LogListing listing = files.readListing();
    listing.checkpoints().values().removeAll(strayCheckpoints);
    return listing;
  }

  /** Returns the cached state if it is still a prefix of the listed history. */
  private @Nullable Checkpoint<S> findUsableCache(LogListing listing) {
    Checkpoint<S> head = cached;
    return head != null
            && head.version() >= listing.getFloor()
            && head.version() <= listing.getHeadVersion()
            && Objects.equals(cachedFingerprint, listing.findFingerprint(head.version()))
        ? head
        : null;
  }

  private Checkpoint<S> createInitialCheckpoint() {
    return new Checkpoint<>(0, List.of(), machine.getInitialState(), null);
  }

  private Checkpoint<S> readCheckpoint(LogListing listing) throws IOException {
    if (listing.getFloor() == 0) {
      return createInitialCheckpoint();
    }
    Checkpoint<S> checkpoint = files.readCheckpoint(listing.getFloor());
    if (strays.isStray(checkpoint, listing)) {
      throw new CorruptObjectException(
          files.getCheckpointName(listing.getFloor()), "it does not follow the stored commits");
    }
    return checkpoint;
  }

  /**
   * Writes a checkpoint at the newest stored commit that follows a missing object and is in {@code
   * history}. A stray commit is in no process's history. Returns false if there is no such commit.
   */
  private boolean repairHole(LogListing listing) throws IOException {
    for (long version : listing.listVersionsAfterHole().descendingSet()) {
      if (!history.containsVersion(version)) {
        continue;
      }
      Checkpoint<S> checkpoint = history.computeCheckpoint(version);
      if (files.isHeadCommitStored(checkpoint) && !hasStrayCheckpoint(version)) {
        LOG.warn(
            "commit log {} lacks an object before version {}; writing a checkpoint of that version",
            directory,
            version);
        files.createCheckpoint(checkpoint);
        return true;
      }
    }
    return false;
  }

  /** Writes a checkpoint above the stray commits. Returns false if the log is damaged instead. */
  private boolean supersedeStrayCommits(LogListing listing) throws IOException {
    Checkpoint<S> valid;
    Long strayId;
    try {
      valid = replayer.replayLinkedCommits(readCheckpoint(listing), listing).head();
      if (!strays.endsWithStrayCommits(listing, valid.version())) {
        return false;
      }
      strayId = files.findCommit(listing.getHeadVersion()).map(Commit::id).orElse(null);
    } catch (FileNotFoundException e) {
      // Another process may have superseded and trimmed them.
      return !readListing().equals(listing);
    }
    LOG.warn(
        "commit log {} went back to version {}; superseding the later commits up to {}",
        directory,
        valid.version(),
        listing.getHeadVersion());
    long version = listing.getHeadVersion();
    while (hasStrayCheckpoint(version)) {
      version++;
      strayId = null;
    }
    files.createCheckpoint(
        new Checkpoint<>(version, valid.recentIds(), machine.markRollback(valid.state()), strayId));
    return true;
  }

  private boolean hasStrayCheckpoint(long version) {
    String name = files.getCheckpointName(version);
    return strayCheckpoints.stream().anyMatch(entry -> name.endsWith(entry.name()));
  }

  private void updateCache(Replay<S, C> replay, LogListing listing) {
    Checkpoint<S> head = replay.head();
    history.addCommits(replay.start(), replay.commits(), listing.getFloor());
    cachedFingerprint = listing.findFingerprint(head.version());
    cached = head;
    setLastListing(listing);
  }

  private void setLastListing(LogListing listing) {
    lastListing = new TimedListing(listing, clock.millis());
    redundancy.setListing(listing);
  }

  /** Never fails the commit: a later commit retries the checkpoint and the trimming. */
  private void writeCheckpoint(Checkpoint<S> head, ObjectStore.@Nullable Entry fingerprint) {
    String name = files.getCheckpointName(head.version());
    try {
      if (files.createCheckpoint(head) && !trimmer.trimLog(head.version(), fingerprint)) {
        synchronized (this) {
          repairHole(readListing());
        }
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("cannot write {} and trim the log before it: {}", name, e.toString());
    }
  }
}
