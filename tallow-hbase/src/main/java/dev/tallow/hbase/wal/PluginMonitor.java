package dev.tallow.hbase.wal;

import com.google.common.collect.Sets;
import dev.tallow.common.model.Event;
import dev.tallow.common.work.Failures;
import dev.tallow.operations.status.Coverage;
import dev.tallow.plugin.PluginSettings;
import dev.tallow.plugin.source.LossRecord;
import dev.tallow.plugin.source.SampleService;
import dev.tallow.plugin.source.ServerSample;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;

/** Reports the source plugin's state and sets its kill switch. It needs no running agent. */
public final class PluginMonitor {
  private final SourceCluster cluster;
  private final Set<String> coveredServers = ConcurrentHashMap.newKeySet();

  public PluginMonitor(Configuration configuration, URI spool) throws IOException {
    this.cluster = SourceCluster.open(configuration, spool);
  }

  /** Lists the losses that the cleaners and RegionServers recorded, oldest first. */
  public List<LossRecord> listLosses() throws IOException {
    return cluster.control().listLosses("").stream()
        .filter(loss -> !loss.isInclusion())
        .sorted(Comparator.comparingLong(LossRecord::time))
        .toList();
  }

  /** Returns the bytes of WALs and bulk-loaded files whose deletion the plugin vetoes. */
  public long getHeldBytes() throws IOException {
    return cluster.control().readHeldBytes();
  }

  /** Sets or clears the kill switch. Every tenant is re-baselined after it was set. */
  public void setDisabled(boolean disabled) throws IOException {
    cluster.flags().setDisabled(disabled);
  }

  /** As {@link #readCoverage}, with one line for each problem. */
  public List<String> checkCoverage() throws IOException {
    return readCoverage().listProblems();
  }

  /** Asks the master and every live RegionServer. */
  public Coverage readCoverage() throws IOException {
    if (cluster.flags().isDisabled()) {
      return new Coverage(List.of("the plugin's kill switch is set"), Map.of());
    }
    Coverage coverage = new Coverage(new ArrayList<>(), new TreeMap<>());
    try (SampleClient client = new SampleClient(cluster.configuration())) {
      addSample(coverage, "the master", () -> client.sampleMaster(SampleService.Purpose.COVERAGE));
      coveredServers.retainAll(cluster.control().listServers());
      for (String server : cluster.wals().listServers().live()) {
        addSample(coverage, server, () -> sampleRegionServer(client, server));
      }
    }
    return coverage;
  }

  /** Lists the live RegionServers whose plugin cannot detect an emptied or older spool. */
  public List<String> listOutdatedServers() throws IOException {
    Set<String> servers =
        Sets.intersection(cluster.wals().listServers().live(), cluster.control().listServers());
    return List.copyOf(Sets.difference(servers, cluster.flags().listWriters()));
  }

  private ServerSample sampleRegionServer(SampleClient client, String server) throws IOException {
    ServerSample sample = client.sampleRegionServer(server, SampleService.Purpose.COVERAGE);
    if (sample.faults().isEmpty() && !coveredServers.contains(server)) {
      // Makes the server write the records again that the spool has lost.
      client.sampleRegionServer(server, SampleService.Purpose.CAPTURE);
      if (!cluster.control().getServer(server).isCovered()) {
        throw new IOException(
            PluginSettings.SPOOL_KEY
                + " differs from the agents' spool, or the spool was deleted under an older plugin; restart the server");
      }
      coveredServers.add(server);
    }
    return sample;
  }

  private static void addSample(Coverage coverage, String server, Callable<ServerSample> sampler) {
    try {
      sampler.call().faults().forEach(fault -> coverage.faults().add(server + ": " + fault));
    } catch (Exception e) {
      coverage.silentProcesses().put(server, Failures.describeFailure(e));
    }
  }

  /** Returns one event for each tenant of each loss. */
  public List<Event> listLossEvents() throws IOException {
    return listLosses().stream().flatMap(PluginMonitor::convertLoss).toList();
  }

  /** A loss whose tenants are unknown becomes one event without a tenant. */
  private static Stream<Event> convertLoss(LossRecord loss) {
    Event.Type type = loss.capBreach() ? Event.Type.CAP_BREACH : Event.Type.CAPTURE_LOSS;
    Stream<String> tenants =
        loss.tenants().isEmpty() ? Stream.of((String) null) : loss.tenants().stream();
    return tenants.map(
        tenant ->
            new Event(
                loss.time(), type, tenant, "backup", loss.fromTime(), loss.time(), loss.message()));
  }
}
