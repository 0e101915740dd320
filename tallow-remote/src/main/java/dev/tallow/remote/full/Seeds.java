package dev.tallow.remote.full;

import com.google.common.collect.Iterables;
import dev.tallow.common.crypto.SeedKey;
import dev.tallow.common.full.SeedFiles;
import dev.tallow.common.model.FullManifest.Chunk;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.KeyRanges;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.store.ChunkIndexes;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.image.TableChunks;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One tenant's imported seeds. No backup refers to them: a full compares its snapshots with them,
 * stores the result as its own chunks, and deletes them.
 */
public record Seeds(Storage storage, TenantCatalog catalog) {
  private static final Logger LOG = LoggerFactory.getLogger(Seeds.class);

  /**
   * The result of one import.
   *
   * @param time of the seed's newest snapshot
   * @param tables the indexes of each table's chunks, ordered by range
   */
  record Manifest(long time, Map<String, List<Chunk>> tables) {}

  public SeedKey getOrCreateKey() throws IOException {
    storage
        .objects()
        .create(getKeyPath(), storage.documents().encode(SeedKey.generate(catalog.getTenant())));
    return readKey();
  }

  /** Returns the key, or refuses if no seed was exported for this repository. */
  public SeedKey readKey() throws IOException {
    try {
      return storage.readDocument(getKeyPath(), SeedKey.class);
    } catch (FileNotFoundException e) {
      throw new RefusedException(
          "the repository has no seed key of tenant %s; export its seed again"
              .formatted(catalog.getTenant()));
    }
  }

  /**
   * Copies the intact chunks that the repository lacks, and offers all to the tenant's fulls.
   *
   * @param progress receives the size of each copied chunk
   */
  public SeedFiles.Summary importSeed(SeedFiles seed, Executor executor, LongConsumer progress)
      throws IOException {
    Collection<String> problems = new ConcurrentLinkedQueue<>();
    Collection<SeedFiles.Entry> imported = new ConcurrentLinkedQueue<>();
    Set<String> storedNames = listStoredNames();
    List<Callable<Long>> copies = new ArrayList<>();
    for (SeedFiles.Entry entry : seed.listEntries(problems)) {
      if (storedNames.contains(entry.run().name())) {
        imported.add(entry);
        continue;
      }
      copies.add(
          () -> {
            byte[] content;
            try {
              content = seed.readRun(entry);
            } catch (IOException e) {
              problems.add(
                  "run %s of table %s is unreadable: %s"
                      .formatted(entry.run().name(), entry.table(), e.getMessage()));
              return 0L;
            }
            storage.objects().create(getDirectory() + "/" + entry.run().name(), content);
            imported.add(entry);
            progress.accept(content.length);
            return entry.run().size();
          });
    }
    long writtenBytes =
        IoFutures.callAll(copies, executor).stream().mapToLong(Long::longValue).sum();
    if (!imported.isEmpty()) {
      writeManifest(imported);
    }
    return SeedFiles.Summary.of(catalog.getTenant(), imported, writtenBytes, problems);
  }

  private Set<String> listStoredNames() throws IOException {
    Set<String> names = new HashSet<>();
    for (ObjectStore.Entry directory :
        Iterables.filter(storage.objects().list(getDirectory()), ObjectStore.Entry::directory)) {
      storage
          .objects()
          .list(getDirectory() + "/" + directory.name())
          .forEach(file -> names.add(directory.name() + "/" + file.name()));
    }
    return names;
  }

  private void writeManifest(Collection<SeedFiles.Entry> entries) throws IOException {
    Map<String, List<Chunk>> tables = new TreeMap<>();
    for (SeedFiles.Entry entry :
        entries.stream()
            .sorted(Comparator.comparing(SeedFiles.Entry::keys, KeyRanges.BY_START))
            .toList()) {
      tables
          .computeIfAbsent(entry.table(), table -> new ArrayList<>())
          .add(new Chunk(entry.keys(), List.of(entry.run())));
    }
    for (Map.Entry<String, List<Chunk>> table : tables.entrySet()) {
      table.setValue(writeIndexes(table.getValue()));
    }
    long time = entries.stream().mapToLong(SeedFiles.Entry::time).max().orElseThrow();
    storage
        .objects()
        .create(
            getManifestDirectory() + "/" + UUID.randomUUID(),
            storage.documents().encode(new Manifest(time, tables)));
  }

  /**
   * An index holds only adjacent chunks, so that its range does not claim the rows of a missing
   * one.
   */
  private List<Chunk> writeIndexes(List<Chunk> chunks) throws IOException {
    ChunkIndexes writer = new ChunkIndexes(storage, getDirectory());
    List<Chunk> indexes = new ArrayList<>();
    List<Chunk> group = new ArrayList<>(chunks.subList(0, 1));
    for (Chunk chunk : chunks) {
      KeyRange previous = group.get(group.size() - 1).range();
      // Chunks overlap if two exports wrote to one directory at once.
      if (previous.overlaps(chunk.range())) {
        continue;
      }
      if (group.size() == ChunkIndexes.CHUNK_COUNT
          || !Arrays.equals(previous.end(), chunk.range().start())) {
        indexes.add(writer.writeIndex(group));
        group.clear();
      }
      group.add(chunk);
    }
    indexes.add(writer.writeIndex(group));
    return indexes;
  }

  /** Lists the names of the completed imports. */
  List<String> listManifests() throws IOException {
    return storage.objects().list(getManifestDirectory()).stream()
        .map(ObjectStore.Entry::name)
        .toList();
  }

  /**
   * Opens {@code table} in those of the imports {@code names} that are newer than {@code minTime}.
   */
  List<TableChunks> openTable(List<String> names, String table, long minTime) throws IOException {
    List<TableChunks> seeds = new ArrayList<>();
    for (String name : names) {
      try {
        Manifest manifest =
            storage.readDocument(getManifestDirectory() + "/" + name, Manifest.class);
        List<Chunk> indexes = manifest.tables().get(table);
        if (indexes != null && manifest.time() > minTime) {
          seeds.add(
              TableChunks.openUnreferenced(
                  storage, catalog.getTenant(), getDirectory(), table, indexes));
        }
      } catch (CorruptObjectException | FileNotFoundException e) {
        LOG.warn("a seed of tenant {} is ignored: {}", catalog.getTenant(), e.toString());
      }
    }
    return seeds;
  }

  void deleteSeeds() throws IOException {
    storage.objects().delete(getDirectory());
  }

  private String getKeyPath() {
    return catalog.getDirectory() + "/seed-key";
  }

  private String getDirectory() {
    return catalog.getDirectory() + "/seed";
  }

  private String getManifestDirectory() {
    return getDirectory() + "/manifests";
  }
}
