package dev.tallow.common.log;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Queues;
import dev.tallow.common.log.ObjectCommitLog.Checkpoint;
import dev.tallow.common.log.ObjectCommitLog.Commit;
import dev.tallow.common.store.CommitLog.StateMachine;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.UnreadableObjectException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies every commit of a log with {@link StateMachine#isEveryObjectCopied}, and recreates missing
 * objects from their copies. Thread-safe, and no call waits for another.
 */
final class LogRedundancy<S, C> {
  private static final Logger LOG = LoggerFactory.getLogger(LogRedundancy.class);

  private final ObjectStore store;
  private final LogFiles<S, C> files;
  private final StateMachine<S, C> machine;
  private final LogReplayer<S, C> replayer;

  /** The content of this process's confirmed commits that have no copy yet, by version. */
  private final ConcurrentNavigableMap<Long, byte[]> ownContents = new ConcurrentSkipListMap<>();

  /** The commits that this process has copied, which {@link #listing} may not show yet. */
  private final Queue<ObjectStore.Entry> copiedCommits =
      Queues.synchronizedQueue(EvictingQueue.create(ObjectCommitLog.RECENT_ID_COUNT));

  /** The listing that confirmed the log's cached state. */
  private volatile LogListing listing = LogListing.createEmpty();

  LogRedundancy(
      ObjectStore store,
      LogFiles<S, C> files,
      StateMachine<S, C> machine,
      LogReplayer<S, C> replayer) {
    this.store = store;
    this.files = files;
    this.machine = machine;
    this.replayer = replayer;
  }

  void setListing(LogListing newListing) {
    if (files.hasCopies()) {
      listing = newListing;
    }
  }

  void addOwnCommit(long version, byte[] content) {
    if (files.hasCopies()) {
      ownContents.headMap(listing.getFloor()).clear();
      ownContents.tailMap(version).clear();
      ownContents.put(version, content);
    }
  }

  /** A failure does not fail the commit, which has taken effect. The next one copies it too. */
  void maybeCopyOwnCommit(long version) {
    try {
      if (ownContents.containsKey(version)) {
        copyCommits(version);
      }
    } catch (IOException e) {
      LOG.warn("cannot copy the commits up to {}: {}", files.getCommitName(version), e.toString());
    }
  }

  /** Copies the newest commit first, because another thread is usually copying an older one. */
  void copyCommits(long maxVersion) throws IOException {
    LogListing current = listing;
    for (Map.Entry<Long, ObjectStore.Entry> commit :
        current.commits().headMap(maxVersion, true).descendingMap().entrySet()) {
      long version = commit.getKey();
      if (version < current.getFloor()) {
        return;
      }
      byte[] content = ownContents.get(version);
      String name = files.getCommitCopyName(version);
      if (content != null && current.copies().containsKey(version)) {
        // The listed copy may be from a history that a rollback has replaced.
        store.replaceDurably(name, content);
      } else if (content != null) {
        store.create(name, content);
      } else if (!isKnownAsCopied(current, version)) {
        maybeCopyStoredCommit(version);
      } else {
        continue;
      }
      copiedCommits.add(commit.getValue());
      ownContents.remove(version);
    }
  }

  /** A commit that is trimmed, superseded or damaged must not prevent the copies of later ones. */
  private void maybeCopyStoredCommit(long version) throws IOException {
    try {
      store.create(files.getCommitCopyName(version), store.read(files.getCommitName(version)));
    } catch (FileNotFoundException | CorruptObjectException | UnreadableObjectException e) {
      LOG.debug("cannot copy {}", files.getCommitName(version), e);
    }
  }

  private boolean isKnownAsCopied(LogListing current, long version) {
    return current.copies().containsKey(version)
        || copiedCommits.contains(current.commits().get(version));
  }

  /** Reads storage only if neither the last listing nor this process knows of the copy. */
  boolean hasCopy(long version) throws IOException {
    try {
      if (!isKnownAsCopied(listing, version)) {
        store.readUpTo(files.getCommitCopyName(version), 0, 0);
      }
      return true;
    } catch (FileNotFoundException e) {
      return false;
    }
  }

  /** Recreates an object that {@code damaged} lacks before its head, or returns false. */
  boolean restoreMissingObject(
      LogListing damaged, IoFutures.Mapper<LogListing, Checkpoint<S>> floorReader)
      throws IOException {
    if (!files.hasCopies() || damaged.isContiguous()) {
      return false;
    }
    try {
      return restoreCheckpoint(damaged)
          || restoreSuccessor(
              replayer.replayLinkedCommits(floorReader.apply(damaged), damaged).head(), damaged);
    } catch (FileNotFoundException e) {
      LOG.debug("the log was trimmed during a repair", e);
      return false;
    }
  }

  private boolean restoreCheckpoint(LogListing damaged) throws IOException {
    Long version = damaged.checkpointCopies().floorKey(damaged.getHeadVersion());
    if (version == null || version <= damaged.getFloor()) {
      return false;
    }
    try {
      byte[] content = store.read(files.getCheckpointCopyName(version));
      Long commitId = files.decodeCheckpoint(version, content).commitId();
      return Long.valueOf(files.readCommit(version).id()).equals(commitId)
          && recreateObject(files.getCheckpointName(version), content, damaged);
    } catch (FileNotFoundException | CorruptObjectException e) {
      LOG.debug("the copy of {} is unusable", files.getCheckpointName(version), e);
      return false;
    }
  }

  /**
   * Recreates the commit after {@code head}, and returns whether {@code damaged} lacked it. A copy
   * can arrive after a rollback, without the objects that its commit refers to. Two later commits
   * exclude that, and may have released those objects.
   */
  boolean restoreSuccessor(Checkpoint<S> head, LogListing damaged) throws IOException {
    long version = head.version() + 1;
    if (!damaged.copies().containsKey(version) || damaged.commits().containsKey(version)) {
      return false;
    }
    try {
      byte[] content = store.read(files.getCommitCopyName(version));
      Commit<C> commit = files.decodeCommit(version, content);
      return commit.parentId() == head.getHeadId()
          && (damaged.commits().subMap(version + 1, version + 3).size() == 2
              || machine.hasObjectsOfLastChange(replayer.applyCommit(head, commit).state()))
          && recreateObject(files.getCommitName(version), content, damaged);
    } catch (FileNotFoundException | CorruptObjectException e) {
      LOG.debug("the copy of {} is unusable", files.getCommitName(version), e);
      return false;
    }
  }

  /** Returns false if a listing keeps omitting the object, so that no caller repeats for ever. */
  private boolean recreateObject(String name, byte[] content, LogListing damaged)
      throws IOException {
    if (store.create(name, content)) {
      LOG.warn("{} was missing, and is restored from its copy", name);
    }
    return !files.readListing().equals(damaged);
  }
}
