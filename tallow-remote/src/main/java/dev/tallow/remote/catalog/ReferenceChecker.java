package dev.tallow.remote.catalog;

import com.google.common.hash.Hashing;
import dev.tallow.common.log.LogChecker;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the objects that a tenant's catalog refers to exist. Names are relative to the
 * tenant's directory. Thread-safe.
 *
 * <p>A commit can take effect in an older copy that ends at its parent and lacks its objects, and
 * its writer can be dead by then. Every process therefore checks the objects of the last commit
 * before it uses the state. That covers all commits, since the next writer is such a process.
 */
public final class ReferenceChecker {
  /** A rollback since a younger part was stored is too unlikely to be worth a second check. */
  private static final long FRESH_PART_MILLIS = 1_000;

  private final ObjectStore objects;
  private final PageStore pages;
  private final String directory;
  private @Nullable Result lastResult;

  private record Result(UnverifiedObjects checked, List<String> missingNames) {}

  /**
   * How the stored objects differ from a state.
   *
   * @param missingNames the parts and manifests that are missing, after the damaged copies of pages
   * @param otherNames the objects in the log's directory that are not parts of the state's log
   */
  public record Scan(List<String> missingNames, List<String> otherNames) {}

  public ReferenceChecker(Storage storage, String directory) {
    this.objects = storage.objects();
    this.pages = new PageStore(storage, directory);
    this.directory = directory;
  }

  /**
   * Lists the unverified objects of {@code state} that are missing. Reads storage once a commit.
   */
  List<String> listMissingUnverified(CatalogState state) throws IOException {
    UnverifiedObjects unverified = state.unverified();
    return unverified == null ? List.of() : checkOnce(state, unverified).missingNames();
  }

  // Identity distinguishes two commits that add the same names, before and after a rollback.
  @SuppressWarnings("ReferenceEquality")
  private synchronized Result checkOnce(CatalogState state, UnverifiedObjects unverified)
      throws IOException {
    if (lastResult == null || lastResult.checked() != unverified) {
      lastResult =
          new Result(
              unverified,
              unverified instanceof UnverifiedObjects.Added added
                  ? selectMissing(added.names())
                  : scanObjects(state).missingNames());
    }
    return lastResult;
  }

  /** Refuses a commit whose objects are already gone, so that its caller can store them again. */
  void requireStored(List<String> names, long now) throws IOException {
    List<String> missingNames =
        selectMissing(
            names.stream()
                .filter(
                    name ->
                        Math.abs(now - RepositoryLayout.parseCreationTime(name))
                            >= FRESH_PART_MILLIS)
                .toList());
    if (!missingNames.isEmpty()) {
      throw new RefusedException(
          "object %s/%s disappeared before its commit; store it again"
              .formatted(directory, missingNames.get(0)));
    }
  }

  /**
   * Compares the stored objects with {@code state}, which may be older. It holds one directory's
   * listing and one page at a time, and otherwise eight bytes for each part. A collision of hashes
   * can only hide a finding.
   */
  public Scan scanObjects(CatalogState state) throws IOException {
    List<String> missingNames = new ArrayList<>();
    for (BackupPage page : state.backupPages()) {
      missingNames.addAll(pages.listDamagedCopies(page.copies()));
    }
    for (Segment entry : state.log()) {
      if (entry.isPage()) {
        missingNames.addAll(pages.listDamagedCopies(entry.parts()));
      }
    }
    LongStream.Builder hashes = LongStream.builder();
    visitPartNames(state, name -> hashes.add(hashName(name)));
    long[] referencedHashes = hashes.build().toArray();
    Arrays.sort(referencedHashes);
    BitSet listedIndexes = new BitSet();
    List<String> otherNames = new ArrayList<>();
    visitStoredParts(
        name -> {
          int index = Arrays.binarySearch(referencedHashes, hashName(name));
          if (index >= 0) {
            listedIndexes.set(index);
          } else {
            otherNames.add(name);
          }
        });
    Set<String> unlistedNames = new TreeSet<>();
    if (listedIndexes.cardinality() < referencedHashes.length) {
      visitPartNames(
          state,
          name -> {
            int index = Arrays.binarySearch(referencedHashes, hashName(name));
            if (index >= 0 && !listedIndexes.get(index)) {
              unlistedNames.add(name);
            }
          });
    }
    for (Backup backup : state.backups()) {
      if (backup.full() != null && !backup.full().collected() && !backup.full().damaged()) {
        RepositoryLayout.findManifestName(backup).ifPresent(unlistedNames::add);
      }
    }
    missingNames.addAll(selectMissing(unlistedNames));
    return new Scan(missingNames, otherNames);
  }

  private static long hashName(String name) {
    return Hashing.murmur3_128().hashUnencodedChars(name).asLong();
  }

  private void visitPartNames(CatalogState state, Consumer<String> visitor) throws IOException {
    try {
      for (Segment entry : state.log()) {
        for (Segment segment : entry.isPage() ? pages.scanSegments(entry) : List.of(entry)) {
          segment.listStoredParts().forEach(part -> visitor.accept(part.name()));
        }
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private void visitStoredParts(Consumer<String> visitor) throws IOException {
    for (ObjectStore.Entry entry : objects.list(directory + "/" + RepositoryLayout.LOG_PARTS)) {
      String name = RepositoryLayout.LOG_PARTS + "/" + entry.name();
      (entry.directory() ? listNames(name) : List.of(name)).forEach(visitor);
    }
  }

  public List<String> listFullDirectories() throws IOException {
    return objects.list(directory + "/" + RepositoryLayout.FULLS).stream()
        .filter(ObjectStore.Entry::directory)
        .map(entry -> RepositoryLayout.FULLS + "/" + entry.name())
        .toList();
  }

  /**
   * Describes those of {@code fullDirectories}, which were listed before {@code state} was read,
   * that have a manifest and no record in it.
   */
  public Optional<String> describeUnrecordedFulls(
      CatalogState state, Collection<String> fullDirectories) throws IOException {
    Set<String> candidates = new TreeSet<>(fullDirectories);
    state
        .backups()
        .forEach(backup -> candidates.remove(RepositoryLayout.FULLS + "/" + backup.id()));
    candidates.removeAll(state.garbage().condemned().keySet());
    candidates.removeAll(SharedObjects.listDependents(state).keySet());
    Set<String> unrecorded = new TreeSet<>();
    for (String candidate : candidates) {
      if (listNames(candidate).stream()
          .anyMatch(name -> name.startsWith(candidate + "/manifest"))) {
        unrecorded.add(candidate);
      }
    }
    return unrecorded.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the catalog has no record of the stored fulls %s in %s, so no orphan is deleted; put back a copy of the catalog that has them, or delete those directories"
                .formatted(unrecorded, directory));
  }

  /** See {@link LogChecker#readCurrentObjects}. */
  void readCatalogObjects() throws IOException {
    LogChecker.readCurrentObjects(objects, directory + "/catalog");
  }

  public PageStore getPageStore() {
    return pages;
  }

  private List<String> listNames(String parent) throws IOException {
    return objects.list(directory + "/" + parent).stream()
        .map(entry -> parent + "/" + entry.name())
        .toList();
  }

  public List<String> selectMissing(Collection<String> names) throws IOException {
    List<String> missingNames = new ArrayList<>();
    for (String name : names) {
      try {
        objects.readUpTo(directory + "/" + name, 0, 0);
      } catch (FileNotFoundException e) {
        missingNames.add(name);
      } catch (CorruptObjectException e) {
        // The object exists, and whoever reads it reports the damage.
      }
    }
    return missingNames;
  }
}
