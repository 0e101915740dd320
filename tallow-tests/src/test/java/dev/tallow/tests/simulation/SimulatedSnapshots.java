package dev.tallow.tests.simulation;

import dev.tallow.common.full.SnapshotSource;
import dev.tallow.common.full.TableSnapshot;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.resolve.CellResolver;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** One agent's access to snapshots, which flush their rows at different times. */
record SimulatedSnapshots(SimulatedCluster cluster, Scheduler scheduler, SimulatedProcess process)
    implements SnapshotSource {

  /** A snapshot's cells, with their sequence ids. */
  record Content(String tenant, TableSchema schema, List<Cell> cells) {}

  @Override
  public NamespaceSettings readSettings(String tenant) throws IOException {
    return getNamespace(tenant).getSettings();
  }

  @Override
  public List<String> listTables(String tenant) throws IOException {
    getNamespace(tenant);
    return List.of(NamespaceHistory.TABLE);
  }

  @Override
  public long measureTenantBytes(String tenant) {
    return Scenario.VALUE_BYTES;
  }

  @Override
  public String newSnapshotName() {
    return "snapshot" + scheduler.random.nextLong(Long.MAX_VALUE);
  }

  @Override
  public Optional<TableSnapshot> takeSnapshot(String tenant, String table, String snapshotName)
      throws IOException {
    NamespaceHistory history = getNamespace(tenant);
    TableSchema schema = history.getSchema();
    List<Cell> cells = new ArrayList<>();
    List<FullManifest.Cutoff> cutoffs = new ArrayList<>();
    for (int row = 0; row < NamespaceHistory.ROW_COUNT; row++) {
      scheduler.runUntil(scheduler.getTime() + scheduler.random.nextInt(100));
      SimulatedCluster.RowSnapshot snapshot =
          cluster
              .snapshotRow(history, row)
              .orElseThrow(() -> new IOException("a region of " + tenant + " is offline"));
      cells.addAll(snapshot.cells());
      KeyRange range = new KeyRange(new byte[] {(byte) row}, new byte[] {(byte) (row + 1)});
      cutoffs.add(
          new FullManifest.Cutoff(range, NamespaceHistory.FAMILY, snapshot.maxSequenceId()));
    }
    // HBase's table lock keeps a schema change out of a snapshot.
    if (history.getSchema() != schema) {
      throw new IOException("the table of " + tenant + " was modified");
    }
    cluster.snapshots.put(snapshotName, new Content(tenant, schema, cells));
    process.injectFault();
    byte[] middle = {NamespaceHistory.ROW_COUNT / 2};
    List<TableSnapshot.Range> ranges =
        List.of(
            new TableSnapshot.Range(new KeyRange(Cell.EMPTY, middle), Scenario.VALUE_BYTES),
            new TableSnapshot.Range(new KeyRange(middle, Cell.EMPTY), Scenario.VALUE_BYTES));
    return Optional.of(new TableSnapshot(snapshotName, schema, true, List.of(), cutoffs, ranges));
  }

  @Override
  public CellCursor readSnapshot(String snapshotName, KeyRange keys, long ttlTime)
      throws IOException {
    process.injectFault();
    Content content = cluster.snapshots.get(snapshotName);
    if (content == null) {
      throw new FileNotFoundException(snapshotName);
    }
    return CellResolver.resolveKeepingPositions(
        CellCursors.filter(CellCursor.of(content.cells()), cell -> keys.contains(cell.row())),
        content.schema(),
        ttlTime,
        null);
  }

  @Override
  public Map<String, String> listSnapshots() {
    Map<String, String> tenants = new TreeMap<>();
    cluster.snapshots.forEach((name, content) -> tenants.put(name, content.tenant()));
    return tenants;
  }

  @Override
  public long measurePinnedBytes(String snapshotName, List<KeyRange> excludedRanges) {
    return 0;
  }

  @Override
  public void deleteSnapshot(String snapshotName) throws IOException {
    process.injectFault();
    cluster.snapshots.remove(snapshotName);
  }

  private NamespaceHistory getNamespace(String tenant) throws IOException {
    process.injectFault();
    return cluster
        .findNamespace(tenant)
        .orElseThrow(() -> new IOException("namespace " + tenant + " does not exist"));
  }
}
