package dev.tallow.tests.full;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.tallow.common.full.Rows;
import dev.tallow.common.full.SnapshotSource;
import dev.tallow.common.full.TableSnapshot;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.SourceFile;
import dev.tallow.common.model.TableSchema;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The simulation's HBase: tables of single-version cells, and snapshots of them. */
final class SimulatedSource implements SnapshotSource {
  static final byte[] FAMILY = {'f'};

  /** Cells by tenant and table. */
  final Map<String, Map<String, TreeSet<Cell>>> tenants = new TreeMap<>();

  final Map<String, Snapshot> snapshots = new TreeMap<>();
  TableHook beforeSnapshot = table -> {};
  Runnable afterSnapshot = () -> {};
  final Set<String> offlineTenants = new HashSet<>();
  final Set<String> secondaryTenants = new HashSet<>();
  final Set<String> unreadableSnapshots = new HashSet<>();

  /** The tables with a cell whose file every snapshot lacks. */
  final Set<String> damagedTables = new HashSet<>();

  /** The failures of reading these cells from a snapshot. */
  final Map<Cell, IOException> unreadableCells = new HashMap<>();

  /** The tables whose first range has a store file that cannot be opened. */
  final Set<String> unplannableTables = new HashSet<>();

  int snapshotCount;
  int rangeCount = 2;
  int ttlSeconds = Integer.MAX_VALUE;
  boolean enabled = true;
  long readCellCount;

  /** The size of the cells for each byte of the store files. */
  int compressionRatio = 1;

  /** Added to the measured size of each tenant. */
  long extraTenantBytes;

  /** Added to the pinned size of each snapshot. */
  long extraPinnedBytes;

  @FunctionalInterface
  interface TableHook {
    void run(String table) throws IOException;
  }

  record Snapshot(String tenant, String table, List<Cell> cells) {}

  static TableSchema createSchema(String table) {
    return createSchema(table, Integer.MAX_VALUE);
  }

  private static TableSchema createSchema(String table, int ttlSeconds) {
    var family =
        new TableSchema.Family(FAMILY, 1, 0, ttlSeconds, TableSchema.KeepDeleted.FALSE, false);
    return new TableSchema(table, Cell.EMPTY, List.of(family));
  }

  TreeSet<Cell> getTable(String tenant, String table) {
    Comparator<Cell> byColumn =
        Comparator.comparing(Cell::row, Arrays::compareUnsigned)
            .thenComparing(Cell::qualifier, Arrays::compareUnsigned);
    return tenants
        .computeIfAbsent(tenant, name -> new TreeMap<>())
        .computeIfAbsent(table, name -> new TreeSet<>(byColumn));
  }

  @Override
  public NamespaceSettings readSettings(String tenant) {
    return NamespaceSettings.DEFAULT;
  }

  @Override
  public List<String> listTables(String tenant) {
    return List.copyOf(tenants.getOrDefault(tenant, Map.of()).keySet());
  }

  @Override
  public long measureTenantBytes(String tenant) {
    return extraTenantBytes
        + listTables(tenant).stream()
            .mapToLong(table -> measureBytes(getTable(tenant, table)))
            .sum();
  }

  @Override
  public synchronized String newSnapshotName() {
    return "snapshot-" + snapshotCount++;
  }

  @Override
  public boolean isSecondarySite(String tenant) {
    return secondaryTenants.contains(tenant);
  }

  @Override
  public Optional<String> describeOfflineRegions(String tenant, String table) {
    return Optional.of(tenant)
        .filter(offlineTenants::contains)
        .map(name -> "a region of " + name + " is offline");
  }

  @Override
  public Optional<TableSnapshot> takeSnapshot(String tenant, String table, String snapshotName)
      throws IOException {
    beforeSnapshot.run(table);
    if (unplannableTables.contains(table)) {
      throw new FullSimulation.InjectedFailure();
    }
    return takeSnapshotDespiteDamage(tenant, table, snapshotName);
  }

