package dev.tallow.tests.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.KeyRange;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.restore.TableLoader;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.Catalog;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.restore.RestoreRequest;
import dev.tallow.remote.standby.StandbyStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/** A tenant at the source whose restores and standby are compared with scans of the source. */
final class ComparedTenant {
  static final long LOAD_TIMESTAMP = 100;
  private static final AtomicInteger RESTORE_COUNTER = new AtomicInteger();

  private final HBaseSite source;
  private final RestoreClient client;
  private final String name;

  /** The cells of each table at {@code time}. */
  record Cut(long time, Map<String, List<String>> tables) {}

  /** Creates the namespace, and tables with the families "a", "b" and the MOB family "m". */
  ComparedTenant(HBaseSite source, RestoreClient client, String name, String... tables)
      throws IOException {
    this.source = source;
    this.client = client;
    this.name = name;
    try (Admin admin = source.getConnection().getAdmin()) {
      admin.createNamespace(NamespaceDescriptor.create(name).build());
      for (String table : tables) {
        admin.createTable(
            TableDescriptorBuilder.newBuilder(getTable(table))
                .setColumnFamily(RandomHistory.createFamily("a", 1).build())
                .setColumnFamily(RandomHistory.createFamily("b", 1).build())
                .setColumnFamily(
                    RandomHistory.createFamily("m", 1)
                        .setMobEnabled(true)
                        .setMobThreshold(3)
                        .build())
                .build());
      }
    }
  }

  TableName getTable(String table) {
    return TableName.valueOf(name, table);
  }

  TenantCatalog openCatalog() throws IOException {
    Catalog repository = client.getContext().catalog();
    return repository.open(
        await()
            .atMost(RestoreClient.TIMEOUT)
            .until(() -> repository.findTenant(name), Optional::isPresent)
            .orElseThrow());
  }

  List<String> listEventTypes() throws IOException {
    return openCatalog().refresh().events().stream().map(event -> event.type().toString()).toList();
  }

  void putCell(String table, String row, String family, long timestamp) throws IOException {
    try (Table writer = source.getConnection().getTable(getTable(table))) {
      writer.put(
          new Put(Bytes.toBytes(row))
              .addColumn(
                  Bytes.toBytes(family),
                  Bytes.toBytes("q"),
                  timestamp,
                  Bytes.toBytes("put " + row)));
    }
  }

  /** Loads the rows {@code prefix}0 and up into all {@code families} with one request. */
  void loadRows(String table, String prefix, int rowCount, String... families) throws IOException {
    List<Cell> cells = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      for (String family : families) {
        cells.add(
            ChainBuilder.createPut(
                prefix + row, family, "q", LOAD_TIMESTAMP, Bytes.toBytes("loaded " + row)));
      }
    }
    cells.sort(Cell.ORDER);
    new TableLoader(source).load(getTable(table), CellCursor.of(cells));
  }

  /** Scans the source, to which nothing may write meanwhile. */
  Cut recordCut() throws IOException {
    Map<String, List<String>> tables = scanTables(source, name);
    assertThat(tables.values()).anyMatch(cells -> !cells.isEmpty());
    return new Cut(System.currentTimeMillis(), tables);
  }

  /** Waits until the newest window includes the present, after a re-baseline if one is needed. */
  long waitUntilCurrent() throws IOException {
    long time = System.currentTimeMillis();
    TenantCatalog catalog = openCatalog();
    return await()
        .atMost(RestoreClient.TIMEOUT)
        .until(
            () -> Chains.findNewestWindow(catalog.refresh()),
            window -> window.isPresent() && window.get().to() >= time)
        .orElseThrow()
        .to();
  }

  /** Compares the standby and a restore of the present with the source. */
  void assertCopiesEqualSource() throws IOException {
    Map<String, List<String>> tables = recordCut().tables();
    long time = waitUntilCurrent();
    assertRestores(new Cut(time, tables));
    waitUntilSynced(time);
    assertThat(scanTables(client.getSite(), name)).as("standby of %s", name).isEqualTo(tables);
  }

  /** As {@link #recordCut}, but waits until the cut is restorable and at the standby. */
  Cut recordSyncedCut() throws IOException {
    Cut cut = recordCut();
    waitUntilCurrent();
    waitUntilSynced(cut.time());
    return cut;
  }

  void waitUntilSynced(long time) throws IOException {
    TenantCatalog catalog = openCatalog();
    await()
        .atMost(RestoreClient.TIMEOUT)
        .until(() -> StandbyStatus.compute(catalog.refresh()).syncPoint() >= time);
  }

  List<String> scanStandby(String table) throws IOException {
    return RestoreClient.scanCells(client.getSite().getConnection(), getTable(table), new Scan());
  }

  /** Returns a number that changes when the standby creates the table again. */
  long getStandbyRegionId(String table) throws IOException {
    try (Admin admin = client.getSite().getConnection().getAdmin()) {
      return admin.getRegions(getTable(table)).get(0).getRegionId();
    }
  }

  void assertRestoresTable(Cut cut, String table) throws IOException {
    String target = "restored" + RESTORE_COUNTER.incrementAndGet();
    client.restore(
        new RestoreRequest(
            name,
            null,
            cut.time(),
            target,
            table,
            null,
            KeyRange.ALL,
            false,
            RestoreRequest.Site.REMOTE));
    assertThat(scanTables(client.getSite(), target))
        .isEqualTo(Map.of(table, cut.tables().get(table)));
  }

  /** Asserts that only table fulls of {@code tables} followed the first baseline. */
  void assertRebaselinedTables(String... tables) throws IOException {
    CatalogState state = openCatalog().refresh();
    List<Backup> fulls = state.backups().stream().filter(Backup::isFull).skip(1).toList();
    assertThat(fulls)
        .as("fulls of %s, whose events are %s", name, state.events())
        .allMatch(full -> full.isTableFull() && full.state() == Backup.State.COMPLETE);
    assertThat(
            fulls.stream()
                .flatMap(full -> full.findStored().orElseThrow().tables().stream())
                .distinct())
        .containsExactlyInAnyOrder(tables);
    assertThat(listEventTypes())
        .doesNotContain("standby_rebaseline", "standby_data_loss", "chain_mismatch");
  }

  /** Returns the namespace of the restored tables. */
  String assertRestores(Cut cut) throws IOException {
    String target = "restored" + RESTORE_COUNTER.incrementAndGet();
    client.restore(RestoreClient.createRequest(name, cut.time(), target));
    assertThat(scanTables(client.getSite(), target))
        .as("restore of %s at %d", name, cut.time())
        .isEqualTo(cut.tables());
    return target;
  }

  void assertNoRebaseline() throws IOException {
    assertThat(openCatalog().refresh().backups())
        .as("backups of %s, whose events are %s", name, openCatalog().getState().events())
        .filteredOn(backup -> backup.full() != null)
        .extracting(Backup::state)
        .containsExactly(Backup.State.COMPLETE);
  }

  private static Map<String, List<String>> scanTables(HBaseSite site, String namespace)
      throws IOException {
    Map<String, List<String>> tables = new TreeMap<>();
    try (Admin admin = site.getConnection().getAdmin()) {
      for (TableName table : admin.listTableNamesByNamespace(namespace)) {
        tables.put(
            table.getQualifierAsString(),
            RestoreClient.scanCells(site.getConnection(), table, new Scan()));
      }
    }
    return tables;
  }
}
