package dev.tallow.plugin.source;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bytes that one master may hold: its share of {@code log.cap}, and what it has borrowed of the
 * agents' offer. Not thread-safe.
 */
final class HeldFileBudget {
  private static final Logger LOG = LoggerFactory.getLogger(HeldFileBudget.class);

  private long shareBytes;
  private long borrowedBytes;
  private boolean hasInheritedLoan;

  long getLimitBytes() {
    return shareBytes + borrowedBytes;
  }

  /** Rereads the share, and returns false if the kill switch is set. */
  boolean refreshShare(Configuration configuration) throws IOException {
    ClusterFlags flags = new ClusterFlags(configuration);
    if (flags.isDisabled()) {
      shareBytes = 0;
      borrowedBytes = 0;
      return false;
    }
    // The agents still reserve the loan of the previous master, whose files this one now holds.
    // Later, a former master that was paused may have published a lower value.
    long publishedBytes = flags.readBorrowedBytes();
    borrowedBytes = hasInheritedLoan ? Math.min(borrowedBytes, publishedBytes) : publishedBytes;
    hasInheritedLoan = true;
    shareBytes = ControlDirectory.open(configuration).readBudget();
    return true;
  }

  /** Returns whether {@code requiredBytes} may be held in all, and borrows if necessary. */
  boolean tryReserve(long requiredBytes, Configuration configuration) {
    try {
      if (requiredBytes > getLimitBytes() && refreshShare(configuration)) {
        borrowBytes(requiredBytes - shareBytes, configuration);
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Tallow cannot reserve {} bytes for held files: {}", requiredBytes, e.toString());
    }
    return requiredBytes <= getLimitBytes();
  }

  /** Writes only outside the spool, because a full spool is one cause of stalled capture. */
  private void borrowBytes(long totalBytes, Configuration configuration) throws IOException {
    ControlDirectory control = ControlDirectory.open(configuration);
    if (totalBytes > borrowedBytes && totalBytes <= control.readOfferedBytes()) {
      new ClusterFlags(configuration).publishBorrowedBytes(totalBytes);
      // An agent that withdraws the offer after this read sees totalBytes.
      if (totalBytes <= control.readOfferedBytes()) {
        borrowedBytes = totalBytes;
      }
    }
  }

  /** Gives back the borrowed bytes that {@code heldBytes} does not need. */
  void releaseUnusedBytes(long heldBytes, Configuration configuration) throws IOException {
    borrowedBytes = Math.min(borrowedBytes, Math.max(0, heldBytes - shareBytes));
    new ClusterFlags(configuration).publishBorrowedBytes(borrowedBytes);
  }
}
