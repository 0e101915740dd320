package dev.tallow.common.log;

import com.google.common.collect.EvictingQueue;
import dev.tallow.common.log.ObjectCommitLog.Checkpoint;
import dev.tallow.common.log.ObjectCommitLog.Commit;
import dev.tallow.common.store.CommitLog.StateMachine;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes strays from damage. A stray is a commit or checkpoint that continues the history
 * that a rollback removed: its create took effect after the rollback. Not thread-safe.
 */
final class StrayDetector<S, C> {
  /** How long a hole of one version waits for a process that can repair it from memory. */
  static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(30);

  private static final int MAX_UNCONFIRMED_COUNT = 64;

  private final LogFiles<S, C> files;
  private final StateMachine<S, C> machine;
  private final InstantSource clock;
  private final Queue<Long> unconfirmedVersions = EvictingQueue.create(MAX_UNCONFIRMED_COUNT);
  private @Nullable Hole hole;

  private @Nullable IncompleteListing incomplete;

  /** The last listing of a log whose history was missing, and when it changed to that. */
  private record IncompleteListing(LogListing listing, long time) {}

  /** A missing commit, by the commit that follows it. */
  private record Hole(ObjectStore.Entry successor, long firstSeenTime) {}

  StrayDetector(LogFiles<S, C> files, StateMachine<S, C> machine, InstantSource clock) {
    this.machine = machine;
    this.files = files;
    this.clock = clock;
  }

  /** Records a create of this process that may take effect, or has, outside the history. */
  void addUnconfirmed(long version) {
    unconfirmedVersions.add(version);
  }

  boolean isUnconfirmed(long version) {
    return unconfirmedVersions.contains(version);
  }

  /**
   * Whether the commits after {@code validVersion} are strays. Those that one lost object explains
   * are not: a commit that another builds on, and until {@link #REPAIR_TIMEOUT} one after a hole of
   * one version, which only its writer knows to be unacknowledged. A lost checkpoint leaves two
   * linked commits, or a single one of an earlier format.
   */
  boolean endsWithStrayCommits(LogListing listing, long validVersion) throws IOException {
    if (awaitsHistory(listing, validVersion)) {
      return false;
    }
    var commits = listing.commits().tailMap(validVersion, false);
    for (var entry : commits.entrySet()) {
      long version = entry.getKey();
      if (StrayObjects.lacksHistory(listing) && files.findCommit(version).isEmpty()) {
        // It has the key of an emptied repository, so no process can repair the log from it.
        continue;
      }
      boolean followsLostObject =
          (validVersion == 0 && !files.hasCurrentFormat(version))
              || (version == validVersion + 2
                  && !commits.containsKey(version - 1)
                  && awaitsRepair(entry.getValue()));
      if (followsLostObject && !isUnconfirmed(version)) {
        return false;
      }
      if (commits.containsKey(version - 1)) {
        Commit<C> previous = files.findCommit(version - 1).orElse(null);
        Commit<C> commit = files.findCommit(version).orElse(null);
        if (previous == null || commit == null || commit.parentId() == previous.id()) {
          return false;
        }
      }
    }
    return !commits.isEmpty();
  }

  /**
   * Whether the log's history is missing, or may be only partly put back. A checkpoint above the
   * later commits would hide the objects that return, so it waits until no more arrive.
   */
  private boolean awaitsHistory(LogListing listing, long validVersion) throws IOException {
    boolean isMissing = validVersion == 0 && machine.hasCommitted();
    if (isMissing || (incomplete != null && !incomplete.listing().equals(listing))) {
      incomplete = new IncompleteListing(listing, clock.millis());
    }
    if (incomplete != null
        && (validVersion == 0
            ? !isMissing
            : clock.millis() - incomplete.time() >= REPAIR_TIMEOUT.toMillis())) {
      incomplete = null;
    }
    return incomplete != null;
  }

  private boolean awaitsRepair(ObjectStore.Entry successor) {
    if (hole == null || !hole.successor().equals(successor)) {
      hole = new Hole(successor, clock.millis());
    }
    return clock.millis() - hole.firstSeenTime() < REPAIR_TIMEOUT.toMillis();
  }

  /** Whether the newest checkpoint of {@code listing} is a stray. */
  boolean hasStrayFloor(LogListing listing) throws IOException {
    try {
      return listing.getFloor() > 0 && isStray(files.readCheckpoint(listing.getFloor()), listing);
    } catch (CorruptObjectException e) {
      // It may have the key of an earlier repository, and is not needed before it is trimmed for.
      LogListing rest = listing.withoutFloor();
      return StrayObjects.lacksHistory(listing)
          || (rest.getHeadVersion() > 0 && rest.isContiguous());
    } catch (FileNotFoundException e) {
      return false;
    }
  }

  /**
   * Whether {@code checkpoint}, the newest of {@code listing}, follows another commit than the
   * stored one. Without that commit it is valid only if the log depends on it: two commits follow
   * it, the log was trimmed up to its commit's parent, or nothing precedes it in a store that was
   * not emptied.
   */
  boolean isStray(Checkpoint<S> checkpoint, LogListing listing) throws IOException {
    Long commitId = checkpoint.commitId();
    if (commitId == null) {
      return false;
    }
    long version = checkpoint.version();
    Set<Long> versions = listing.commits().keySet();
    if (versions.contains(version)) {
      return files.findCommit(version).filter(commit -> commit.id() != commitId).isPresent();
    }
    if (versions.contains(version + 1) && versions.contains(version + 2)) {
      return false;
    }
    if (listing.commits().headMap(version).isEmpty() && listing.checkpoints().size() == 1) {
      return !machine.hasStoredObject(checkpoint.state()) && !machine.hasCommitted();
    }
    return !listing.commits().headMap(version).keySet().equals(Set.of(version - 1))
        || listing.withoutFloor().isContiguous();
  }
}
