package dev.tallow.tests.simulation;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.model.TenantId;
import dev.tallow.source.capture.RegionEpoch;
import dev.tallow.source.capture.WalEntry;
import dev.tallow.source.spool.SpoolState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The source's HBase: one table per namespace, on regions that move, split, merge and crash. */
final class SimulatedCluster {
  private static final int SERVER_COUNT = 3;

  final Map<String, SimulatedRegionServer> unretiredServers = new TreeMap<>();
  final Map<String, List<Cell>> bulkLoads = new HashMap<>();
  final Map<String, Integer> writeIdsByBulkLoad = new HashMap<>();
  final Map<String, SimulatedSnapshots.Content> snapshots = new TreeMap<>();
  final List<NamespaceHistory> histories = new ArrayList<>();

  /** The incarnations that agents recorded outside the spool, by namespace serial. */
  final Map<Long, Long> incarnations = new HashMap<>();

  final Map<String, Long> lastIncarnations = new HashMap<>();
  final Map<String, Long> droppedIncarnations = new HashMap<>();

  final Map<TenantId, SpoolState.Mode> modes = new HashMap<>();

  final Map<String, Long> modeVersions = new HashMap<>();

  /** The journal, whose clock is the reference clock. */
  final SimulatedRegionServer master;

  boolean repeatsDrops = true;
  ListingHook listingHook = () -> {};

  private final Map<SimulatedRegionServer, Long> retirementTimes = new LinkedHashMap<>();
  private final Scheduler scheduler;
  private final List<SimulatedRegionServer> liveServers = new ArrayList<>();
  private final Map<String, Table> tables = new TreeMap<>();
  private long nextId;

  /** Runs when a capture pass lists the servers, and may fail the pass. */
  interface ListingHook {
    void run() throws IOException;
  }

  private record Table(NamespaceHistory history, List<Region> regions) {}

  /** The rows {@code [startRow, endRow)}. It is offline while its server is dead. */
  private static final class Region {
    RegionEpoch epoch;
    SimulatedRegionServer server;
    int startRow;
    int endRow;
    long sequenceId;
    boolean unassigned;
  }

  /** One row as a snapshot holds it. */
  record RowSnapshot(List<Cell> cells, long maxSequenceId) {}

  SimulatedCluster(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.master = addServer();
    master.keepsEntries = scheduler.scenario.hasFeature(Scenario.Feature.SPOOL_SWAP);
    IntStream.range(0, SERVER_COUNT).forEach(i -> liveServers.add(addServer()));
    IntStream.range(0, scheduler.scenario.tenantCount()).forEach(i -> createNamespace("n" + i));
    scheduler.repeat(1 / scheduler.scenario.writesPerTick(), () -> true, this::write);
    scheduler.repeat(1.5, () -> true, this::changeRegions);
    scheduler.repeat(2.5, () -> true, this::compactRegion);
    scheduler.repeat(
        scheduler.scenario.scaleFaultInterval(4), scheduler::injectsFaults, this::injectFault);
    if (scheduler.scenario.hasFeature(Scenario.Feature.OFFLINE_REGIONS)) {
      scheduler.repeat(
          18,
          scheduler::injectsFaults,
          () ->
              unassignRegion(
                  "n" + scheduler.random.nextInt(scheduler.scenario.tenantCount()),
                  scheduler.drawFaultMillis(15)));
    }
    if (scheduler.scenario.hasFeature(Scenario.Feature.SCHEMA_CHANGES)) {
      scheduler.repeat(6, scheduler::injectsFaults, this::maybeAlterTable);
    }
  }

  Set<String> listTenants() {
    return new TreeSet<>(tables.keySet());
  }

  Optional<NamespaceHistory> findNamespace(String name) {
    return Optional.ofNullable(tables.get(name)).map(Table::history);
  }

