package dev.tallow.bench;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.SettingsFile;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.BalancedOwnership;
import dev.tallow.common.store.IoFutures;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hdfs.HAUtil;

/**
 * Injects one fault at a time beside the log and the fulls. Its nodes stay away for longer than the
 * target, and until the tenants have recovered without them, so the figures are those of a
 * failover. They return before the next fault.
 */
public final class PeakFaults {
  private static final int BURST_FACTOR = 20;
  private static final int BURST_TENANT_INDEX = 9;
  private static final Duration SHORT_DURATION = Duration.ofSeconds(20);
  private static final Duration RETURN_DURATION = Duration.ofSeconds(10);
  private static final Duration PIPELINE_RECOVERY_DURATION = Duration.ofSeconds(80);

  /** The target for the age through a fault. */
  private static final Duration TARGET_AGE = Duration.ofSeconds(10);

  /** The greatest age and lag at the end of a period, which release 0.4.0 can meet too. */
  private static final Duration RECOVERED_AGE = Duration.ofSeconds(30);

  /**
   * What the periods do not show.
   *
   * @param hbaseRecoverySeconds by fault: until the RegionServer's regions were open elsewhere
   * @param timedOutPeriods the periods that ended before the tenants had recovered
   * @param overTargetPeriods the periods whose worst age exceeded the target
   */
  public record Result(
      Map<String, Double> hbaseRecoverySeconds,
      List<String> timedOutPeriods,
      List<String> overTargetPeriods) {
    @Override
    public String toString() {
      return "HBase's own recovery           "
          + Maps.transformValues(hbaseRecoverySeconds, Report::formatSeconds)
          + (timedOutPeriods.isEmpty() ? "" : "\nNot recovered at the timeout   " + timedOutPeriods)
          + "\nWorst age above %d s           %s"
              .formatted(TARGET_AGE.toSeconds(), overTargetPeriods);
    }
  }

  private final ScenarioPlan plan;
  private final Testbed testbed;
  private final Recorder recorder;
  private final FullRunner fulls;
  private final List<String> timedOutPeriods = new ArrayList<>();
  private final List<String> overTargetPeriods = new ArrayList<>();
  private final Map<String, Double> hbaseRecoverySeconds = new LinkedHashMap<>();
  private final List<List<Sample>> samplesByFault = new ArrayList<>();

  PeakFaults(ScenarioPlan plan, Testbed testbed, Recorder recorder, FullRunner fulls) {
    this.plan = plan;
    this.testbed = testbed;
    this.recorder = recorder;
    this.fulls = fulls;
  }

  /** Refuses a cluster that would not survive the faults, or whose nodes cannot be signalled. */
  static void checkCluster(ClusterSpec spec, List<PeakFault> faults) {
    if (spec.listNodes().stream().map(Node::host).distinct().count() > 1) {
      throw new ConfigException("--peak-faults needs a cluster on one host");
    }
    for (PeakFault fault : faults) {
      for (Role role : fault.roles) {
        if (role != Role.ZOOKEEPER && spec.listNodes(fault.site, role).size() < 2) {
          throw new ConfigException(
              "--peak-faults needs at least 2 nodes of role %s at site %s for %s, and no --peer"
                  .formatted(role, fault.site, fault));
        }
      }
    }
  }

  Result injectAll(TrafficWorkload traffic) throws IOException, InterruptedException {
    for (PeakFault fault : plan.faults()) {
      if (fault == PeakFault.BURST) {
        List<String> tenants = traffic.getTenants();
        String tenant = tenants.get(Math.min(BURST_TENANT_INDEX, tenants.size() - 1));
        traffic.setBurst(tenant, BURST_FACTOR);
        recordFault(fault, sample -> true);
        traffic.setBurst(tenant, 1);
      } else {
        injectFault(fault);
      }
    }
    return new Result(
        hbaseRecoverySeconds, List.copyOf(timedOutPeriods), List.copyOf(overTargetPeriods));
  }

  /** Lists the samples that were taken during each fault. */
  List<List<Sample>> listSamplesByFault() {
    return samplesByFault;
  }

  /** Tests whether every tenant has advanced past {@code faultTime} and is within the target. */
  static boolean isRecovered(Sample sample, long faultTime) {
    return sample.hasReached(computeRecoveredTime(sample, faultTime));
  }

  /**
   * Tests whether {@code fault} has lasted its minimum duration, and every tenant has advanced to a
   * time at which it had lasted longer than the target. Work that was in flight cannot achieve
   * that.
   */
  static boolean isRecoveredDuring(PeakFault fault, Sample sample, long faultTime) {
    Duration minDuration =
        fault.length == PeakFault.Length.PIPELINE_RECOVERY
            ? PIPELINE_RECOVERY_DURATION
            : SHORT_DURATION;
    return sample.time() >= faultTime + minDuration.toMillis()
        && isRecoveredSince(fault, sample, faultTime + TARGET_AGE.toMillis());
  }

  /** The remote HBase waits for its DataNode or ZooKeeper, so standbys count after their return. */
  private static boolean isRecoveredSince(PeakFault fault, Sample sample, long time) {
    return fault == PeakFault.REMOTE_DATANODE_PAUSED || fault == PeakFault.REMOTE_ZOOKEEPER_PAUSED
        ? sample.time() - sample.getWorstAgeMillis() >= computeRecoveredTime(sample, time)
        : isRecovered(sample, time);
  }