  @Override
  public synchronized Optional<TableSnapshot> takeSnapshotDespiteDamage(
      String tenant, String table, String snapshotName) throws IOException {
    if (offlineTenants.contains(tenant)) {
      throw new FullSimulation.InjectedFailure();
    }
    List<Cell> cells = List.copyOf(getTable(tenant, table));
    snapshots.put(snapshotName, new Snapshot(tenant, table, cells));
    afterSnapshot.run();
    long bytes = measureBytes(cells) / rangeCount;
    List<TableSnapshot.Range> ranges =
        IntStream.range(0, rangeCount)
            .mapToObj(index -> new KeyRange(getBoundary(index), getBoundary(index + 1)))
            .map(
                keys ->
                    new TableSnapshot.Range(
                        keys,
                        bytes / compressionRatio,
                        bytes,
                        unplannableTables.contains(table) && keys.start().length == 0
                            ? "bad trailer"
                            : null))
            .toList();
    var cutoff = new FullManifest.Cutoff(KeyRange.ALL, FAMILY, Long.MAX_VALUE);
    return Optional.of(
        new TableSnapshot(
            snapshotName,
            createSchema(table, ttlSeconds),
            enabled,
            List.of(),
            List.of(cutoff),
            ranges,
            listFiles(cells)));
  }

  @Override
  public CellCursor readSnapshot(String snapshotName, KeyRange keys, long ttlTime)
      throws FileNotFoundException {
    if (!snapshots.containsKey(snapshotName)
        || damagedTables.contains(snapshots.get(snapshotName).table())) {
      throw new FileNotFoundException(snapshotName);
    }
    CellCursor cells =
        CellCursors.filter(
            CellCursor.of(snapshots.get(snapshotName).cells()), cell -> keys.contains(cell.row()));
    return () -> {
      Cell cell = cells.next();
      if (cell != null) {
        readCellCount++;
        if (!unreadableCells.isEmpty() && unreadableCells.containsKey(cell)) {
          throw unreadableCells.get(cell);
        }
      }
      return cell;
    };
  }

  @Override
  public Map<String, String> listSnapshots() {
    Map<String, String> owners = new TreeMap<>();
    snapshots.forEach((name, snapshot) -> owners.put(name, snapshot.tenant()));
    return owners;
  }

  @Override
  public long measurePinnedBytes(String snapshotName, List<KeyRange> excludedRanges)
      throws IOException {
    if (unreadableSnapshots.contains(snapshotName)) {
      throw new FullSimulation.InjectedFailure();
    }
    Snapshot snapshot = snapshots.get(snapshotName);
    TreeSet<Cell> live = getTable(snapshot.tenant(), snapshot.table());
    return extraPinnedBytes
        + measureBytes(
            snapshot.cells().stream()
                .filter(
                    cell -> excludedRanges.stream().noneMatch(keys -> keys.contains(cell.row())))
                .filter(cell -> !cell.equals(live.ceiling(cell)))
                .toList());
  }

  @Override
  public void deleteSnapshot(String snapshotName) {
    snapshots.remove(snapshotName);
  }

  private static long measureBytes(Collection<Cell> cells) {
    return cells.stream().mapToLong(Cell::rawSize).sum();
  }

  private byte[] getBoundary(int rangeIndex) {
    return rangeIndex % rangeCount == 0
        ? Cell.EMPTY
        : new byte[] {(byte) (256 * rangeIndex / rangeCount)};
  }

  /**
   * Rows with the same first four bits share a file, which changes whenever one of its cells does.
   */
  private static List<SourceFile> listFiles(List<Cell> cells) {
    return cells.stream()
        .collect(Collectors.groupingBy(cell -> cell.row()[0] & 0xf0))
        .values()
        .stream()
        .map(
            file ->
                new SourceFile(
                    Longs.fromByteArray(new Rows(file).computeDigest()),
                    new KeyRange(
                        file.get(0).row(),
                        Bytes.concat(Iterables.getLast(file).row(), new byte[1]))))
        .toList();
  }
}
