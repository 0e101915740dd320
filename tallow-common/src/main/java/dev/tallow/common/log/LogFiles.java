package dev.tallow.common.log;

import com.fasterxml.jackson.databind.JavaType;
import dev.tallow.common.format.CborDocumentFormat;
import dev.tallow.common.log.ObjectCommitLog.Checkpoint;
import dev.tallow.common.log.ObjectCommitLog.Commit;
import dev.tallow.common.store.CommitLog.StateMachine;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.UnreadableObjectException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Optional;

/** Names, encodes and decodes the commits and checkpoints of one log. */
final class LogFiles<S, C> {
  private final ObjectStore store;
  private final CborDocumentFormat documents;
  private final String directory;
  private final StateMachine<S, C> machine;
  private final JavaType commitType;
  private final JavaType checkpointType;

  LogFiles(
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

  LogListing readListing() throws IOException {
    return LogListing.read(store, directory);
  }

  String getCommitName(long version) {
    return LogListing.formatName(directory, version, LogListing.COMMIT);
  }

  String getCheckpointName(long version) {
    return LogListing.formatName(directory, version, LogListing.CHECKPOINT);
  }

  String getCommitCopyName(long version) {
    return LogListing.formatName(directory, version, LogListing.COPY);
  }

  String getCheckpointCopyName(long version) {
    return LogListing.formatName(directory, version, LogListing.CHECKPOINT_COPY);
  }

  /** Whether the log has {@link StateMachine#isEveryObjectCopied}. */
  boolean hasCopies() {
    return machine.isEveryObjectCopied(machine.getInitialState());
  }

  /** Reads {@code name}, or {@code copyName} if the former exists and is damaged. */
  private <T> T readEither(String name, String copyName, IoFutures.Mapper<byte[], T> decoder)
      throws IOException {
    try {
      return decoder.apply(store.read(name));
    } catch (CorruptObjectException | UnreadableObjectException e) {
      if (hasCopies()) {
        try {
          return decoder.apply(store.read(copyName));
        } catch (FileNotFoundException copyFailure) {
          e.addSuppressed(copyFailure);
        }
      }
      throw e;
    }
  }

  byte[] encodeCommit(Commit<C> commit) {
    return documents.encode(commit, commitType);
  }

  Commit<C> decodeCommit(long version, byte[] content) throws IOException {
    return documents.decode(getCommitName(version), content, commitType);
  }

  Commit<C> readCommit(long version) throws IOException {
    return readEither(
        getCommitName(version), getCommitCopyName(version), bytes -> decodeCommit(version, bytes));
  }

  /**
   * Returns nothing for an unreadable commit: a stray may have the key of an earlier repository.
   */
  Optional<Commit<C>> findCommit(long version) throws IOException {
    try {
      return Optional.of(readCommit(version));
    } catch (CorruptObjectException e) {
      return Optional.empty();
    }
  }

  boolean hasCurrentFormat(long version) throws IOException {
    return CborDocumentFormat.hasCurrentVersion(store.read(getCommitName(version)));
  }

  Checkpoint<S> readCheckpoint(long version) throws IOException {
    return readEither(
        getCheckpointName(version),
        getCheckpointCopyName(version),
        bytes -> decodeCheckpoint(version, bytes));
  }

  Checkpoint<S> decodeCheckpoint(long version, byte[] content) throws IOException {
    String name = getCheckpointName(version);
    Checkpoint<S> checkpoint = documents.decode(name, content, checkpointType);
    if (checkpoint.version() != version) {
      throw new CorruptObjectException(name, "it holds version " + checkpoint.version());
    }
    return checkpoint;
  }

  /** Returns false if that version already has a checkpoint. */
  boolean createCheckpoint(Checkpoint<S> checkpoint) throws IOException {
    String name = getCheckpointName(checkpoint.version());
    byte[] content = documents.encode(checkpoint, checkpointType);
    // The commits before it will be deleted, so the checkpoint must be known to decode.
    documents.decode(name, content, checkpointType);
    boolean isCreated = store.create(name, content);
    if (isCreated && machine.isEveryObjectCopied(checkpoint.state())) {
      store.replaceDurably(getCheckpointCopyName(checkpoint.version()), content);
    }
    return isCreated;
  }

  boolean isHeadCommitStored(Checkpoint<S> checkpoint) throws IOException {
    try {
      return findCommit(checkpoint.version())
          .filter(commit -> commit.id() == checkpoint.getHeadId())
          .isPresent();
    } catch (FileNotFoundException e) {
      return false;
    }
  }
}
