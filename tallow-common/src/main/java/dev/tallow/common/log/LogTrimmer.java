package dev.tallow.common.log;

import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Trash;
import dev.tallow.common.work.PauseDetector;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the objects that a new checkpoint makes obsolete.
 *
 * <p>An older copy of the store needs those objects, so they are deleted through a {@link Trash}.
 * For a store without conditional deletion, this class also checks for a rollback after a pause and
 * after each batch of {@link LogListing#listObsoleteBatches}. A copy there loses one object to a
 * paused process, and never two consecutive commits.
 */
record LogTrimmer(ObjectStore store, String directory, InstantSource clock) {
  /**
   * Trims the log below the checkpoint at {@code version}, whose commit has {@code fingerprint}.
   *
   * @return false if that commit is no longer stored
   */
  boolean trimLog(long version, ObjectStore.@Nullable Entry fingerprint) throws IOException {
    // The listing that follows shows that no rollback precedes the trash.
    try (Trash trash = Trash.open(store)) {
      return deleteObsoleteObjects(version, fingerprint, trash);
    }
  }

  private boolean deleteObsoleteObjects(
      long version, ObjectStore.@Nullable Entry fingerprint, Trash trash) throws IOException {
    PauseDetector pauseDetector = new PauseDetector(clock);
    LogListing listing = LogListing.read(store, directory);
    if (!Objects.equals(fingerprint, listing.commits().get(version))) {
      return false;
    }
    for (List<ObjectStore.Entry> batch : listing.listObsoleteBatches(version)) {
      for (int index = 0; index < batch.size(); index++) {
        if (!trash.deleteObject(directory + "/" + batch.get(index).name())) {
          return false;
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
    // The late deletion of a copy loses no state, so it needs no trash.
    for (ObjectStore.Entry copy : listing.listObsoleteCopies(version)) {
      store.deleteObject(directory + "/" + copy.name());
    }
    return true;
  }
}
