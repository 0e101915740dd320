package dev.tallow.bench;

import com.google.common.collect.Iterables;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.SettingsFile;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.BalancedOwnership;
import dev.tallow.common.store.Storage;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Node;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.store.ObjectStores;
import dev.tallow.hbase.store.RepositoryStore;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.jspecify.annotations.Nullable;

/**
 * Injects one fault at a time beside the log and the fulls. A process stays paused until the
 * tenants have recovered without it, and a killed one stays down, so the figures are those of a
 * failover.
 */
public final class PeakFaults {
  private static final int BURST_FACTOR = 20;
  private static final int BURST_TENANT_INDEX = 9;
  private static final Duration BURST_DURATION = Duration.ofSeconds(20);

  /** The target for the age and the lag without a fault. */
  private static final Duration RECOVERED_AGE = Duration.ofSeconds(30);

  /**
   * What the periods do not show.
   *
   * @param hbaseRecoverySeconds from the kill until the RegionServer's regions were open elsewhere
   * @param timedOutPeriods the periods that ended before the tenants had recovered
   */
  public record Result(@Nullable Double hbaseRecoverySeconds, List<String> timedOutPeriods) {
    @Override
    public String toString() {
      return "HBase's own recovery           "
          + Report.formatSeconds(hbaseRecoverySeconds)
          + (timedOutPeriods.isEmpty()
              ? ""
              : "\nNot recovered at the timeout   " + timedOutPeriods);
    }
  }

  private final ScenarioPlan plan;
  private final Testbed testbed;
  private final Recorder recorder;
  private final FullRunner fulls;
  private final List<String> timedOutPeriods = new ArrayList<>();
  private @Nullable Double hbaseRecoverySeconds;

  PeakFaults(ScenarioPlan plan, Testbed testbed, Recorder recorder, FullRunner fulls) {
    this.plan = plan;
    this.testbed = testbed;
    this.recorder = recorder;
    this.fulls = fulls;
  }

  /** Refuses a cluster that would not survive the faults, or whose nodes cannot be signalled. */
  static void checkCluster(ClusterSpec spec) {
    if (spec.listNodes(Site.SOURCE, Role.REGIONSERVER).size() < 2
        || spec.listNodes(Site.SOURCE, Role.AGENT).size() < 2
        || spec.listNodes(Site.REMOTE, Role.SERVER).size() < 2
        || spec.listNodes().stream().map(Node::host).distinct().count() > 1) {
      throw new ConfigException(
          "--peak-faults needs one host, at least 2 each of --region-servers, --agents and --servers, and no --peer");
    }
  }

  Result injectAll(TrafficWorkload traffic) throws IOException, InterruptedException {
    List<String> tenants = traffic.getTenants();
    String tenant = tenants.get(Math.min(BURST_TENANT_INDEX, tenants.size() - 1));
    traffic.setBurst(tenant, BURST_FACTOR);
    long burstEnd = System.currentTimeMillis() + BURST_DURATION.toMillis();
    recordRecovery(BURST_FACTOR + "x burst", sample -> sample.time() >= burstEnd);
    traffic.setBurst(tenant, 1);

    pauseNode(findLargeTenantOwner(Site.SOURCE, Role.AGENT));
    pauseNode(findLargeTenantOwner(Site.REMOTE, Role.SERVER));
    killRegionServer(testbed.cluster().getSpec().listNodes(Site.SOURCE, Role.REGIONSERVER).get(0));
    testbed.cluster().killNode(findLargeTenantOwner(Site.SOURCE, Role.AGENT).getName());
    recordRecovery("agent killed", sample -> true);
    return new Result(hbaseRecoverySeconds, List.copyOf(timedOutPeriods));
  }

  /** Tests whether every tenant has advanced past {@code faultTime} and is within the target. */
  static boolean isRecovered(Sample sample, long faultTime) {
    return sample.hasReached(Math.max(faultTime, sample.time() - RECOVERED_AGE.toMillis()));
  }

  private void pauseNode(Node node) throws IOException, InterruptedException {
    testbed.cluster().pauseNode(node.getName());
    recordRecovery(node.role() + " paused", sample -> true);
    testbed.cluster().resumeNode(node.getName());
    recordRecovery(node.role() + " resumed", sample -> true);
  }

  private void killRegionServer(Node node) throws IOException, InterruptedException {
    try (Admin admin = testbed.source().getAdmin()) {
      List<ServerName> survivors = new ArrayList<>(admin.getRegionServers());
      ServerName killed = Iterables.find(survivors, server -> server.getPort() == node.port());
      survivors.remove(killed);
      Set<RegionInfo> offlineRegions = new HashSet<>(admin.getRegions(killed));
      long killTime = System.currentTimeMillis();
      testbed.cluster().killNode(node.getName());
      recordRecovery(
          "RegionServer killed",
          sample -> {
            for (ServerName server : survivors) {
              admin.getRegions(server).forEach(offlineRegions::remove);
            }
            if (offlineRegions.isEmpty() && hbaseRecoverySeconds == null) {
              hbaseRecoverySeconds = (sample.time() - killTime) / 1e3;
              System.err.println(
                  "HBase recovered in " + Report.formatSeconds(hbaseRecoverySeconds));
            }
            // The writers block until the regions are open, so the period includes their restart.
            return hbaseRecoverySeconds != null
                && sample.hasReached(killTime + (long) (hbaseRecoverySeconds * 1e3));
          });
    }
  }

  /** Records a period that ends when the tenants have recovered and {@code condition} is met. */
  private void recordRecovery(String name, Recorder.Condition condition)
      throws IOException, InterruptedException {
    long faultTime = System.currentTimeMillis();
    Recorder.Condition recovery =
        sample -> {
          fulls.pollCompletion();
          return condition.isMet(sample) && isRecovered(sample, faultTime);
        };
    if (!recorder.recordPeriod(Phase.FAULTS, name, plan.faultTimeout(), recovery)) {
      timedOutPeriods.add(name);
    }
  }

  private Node findLargeTenantOwner(Site site, Role role) throws IOException {
    List<String> names =
        testbed.cluster().getSpec().listNodes(site, role).stream().map(Node::getName).toList();
    return testbed.cluster().getNode(findOwner(openStorage(site), names, plan.getLargeTenant()));
  }

  static String findOwner(Storage storage, List<String> members, String tenant) throws IOException {
    return BalancedOwnership.readStoredPlacement(storage).selectOwner(members, tenant);
  }

  private Storage openStorage(Site site) throws IOException {
    DevCluster cluster = testbed.cluster();
    Configuration configuration = cluster.loadConfiguration(site);
    return site == Site.SOURCE
        ? Storages.open(ObjectStores.open(cluster.getSpoolUri(), configuration))
        : RepositoryStore.open(
                new SettingsFile(cluster.getConfigFile(), Map.of()).get(), configuration)
            .storage();
  }
}
