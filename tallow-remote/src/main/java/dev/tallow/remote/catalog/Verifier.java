package dev.tallow.remote.catalog;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.ChunkIndexes;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.Storage;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the objects that a tenant's catalog refers to. Damage is recorded in the catalog, which
 * narrows the restorable windows and starts a repairing full if the newest chain is affected.
 * Damage whose objects are intact again is reverted.
 */
public final class Verifier {
  private static final Duration PIN_LEASE = Duration.ofHours(24);

  /** Bounds the objects that all of a process's verifications hold in memory. */
  private static final int MAX_BUFFERED_BYTES = 128 << 20;

  /** Bounds the memory of one verification; further shared runs are read once for each full. */
  private static final int MAX_REMEMBERED_RUN_COUNT = 1_000_000;

  private static final Semaphore BUFFERED_BYTES = new Semaphore(MAX_BUFFERED_BYTES, true);

  private final Repository repository;

  /** How much of each object is checked. */
  public enum Depth {
    /** Its size and checksum. */
    CHECKSUM,
    /** Its checksum, and that every cell decodes. */
    DECODE
  }

  /**
   * The result for one tenant.
   *
   * @param problems one message per damaged object, including damage that was found earlier and
   *     that no newer full has made irrelevant to the recovery point
   * @param quarantined one message per object that keeps earlier damage from being reverted
   * @param windows what is restorable afterwards
   */
  public record Report(
      TenantId tenant,
      long objectCount,
      long byteCount,
      List<String> problems,
      List<String> quarantined,
      List<Window> windows) {}

  public Verifier(Repository repository) {
    this.repository = repository;
  }

  public Report verify(TenantId tenant, Depth depth) throws IOException {
    TenantRepository catalog = repository.open(tenant);
    Pass pass = new Pass(catalog, depth, true);
    Pass quarantinePass = new Pass(catalog, depth, false);
    String pinId = "verify-" + UUID.randomUUID();
    CatalogState pinned = catalog.pin(pinId, PIN_LEASE);
    try {
      Set<String> repairedIds = quarantinePass.repairQuarantine(pinned);
      if (!pinned.getQuarantine().equals(Quarantine.EMPTY)) {
        pinned = catalog.pin(pinId, PIN_LEASE);
      }
      for (Chains.Chain chain : Chains.listChains(pinned)) {
        if (!repairedIds.contains(chain.anchor().id())) {
          pass.checkFull(chain.anchor());
        }
        for (Backup tableFull : pinned.listTableFulls(chain.anchor().id())) {
          pass.checkFull(tableFull);
        }
      }
      pass.checkSegments(pinned.log());
    } finally {
      catalog.unpin(pinId);
    }
    CatalogState state = catalog.refresh();
    if (pass.problems.isEmpty()
        && Chains.findNewestWindow(state)
            .filter(window -> window.to() == state.logEnd())
            .isEmpty()) {
      pass.problems.addAll(listUnrepairedDamage(state));
    }
    return new Report(
        tenant,
        pass.objectCount + quarantinePass.objectCount,
        pass.byteCount + quarantinePass.byteCount,
        pass.problems,
        quarantinePass.problems,
        Chains.listWindows(state));
  }

  /** Finds and records the damage behind a failed read of {@code segments}. */
  void verifySegments(TenantId tenant, List<Segment> segments) throws IOException {
    new Pass(repository.open(tenant), Depth.DECODE, true).checkSegments(segments);
  }

  private static List<String> listUnrepairedDamage(CatalogState state) {
    long newestAnchorTime =
        Chains.listChains(state).stream()
            .flatMap(
                chain ->
                    Stream.concat(
                        Stream.of(chain.anchor()),
                        state.listTableFulls(chain.anchor().id()).stream()))
            .mapToLong(full -> Objects.requireNonNullElse(full.completed(), 0L))
            .max()
            .orElse(0);
    return state.events().stream()
        .filter(event -> event.type() == Event.Type.CORRUPTION && event.time() >= newestAnchorTime)
        .map(Event::message)
        .toList();
  }

  private static final class Pass {
    private final TenantRepository catalog;
    private final Storage storage;
    private final Depth depth;
    private final boolean recordsDamage;
    private final List<String> problems = new ArrayList<>();
    private final Set<Long> intactRunIds = new HashSet<>();
    private final Set<String> damagedPaths = new HashSet<>();
    private long objectCount;
    private long byteCount;

    Pass(TenantRepository catalog, Depth depth, boolean recordsDamage) {
      this.catalog = catalog;
      this.storage = catalog.getStorage();
      this.depth = depth;
      this.recordsDamage = recordsDamage;
    }

