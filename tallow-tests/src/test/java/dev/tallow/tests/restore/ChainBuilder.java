package dev.tallow.tests.restore;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.Storage;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hbase.client.TableDescriptor;

/** Writes a tenant's full and log straight into a repository, without a source site. */
final class ChainBuilder {
  private final Storage storage;
  private final TenantCatalog catalog;
  private final Backup full;
  private final long baseTime;
  private final List<FullManifest.TableBaseline> tables = new ArrayList<>();
  private long logEnd;

  ChainBuilder(Storage storage, String namespace) throws IOException {
    this.storage = storage;
    this.catalog = new Repository(storage, InstantSource.system()).open(new TenantId(namespace, 1));
    this.baseTime = System.currentTimeMillis() - Duration.ofHours(1).toMillis();
    this.logEnd = baseTime;
    this.full = catalog.startFull(Backup.Reason.BASELINE, false);
    catalog.appendSegments(List.of(Segment.ofIdle(0, baseTime)), 0);
  }

  static Cell createPut(String row, String family, String qualifier, long timestamp, byte[] value) {
    return new Cell(
        toBytes(row),
        toBytes(family),
        toBytes(qualifier),
        timestamp,
        CellType.PUT,
        value,
        Cell.EMPTY,
        0,
        0);
  }

  static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  TenantCatalog getCatalog() {
    return catalog;
  }

  /** Returns the full's cut, an hour ago. */
  long getBaseTime() {
    return baseTime;
  }

  long getLogEnd() {
    return logEnd;
  }

  String getFullDirectory() {
    return catalog.getFullDirectory(full.id());
  }

  String getChunkPath(FullManifest.Chunk chunk) {
    return getFullDirectory() + "/" + chunk.runs().get(0).name();
  }

  FullManifest.Chunk storeChunk(String table, KeyRange range, List<Cell> cells) throws IOException {
    RunFormat.Encoded run = encodeRun(table, cells);
    FullManifest.Chunk chunk = new FullManifest.Chunk(range, List.of(run.object()));
    storage.objects().create(getChunkPath(chunk), run.content());
    return chunk;
  }

  void addTable(TableDescriptor table, List<byte[]> splitKeys, List<FullManifest.Chunk> chunks) {
    addTable(
        new FullManifest.TableBaseline(
            SchemaConverter.fromHBase(table),
            true,
            baseTime,
            baseTime,
            splitKeys,
            List.of(),
            chunks));
  }

  void addTable(FullManifest.TableBaseline table) {
    tables.add(table);
  }

  /** Stores the manifest; the full completes when the log reaches the last cut of a table. */
  void storeFull(NamespaceSettings settings) throws IOException {
    long cut = tables.stream().mapToLong(FullManifest.TableBaseline::cut).max().orElse(baseTime);
    storage
        .objects()
        .create(
            catalog.getFullDirectory(full.id()) + "/manifest",
            storage.documents().encode(new FullManifest(baseTime, cut, settings, tables)));
    catalog.storeFull(full.id(), new Backup.Stored("manifest", baseTime, cut), 0, 0);
  }

  /** Appends one millisecond of log with {@code cells}, which keep their sequence ids. */
  void appendCells(String table, List<Cell> cells) throws IOException {
    appendPart(storePart(table, cells, logEnd + 1));
  }

  ObjectRef storePart(String table, List<Cell> cells, long commitTime) throws IOException {
    RunFormat.Encoded run =
        encodeRun(
            table,
            cells.stream().map(cell -> cell.withPosition(commitTime, cell.sequenceId())).toList());
    return catalog.storePart(run.object(), run.content());
  }

  void appendPart(ObjectRef part) throws IOException {
    appendSegment(List.of(part), List.of());
  }

  void appendOperation(Operation operation) throws IOException {
    appendSegment(List.of(), List.of(new TimedOperation(logEnd + 1, operation)));
  }

  private void appendSegment(List<ObjectRef> parts, List<TimedOperation> operations)
      throws IOException {
    logEnd =
        catalog.appendSegments(
            List.of(new Segment(logEnd, logEnd + 1, parts, operations, null)), 0);
  }

  private RunFormat.Encoded encodeRun(String table, List<Cell> cells) {
    RunFormat.Writer writer =
        storage.getRunFormat(catalog.getTenant()).newWriter(RunFormat.Effort.LINK);
    cells.stream().sorted(Cell.ORDER).forEach(cell -> writer.append(table, cell));
    return writer.finish();
  }
}
