package dev.tallow.remote.retention;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Trash;
import dev.tallow.common.work.PauseDetector;
import dev.tallow.remote.branch.OverflowPromotions;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogChange;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Garbage;
import dev.tallow.remote.catalog.ReferenceChecker;
import dev.tallow.remote.catalog.RepositoryLayout;
import dev.tallow.remote.catalog.SharedObjects;
import dev.tallow.remote.catalog.TenantRepository;
import dev.tallow.remote.verify.ParityRelease;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/**
 * Deletes the condemned objects of a tenant that no pin holds.
 *
 * <p>An older copy of the repository still needs them, so they are deleted through a {@link Trash}.
 * For a store without conditional deletion, this class also reads the catalog after each pause, and
 * reports what it has deleted from such a copy.
 */
record GarbageDeleter(TenantRepository catalog, InstantSource clock) {
  void deleteCondemned() throws IOException {
    Set<String> names = listDeletableNames(catalog.getState());
    if (!names.stream().allMatch(GarbageDeleter::isPart) && !tryReleaseParity(names)) {
      names.removeIf(name -> !isPart(name));
    }
    if (names.isEmpty()) {
      return;
    }
    Set<String> deletedNames;
    try (Trash trash = openTrash(names)) {
      deletedNames = deleteNames(names, trash);
    }
    if (!deletedNames.isEmpty()) {
      forgetNames(deletedNames);
    }
  }

  private static boolean isPart(String name) {
    return name.startsWith(RepositoryLayout.LOG_PARTS + "/");
  }

  /**
   * A failure does not stop the deletion, which a full store needs. The groups are then rebuilt.
   */
  private boolean tryReleaseParity(Set<String> names) {
    try {
      return ParityRelease.releaseObjects(catalog, names);
    } catch (IOException e) {
      LoggerFactory.getLogger(GarbageDeleter.class)
          .warn("cannot update the parity of {}: {}", catalog.getTenant(), e.toString());
      return true;
    }
  }

  /** While the store has no space for a trash, deletes one of {@code names} at a time without. */
  private Trash openTrash(Set<String> names) throws IOException {
    ObjectStore objects = catalog.getStorage().objects();
    for (String name : names) {
      try {
        return Trash.open(objects);
      } catch (IOException e) {
        OverflowPromotions.requireLackOfSpace(e);
        if (!listDeletableNames(catalog.refreshLog()).contains(name)) {
          throw e;
        }
        objects.delete(catalog.getDirectory() + "/" + name);
      }
    }
    return Trash.open(objects);
  }

  /** Deletes those of {@code names} that are still deletable now that {@code trash} is open. */
  private Set<String> deleteNames(Set<String> names, Trash trash) throws IOException {
    PauseDetector pauseDetector = new PauseDetector(clock);
    names.retainAll(listDeletableNames(catalog.refreshLog()));
    Set<String> deletedNames = new TreeSet<>();
    for (String name : names) {
      if (pauseDetector.hasPaused()) {
        pauseDetector = new PauseDetector(clock);
        if (!listDeletableNames(catalog.refreshLog()).containsAll(names)) {
          break;
        }
      }
      String path = catalog.getDirectory() + "/" + name;
      if (!(isPart(name) ? trash.deleteObject(path) : trash.delete(path))) {
        break;
      }
      deletedNames.add(name);
    }
    return deletedNames;
  }

  private static Set<String> listDeletableNames(CatalogState state) {
    long oldestPinned =
        state.garbage().pins().values().stream()
            .mapToLong(Garbage.Pin::generation)
            .min()
            .orElse(Long.MAX_VALUE);
    return state.garbage().condemned().entrySet().stream()
        .filter(condemned -> condemned.getValue() <= oldestPinned)
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private void forgetNames(Set<String> deletedNames) throws IOException {
    Set<String> uncondemnedNames = new TreeSet<>();
    CatalogState state =
        catalog.commit(
            update -> {
              uncondemnedNames.addAll(
                  Sets.difference(deletedNames, update.getState().garbage().condemned().keySet()));
              update.add(new CatalogChange.ForgetCondemned(deletedNames));
            });
    // Either another process has deleted them too, or the repository has gone back.
    if (!uncondemnedNames.isEmpty()) {
      ReferenceChecker references = catalog.getReferenceChecker();
      for (String name :
          Iterables.concat(
              references.scanObjects(state).missingNames(),
              references.selectMissing(listSharedNames(state, uncondemnedNames)))) {
        catalog.reportMissingObject(name);
      }
    }
  }

  /** Returns, for each full and each of {@code deletedNames}, one object that it shares there. */
  private Set<String> listSharedNames(CatalogState state, Set<String> deletedNames)
      throws IOException {
    Set<String> names = new TreeSet<>();
    for (Backup full :
        Sets.newLinkedHashSet(Iterables.concat(SharedObjects.listDependents(state).values()))) {
      NavigableSet<String> usedNames;
      try {
        usedNames = new TreeSet<>(SharedObjects.readNames(catalog, full));
      } catch (FileNotFoundException | CorruptObjectException e) {
        // The full's own directory is deleted or damaged.
        continue;
      }
      for (String name : deletedNames) {
        String used = usedNames.contains(name) ? name : usedNames.ceiling(name + "/");
        if (used != null && used.startsWith(name)) {
          names.add(used);
        }
      }
    }
    return names;
  }
}