  private static long computeRecoveredTime(Sample sample, long faultTime) {
    return Math.max(faultTime, sample.time() - RECOVERED_AGE.toMillis());
  }

  private void injectFault(PeakFault fault) throws IOException, InterruptedException {
    DevCluster cluster = testbed.cluster();
    List<Node> nodes = new ArrayList<>();
    for (Role role : fault.roles) {
      nodes.add(selectNode(fault.site, role));
    }
    Recorder.Condition end =
        fault.length == PeakFault.Length.REGION_RECOVERY
            ? createRegionCondition(fault, nodes.get(0))
            : sample -> true;
    for (Node node : nodes) {
      if (fault.kills) {
        cluster.killNode(node.getName());
      } else {
        cluster.pauseNode(node.getName());
      }
    }
    recordFault(fault, end);
    Future<Boolean> returned =
        Scenario.startTask(
            "node-return",
            () -> {
              for (Node node : nodes) {
                if (node.role() == Role.NAMENODE) {
                  // A NameNode that resumes after its successor has fenced it exits.
                  cluster.killNode(node.getName());
                  cluster.startNode(node.getName());
                } else if (fault.kills) {
                  cluster.startNode(node.getName());
                } else {
                  cluster.resumeNode(node.getName());
                }
              }
              return true;
            });
    long returnTime = System.currentTimeMillis();
    recordPeriod(
        fault + " ended",
        sample ->
            returned.isDone()
                && sample.time() >= returnTime + RETURN_DURATION.toMillis()
                && end.isMet(sample)
                && isRecovered(sample, returnTime));
    IoFutures.getResultInterruptibly(returned);
  }

  /** The writers block until the regions are open, so the period includes their restart. */
  private Recorder.Condition createRegionCondition(PeakFault fault, Node node) throws IOException {
    List<ServerName> survivors;
    Set<RegionInfo> offlineRegions;
    try (Admin admin = testbed.source().getAdmin()) {
      survivors = new ArrayList<>(admin.getRegionServers());
      ServerName lost = Iterables.find(survivors, server -> server.getPort() == node.port());
      survivors.remove(lost);
      offlineRegions = new HashSet<>(admin.getRegions(lost));
    }
    long faultTime = System.currentTimeMillis();
    return sample -> {
      try (Admin admin = testbed.source().getAdmin()) {
        // A region that was splitting or merging reopens under another name.
        for (ServerName server : survivors) {
          for (RegionInfo region : admin.getRegions(server)) {
            offlineRegions.removeIf(offline -> offline.equals(region) || offline.isOverlap(region));
          }
        }
      }
      if (!offlineRegions.isEmpty()) {
        return false;
      }
      double seconds =
          hbaseRecoverySeconds.computeIfAbsent(
              fault.toString(), name -> (sample.time() - faultTime) / 1e3);
      return sample.hasReached(faultTime + (long) (seconds * 1e3));
    };
  }

  private void recordFault(PeakFault fault, Recorder.Condition end)
      throws IOException, InterruptedException {
    int firstIndex = recorder.getSamples().size();
    long faultTime = System.currentTimeMillis();
    recordPeriod(
        fault.toString(),
        sample -> end.isMet(sample) && isRecoveredDuring(fault, sample, faultTime));
    List<Sample> samples = recorder.getSamples();
    samplesByFault.add(samples.subList(firstIndex, samples.size()));
  }

  private void recordPeriod(String name, Recorder.Condition end)
      throws IOException, InterruptedException {
    Recorder.Condition condition =
        sample -> {
          fulls.pollCompletion();
          return end.isMet(sample);
        };
    if (!recorder.recordPeriod(Phase.FAULTS, name, plan.faultTimeout(), condition)) {
      timedOutPeriods.add(name);
    }
    List<Period> periods = recorder.getPeriods();
    if (periods.get(periods.size() - 1).recoveryPointAge().worst() > TARGET_AGE.toSeconds()) {
      overTargetPeriods.add(name);
    }
  }

  /** Selects the node whose loss costs most: the active one, or the large tenant's owner. */
  private Node selectNode(Site site, Role role) throws IOException {
    List<Node> nodes = testbed.cluster().getSpec().listNodes(site, role);
    return switch (role) {
      case AGENT, SERVER -> findLargeTenantOwner(site, role);
      case MASTER -> {
        try (Admin admin = testbed.source().getAdmin()) {
          int port = admin.getMaster().getPort();
          yield findNode(nodes, port);
        }
      }
      case NAMENODE -> {
        try (FileSystem hdfs = FileSystem.newInstance(testbed.cluster().loadConfiguration(site))) {
          int port = HAUtil.getAddressOfActive(hdfs).getPort();
          yield findNode(nodes, port);
        }
      }
      case REGIONSERVER -> nodes.get(hbaseRecoverySeconds.size() % nodes.size());
      // A DataNode that has just restarted is in no WAL's pipeline.
      default -> nodes.get(samplesByFault.size() % nodes.size());
    };
  }

  private static Node findNode(List<Node> nodes, int port) {
    return nodes.stream().filter(node -> node.port() == port).findAny().orElseThrow();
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