  /** Flushes and reads a row; empty while its region is offline. */
  Optional<RowSnapshot> snapshotRow(NamespaceHistory history, int row) {
    Table table = tables.get(history.name);
    if (table == null || table.history() != history || !isOnline(findRegion(table, row))) {
      return Optional.empty();
    }
    Region region = findRegion(table, row);
    region.server.sync();
    return Optional.of(
        new RowSnapshot(
            history.getStoredCells(row, history.listChanges(row).size()), region.sequenceId));
  }

  void retireServer(String name) {
    Optional.ofNullable(unretiredServers.remove(name))
        .ifPresent(server -> retirementTimes.put(server, scheduler.getTime()));
  }

  /**
   * The plugin's records are in the spool, so they return to their state at {@code copyTime}. Each
   * plugin notices that by its counter there.
   */
  void restoreServerRecords(long copyTime) {

    retirementTimes.forEach(
        (server, time) -> {
          if (server.startTime <= copyTime && time > copyTime) {
            unretiredServers.put(server.name, server);
          }
        });
    List<WalEntry> lostOperations = master.removeEntriesAfter(copyTime);
    if (copyTime == 0) {
      unretiredServers.values().forEach(server -> server.delete(Long.MAX_VALUE));
    }
    unretiredServers.values().forEach(server -> server.restoreCounter(copyTime, server == master));
    // The master journals the drops again, and then defines every namespace.
    lostOperations.stream()
        .filter(
            entry ->
                copyTime > 0
                    && entry.payload().equals(new WalEntry.Change(new Operation.DropNamespace())))
        .map(WalEntry::tenant)
        .distinct()
        .filter(tenant -> repeatsDrops)
        .forEach(tenant -> journal(tenant, null, new Operation.DropNamespace()));
    tables.forEach(
        (name, table) ->
            journal(name, null, new Operation.DefineNamespace(table.history().getSettings())));
  }

  /**
   * Closes a region of {@code tenant}, which then takes no writes or snapshots for {@code millis}.
   */
  void unassignRegion(String tenant, long millis) {
    Table table = tables.get(tenant);
    Region region = table == null ? null : scheduler.drawElement(table.regions());
    if (region == null || !isOnline(region)) {
      return;
    }
    region.server.sync();
    region.unassigned = true;
    scheduler.count("offline region");
    scheduler.schedule(
        millis,
        () -> {
          region.unassigned = false;
          openRegion(table, region, region.epoch.regionId());
        });
  }

  private SimulatedRegionServer addServer() {
    SimulatedRegionServer server = new SimulatedRegionServer(scheduler, "server" + nextId++);
    unretiredServers.put(server.name, server);
    return server;
  }

  void createNamespace(String name) {
    Table table = new Table(new NamespaceHistory(name, histories.size()), new ArrayList<>());
    histories.add(table.history());
    tables.put(name, table);
    journal(name, null, new Operation.DefineNamespace(table.history().getSettings()));
    createTable(table);
  }

  private void createTable(Table table) {
    clearTable(table, new Operation.CreateTable(table.history().getSchema(), List.of()));
    addRegion(table, 0, NamespaceHistory.ROW_COUNT, 0);
  }

  private void clearTable(Table table, Operation operation) {
    table.regions().forEach(region -> region.server.sync());
    table.regions().clear();
    table.history().recordTruncation(scheduler.getTime());
    journal(table.history().name, new RegionEpoch("table", nextId++, 0, KeyRange.ALL), operation);
  }

  private void journal(String tenant, RegionEpoch epoch, Operation operation) {
    master.append(tenant, epoch, 0, new WalEntry.Change(operation), () -> {});
    master.sync();
  }

  private void addRegion(Table table, int startRow, int endRow, long sequenceId) {
    Region region = new Region();
    region.startRow = startRow;
    region.endRow = endRow;
    region.sequenceId = sequenceId;
    table.regions().add(region);
    table.regions().sort(Comparator.comparingInt(other -> other.startRow));
    openRegion(table, region, nextId++);
  }

