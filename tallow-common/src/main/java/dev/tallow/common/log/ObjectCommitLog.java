package dev.tallow.common.log;

import com.fasterxml.jackson.databind.JavaType;
import dev.tallow.common.format.CborDocumentFormat;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
 * <p>A log's format version never decreases, and covers the objects that the log refers to. A
 * release that cannot read those cannot commit either, so it cannot record them as damaged.
 */
public final class ObjectCommitLog<S, C> implements CommitLog<S, C> {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectCommitLog.class);

  /** A writer that falls further behind than this cannot learn the outcome of its commit. */
  private static final int RECENT_ID_COUNT = 64;

  private final ObjectStore store;
  private final CborDocumentFormat documents;
  private final String directory;
  private final StateMachine<S, C> machine;
  private final JavaType commitType;
  private final JavaType checkpointType;

  private volatile @Nullable Checkpoint<S> cached;
  private ObjectStore.@Nullable Entry cachedFingerprint;

  /** One stored commit. {@code id} is random, and {@code parentId} is its predecessor's. */
  record Commit<C>(long version, long id, long parentId, List<C> changes) {}

  /** A state with the ids of the last commits that produced it, oldest first. */
  record Checkpoint<S>(long version, List<Long> recentIds, S state) {
    long getHeadId() {
      return recentIds.isEmpty() ? 0 : recentIds.get(recentIds.size() - 1);
    }

    Versioned<S> toVersioned() {
      return new Versioned<>(version, state);
    }
  }

  public ObjectCommitLog(
      ObjectStore store,
      CborDocumentFormat documents,
      String directory,
      StateMachine<S, C> machine) {

    this.store = store;
    this.documents = documents;
    this.directory = directory;
    this.machine = machine;
    this.commitType = documents.getGenericType(Commit.class, machine.getChangeType());
    this.checkpointType = documents.getGenericType(Checkpoint.class, machine.getStateType());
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
  public synchronized Versioned<S> commit(Function<S, List<C>> decision) throws IOException {
    Checkpoint<S> head = readHead();
    while (true) {
      List<C> changes = decision.apply(head.state());
      if (changes.isEmpty()) {
        return head.toVersioned();
      }
      long version = head.version() + 1;
      long id = ThreadLocalRandom.current().nextLong();
      String name = LogListing.formatName(directory, version, LogListing.COMMIT);

      Commit<C> commit = new Commit<>(version, id, head.getHeadId(), changes);
      byte[] content = documents.encode(commit, commitType);
      // Applying the decoded form rejects a change that other processes could not replay.
      Checkpoint<S> next = applyCommit(head, documents.decode(name, content, commitType));
      boolean created = store.create(name, content);
      if (created) {
        LogListing listing = LogListing.read(store, directory);
        if (listing.getFloor() <= version
            && listing.commits().containsKey(version)
            && listing.isContiguous()) {
          updateCache(next, listing);
          maybeWriteCheckpoint(next, listing);
          return next.toVersioned();
        }
      }
      head = readHead();
      long index = head.recentIds().size() - 1 - (head.version() - version);
      if (index >= 0 && index < head.recentIds().size()) {
        if (head.recentIds().get((int) index) == id) {
          return next.toVersioned();
        }
      } else if (created) {
        throw new IOException(
            "the outcome of %s is unknown: the log is now at version %d"
                .formatted(name, head.version()));
      }
    }
  }

  private Checkpoint<S> readHead() throws IOException {
    LogListing listing = LogListing.read(store, directory);
    while (true) {
      Checkpoint<S> start = findUsableCache(listing);
      if (start != null && start.version() == listing.getHeadVersion() && listing.isContiguous()) {
        return start;
      }
      Checkpoint<S> head = null;
      IOException failure = null;
      try {
        head = replayCommits(start == null ? readCheckpoint(listing) : start, listing);
      } catch (FileNotFoundException e) {
        failure = new CorruptObjectException(directory, "the log is incomplete: " + e.getMessage());
      } catch (CorruptObjectException e) {
        failure = e;
      }
      LogListing later = LogListing.read(store, directory);
      if (head != null && later.getFloor() == listing.getFloor()) {
        warnIfRolledBack(head);
        updateCache(head, listing);
        return head;
      }
      // A concurrent checkpoint, or a listing that was not atomic, can explain a failure.
      if (failure != null
          && later.getFloor() == listing.getFloor()
          && (listing.isContiguous() || !later.isContiguous())) {
        throw failure;
      }
      listing = later;
    }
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

  private Checkpoint<S> readCheckpoint(LogListing listing) throws IOException {
    if (listing.getFloor() == 0) {
      return new Checkpoint<>(0, List.of(), machine.getInitialState());
    }
    String name = LogListing.formatName(directory, listing.getFloor(), LogListing.CHECKPOINT);
    Checkpoint<S> checkpoint = readDocument(name, checkpointType);
    if (checkpoint.version() != listing.getFloor()) {
      throw new CorruptObjectException(name, "it holds version " + checkpoint.version());
    }
    return checkpoint;
  }

  private Checkpoint<S> replayCommits(Checkpoint<S> start, LogListing listing) throws IOException {
    if (!listing.isContiguous()) {
      throw new CorruptObjectException(
          directory,
          "a commit between checkpoint %d and version %d is missing"
              .formatted(listing.getFloor(), listing.getHeadVersion()));
    }
    Checkpoint<S> head = start;
    for (long version = start.version() + 1; version <= listing.getHeadVersion(); version++) {
      String name = LogListing.formatName(directory, version, LogListing.COMMIT);
      Commit<C> commit = readDocument(name, commitType);
      if (commit.version() != version || commit.parentId() != head.getHeadId()) {
        throw new CorruptObjectException(name, "it does not follow version " + head.version());
      }
      try {
        head = applyCommit(head, commit);
      } catch (RuntimeException e) {
        throw new CorruptObjectException(
            name, "it does not apply to version " + head.version() + ": " + e);
      }
    }
    return head;
  }

  private <T> T readDocument(String name, JavaType type) throws IOException {
    byte[] content = store.read(name);
    return documents.decode(name, content, type);
  }

  private Checkpoint<S> applyCommit(Checkpoint<S> head, Commit<C> commit) {
    S state = head.state();
    for (C change : commit.changes()) {
      state = machine.apply(state, change);
    }
    List<Long> recentIds = new ArrayList<>(head.recentIds());
    recentIds.add(commit.id());
    if (recentIds.size() > RECENT_ID_COUNT) {
      recentIds.remove(0);
    }
    return new Checkpoint<>(commit.version(), recentIds, state);
  }

  private void warnIfRolledBack(Checkpoint<S> head) {
    Checkpoint<S> previous = cached;
    if (previous != null && head.version() < previous.version()) {
      LOG.warn(
          "commit log {} went back from version {} to {}; continuing from the stored state",
          directory,
          previous.version(),
          head.version());
    }
  }

  private void updateCache(Checkpoint<S> head, LogListing listing) {
    cachedFingerprint = listing.findFingerprint(head.version());
    cached = head;
  }

  /** Never fails the commit: a later commit retries the checkpoint and the trimming. */
  private void maybeWriteCheckpoint(Checkpoint<S> head, LogListing listing) {
    if (head.version() != listing.getHeadVersion() || !listing.isCheckpointDue()) {
      return;
    }
    String name = LogListing.formatName(directory, head.version(), LogListing.CHECKPOINT);
    try {
      byte[] content = documents.encode(head, checkpointType);
      // The commits are about to be deleted, so the checkpoint must be known to decode.
      documents.decode(name, content, checkpointType);
      store.create(name, content);
      for (ObjectStore.Entry entry : listing.listObsolete(head.version())) {
        store.delete(directory + "/" + entry.name());
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("cannot write {} and trim the log before it: {}", name, e.toString());
    }
  }
}
