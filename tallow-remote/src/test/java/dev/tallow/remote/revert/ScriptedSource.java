package dev.tallow.remote.revert;

import com.google.common.primitives.Longs;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/** A table with one version in each column and no tombstones, and the log of its tenant. */
final class ScriptedSource implements RevertTarget {
  static final TenantId TENANT = new TenantId("acme", 1);
  static final byte[] FAMILY = {'f'};
  static final TableSchema SCHEMA =
      TableSchema.ofFamily(
              new TableSchema.Family(
                  FAMILY, 1, 0, Integer.MAX_VALUE, TableSchema.KeepDeleted.FALSE, false))
          .withName("t");

  /** The puts by row and column. */
  final NavigableMap<Cell, Cell> puts =
      new TreeMap<>(
          Comparator.comparing(Cell::row, Arrays::compareUnsigned)
              .thenComparing(ColumnIndex.COLUMN_ORDER));

  boolean hasTable;

  /** The argument of the last {@link #finishTable}. */
  NamespaceSettings offeredSettings;

  /** A read of more rows is throttled. */
  int maxReadRowCount = Integer.MAX_VALUE;

  final List<Integer> writtenColumnCounts = new ArrayList<>();

  /** Each runs once, around the next write of a revert. */
  Hook beforeWrite = () -> {};

  Hook afterWrite = () -> {};

  /** Runs once, as the next writer opens. */
  Hook beforeOpen = () -> {};

  /** Runs once, before the next read of a revert. */
  Hook beforeRead = () -> {};

  private int dropCount;
  private final Storage storage;
  private final TenantCatalog catalog;
  private final AtomicLong time;
  private final List<Cell> unsealedCells = new ArrayList<>();
  private final List<TimedOperation> unsealedOperations = new ArrayList<>();

  /** A step of a test. */
  interface Hook {
    void runHook() throws IOException;
  }

  /** Stores a full without tables, and then creates the table. */
  ScriptedSource(Storage storage, TenantCatalog catalog, AtomicLong time) throws IOException {
    this.storage = storage;
    this.catalog = catalog;
    this.time = time;
    sealSegment();
    String id = catalog.startFull(Backup.Reason.OPERATOR, false).id();
    long logFrom = sealSegment();
    long cut = sealSegment();
    storage
        .objects()
        .create(
            catalog.getFullDirectory(id) + "/manifest",
            storage
                .documents()
                .encode(new FullManifest(logFrom, cut, NamespaceSettings.DEFAULT, List.of())));
    catalog.storeFull(id, new Backup.Stored("manifest", logFrom, cut), 1, 1);
    logOperation(new Operation.CreateTable(SCHEMA, List.of()));
    hasTable = true;
  }

  void logOperation(Operation operation) {
    unsealedOperations.add(new TimedOperation(time.incrementAndGet(), operation));
  }

  void dropTable() {
    logOperation(new Operation.DropTable(SCHEMA.name()));
    puts.clear();
    hasTable = false;
    dropCount++;
  }

  /** Applies and logs one WAL entry. */
  void writeCells(List<Cell> cells) {
    long now = time.incrementAndGet();
    for (Cell cell : cells) {
      unsealedCells.add(cell.withPosition(now, now));
      if (cell.type() == CellType.PUT) {
        puts.put(cell, cell);
      } else if (cell.type().isFamilyTombstone()) {
        puts.keySet().removeIf(put -> Arrays.equals(put.row(), cell.row()));
      } else {
        puts.computeIfPresent(
            cell, (key, put) -> Tombstones.masks(cell, put.timestamp()) ? null : put);
      }
    }
  }

  /** Ships the log, and returns its end. */
  long sealSegment() throws IOException {
    List<ObjectRef> parts = new ArrayList<>();
    if (!unsealedCells.isEmpty()) {
      RunFormat.Writer writer = storage.getRunFormat(TENANT).newWriter(RunFormat.Effort.FAST);
      unsealedCells.stream().sorted(Cell.ORDER).forEach(cell -> writer.append(SCHEMA.name(), cell));
      RunFormat.Encoded part = writer.finish();
      parts.add(catalog.storePart(part.object(), part.content()));
    }
    var segment =
        new Segment(
            catalog.refresh().logEnd(),
            time.incrementAndGet(),
            parts,
            List.copyOf(unsealedOperations),
            null);
    unsealedCells.clear();
    unsealedOperations.clear();
    return catalog.appendSegments(List.of(segment), 0);
  }

  @Override
  public Optional<CurrentTable> findTable() {
    return hasTable ? Optional.of(new CurrentTable(SCHEMA, Long.MAX_VALUE)) : Optional.empty();
  }

  @Override
  public void prepareTable(TableSchema schema, List<byte[]> splitKeys, Set<byte[]> families) {
    hasTable = true;
  }

  @Override
  public List<String> finishTable(NamespaceSettings settings) {
    offeredSettings = settings;
    return List.of();
  }

  @Override
  public List<CurrentRow> readRows(List<RowHistory> rows, TableSchema currentSchema)
      throws IOException {
    Hook hook = beforeRead;
    beforeRead = () -> {};
    hook.runHook();
    if (rows.size() > maxReadRowCount) {
      throw new ThrottledException(SCHEMA.name(), new IOException("request count exceeded"));
    }
    List<CurrentRow> current = new ArrayList<>();
    for (RowHistory row : rows) {
      List<Cell> cells =
          row.columns().stream()
              .map(column -> puts.get(createCell(row.row(), column.qualifier(), CellType.PUT, 0)))
              .filter(Objects::nonNull)
              .toList();
      current.add(new CurrentRow(cells, cells));
    }
    return current;
  }

  @Override
  public void reserveBytes(long byteCount) {
    time.incrementAndGet();
  }

  @Override
  public RowWriter openWriter() throws IOException {
    beforeOpen.runHook();
    beforeOpen = () -> {};
    int expectedDropCount = dropCount;
    return rows -> writeRows(rows, expectedDropCount);
  }

  private List<Boolean> writeRows(List<RowRevert> rows, int expectedDropCount) throws IOException {
    if (rows.isEmpty()) {
      return List.of();
    }
    rows.forEach(row -> writtenColumnCounts.add(row.columns().size()));
    List<Hook> hooks = List.of(beforeWrite, afterWrite);
    beforeWrite = () -> {};
    afterWrite = () -> {};
    hooks.get(0).runHook();
    if (dropCount != expectedDropCount) {
      throw new IOException("the region has reopened");
    }
    for (RowRevert row : rows) {
      List<Cell> cells = new ArrayList<>(row.tombstones());
      row.columns().forEach(column -> cells.addAll(column.puts()));
      writeCells(cells);
    }
    hooks.get(1).runHook();
    return Collections.nCopies(rows.size(), true);
  }

  static Cell createCell(byte[] row, byte[] qualifier, CellType type, long timestamp) {
    byte[] value = type == CellType.PUT ? Longs.toByteArray(timestamp) : Cell.EMPTY;
    return new Cell(row, FAMILY, qualifier, timestamp, type, value, Cell.EMPTY, 0, 0);
  }
}
