package dev.tallow.tests.simulation;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TenantId;
import dev.tallow.source.capture.WalPosition;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.spool.SpoolState;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** One agent's access to the simulated cluster. */
record SimulatedWalSource(SimulatedCluster cluster, SimulatedProcess process, PlantedBug bug)
    implements WalSource {

  @Override
  public Set<String> listServers() throws IOException {
    process.injectFault();
    cluster.listingHook.run();
    return new TreeSet<>(cluster.unretiredServers.keySet());
  }

  @Override
  public boolean isJournal(String server) {
    return cluster.master.hasReplicas() && server.equals(cluster.master.name);
  }

  @Override
  public Set<String> listTenants() throws IOException {
    Set<String> tenants = cluster.listTenants();
    process.injectFault();
    return tenants;
  }

  @Override
  public OptionalLong findNamespaceId(String tenant) throws IOException {
    process.injectFault();
    return cluster.findNamespace(tenant).stream().mapToLong(history -> history.serial).findAny();
  }

  @Override
  public OptionalLong findIncarnation(String tenant, long namespaceId) throws IOException {
    process.injectFault();
    return Stream.ofNullable(cluster.incarnations.get(namespaceId))
        .mapToLong(Long::longValue)
        .findAny();
  }

  @Override
  public Set<String> listRecordedTenants() {
    return Set.copyOf(cluster.lastIncarnations.keySet());
  }

  @Override
  public OptionalLong findLastIncarnation(String tenant) {
    Long incarnation = cluster.lastIncarnations.get(tenant);
    return incarnation == null ? OptionalLong.empty() : OptionalLong.of(incarnation);
  }

  @Override
  public void recordTenantId(TenantId tenant, long namespaceId) throws IOException {
    process.injectFault();
    cluster.incarnations.put(namespaceId, tenant.incarnation());
    cluster.lastIncarnations.merge(tenant.name(), tenant.incarnation(), Math::max);
  }

  @Override
  public boolean isDropShipped(TenantId tenant) {
    return cluster.droppedIncarnations.getOrDefault(tenant.name(), 0L) >= tenant.incarnation();
  }

  @Override
  public void recordShippedDrop(TenantId tenant) {
    cluster.droppedIncarnations.merge(tenant.name(), tenant.incarnation(), Math::max);
  }

  @Override
  public Optional<SpoolState.Mode> findMode(TenantId tenant) throws IOException {
    process.injectFault();
    return Optional.ofNullable(cluster.modes.get(tenant));
  }

  @Override
  public void recordMode(TenantId tenant, SpoolState.Mode mode) throws IOException {
    process.injectFault();
    if (cluster.modes.put(tenant, mode) != mode) {
      cluster.modeVersions.merge(tenant.toString(), 1L, Long::sum);
    }
  }

  @Override
  public Map<String, Long> listModeVersions() {
    return Map.copyOf(cluster.modeVersions);
  }

  @Override
  public Sample sample(String server) throws IOException {
    return getServer(server).sample();
  }

  @Override
  public Sample sampleForPass(String server, long committedCount) throws IOException {
    return getServer(server).sampleForPass(committedCount);
  }

  @Override
  public Optional<ClockReading> readReferenceClock() throws IOException {
    return Optional.of(cluster.master.readClock());
  }

  @Override
  public Set<String> listTenantsOn(String server) throws IOException {
    return new TreeSet<>(getServer(server).hostedTenants);
  }

  @Override
  public Read read(String server, String stream, WalPosition from, WalPosition end, long maxBytes)
      throws IOException {
    SimulatedRegionServer target = getServer(server);
    Read read = target.read(from.offset(), end.offset(), maxBytes);
    return bug.wrapRead(read, () -> target.delete(read.next().offset()));
  }

  @Override
  public Read reread(
      String server,
      String stream,
      WalPosition from,
      WalPosition end,
      long maxBytes,
      Admission admission)
      throws IOException {
    SimulatedRegionServer target = getServer(server);
    return target.reread(from.offset(), end.offset(), maxBytes);
  }

  @Override
  public CellCursor readBulkLoad(String reference) throws IOException {
    process.injectFault();
    List<Cell> cells = cluster.bulkLoads.get(reference);
    if (cells == null) {
      throw new FileNotFoundException(reference);
    }
    return CellCursor.of(cells);
  }

  @Override
  public CellCursor readUncoveredCells(
      String reference, Operation.UncoverCells change, long ttlTime) {
    throw new UnsupportedOperationException("no family's limits are raised");
  }

  @Override
  public void releaseBulkLoad(String reference) throws IOException {
    process.injectFault();
    cluster.bulkLoads.remove(reference);
  }

  @Override
  public void release(String server, Map<String, WalPosition> positions) throws IOException {
    SimulatedRegionServer target = getServer(server);
    positions.values().forEach(position -> target.release(position.offset()));
  }

  @Override
  public void retire(String server) throws IOException {
    process.injectFault();
    cluster.retireServer(server);
  }

  private SimulatedRegionServer getServer(String name) throws IOException {
    process.injectFault();
    SimulatedRegionServer server = cluster.unretiredServers.get(name);
    if (server == null) {
      throw new FileNotFoundException("server " + name + " is retired");
    }
    return server;
  }
}
