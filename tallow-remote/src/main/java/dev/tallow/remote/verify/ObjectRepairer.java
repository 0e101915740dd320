package dev.tallow.remote.verify;

import dev.tallow.common.full.Rows;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.FullManifest.Chunk;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.RunFormat;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.SharedObjects;
import dev.tallow.remote.catalog.StoredChunks;
import dev.tallow.remote.catalog.TenantRepository;
import dev.tallow.remote.image.TableChunks;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites damaged objects of fulls, from their parity if possible. Otherwise a lost run is copied,
 * or encoded again from the same rows, from another full, and is accepted only with the size and
 * checksum of the original. The object keeps its name and its offsets, so no index changes, and a
 * repeated or delayed repair writes the same runs.
 */
final class ObjectRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectRepairer.class);

  private final TenantRepository catalog;
  private final ObjectStore objects;
  private final RunFormat format;
  private final List<StoredChunks> fulls = new ArrayList<>();

  /** A run at {@code offset} in its object, and the bounds of the chunks that use it. */
  private record UsedRun(ObjectRef reference, int offset, String table, KeyRange keys) {
    UsedRun extendKeys(UsedRun other) {
      return new UsedRun(reference, offset, table, keys.span(other.keys));
    }

    int getSize() {
      return Math.toIntExact(reference.size());
    }

    boolean matches(byte[] content) {
      return content.length == getSize() && Checksums.compute(content) == reference.checksum();
    }
  }

  private ObjectRepairer(TenantRepository catalog) {
    this.catalog = catalog;
    objects = catalog.getStorage().objects();
    format = catalog.getStorage().getRunFormat(catalog.getTenant());
  }

  /**
   * Rewrites some of {@code paths}, and returns false if none has parity or a copy of each lost
   * run. A process builds one object at a time, which bounds its memory.
   */
  static synchronized boolean repairObjects(TenantRepository catalog, Set<String> paths)
      throws IOException {
    for (String path : paths) {
      // No new full shares chunks with a damaged one, so the used runs are known afterwards.
      catalog.reportDamage(path, "it is missing or fails its checksum");
    }
    if (!new ParityGroups(catalog).rebuildObjects(paths).isEmpty()) {
      return true;
    }
    ObjectRepairer repairer = new ObjectRepairer(catalog);
    Map<String, Map<Long, UsedRun>> runsByPath = new TreeMap<>();
    Set<String> blockedPaths = new HashSet<>();
    for (Backup full : StoredChunks.listFulls(catalog.refresh())) {
      try {
        StoredChunks chunks = StoredChunks.readManifest(catalog, full);
        repairer.fulls.add(chunks);
        addUsedRuns(chunks, paths, runsByPath);
      } catch (FileNotFoundException | CorruptObjectException e) {
        for (String path : paths) {
          if (SharedObjects.mayNeed(full, path.substring(catalog.getDirectory().length() + 1))
              && blockedPaths.add(path)) {
            LOG.warn(
                "object {} is not repaired, because the runs that full {} uses are unknown: {}",
                path,
                full.id(),
                e.toString());
          }
        }
      }
    }
    runsByPath.keySet().removeAll(blockedPaths);
    boolean repaired = false;
    for (Map.Entry<String, Map<Long, UsedRun>> object : runsByPath.entrySet()) {
      repaired |= repairer.tryRewriteObject(object.getKey(), object.getValue().values());
    }
    return repaired;
  }

  /** Adds the runs that {@code full} uses in each of {@code paths}, by offset. */
  private static void addUsedRuns(
      StoredChunks full, Set<String> paths, Map<String, Map<Long, UsedRun>> runsByPath)
      throws IOException {
    full.visitLayers(
        (table, chunk) -> {
          for (ObjectRef run : chunk.runs()) {
            String path = full.resolveDirectory(chunk) + "/" + run.name();
            if (paths.contains(path)) {
              runsByPath
                  .computeIfAbsent(path, key -> new TreeMap<>())
                  .merge(
                      chunk.getOffset(),
                      new UsedRun(run, Math.toIntExact(chunk.getOffset()), table, chunk.range()),
                      UsedRun::extendKeys);
            }
          }
        });
  }

  private boolean tryRewriteObject(String path, Collection<UsedRun> runs) throws IOException {
    byte[] object =
        new byte[runs.stream().mapToInt(run -> run.offset() + run.getSize()).max().orElseThrow()];
    boolean isIntact = true;
    for (UsedRun run : runs) {
      Optional<byte[]> content = readIntactRun(path, run);
      if (content.isEmpty()) {
        isIntact = false;
        content = findCopy(run);
      }
      if (content.isEmpty()) {
        LOG.warn(
            "object {} is not repaired: no full has a copy of its run at offset {}",
            path,
            run.offset());
        return false;
      }
      System.arraycopy(content.get(), 0, object, run.offset(), run.getSize());
    }
    if (isIntact) {
      // Another repair came first. A rewrite would lack the unused runs, which parity covers too.
      return true;
    }
    new ParityGroups(catalog).deleteGroupsOf(path, object);
    objects.replaceDurably(path, object);
    LOG.info("object {} is repaired", path);
    return true;
  }

  private Optional<byte[]> readIntactRun(String path, UsedRun run) throws IOException {
    try {
      return Optional.of(objects.read(path, run.offset(), run.getSize())).filter(run::matches);
    } catch (FileNotFoundException | EOFException | CorruptObjectException e) {
      return Optional.empty();
    }
  }

  private Optional<byte[]> findCopy(UsedRun run) throws IOException {

    for (StoredChunks full : fulls) {
      try {
        Optional<byte[]> stored = findEqualRun(full, run);
        if (stored.isPresent()) {
          return stored;
        }
        byte[] content = Rows.encode(format, run.table(), readCells(full, run)).content();
        if (run.matches(content)) {
          return Optional.of(content);
        }
      } catch (FileNotFoundException | CorruptObjectException e) {
        LOG.debug("{} has no intact copy of rows {}", full.indexes().directory(), run.keys(), e);
      }
    }
    return Optional.empty();
  }

  /** The current encoder does not reproduce every run of an earlier release. */
  private Optional<byte[]> findEqualRun(StoredChunks full, UsedRun run) throws IOException {
    for (Chunk chunk : full.listChunks(run.table(), run.keys())) {
      for (ObjectRef copy : chunk.runs()) {
        if (copy.size() == run.getSize() && copy.checksum() == run.reference().checksum()) {
          UsedRun equal =
              new UsedRun(copy, Math.toIntExact(chunk.getOffset()), run.table(), chunk.range());
          return readIntactRun(full.resolveDirectory(chunk) + "/" + copy.name(), equal);
        }
      }
    }
    return Optional.empty();
  }

  /** Stops beyond the raw size of {@code run}, as the cells are then no copy of it. */
  private List<Cell> readCells(StoredChunks full, UsedRun run) throws IOException {
    TableChunks chunks =
        TableChunks.openUnreferenced(
            catalog.getStorage(),
            catalog.getTenant(),
            full.indexes().directory(),
            run.table(),
            full.listChunks(run.table(), run.keys()));
    return Rows.readCells(chunks.read(run.keys()), run.reference().rawBytes());
  }
}
