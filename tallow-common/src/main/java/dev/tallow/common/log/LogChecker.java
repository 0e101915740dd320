package dev.tallow.common.log;

import dev.tallow.common.store.ObjectStore;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import org.slf4j.LoggerFactory;

/** Finds the damage in a commit log that its readers bypass through a second object. */
public final class LogChecker {
  private LogChecker() {}

  /** Reads each object from the newest checkpoint to the head, and throws for a damaged one. */
  public static void readCurrentObjects(ObjectStore store, String directory) throws IOException {
    LogListing listing = LogListing.read(store, directory);
    for (var entries :
        List.of(
            listing.checkpoints(),
            listing.checkpointCopies(),
            listing.commits(),
            listing.copies())) {
      for (ObjectStore.Entry entry :
          entries.subMap(listing.getFloor(), true, listing.getHeadVersion(), true).values()) {
        try {
          store.read(directory + "/" + entry.name());
        } catch (FileNotFoundException e) {
          LoggerFactory.getLogger(LogChecker.class).debug("{} was trimmed", entry.name(), e);
        }
      }
    }
  }
}
