package dev.tallow.common.objectstore;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.UncheckedExecutionException;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.store.ObjectStore;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

/**
 * The objects that a versioned S3 bucket had at a past time. S3 reports times in whole seconds, so
 * this is the state at the start of that time's second.
 */
public final class S3VersionStore implements ObjectStore {
  private static final int MAX_CACHED_ENTRY_COUNT = 50_000;

  private final S3ObjectStore current;
  private final Instant time;

  private final Cache<String, VersionListing> listings =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_CACHED_ENTRY_COUNT)
          .<String, VersionListing>weigher((keyPrefix, listing) -> 1 + listing.countEntries())
          .build();

  /** Throws {@link RefusedException} unless the bucket of {@code current} keeps its versions. */
  public S3VersionStore(S3ObjectStore current, Instant time) throws IOException {
    this.current = current;
    this.time = time.truncatedTo(ChronoUnit.SECONDS);
    BucketVersioningStatus status =
        current.send(
            "",
            () ->
                current
                    .getClient()
                    .getBucketVersioning(request -> request.bucket(current.getBucket()))
                    .status());
    if (status == null) {
      throw new RefusedException(
          "bucket %s has never had versioning, so its state at %s is unknown"
              .formatted(current.getBucket(), time));
    }
    if (status != BucketVersioningStatus.ENABLED) {
      throw new RefusedException(
          "bucket %s has suspended versioning, and keeps nothing that was deleted or overwritten since; enable it again, and choose a time before the suspension"
              .formatted(current.getBucket()));
    }
  }

  @Override
  public byte[] read(String name) throws IOException {
    return current.readVersion(name, findVersionId(name));
  }

  @Override
  public byte[] readUpTo(String name, long offset, int maxLength) throws IOException {
    return current.readVersionUpTo(name, findVersionId(name), offset, maxLength);
  }

  private String findVersionId(String name) throws IOException {
    String key = current.toKey(name);
    ObjectVersion version = readListing(name, key).getVersionsByKey().get(key);
    if (version == null) {
      throw new FileNotFoundException("object %s did not exist at %s".formatted(name, time));
    }
    return version.versionId();
  }

  /** Also lists the subdirectories that had no object at that time. */
  @Override
  public List<Entry> list(String directory) throws IOException {
    String keyPrefix = current.toKeyPrefix(directory);
    VersionListing listing = readListing(directory, keyPrefix);
    return Stream.concat(
            listing.getKeyPrefixes().stream()
                .map(
                    child ->
                        new Entry(
                            child.substring(keyPrefix.length(), child.length() - 1), true, 0, 0)),
            listing.getVersionsByKey().values().stream()
                .map(
                    version ->
                        new Entry(
                            version.key().substring(keyPrefix.length()),
                            false,
                            version.size(),
                            version.lastModified().toEpochMilli())))
        .filter(entry -> !entry.name().isEmpty())
        .filter(entry -> !entry.name().equals(StagedObjectStore.STAGING_DIRECTORY))
        .sorted(Comparator.comparing(Entry::name))
        .toList();
  }

  /** The past does not change, and every tenant's snapshot lists the same group logs. */
  private VersionListing readListing(String name, String keyPrefix) throws IOException {
    try {
      return listings.get(keyPrefix, () -> current.send(name, () -> listVersions(keyPrefix)));
    } catch (ExecutionException | UncheckedExecutionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(cause);
    }
  }

  private VersionListing listVersions(String keyPrefix) {
    VersionListing listing = new VersionListing(time);
    for (ListObjectVersionsResponse page :
        current
            .getClient()
            .listObjectVersionsPaginator(
                request -> request.bucket(current.getBucket()).prefix(keyPrefix).delimiter("/"))) {
      S3ObjectStore.requireListing(page.isTruncated());
      listing.addPage(page);
    }
    return listing;
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    throw ReadOnlyStore.createRefusal(name);
  }

  @Override
  public void replace(String name, byte[] content) throws IOException {
    throw ReadOnlyStore.createRefusal(name);
  }

  @Override
  public void delete(String name) throws IOException {
    throw ReadOnlyStore.createRefusal(name);
  }
}
