package dev.tallow.remote.full;

import dev.tallow.common.full.TableSnapshot;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.FullManifest.Chunk;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The plan and progress of one full, in a commit log of its own.
 *
 * @param estimatedBytes the size of the tenant's store files, once an agent has measured it
 * @param generation changes whenever the set of missing snapshots does
 * @param plan null until the snapshots are taken, and again after a restart
 * @param missingTables tables that need a snapshot in addition to the plan's
 * @param notBefore the least acceptable {@code logFrom} of new snapshots
 * @param earlierChunks by table, the chunks of discarded snapshots
 * @param linkBytes of the stored chunks' requests and replies
 * @param mismatches the first few ranges in which an unbroken chain differed from the snapshot
 */
record FullState(
    @Nullable Long estimatedBytes,
    int generation,
    @Nullable Plan plan,
    List<Table> tables,
    Set<String> missingTables,
    long notBefore,
    Map<String, List<Chunk>> earlierChunks,
    long linkBytes,
    List<String> mismatches) {
  static final FullState EMPTY =
      new FullState(null, 0, null, List.of(), Set.of(), 0, Map.of(), 0, List.of());

  /**
   * The window of all snapshots, and the server's time when the first ones were added.
   *
   * @param tables those that a table full asked for, whether they exist or not; null for all
   */
  record Plan(
      long logFrom,
      long cut,
      NamespaceSettings settings,
      long addedAt,
      @Nullable Set<String> tables) {}

  /** A snapshot, with the chunks stored so far for each of its ranges. */
  record Table(TableSnapshot snapshot, long logFrom, long cut, List<List<Chunk>> chunks) {
    String getName() {
      return snapshot.schema().name();
    }

    /** Returns the rows of a range that no chunk covers. */
    Optional<KeyRange> findRemainingKeys(int rangeIndex) {
      KeyRange keys = snapshot.ranges().get(rangeIndex).keys();
      List<Chunk> stored = chunks.get(rangeIndex);
      if (stored.isEmpty()) {
        return Optional.of(keys);
      }
      byte[] end = stored.get(stored.size() - 1).range().end();
      return Arrays.equals(end, keys.end())
          ? Optional.empty()
          : Optional.of(new KeyRange(end, keys.end()));
    }

    IntStream listRemainingRanges() {
      return IntStream.range(0, chunks.size()).filter(i -> findRemainingKeys(i).isPresent());
    }

    /**
     * Estimates the store file bytes that an unfinished range has left. Its chunks' cells can be
     * larger than compressed files, so the last tenth counts only when the range ends.
     */
    long estimateRemainingBytes(int rangeIndex) {
      long sourceBytes = snapshot.ranges().get(rangeIndex).sourceBytes();
      long storedBytes = chunks.get(rangeIndex).stream().mapToLong(Chunk::getRawBytes).sum();
      return Math.max(sourceBytes / 10, sourceBytes - storedBytes);
    }

    /** Lists the chunks of a range that follow its last index. */
    List<Chunk> listUnindexedChunks(int rangeIndex) {
      return chunks.get(rangeIndex).stream().filter(chunk -> chunk.index() == null).toList();
    }

    boolean isStored() {
      return listRemainingRanges().findAny().isEmpty();
    }

    List<Chunk> listChunks() {
      return chunks.stream().flatMap(List::stream).toList();
    }

    FullManifest.TableBaseline toBaseline(List<Chunk> baselineChunks) {
      return new FullManifest.TableBaseline(
          snapshot.schema(),
          snapshot.enabled(),
          logFrom,
          cut,
          snapshot.splitKeys(),
          snapshot.cutoffs(),
          baselineChunks);
    }
  }

  boolean needsSnapshots() {
    return plan == null || !missingTables.isEmpty();
  }

  Optional<Table> findTable(String snapshotName) {
    return tables.stream().filter(table -> table.snapshot().name().equals(snapshotName)).findAny();
  }

  /** Returns the size of the store files to read; zero while that is unknown. */
  long getTotalBytes() {
    return plan == null
        ? Objects.requireNonNullElse(estimatedBytes, 0L)
        : tables.stream()
            .flatMap(table -> table.snapshot().ranges().stream())
            .mapToLong(TableSnapshot.Range::sourceBytes)
            .sum();
  }

  long getRemainingBytes() {
    return plan == null
        ? getTotalBytes()
        : tables.stream()
            .flatMapToLong(
                table -> table.listRemainingRanges().mapToLong(table::estimateRemainingBytes))
            .sum();
  }

  /** Returns the newest chunks of a table, from its current snapshot or else a discarded one. */
  List<Chunk> listNewestChunks(String tableName) {
    TreeMap<byte[], Chunk> newest = new TreeMap<>(Arrays::compareUnsigned);
    tables.stream()
        .filter(table -> table.getName().equals(tableName))
        .flatMap(table -> table.listChunks().stream())
        .forEach(chunk -> newest.put(chunk.range().start(), chunk));
    for (Chunk earlier : earlierChunks.getOrDefault(tableName, List.of())) {
      byte[] end = earlier.range().end();
      Map.Entry<byte[], Chunk> last = end.length == 0 ? newest.lastEntry() : newest.lowerEntry(end);
      if (last == null || !last.getValue().range().overlaps(earlier.range())) {
        newest.put(earlier.range().start(), earlier);
      }
    }
    return List.copyOf(newest.values());
  }
}
