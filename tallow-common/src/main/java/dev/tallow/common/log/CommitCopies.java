package dev.tallow.common.log;

import dev.tallow.common.log.ObjectCommitLog.Checkpoint;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import java.io.FileNotFoundException;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a second object with a log's newest commit, and recreates that commit from it. No successor
 * refers to that commit, so its loss would leave a valid, older log.
 */
record CommitCopies<S, C>(ObjectStore store, LogFiles<S, C> files) {
  private static final Logger LOG = LoggerFactory.getLogger(CommitCopies.class);

  /**
   * Copies a confirmed commit, and deletes the earlier copies in {@code listing}. A failure does
   * not fail the commit, which has taken effect.
   */
  void storeCopy(long version, byte[] content, LogListing listing) {
    try {
      store.replaceDurably(getCopyName(version), content);
      for (long earlier : listing.copies().headMap(version).keySet()) {
        store.deleteObject(getCopyName(earlier));
      }
    } catch (IOException e) {
      LOG.warn("cannot update the copy {}: {}", getCopyName(version), e.toString());
    }
  }

  /** Recreates the commit after {@code head}, and returns whether {@code listing} has its copy. */
  boolean restoreSuccessor(Checkpoint<S> head, LogListing listing) throws IOException {
    long version = head.version() + 1;
    if (!listing.copies().containsKey(version)) {
      return false;
    }
    byte[] content;
    try {
      content = store.read(getCopyName(version));
      if (files.decodeCommit(version, content).parentId() != head.getHeadId()) {
        return false;
      }
    } catch (FileNotFoundException | CorruptObjectException e) {
      // A later copy has replaced it, or it has the key of an emptied repository.
      return false;
    }
    if (store.create(files.getCommitName(version), content)) {
      LOG.warn("{} was missing, and is restored from its copy", files.getCommitName(version));
    }
    return true;
  }

  private String getCopyName(long version) {
    return files.getCommitCopyName(version);
  }
}
