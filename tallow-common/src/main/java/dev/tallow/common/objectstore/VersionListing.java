package dev.tallow.common.objectstore;

import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

/**
 * Collects, from the pages of a listing of versions, the objects that existed at {@code time}. A
 * directory can have millions of deleted keys, so it keeps none beyond its page. Not thread-safe.
 */
final class VersionListing {
  private final Instant time;
  private final Map<String, ObjectVersion> versionsByKey = new HashMap<>();
  private final Set<String> keyPrefixes = new HashSet<>();

  /** The newest versions and delete markers before {@code time} of the keys that may continue. */
  private final Map<String, ObjectVersion> pendingVersions = new HashMap<>();

  private final Map<String, Instant> pendingDeletionTimes = new HashMap<>();

  VersionListing(Instant time) {
    this.time = time;
  }

  /**
   * S3 lists keys in order, and a key's versions newest first and apart from its delete markers.
   */
  void addPage(ListObjectVersionsResponse page) {
    page.commonPrefixes().forEach(child -> keyPrefixes.add(child.prefix()));
    page.versions().stream()
        .filter(version -> version.lastModified().isBefore(time))
        .forEach(version -> pendingVersions.putIfAbsent(version.key(), version));
    page.deleteMarkers().stream()
        .filter(marker -> marker.lastModified().isBefore(time))
        .forEach(marker -> pendingDeletionTimes.putIfAbsent(marker.key(), marker.lastModified()));
    Predicate<String> isComplete = key -> !page.isTruncated() || !key.equals(page.nextKeyMarker());
    pendingVersions.forEach(
        (key, version) -> {
          // Names are not reused, so a delete marker follows a version of the same second.
          if (isComplete.test(key)
              && pendingDeletionTimes
                  .getOrDefault(key, Instant.MIN)
                  .isBefore(version.lastModified())) {
            versionsByKey.put(key, version);
          }
        });
    pendingVersions.keySet().removeIf(isComplete);
    pendingDeletionTimes.keySet().removeIf(isComplete);
  }

  Map<String, ObjectVersion> getVersionsByKey() {
    return versionsByKey;
  }

  Set<String> getKeyPrefixes() {
    return keyPrefixes;
  }

  /** Returns the number of entries in memory. */
  int countEntries() {
    return versionsByKey.size()
        + keyPrefixes.size()
        + pendingVersions.size()
        + pendingDeletionTimes.size();
  }
}