    /** Reverts the damage of what is intact again, and returns the ids of the fulls among it. */
    Set<String> repairQuarantine(CatalogState state) throws IOException {
      List<Segment> segments = new ArrayList<>();
      for (Segment segment : state.getQuarantine().segments()) {
        int problemCount = problems.size();
        checkSegments(List.of(segment));
        if (problems.size() == problemCount) {
          segments.add(segment);
        }
      }
      Set<String> fullIds = new HashSet<>();
      for (Backup full : Damage.listRepairableFulls(state)) {
        int problemCount = problems.size();
        checkFull(full);
        if (problems.size() == problemCount) {
          fullIds.add(full.id());
        }
      }
      if (!segments.isEmpty() || !fullIds.isEmpty()) {
        catalog.commit(update -> Damage.recordRepair(update, segments, fullIds));
      }
      return fullIds;
    }

    void checkFull(Backup full) throws IOException {
      String directory = catalog.getFullDirectory(full.id());
      Backup.Stored stored = full.findStored().orElseThrow();
      String path = directory + "/" + stored.manifest();
      FullManifest manifest;
      try {
        objectCount++;
        manifest = storage.readDocument(path, FullManifest.class);
        if (manifest.cut() != stored.cut()) {
          throw new CorruptObjectException(
              path, "it has cut %d; expected %d".formatted(manifest.cut(), stored.cut()));
        }
      } catch (FileNotFoundException | CorruptObjectException e) {
        report(path, e);
        return;
      }
      for (FullManifest.TableBaseline table : manifest.tables()) {
        checkChunks(directory, table.chunks());
      }
    }

    private void checkChunks(String directory, List<FullManifest.Chunk> chunks) throws IOException {
      ChunkIndexes indexes = new ChunkIndexes(storage, directory);
      for (FullManifest.Chunk chunk : chunks) {
        for (ObjectRef run : chunk.runs()) {
          checkRun(chunk.resolveDirectory(directory), run, chunk.extent());
        }
        if (chunk.index() != null) {
          List<FullManifest.Chunk> listed = List.of();
          try {
            objectCount++;
            listed = indexes.readChunks(chunk.index());
          } catch (FileNotFoundException | CorruptObjectException e) {
            report(indexes.getPath(chunk.index()), e);
          }
          checkChunks(directory, listed);
        }
      }
    }

    void checkSegments(List<Segment> segments) throws IOException {
      for (Segment segment : segments) {
        for (ObjectRef part : segment.parts()) {
          checkRun(catalog.getDirectory(), part, null);
        }
      }
    }

    /** Reads an intact run once, however many chunks use it. */
    private void checkRun(String directory, ObjectRef run, FullManifest.@Nullable Extent extent)
        throws IOException {
      String path = directory + "/" + run.name();
      long offset = extent == null ? 0 : extent.offset();
      long runId = Checksums.compute((path + "@" + offset).getBytes(StandardCharsets.UTF_8));
      if (intactRunIds.contains(runId) || damagedPaths.contains(path)) {
        return;
      }
      objectCount++;
      byteCount += run.size();
      int permitCount = (int) Math.min(MAX_BUFFERED_BYTES, Math.max(0, run.size()));
      BUFFERED_BYTES.acquireUninterruptibly(permitCount);
      try {
        checkContent(
            path,
            run,
            extent == null
                ? storage.objects().read(path)
                : storage.objects().read(path, offset, Math.toIntExact(run.size())));
        if (intactRunIds.size() < MAX_REMEMBERED_RUN_COUNT) {
          intactRunIds.add(runId);
        }
      } catch (FileNotFoundException | EOFException | CorruptObjectException e) {
        report(path, e);
        if (recordsDamage) {
          damagedPaths.add(path);
        }
      } finally {
        BUFFERED_BYTES.release(permitCount);
      }
    }

    private void checkContent(String path, ObjectRef run, byte[] content) throws IOException {
      if (content.length != run.size() || Checksums.compute(content) != run.checksum()) {
        throw new CorruptObjectException(path, "its size or checksum differs from the catalog's");
      }
      if (depth == Depth.DECODE
          && countRawBytes(storage.getRunFormat(catalog.getTenant()).open(path, content))
              != run.rawBytes()) {
        throw new CorruptObjectException(
            path, "its cells do not add up to " + run.rawBytes() + " bytes");
      }
    }

    private static long countRawBytes(RunFormat.Reader reader) throws IOException {
      long rawBytes = 0;
      for (String table : reader.getTables()) {
        try (CellCursor cells = reader.read(table, KeyRange.ALL)) {
          for (Cell cell = cells.next(); cell != null; cell = cells.next()) {
            rawBytes += cell.rawSize();
          }
        }
      }
      return rawBytes;
    }

    private void report(String path, IOException cause) throws IOException {
      String problem =
          cause instanceof FileNotFoundException
              ? "it is missing"
              : String.valueOf(cause.getMessage());
      problems.add(
          cause instanceof FileNotFoundException ? "object " + path + " is missing" : problem);
      if (recordsDamage) {
        catalog.reportDamage(path, problem);
      }
    }
  }
}
