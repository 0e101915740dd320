package dev.tallow.source.spool;

import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.RunFormat;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A namespace's stored parts. Tracks the ones that its queue does not refer to, because they count
 * against the cap too: parts that await their commit, and parts that await deletion.
 */
final class PartFiles {
  private final ObjectStore store;
  private final String directory;
  private final Map<String, Pending> pending = new HashMap<>();
  private final Map<String, Long> orphanSizes = new HashMap<>();

  /**
   * A part that this process stores, in {@code partEpoch}, for a commit that it has yet to make.
   */
  private record Pending(long size, long partEpoch) {}

  PartFiles(ObjectStore store, String directory) {
    this.store = store;
    this.directory = directory;
  }

  String getDirectory() {
    return directory;
  }

  synchronized long getUnreferencedBytes() {
    return pending.values().stream().mapToLong(Pending::size).sum()
        + orphanSizes.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Counts {@code part} from now on. */
  synchronized void addPending(ObjectRef part, long partEpoch) {
    pending.put(part.name(), new Pending(part.size(), partEpoch));
  }

  /** Stops counting a pending part that was never written. */
  synchronized void cancelPending(ObjectRef part) {
    pending.remove(part.name());
  }

  void write(RunFormat.Encoded part) throws IOException {
    try {
      store.create(directory + "/" + part.object().name(), part.content());
    } catch (IOException e) {
      abandon(List.of(part.object()));
      throw e;
    }
  }

  /** Writes a part that the process which made its {@link PartReservation} counts. */
  void createReserved(String name, byte[] content) throws IOException {
    if (!store.create(directory + "/" + name, content)) {
      throw new IOException("part " + directory + "/" + name + " already exists");
    }
  }

  byte[] read(ObjectRef part, int offset, int maxLength) throws IOException {
    return store.readUpTo(directory + "/" + part.name(), offset, maxLength);
  }

  /** Whether this process stored every part in the state's epoch, so that none can be deleted. */
  synchronized boolean canCommit(List<ObjectRef> parts, SpoolState state) {
    return parts.stream()
        .map(part -> pending.get(part.name()))
        .allMatch(part -> part != null && part.partEpoch() == state.partEpoch());
  }

  synchronized void markCommitted(List<ObjectRef> parts) {
    parts.forEach(this::cancelPending);
  }

  /** Leaves parts to the next scan, which deletes them only if no commit refers to them. */
  synchronized void abandon(List<ObjectRef> parts) {
    for (ObjectRef part : parts) {
      pending.remove(part.name());
      orphanSizes.put(part.name(), part.size());
    }
  }

  /** Deletes parts that no commit refers to or ever will. */
  void delete(List<ObjectRef> parts) throws IOException {
    abandon(parts);
    deleteOrphans(parts.stream().map(ObjectRef::name).toList());
  }

  void deleteOrphans(Collection<String> names) throws IOException {
    for (String name : names) {
      store.delete(directory + "/" + name);
      synchronized (this) {
        orphanSizes.remove(name);
        pending.remove(name);
      }
    }
  }

  List<ObjectStore.Entry> list() throws IOException {
    return store.list(directory);
  }

  /**
   * Recounts the orphans, and returns their names.
   *
   * @param state read after {@code listing}
   */
  synchronized Set<String> findOrphans(List<ObjectStore.Entry> listing, SpoolState state) {
    pending.values().removeIf(part -> part.partEpoch() < state.partEpoch());
    Set<String> referenced = listNames(state);
    orphanSizes.clear();
    for (ObjectStore.Entry entry : listing) {
      if (!referenced.contains(entry.name())
          && !pending.containsKey(entry.name())
          && !pending.containsKey(PartReservation.parseId(entry.name()))) {
        orphanSizes.put(entry.name(), entry.size());
      }
    }
    return new TreeSet<>(orphanSizes.keySet());
  }

  synchronized Set<String> listPendingNames() {
    return new TreeSet<>(pending.keySet());
  }

  /** Lists the parts that {@code state} refers to. */
  static Set<String> listNames(SpoolState state) {
    Set<String> names = new HashSet<>(listNames(state.queue()));
    state.backfills().forEach(backfill -> backfill.parts().forEach(part -> names.add(part.name())));
    return names;
  }

  static Set<String> listNames(List<SpoolState.Queued> queue) {
    return queue.stream()
        .flatMap(queued -> queued.segment().parts().stream())
        .map(ObjectRef::name)
        .collect(Collectors.toSet());
  }
}
