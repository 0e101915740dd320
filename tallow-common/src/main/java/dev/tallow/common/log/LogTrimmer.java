package dev.tallow.common.log;

import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.work.PauseDetector;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the objects that a new checkpoint makes obsolete.
 *
 * <p>An older copy of the store needs those objects. On a file system they are therefore moved into
 * a new directory, which that copy lacks. S3 has no such conditional delete, so this class also
 * checks for a rollback after a pause and after each batch of {@link
 * LogListing#listObsoleteBatches}. A copy on S3 loses one object to a paused process, and never two
 * consecutive commits.
 */
record LogTrimmer(ObjectStore store, String directory, InstantSource clock) {
  /**
   * Trims the log below the checkpoint at {@code version}, whose commit has {@code fingerprint}.
   *
   * @return false if that commit is no longer stored
   */
  boolean trimLog(long version, ObjectStore.@Nullable Entry fingerprint) throws IOException {
    // The listing that follows shows that no rollback precedes the directory.
    String trashDirectory = store.createTrashDirectory().orElse(null);
    try {
      return deleteObsoleteObjects(version, fingerprint, trashDirectory);
    } finally {
      if (trashDirectory != null) {
        store.delete(trashDirectory);
      }
    }
  }

  private boolean deleteObsoleteObjects(
      long version, ObjectStore.@Nullable Entry fingerprint, @Nullable String trashDirectory)
      throws IOException {
    PauseDetector pauseDetector = new PauseDetector(clock);
    LogListing listing = LogListing.read(store, directory);
    if (!Objects.equals(fingerprint, listing.commits().get(version))) {
      return false;
    }
    for (List<ObjectStore.Entry> batch : listing.listObsoleteBatches(version)) {
      for (int index = 0; index < batch.size(); index++) {
        String name = directory + "/" + batch.get(index).name();
        if (trashDirectory == null) {
          store.deleteObject(name);
        } else {
          store.deleteObject(name, trashDirectory);
        }
        if (index == batch.size() - 1 || pauseDetector.hasPaused()) {
          pauseDetector = new PauseDetector(clock);
          LogListing later = LogListing.read(store, directory);
          if (!Objects.equals(fingerprint, later.commits().get(version))) {
            return false;
          }
        }
      }
    }
    return true;
  }
}
