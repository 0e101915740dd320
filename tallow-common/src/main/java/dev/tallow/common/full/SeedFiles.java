package dev.tallow.common.full;

import com.google.common.collect.Sets;
import dev.tallow.common.crypto.SeedKey;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * One tenant's part of a seed: encrypted runs, each with an entry that is written after it. A seed
 * is only a candidate for a full, so its chunks may come from different snapshots. Thread-safe.
 */
public record SeedFiles(Storage storage, SeedKey key) {
  private static final String ENTRY_SUFFIX = ".entry";

  /**
   * One chunk of the seed.
   *
   * @param time when the chunk's snapshot was taken
   */
  public record Entry(String table, KeyRange keys, ObjectRef run, long time) {}

  /**
   * What an export or an import did for one tenant.
   *
   * @param chunkCount of the usable chunks, with those of earlier runs of the command
   * @param storedBytes of the usable chunks
   * @param writtenBytes of the chunks that this run of the command wrote
   * @param problems one message for each damaged or missing file
   */
  public record Summary(
      String tenant, long chunkCount, long storedBytes, long writtenBytes, List<String> problems) {
    public static Summary of(
        TenantId tenant,
        Collection<Entry> entries,
        long writtenBytes,
        Collection<String> problems) {
      return new Summary(
          tenant.name(),
          entries.size(),
          entries.stream().mapToLong(entry -> entry.run().size()).sum(),
          writtenBytes,
          problems.stream().sorted().toList());
    }
  }

  /** Writes {@code cells}, which are all that the snapshot of {@code time} has in {@code keys}. */
  public Entry writeChunk(String table, KeyRange keys, List<Cell> cells, long time)
      throws IOException {
    RunFormat.Encoded run = Rows.encode(storage.getRunFormat(key.tenant()), table, cells);
    Entry entry = new Entry(table, keys, run.object(), time);
    writeFile(run.object().name(), run.content());
    writeFile(run.object().name() + ENTRY_SUFFIX, storage.documents().encode(entry));
    return entry;
  }

  /**
   * Lists the readable entries whose runs exist, and adds a message to {@code problems} for each
   * other.
   */
  public List<Entry> listEntries(Collection<String> problems) throws IOException {
    Set<String> names = new TreeSet<>();
    for (ObjectStore.Entry directory : storage.objects().list(key.tenant().toString())) {
      if (directory.directory()) {
        storage
            .objects()
            .list(getPath(directory.name()))
            .forEach(file -> names.add(directory.name() + "/" + file.name()));
      }
    }
    List<Entry> entries = new ArrayList<>();
    for (String name : Sets.filter(names, candidate -> candidate.endsWith(ENTRY_SUFFIX))) {
      try {
        Entry entry = storage.documents().decode(getPath(name), readFile(name), Entry.class);
        if (names.contains(entry.run().name())) {
          entries.add(entry);
        } else {
          problems.add("object " + getPath(entry.run().name()) + " is missing");
        }
      } catch (CorruptObjectException e) {
        problems.add(String.valueOf(e.getMessage()));
      }
    }
    return entries;
  }

  /** Returns the entry's run, or throws {@link CorruptObjectException}. */
  public byte[] readRun(Entry entry) throws IOException {
    byte[] content = readFile(entry.run().name());
    if (Checksums.compute(content) != entry.run().checksum()) {
      throw new CorruptObjectException(
          getPath(entry.run().name()), "its checksum differs from its entry's");
    }
    return content;
  }

  private byte[] readFile(String name) throws IOException {
    return key.decrypt(getPath(name), storage.objects().read(getPath(name)));
  }

  private void writeFile(String name, byte[] content) throws IOException {
    storage.objects().create(getPath(name), key.encrypt(getPath(name), content));
  }

  private String getPath(String name) {
    return key.tenant() + "/" + name;
  }
}
