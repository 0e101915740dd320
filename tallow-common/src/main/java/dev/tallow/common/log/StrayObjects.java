package dev.tallow.common.log;

import dev.tallow.common.store.ObjectStore;
import java.io.IOException;

/** Recognizes stray commits and checkpoints by their names, for callers that cannot read them. */
public final class StrayObjects {
  private StrayObjects() {}

  /**
   * Whether the log in {@code directory} has objects, but only late creates in an emptied store.
   */
  public static boolean hasOnlyStrays(ObjectStore store, String directory) throws IOException {
    LogListing listing = LogListing.read(store, directory);
    return (listing.getHeadVersion() > 0 || !listing.copies().isEmpty()) && lacksHistory(listing);
  }

  /** Whether {@code objectName} is that of the commit that starts a log, as after an emptying. */
  public static boolean isFirstCommit(String objectName) {
    return objectName.endsWith(LogListing.formatName("", 1, LogListing.COMMIT));
  }

  /** A history has a first commit, consecutive commits, or a checkpoint and a commit. */
  static boolean lacksHistory(LogListing listing) {
    return listing.commits().keySet().stream()
        .allMatch(
            version ->
                listing.checkpoints().isEmpty()
                    && version > 1
                    && !listing.commits().containsKey(version - 1));
  }
}
