package dev.tallow.common.group;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.tallow.common.crypto.EncryptedObjectStore;
import dev.tallow.common.crypto.KeyRing;
import dev.tallow.common.crypto.TenantCipher;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.SharedRefresh;
import dev.tallow.common.store.Storage;
import dev.tallow.common.store.UnreadableObjectException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One process's access to the group logs of a site. A group log makes the frames of many tenants
 * durable with one pack and one commit. journal/live-log-group-log.md has the design. Thread-safe.
 */
public final class GroupLogs {
  private static final String DIRECTORY = "groups";

  /** Keeps a log without packs in {@link #listLogs}, also in a store without directories. */
  private static final String ACTIVE_MARKER = "active";

  /** Fences the writer of a log that has counted as lost, in case that log returns. */
  private static final String LOST_MARKER = "lost";

  /**
   * What tenants see of a log that counts as lost. Its objects stay until an operator deletes them.
   */
  private static final GroupState LOST = new GroupState(0, Map.of(), List.of(), true, 0, null);

  private static final Logger LOG = LoggerFactory.getLogger(GroupLogs.class);

  private final Storage storage;
  private final ObjectStore unencrypted;
  private final @Nullable KeyRing keys;
  private final PackStore packs;
  private final Random random;
  private final InstantSource clock;
  private final FailureTimer failures;
  private final Set<String> lostLogs = ConcurrentHashMap.newKeySet();
  private final Map<String, CommitLog<GroupState, GroupChange>> logs = new ConcurrentHashMap<>();

