package dev.tallow.remote.copy;

import com.google.common.collect.Lists;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.BackupPage;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.FullObjectChecker;
import dev.tallow.remote.catalog.SharedObjects;
import dev.tallow.remote.catalog.Sharing;
import dev.tallow.remote.catalog.StoredChunks;
import dev.tallow.remote.catalog.TenantRepository;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Copies the objects that one state of a tenant's catalog refers to. It reads pages, manifests and
 * indexes from the destination, so the source need not have what an earlier run has copied.
 */
final class SnapshotObjects {
  private static final int BATCH_SIZE = 2_048;

  /** The size of another full's object is unknown, and about this. */
  private static final long SHARED_OBJECT_BYTES = 32 << 20;

  /** Only an unstored full needs this directory. It starts again on a copy. */
  private static final String PROGRESS_LOG = "progress";

  private final ObjectStore source;
  private final TenantRepository destination;
  private final ObjectCopier copier;
  private final StoredPaths stored;
  private final CatalogState state;
  private final List<ObjectCopier.Item> batch = new ArrayList<>();
  private final Set<String> absentPaths = new HashSet<>();
  private final Set<String> missingPaths = new TreeSet<>();

  /** The directories of fulls whose objects stay, whether or not they are marked as referenced. */
  private final Set<String> keptDirectories;

  SnapshotObjects(
      ObjectStore source,
      TenantRepository destination,
      ObjectCopier copier,
      StoredPaths stored,
      CatalogState state) {
    this.source = source;
    this.destination = destination;
    this.copier = copier;
    this.stored = stored;
    this.state = state;
    this.keptDirectories = new HashSet<>(SharedObjects.listOwnedDirectories(state));
  }

  /**
   * Returns the paths that the state needs and that neither side has intact. What the state records
   * as damaged is copied as far as it exists.
   */
  Set<String> copyObjects() throws IOException {
    // Compaction deletes the newest log within minutes, and the rest stays for days.
    copyLog(Lists.reverse(state.log()));
    for (BackupPage page : state.backupPages()) {
      copyPage(page.copies());
    }
    missingPaths.addAll(finishBatches());
    Set<String> requiredPaths = Set.copyOf(missingPaths);
    copyLog(state.getQuarantine().segments());
    copyLog(state.getQuarantine().listUnsentSegments());
    finishBatches();
    missingPaths.retainAll(requiredPaths);

    List<Backup> fulls = StoredChunks.listFulls(state);
    List<String> directories =
        fulls.stream().map(full -> destination.getFullDirectory(full.id())).toList();
    for (String directory : directories) {
      copyOwnObjects(directory);
    }
    finishBatches();
    for (Backup full : fulls) {
      copySharedObjects(full, directories);
      if (Sharing.isIntact(state, full.id())) {
        FullObjectChecker.findMissingObject(destination, full).ifPresent(missingPaths::add);
      }
    }
    return missingPaths;
  }

  /** Deletes what the destination had before and no longer needs, once the state is committed. */
  void deleteUnreferenced() throws IOException {
    List<String> paths = new ArrayList<>(stored.listUnreferenced());
    for (String directory : keptDirectories) {
      String prefix = resolvePath(directory) + "/";
      paths.removeIf(path -> path.startsWith(prefix));
    }
    copier.deleteObjects(paths);
    // A file system keeps empty directories.
    for (String directory : destination.getReferenceChecker().listFullDirectories()) {
      String prefix = resolvePath(directory) + "/";
      if (!SharedObjects.listDependents(state).containsKey(directory)
          && paths.stream().anyMatch(path -> path.startsWith(prefix))) {
        destination.getStorage().objects().delete(resolvePath(directory));
      }
    }
  }

  private void copyLog(List<Segment> entries) throws IOException {
    for (Segment entry : entries) {
      List<Segment> segments = List.of(entry);
      if (entry.isPage()) {
        copyPage(entry.parts());
        segments = destination.getReferenceChecker().getPageStore().scanSegments(entry);
      }
      for (Segment segment : segments) {
        for (ObjectRef part : segment.listStoredParts()) {
          addObject(resolvePath(part.name()), part.size());
        }
      }
    }
  }

  /** One intact copy of a page suffices. */
  private void copyPage(List<ObjectRef> copies) throws IOException {
    List<String> absent =
        copier.copyObjects(
            copies.stream()
                .map(copy -> new ObjectCopier.Item(resolvePath(copy.name()), copy.size()))
                .filter(item -> !stored.markReferenced(item.path()))
                .toList());
    if (absent.size() == copies.size()) {
      missingPaths.addAll(absent);
    }
  }

  private void copyOwnObjects(String directory) throws IOException {
    for (ObjectStore.Entry entry : source.list(directory)) {
      String path = directory + "/" + entry.name();
      if (!entry.directory()) {
        addObject(path, entry.size());
      } else if (!entry.name().equals(PROGRESS_LOG)) {
        copyOwnObjects(path);
      }
    }
  }

  /** Copies what {@code full} uses of collected fulls and of attempts that were never stored. */
  private void copySharedObjects(Backup full, List<String> listedDirectories) throws IOException {
    try {
      for (String name : SharedObjects.readNames(destination, full)) {
        String path = resolvePath(name);
        if (listedDirectories.stream().noneMatch(directory -> path.startsWith(directory + "/"))) {
          addObject(path, SHARED_OBJECT_BYTES);
        }
      }
      finishBatches();
    } catch (FileNotFoundException | CorruptObjectException e) {
      // Without its manifest or an index, the full may use any object of its holders.
      stored.markAllReferenced();
    }
  }

  private void addObject(String path, long size) throws IOException {
    if (!stored.markReferenced(path)) {
      batch.add(new ObjectCopier.Item(path, size));
      if (batch.size() == BATCH_SIZE) {
        copyBatch();
      }
    }
  }

  private void copyBatch() throws IOException {
    absentPaths.addAll(copier.copyObjects(batch));
    batch.clear();
  }

  /** Returns the objects added since the last call that neither side has. */
  private List<String> finishBatches() throws IOException {
    copyBatch();
    List<String> paths = new ArrayList<>();
    int prefixLength = destination.getDirectory().length() + 1;
    // The snapshot's own parts, and those of an earlier attempt, are only in the destination.
    for (String name :
        destination
            .getReferenceChecker()
            .selectMissing(
                absentPaths.stream().map(path -> path.substring(prefixLength)).toList())) {
      paths.add(resolvePath(name));
    }
    absentPaths.clear();
    return paths;
  }

  private String resolvePath(String name) {
    return destination.getDirectory() + "/" + name;
  }
}