  private void openRegion(Table table, Region region, long regionId) {
    KeyRange range =
        new KeyRange(new byte[] {(byte) region.startRow}, new byte[] {(byte) region.endRow});
    region.epoch = new RegionEpoch("r" + regionId, regionId, ++region.sequenceId, range);
    region.server = scheduler.drawElement(liveServers);
    region.server.append(
        table.history().name, region.epoch, region.sequenceId, new WalEntry.RegionOpen(), () -> {});
    region.server.sync();
  }

  private Table drawTable() {
    double rank = Math.pow(scheduler.scenario.tenantCount() + 1, scheduler.random.nextDouble());
    return tables.get("n" + ((int) rank - 1));
  }

  private static Region findRegion(Table table, int row) {
    return table.regions().stream().filter(region -> row < region.endRow).findFirst().orElseThrow();
  }

  private boolean isOnline(Region region) {
    return liveServers.contains(region.server) && !region.unassigned;
  }

  void write() {
    Table table = drawTable();
    int row =
        Math.min(
            scheduler.random.nextInt(NamespaceHistory.ROW_COUNT * 2),
            NamespaceHistory.ROW_COUNT - 1);
    if (table == null || !isOnline(findRegion(table, row))) {
      return;
    }
    Region region = findRegion(table, row);
    NamespaceHistory history = table.history();
    List<Cell> cells = history.createCells(row, ++region.sequenceId, scheduler.random);
    if (scheduler.scenario.hasFeature(Scenario.Feature.HOT_COLUMN)) {
      history.addHotCells(cells, region.server.getTime(), scheduler.random);
    }
    WalEntry.Payload payload = new WalEntry.Cells(cells);
    if (scheduler.drawBoolean(0.03)) {
      String reference = "load" + nextId++;
      bulkLoads.put(reference, cells);
      cells.stream()
          .filter(NamespaceHistory::isOwnColumn)
          .forEach(cell -> writeIdsByBulkLoad.put(reference, NamespaceHistory.parseWriteId(cell)));
      payload = new WalEntry.BulkLoad(reference);
      scheduler.count("bulk load");
    }
    long startTime = scheduler.getTime();
    SimulatedRegionServer server = region.server;
    server.append(
        history.name,
        region.epoch,
        region.sequenceId,
        payload,
        new SimulatedRegionServer.WriteListener() {
          @Override
          public void recordWrite(long time) {
            history.recordWrite(cells, startTime, time);
          }

          @Override
          public void recordDrop() {
            history.recordDrop(cells, scheduler.getTime());
          }
        });
    scheduler.schedule(
        scheduler.random.nextInt(300),
        scheduler.drawBoolean(0.05) ? server::syncTwice : server::completeSync);
  }

  private void changeRegions() {
    Table table = drawTable();
    if (table == null || !table.regions().stream().allMatch(this::isOnline)) {
      return;
    }
    List<Region> regions = table.regions();
    int index = scheduler.random.nextInt(regions.size());
    Region region = regions.get(index);
    region.server.sync();
    int kind = scheduler.random.nextInt(4);
    if (kind == 0 && region.endRow - region.startRow > 1) {
      int middle = (region.startRow + region.endRow) / 2;
      regions.remove(index);
      addRegion(table, region.startRow, middle, region.sequenceId);
      addRegion(table, middle, region.endRow, region.sequenceId);
      scheduler.count("split");
    } else if (kind == 1 && index + 1 < regions.size()) {
      Region right = regions.remove(index + 1);
      right.server.sync();
      regions.remove(index);
      addRegion(
          table, region.startRow, right.endRow, Math.max(region.sequenceId, right.sequenceId));
      scheduler.count("merge");
    } else {
      openRegion(table, region, region.epoch.regionId());
      scheduler.count("move");
    }
  }

