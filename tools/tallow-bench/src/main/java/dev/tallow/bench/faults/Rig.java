package dev.tallow.bench.faults;

import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Node;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.workload.CheckResult;
import dev.tallow.workload.Cut;
import dev.tallow.workload.Workload;
import dev.tallow.workload.history.HistoryWorkload;
import dev.tallow.workload.traffic.Shape;
import dev.tallow.workload.traffic.TrafficPlan;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;

/**
 * A running cluster with its workloads.
 *
 * @param clockUncertainty the largest difference between the clocks of the hosts
 * @param tenants busiest first
 */
record Rig(
    DevCluster cluster,
    Connection source,
    Connection remote,
    Duration clockUncertainty,
    TallowCli cli,
    List<String> tenants,
    HistoryWorkload history,
    TrafficWorkload traffic,
    Map<String, LoadedTable> loadedTables,
    Map<Site, Connection> adminConnections,
    SiteStorage spool,
    SiteStorage repository,
    ProcessFaults processes,
    CampaignLog log)
    implements Closeable {
  private static final int TENANT_COUNT = 6;
  private static final int REQUESTS_PER_SECOND = 120;
  private static final int WAL_BYTES_PER_SECOND = 40_000;
  private static final int ADMIN_TIMEOUT_MILLIS = 4_000;
  private static final int PRELOAD_BYTES = 8_000_000;

  /** Creates the tenants and starts their writers. */
  static Rig start(DevCluster cluster, Duration clockUncertainty, long seed, CampaignLog log)
      throws IOException {
    Connection source = ConnectionFactory.createConnection(cluster.loadConfiguration(Site.SOURCE));
    TrafficPlan plan = TrafficPlan.of(TENANT_COUNT, Shape.MIX, WAL_BYTES_PER_SECOND, seed);
    TrafficWorkload traffic = new TrafficWorkload(source, plan);
    HistoryWorkload history = new HistoryWorkload(source, seed, REQUESTS_PER_SECOND);
    Map<String, LoadedTable> loadedTables = new HashMap<>();
    for (String tenant : plan.tenants()) {
      loadedTables.put(tenant, new LoadedTable(source, tenant));
      history.addTable(tenant, "history");
    }
    traffic.preload(plan.tenants().get(0), PRELOAD_BYTES);
    traffic.start();
    history.start();
    return new Rig(
        cluster,
        source,
        ConnectionFactory.createConnection(cluster.loadConfiguration(Site.REMOTE)),
        clockUncertainty,
        new TallowCli(cluster.getConfigFile()),
        plan.tenants(),
        history,
        traffic,
        loadedTables,
        Map.of(
            Site.SOURCE,
            connectAdmin(cluster, Site.SOURCE),
            Site.REMOTE,
            connectAdmin(cluster, Site.REMOTE)),
        new SiteStorage(cluster.getSpoolUri(), cluster.loadConfiguration(Site.SOURCE)),
        new SiteStorage(cluster.getRepositoryUri(), cluster.loadConfiguration(Site.REMOTE)),
        new ProcessFaults(cluster, log),
        log);
  }

  /** Connects with short timeouts, so that a region change on a faulty server is soon given up. */
  private static Connection connectAdmin(DevCluster cluster, Site site) throws IOException {
    Configuration configuration = cluster.loadConfiguration(site);
    configuration.setInt(HConstants.HBASE_CLIENT_RETRIES_NUMBER, 1);
    configuration.setInt(HConstants.HBASE_RPC_TIMEOUT_KEY, ADMIN_TIMEOUT_MILLIS);
    configuration.setInt(HConstants.HBASE_CLIENT_OPERATION_TIMEOUT, ADMIN_TIMEOUT_MILLIS);
    configuration.setInt(HConstants.HBASE_CLIENT_META_OPERATION_TIMEOUT, ADMIN_TIMEOUT_MILLIS);
    return ConnectionFactory.createConnection(configuration);
  }

  List<Node> listNodes(Site site, Role... roles) {
    return Stream.of(roles)
        .flatMap(role -> cluster.getSpec().listNodes(site, role).stream())
        .toList();
  }

  RegionFaults createRegionFaults(Site site) {
    List<TableName> tables =
        tenants.stream()
            .flatMap(
                tenant ->
                    Stream.of(
                        TableName.valueOf(tenant, "history"),
                        TableName.valueOf(tenant, "data"),
                        TableName.valueOf(tenant, LoadedTable.NAME)))
            .toList();
    return new RegionFaults(site, Objects.requireNonNull(adminConnections.get(site)), tables, log);
  }

  /** Compares a namespace of the remote site with what the clients of {@code tenant} recorded. */
  CheckResult checkCopy(String tenant, String namespace, Cut cut) throws IOException {
    Cut bounds = cut.withClockUncertainty(clockUncertainty);
    return Workload.checkAll(List.of(history, traffic), tenant, remote, namespace, bounds)
        .merge(getLoadedTable(tenant).checkCopy(remote, namespace, bounds));
  }

  /** Returns how long the backups and standbys of {@code names} took to pass the present time. */
  Duration waitForRecovery(List<String> names, Duration timeout)
      throws IOException, InterruptedException {
    return new TimeLimit(log, timeout)
        .runWait(
            "the recovery of " + names,
            () -> cli.waitUntilCurrent(names, System.currentTimeMillis(), timeout));
  }

  LoadedTable getLoadedTable(String tenant) {
    return Objects.requireNonNull(loadedTables.get(tenant));
  }

  String drawTenant(SplittableRandom random) {
    return tenants.get(random.nextInt(tenants.size()));
  }

  @Override
  public void close() throws IOException {
    try (source;
        remote;
        spool;
        repository;
        history) {
      traffic.close();
      for (Connection connection : adminConnections.values()) {
        connection.close();
      }
    }
  }
}
