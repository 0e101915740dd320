package dev.tallow.remote.copy;

import dev.tallow.common.log.LogCopier;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.UnreadableObjectException;
import dev.tallow.common.work.HeapBudget;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Copies objects in parallel. Each is decrypted, which authenticates it, and none is overwritten,
 * so damage in the source never reaches the destination. Thread-safe.
 */
final class ObjectCopier {
  /**
   * An object is in the heap as it was read, decrypted, encrypted again and as a request's body.
   */
  private static final int HEAP_FACTOR = 4;

  /** Other names count as records, whose corruption must be reported. */
  private static final Pattern TEMPORARY_NAME = Pattern.compile("^\\.|\\._COPYING_$");

  private final ObjectStore source;
  private final ObjectStore destination;
  private final Executor executor;
  private final HeapBudget heap;
  private final LongAdder objectCount = new LongAdder();
  private final LongAdder byteCount = new LongAdder();

  /** An object to copy; {@code size} may be an estimate. */
  record Item(String path, long size) {}

  ObjectCopier(ObjectStore source, ObjectStore destination, Executor executor, HeapBudget heap) {
    this.source = source;
    this.destination = destination;
    this.executor = executor;
    this.heap = heap;
  }

  long getObjectCount() {
    return objectCount.sum();
  }

  long getByteCount() {
    return byteCount.sum();
  }

  /** Returns the paths of those {@code items} that the source cannot supply. */
  List<String> copyObjects(Collection<Item> items) throws IOException {
    return mapAll(items, item -> tryCopy(item) ? List.<String>of() : List.of(item.path()));
  }

  void deleteObjects(Collection<String> paths) throws IOException {
    mapAll(
        paths,
        path -> {
          destination.deleteObject(path);
          return List.of();
        });
  }

  /**
   * Adds the objects and commit logs below {@code directory} that the destination lacks. Returns
   * the paths of those that are corrupt or have no readable replica.
   */
  List<String> copyDirectory(String directory) throws IOException {
    List<ObjectStore.Entry> entries = source.list(directory);
    if (LogCopier.isLog(entries)) {
      try {
        LogCopier.copyLog(source, destination, directory);
        return List.of();
      } catch (CorruptObjectException | UnreadableObjectException e) {
        return List.of(directory);
      }
    }
    Set<String> copiedNames =
        destination.list(directory).stream()
            .filter(entry -> !entry.directory())
            .map(ObjectStore.Entry::name)
            .collect(Collectors.toSet());
    return mapAll(
        entries.stream()
            .filter(entry -> !copiedNames.contains(entry.name()))
            .filter(entry -> !TEMPORARY_NAME.matcher(entry.name()).find())
            .toList(),
        entry -> {
          String path = directory + "/" + entry.name();
          if (entry.directory()) {
            return copyDirectory(path);
          }
          try {
            copyObject(new Item(path, entry.size()));
            return List.of();
          } catch (FileNotFoundException e) {
            // A server has deleted it since the listing.
            return List.of();
          } catch (CorruptObjectException | UnreadableObjectException e) {
            return List.of(path);
          }
        });
  }

  private boolean tryCopy(Item item) throws IOException {
    try {
      copyObject(item);
      return true;
    } catch (FileNotFoundException | CorruptObjectException | UnreadableObjectException e) {
      return false;
    }
  }

  /** The create is atomic, so the name of an object in the destination proves its content. */
  private void copyObject(Item item) throws IOException {
    try (HeapBudget.Reservation reservation = heap.reserveBytes(HEAP_FACTOR * item.size())) {
      byte[] content = source.read(item.path());
      if (destination.create(item.path(), content)) {
        objectCount.increment();
        byteCount.add(content.length);
      }
    }
  }

  private <I> List<String> mapAll(Collection<I> inputs, IoFutures.Mapper<I, List<String>> mapper)
      throws IOException {
    List<Callable<List<String>>> calls =
        inputs.stream().<Callable<List<String>>>map(input -> () -> mapper.apply(input)).toList();
    return IoFutures.callAll(calls, executor).stream().flatMap(List::stream).toList();
  }
}