  /** Changes a version limit. Regions reopen in a new generation, which follows the change. */
  private void maybeAlterTable() {
    Table table = drawTable();
    if (table == null
        || !table.regions().stream().allMatch(this::isOnline)
        || !scheduler.drawBoolean(0.3)) {
      return;
    }
    table.regions().forEach(region -> region.server.sync());
    TableSchema schema = NamespaceHistory.createSchema(1 + scheduler.random.nextInt(3), nextId);
    table.history().recordAlter(schema, scheduler.getTime());
    for (long position : List.of(RegionEpoch.FOLLOWS_ONLY, 0L)) {
      journal(
          table.history().name,
          new RegionEpoch("table", nextId++, position, KeyRange.ALL),
          new Operation.AlterTable(schema));
    }
    table.regions().forEach(region -> openRegion(table, region, nextId++));
    scheduler.count("schema change");
  }

  /** A flush and a major compaction, which logs its purge as the plugin does. */
  private void compactRegion() {
    Table table = drawTable();
    Region region = table == null ? null : scheduler.drawElement(table.regions());
    if (region == null || !isOnline(region)) {
      return;
    }
    region.server.sync();
    boolean purged = false;
    for (int row = region.startRow; row < region.endRow; row++) {
      purged |= table.history().recordPurge(row, scheduler.getTime());
    }
    if (purged) {
      Operation purge =
          new Operation.PurgeTombstones(
              NamespaceHistory.TABLE,
              region.epoch.range(),
              NamespaceHistory.FAMILY,
              region.sequenceId);
      region.server.append(
          table.history().name,
          region.epoch,
          ++region.sequenceId,
          new WalEntry.Change(purge),
          () -> scheduler.count("purge"));
      region.server.sync();
    }
  }

  private void injectFault() {
    SimulatedRegionServer server = scheduler.drawElement(liveServers);
    switch (scheduler.random.nextInt(7)) {
      case 0, 1 -> crashServer(server);
      case 2 -> (scheduler.drawBoolean(0.2) ? master : server).partition(scheduler.drawMillis(12));
      case 3 -> {
        String tenant = "n" + scheduler.random.nextInt(scheduler.scenario.tenantCount());
        server.heldTenants.add(tenant);
        scheduler.schedule(scheduler.drawMillis(12), () -> server.heldTenants.remove(tenant));
      }
      case 4 -> truncateOrDrop(drawTable());
      default -> {
        if (scheduler.scenario.losesWals()) {
          server.delete(Long.MAX_VALUE);
        } else if (scheduler.scenario.hasFeature(Scenario.Feature.KILL_SWITCH)) {
          server.setKillSwitch(scheduler.drawMillis(4));
        }
      }
    }
  }

  private void crashServer(SimulatedRegionServer server) {
    scheduler.count("region server crash");
    boolean hasReplicas = server.hasReplicas();
    if (!hasReplicas) {
      server.crash();
    }
    liveServers.set(liveServers.indexOf(server), addServer());
    long recoveryMillis =
        scheduler.scenario.hasFeature(Scenario.Feature.SILENT_HOST_LOSS)
            ? scheduler.drawFaultMillis(20)
            : scheduler.drawMillis(5);
    if (hasReplicas) {
      server.crashUntil(scheduler.getTime() + recoveryMillis);
    }
    scheduler.schedule(
        recoveryMillis,
        () -> {
          server.finishRecovery();
          for (Table table : tables.values()) {
            table.regions().stream()
                .filter(region -> region.server == server && !region.unassigned)
                .forEach(region -> openRegion(table, region, region.epoch.regionId()));
          }
        });
  }

  private void truncateOrDrop(Table table) {
    if (table == null || !table.regions().stream().allMatch(this::isOnline)) {
      return;
    }
    String name = table.history().name;
    if (scheduler.drawBoolean(0.6)) {
      scheduler.count("truncate");
      createTable(table);
    } else {
      recreateNamespace(name);
    }
  }

  void dropNamespace(String name) {
    scheduler.count("namespace drop");
    clearTable(tables.get(name), new Operation.DropTable(NamespaceHistory.TABLE));
    journal(name, null, new Operation.DropNamespace());
    tables.remove(name);
  }

  void recreateNamespace(String name) {
    dropNamespace(name);
    scheduler.schedule(scheduler.drawMillis(3), () -> createNamespace(name));
  }
}
