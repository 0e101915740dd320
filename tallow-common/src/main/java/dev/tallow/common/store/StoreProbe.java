package dev.tallow.common.store;

import dev.tallow.common.work.TaskRunner;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * Tests the guarantees that every commit depends on: an atomic create-if-absent, listings that show
 * each completed write, and a conditional deletion.
 */
public final class StoreProbe {
  public static final String DIRECTORY = "probes/";

  private static final int WRITER_COUNT = 8;
  private static final int ROUND_COUNT = 3;

  private StoreProbe() {}

  /** Writes and deletes objects under {@code probes/}. Returns the violation, if it saw one. */
  public static Optional<String> findViolation(ObjectStore store) throws IOException {
    String directory = DIRECTORY + UUID.randomUUID();
    // A daemon repeats a probe that fails, so that one must not leave objects either.
    try (Closeable unused = () -> store.delete(directory);
        TaskRunner tasks = new TaskRunner()) {
      Executor writers = tasks.newExecutor("create-probe", WRITER_COUNT);
      Optional<String> violation = Optional.empty();
      for (int round = 0; round < ROUND_COUNT && violation.isEmpty(); round++) {
        violation = runRound(store, directory + "/" + round, writers);
        if (violation.isEmpty()) {
          violation = findLateListing(store, directory, "listed-" + round);
        }
      }
      return violation;
    } catch (UnsupportedStoreException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /** Lists before each change too, because a store may answer from a cache. */
  private static Optional<String> findLateListing(ObjectStore store, String directory, String name)
      throws IOException {
    store.list(directory);
    store.createUnique(directory + "/" + name, new byte[1]);
    if (!isListed(store, directory, name)) {
      return Optional.of("a listing lacked an object that had been created");
    }
    try (Trash trash = Trash.open(store)) {
      if (!trash.deleteObject(directory + "/" + name)) {
        return Optional.of("it refused a conditional deletion whose condition held");
      }
      return isListed(store, directory, name)
          ? Optional.of("a listing showed an object that had been deleted")
          : Optional.empty();
    }
  }

  private static boolean isListed(ObjectStore store, String directory, String name)
      throws IOException {
    return store.list(directory).stream().anyMatch(entry -> entry.name().equals(name));
  }

  private static Optional<String> runRound(ObjectStore store, String name, Executor writers)
      throws IOException {
    List<CompletableFuture<Boolean>> results =
        IntStream.range(0, WRITER_COUNT)
            .mapToObj(
                writer ->
                    CompletableFuture.supplyAsync(() -> createObject(store, name, writer), writers))
            .toList();
    List<Integer> winners;
    try {
      winners =
          IntStream.range(0, WRITER_COUNT)
              .filter(writer -> results.get(writer).join())
              .boxed()
              .toList();
    } catch (CompletionException e) {
      throw new IOException("cannot create " + name + ": " + e.getMessage(), e);
    }
    if (winners.size() != 1) {
      return Optional.of(
          "%d of %d concurrent creates of one name succeeded, expected 1"
              .formatted(winners.size(), WRITER_COUNT));
    }
    if (createObject(store, name, WRITER_COUNT)) {
      return Optional.of("a create of an existing name succeeded");
    }
    return Arrays.equals(store.read(name), new byte[] {winners.get(0).byteValue()})
        ? Optional.empty()
        : Optional.of("a create that failed replaced the object's content");
  }

  private static boolean createObject(ObjectStore store, String name, int writer) {
    try {
      return store.create(name, new byte[] {(byte) writer});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