  /** A report or a takeover reads one log for hundreds of tenants at once. */
  private final LoadingCache<CommitLog<?, ?>, SharedRefresh> refreshes =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(SharedRefresh::new));

  private final Set<String> ownLogs = ConcurrentHashMap.newKeySet();

  /** How old a state may be. The methods of {@link CommitLog} define the three. */
  public enum Freshness {
    CACHED,
    RECENT,
    CURRENT
  }

  /** Uses the system's clock. */
  public GroupLogs(Storage storage, ObjectStore cache, Random random) {
    this(storage, cache, random, InstantSource.system());
  }

  /** Encrypts frames if {@code storage} is encrypted. */
  public GroupLogs(Storage storage, ObjectStore cache, Random random, InstantSource clock) {
    this(
        storage,
        storage.objects() instanceof EncryptedObjectStore encrypted
            ? encrypted.getUnencryptedStore()
            : storage.objects(),
        cache,
        storage.objects() instanceof EncryptedObjectStore encrypted ? encrypted.getKeys() : null,
        random,
        clock);
  }

  /**
   * @param unencrypted the store below the encryption of {@code storage}; it holds the packs
   * @param cache a directory on this host's disk, whose content may be lost at any time
   * @param random the source of ids, which must not repeat across processes
   */
  public GroupLogs(
      Storage storage,
      ObjectStore unencrypted,
      ObjectStore cache,
      @Nullable KeyRing keys,
      Random random,
      InstantSource clock) {
    this.storage = storage;
    this.unencrypted = unencrypted;
    this.keys = keys;
    this.packs = new PackStore(unencrypted, cache, storage.documents(), new FailureTimer(clock));
    this.failures = new FailureTimer(clock);
    this.clock = clock;
    this.random = random;
  }

  /** Lists the logs that {@link GroupCollector} has not finished, and frees the others' caches. */
  public Set<String> listLogs() throws IOException {
    Set<String> names =
        unencrypted.list(PackStore.DIRECTORY).stream()
            .filter(ObjectStore.Entry::directory)
            .map(ObjectStore.Entry::name)
            .collect(Collectors.toCollection(TreeSet::new));
    logs.keySet().removeIf(log -> !names.contains(log) && !ownLogs.contains(log));
    packs.evictOtherLogs(names);
    return names;
  }

  /**
   * Closes every tail of {@code log} and fences its writer. If that process is alive after all, it
   * only has to attach its tenants to a new log.
   */
  public void sealLog(String log) throws IOException {
    GroupState stored = refreshStoredState(log);
    if (!stored.sealed()) {
      // If the commits vanish after that read, a first commit would make an empty log of them.
      boolean wasEmpty = stored.equals(GroupState.EMPTY);
      GroupState sealed =
          commitChanges(
                  log,
                  state ->
                      state.sealed() || (state.equals(GroupState.EMPTY) && !wasEmpty)
                          ? List.of()
                          : List.of(new GroupChange.Seal()))
              .state();
      if (!sealed.sealed()) {
        throw new IOException("the commits of group log " + log + " vanished before its seal");
      }
    }
  }

  /** Returns the name of a new log that only this process appends to. */
  String createLogName(String process) {
    // HDFS allows no colon in a name, and a slash would make a subdirectory.
    String log = process.replace(":", "%3A").replace("/", "%2F") + "." + Long.toHexString(drawId());
    ownLogs.add(log);
    return log;
  }

  CloseRequests subscribeToCloseRequests(String log) {
    return new CloseRequests(storage.notifications(), log);
  }

  /** Ends the reads of {@code log} from memory, because its writer has stopped. */
  void abandonLog(String log) {
    ownLogs.remove(log);
  }

  /** Returns the process that appends to {@code log}. */
  public static String parseAuthor(String log) {
    return log.substring(0, Math.max(0, log.lastIndexOf('.')))
        .replace("%3A", ":")
        .replace("%2F", "/");
  }

  /**
   * Returns a state with the frames that were acknowledged at the time of {@code freshness}. The
   * cached state of this process's own log has all of them, though it may lack a tail's close.
   */
  GroupState readFrameState(String log, Freshness freshness) throws IOException {
    CommitLog<GroupState, GroupChange> commits = openLog(log);
    return switch (ownLogs.contains(log) ? Freshness.CACHED : freshness) {
      case CACHED -> readUnlessLost(log, commits::getCached);
      case RECENT -> readUnlessLost(log, commits::getRecent);
      case CURRENT -> refreshState(log);
    };
  }

  CommitLog<GroupState, GroupChange> openLog(String log) {
    return logs.computeIfAbsent(
        log,
        name ->
            storage.logs().open(DIRECTORY + "/" + name, new GroupMachine(new PackEvidence(name))));
  }

  private final class PackEvidence implements GroupMachine.CommitEvidence {
    private final String log;

    PackEvidence(String log) {
      this.log = log;
    }

    @Override
    public boolean isStored() throws IOException {
      return hasPacks(log);
    }

    @Override
    public boolean isPackMissing(Pack pack) throws IOException {
      return GroupLogs.this.isPackMissing(log, pack);
    }
  }

  /** Without the log's marker, its whole directory is missing, and may return. */
  private boolean isPackMissing(String log, Pack pack) throws IOException {
    for (String name : pack.listNames()) {
      if (packs.hasObject(log, name)) {
        return false;
      }
    }
    return packs.hasObject(log, ACTIVE_MARKER);
  }

  /** Precedes a decision that frames are lost. Fails while their whole directory may return. */
  void requirePackDirectory(String log) throws IOException {
    String directory = PackStore.getDirectory(log);
    if (packs.hasObject(log, ACTIVE_MARKER)) {
      failures.reset(directory);
    } else if (!failures.recordFailure(directory)) {
      throw new IOException(
          "%s/%s is missing; put that directory back within %d minutes, or its frames count as lost"
              .formatted(directory, ACTIVE_MARKER, FailureTimer.TIMEOUT.toMinutes()));
    }
  }

  /**
   * Whether {@code state}, the cached one, ends with frames that were never confirmed and cannot be
   * read: their commit arrived after a rollback. A writer copies a commit only after it has found
   * the pack again, and confirms frames only after that copy.
   */
  boolean needsRevocation(String log, GroupState state) throws IOException {
    GroupState.LastAppend append = state.lastAppend();
    return append != null && !openLog(log).isHeadCopied() && isPackMissing(log, append.pack());
  }

  /** Commits any change but a writer's frames, after a revocation if {@link #needsRevocation}. */
  CommitLog.Versioned<GroupState> commitChanges(
      String log, Function<GroupState, List<GroupChange>> decision) throws IOException {
    AtomicBoolean isRevoking = new AtomicBoolean();
    Function<GroupState, List<GroupChange>> checkedDecision =
        state -> {
          try {
            isRevoking.set(needsRevocation(log, state));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return isRevoking.get() ? List.of(new GroupChange.Revoke()) : decision.apply(state);
        };
    try {
      while (true) {
        CommitLog.Versioned<GroupState> result = openLog(log).commit(checkedDecision);
        if (!isRevoking.get()) {
          return result;
        }
        LOG.warn("revoked the unconfirmed last frames of group log {}: their pack is missing", log);
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  GroupState refreshState(String log) throws IOException {
    CommitLog<GroupState, GroupChange> commits = openLog(log);
    return readUnlessLost(
        log,
        () -> {
          refreshes.getUnchecked(commits).runOrJoin(commits::refresh);
          return commits.getCached();
        });
  }

  /** As {@link #refreshState}, and fails however long the log has been unreadable. */
  GroupState refreshStoredState(String log) throws IOException {
    return requirePresent(log, openLog(log).refresh().state());
  }

  /** Returns a state in which none of {@code tailIds} is open. */
  GroupState closeTails(String log, Collection<Long> tailIds) throws IOException {
    AtomicInteger attemptCount = new AtomicInteger();
    return readUnlessLost(
        log,
        () ->
            commitChanges(
                log,
                state -> {
                  Set<Long> openIds =
                      tailIds.stream()
                          .filter(state::isOpen)
                          .collect(Collectors.toCollection(TreeSet::new));
                  // The first attempt may only have had an outdated cache.
                  if (!openIds.isEmpty() && attemptCount.incrementAndGet() > 1) {
                    CloseRequests.publishRequest(storage.notifications(), log, openIds);
                  }
                  return openIds.isEmpty() ? List.of() : List.of(new GroupChange.Close(openIds));
                }));
  }

  @FunctionalInterface
  private interface StateReader {
    CommitLog.Versioned<GroupState> readState() throws IOException;
  }

  /**
   * A log that stays unreadable counts as sealed and empty, so that its tenants continue. A writer
   * that could still commit to it would have replaced the damage with a checkpoint by then, unless
   * it is paused. A read must therefore fail after the marker exists: either that writer finds the
   * marker after its next commit, or this read finds the log.
   */
  private GroupState readUnlessLost(String log, StateReader reader) throws IOException {
    try {
      GroupState state = requirePresent(log, reader.readState().state());
      failures.reset(log);
      lostLogs.remove(log);
      return state;
    } catch (CorruptObjectException | UnreadableObjectException e) {
      if (lostLogs.contains(log)) {
        LOG.warn("the unfolded frames of group log {} count as lost: {}", log, e.toString());
        return LOST;
      }
      if (failures.recordFailure(log)) {
        markLost(log);
      } else if (!isMarkedLost(log)) {
        throw e;
      }
      lostLogs.add(log);
      return readUnlessLost(log, reader);
    }
  }

  /** A repository that refuses the marker accepts no frames either, and must stay readable. */
  private void markLost(String log) {
    try {
      unencrypted.create(PackStore.getDirectory(log) + "/" + LOST_MARKER, Cell.EMPTY);
    } catch (IOException e) {
      LOG.warn("cannot mark group log {} as lost: {}", log, e.toString());
    }
  }

  boolean isMarkedLost(String log) throws IOException {
    return packs.hasObject(log, LOST_MARKER);
  }

  /** A log's marker precedes its first commit, and that precedes its first pack. */
  private boolean hasPacks(String log) throws IOException {
    Set<String> names = PackStore.listNames(unencrypted, PackStore.getDirectory(log));
    return names.contains(ACTIVE_MARKER) && names.size() > 1;
  }

  /**
   * With packs and no commit, the store is incomplete, as an unfinished copy is, and the packs may
   * be all that is left.
   */
  private GroupState requirePresent(String log, GroupState state) throws IOException {
    if (state.equals(GroupState.EMPTY) && hasPacks(log)) {
      GroupState later = openLog(log).refresh().state();
      if (!later.equals(GroupState.EMPTY)) {
        return later;
      }
      throw new CorruptObjectException(
          DIRECTORY + "/" + log,
          "its commits are missing; put them back from a copy, or delete "
              + PackStore.getDirectory(log));
    }
    return state;
  }

  /**
   * Returns the new marker, which a log without commits does not get: they may only be missing. See
   * {@link GroupChange.SetMarker}.
   */
  long commitMarker(String log) throws IOException {
    long marker = drawId();
    commitChanges(
        log,
        state ->
            state.equals(GroupState.EMPTY)
                ? List.of()
                : List.of(new GroupChange.SetMarker(marker)));
    return marker;
  }

  void markActive(String log) throws IOException {
    unencrypted.create(PackStore.getDirectory(log) + "/" + ACTIVE_MARKER, Cell.EMPTY);
  }

  PackBuilder.Built storePack(String log, PackBuilder builder, Pack.Kind kind, long number)
      throws IOException {
    PackBuilder.Built built = buildPack(builder, kind, number);
    packs.storePack(log, built);
    return built;
  }

  PackBuilder.Built buildPack(PackBuilder builder, Pack.Kind kind, long number) {
    return builder.build(storage.documents(), kind, number, drawId());
  }

  FrameEncryption openCipher(TenantId tenant) throws IOException {
    return new FrameEncryption(keys == null ? null : TenantCipher.open(keys, tenant));
  }

  /** Returns a random number of at most 18 digits. */
  long drawId() {
    return random.nextLong() >>> 5;
  }

  InstantSource getClock() {
    return clock;
  }

  Storage getStorage() {
    return storage;
  }

  ObjectStore getUnencryptedStore() {
    return unencrypted;
  }

  PackStore getPacks() {
    return packs;
  }
}
