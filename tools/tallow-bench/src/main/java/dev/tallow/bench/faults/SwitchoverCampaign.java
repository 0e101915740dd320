package dev.tallow.bench.faults;

import com.google.common.base.Stopwatch;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Node;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** Switches one tenant back and forth under clients, and then promotes it without the source. */
final class SwitchoverCampaign {
  private static final Duration LOAD_TIMEOUT = Duration.ofMinutes(30);
  private static final int CLIENTS_PER_SITE = 4;
  private static final Duration WRITE_DELAY = Duration.ofMillis(10);

  /** A fault begins within this time of the request, so that it can fall into any phase. */
  private static final int MAX_FAULT_DELAY_MILLIS = 6_000;

  private final DevCluster cluster;
  private final TwoSiteClients clients;
  private final CampaignLog log;
  private final SplittableRandom random;
  private final TallowCli cli;
  private final ProcessFaults processes;
  private final MovingTenant tenant;

  SwitchoverCampaign(
      DevCluster cluster, TwoSiteClients clients, CampaignLog log, SplittableRandom random) {
    this.cluster = cluster;
    this.clients = clients;
    this.log = log;
    this.random = random;
    this.cli = new TallowCli(cluster.getConfigFile());
    this.processes = new ProcessFaults(cluster, log);
    this.tenant = new MovingTenant(clients, cli, log);
  }

  /** Describes each switchover. They alternate, and end at the source. */
  List<TwoSiteClients.Observation> runRoundTrips(int count, boolean injectsFaults)
      throws IOException, InterruptedException {
    List<TwoSiteClients.Observation> observations = new ArrayList<>();
    tenant.waitUntilCurrent();
    try (Loops loops = new Loops(log)) {
      loops.start("supervisor", Duration.ofSeconds(1), processes::restartExitedNodes);
      clients.startClients(loops, CLIENTS_PER_SITE, WRITE_DELAY);
      for (int index = 0; index < 2 * count; index++) {
        Site target = tenant.getSecondary();
        try (Loops faults = new Loops(log)) {
          if (injectsFaults) {
            SplittableRandom faultRandom = random.split();
            faults.start("fault", Duration.ofDays(1), () -> injectFault(faultRandom, faults));
          }
          observations.add(
              tenant.switchOver(injectsFaults ? MovingTenant.FAULT_TIMEOUT : MovingTenant.TIMEOUT));
        }
        log.print("the " + target + " site is primary: " + observations.get(index));
        tenant.checkSites();
      }
    }
    if (count > 0) {
      tenant.checkRestore();
    }
    processes.checkPluginAborts();
    return observations;
  }

  private void injectFault(SplittableRandom faultRandom, Loops faults)
      throws IOException, InterruptedException {
    List<Role> roles = List.of(Role.SERVER, Role.AGENT, Role.MASTER, Role.REGIONSERVER);
    Role role = roles.get(faultRandom.nextInt(roles.size()));
    List<Node> nodes =
        cluster.getSpec().listNodes().stream().filter(node -> node.role() == role).toList();
    faults.sleep(faultRandom.nextInt(MAX_FAULT_DELAY_MILLIS));
    processes.injectFault(
        faultRandom.nextBoolean() ? FaultKind.KILL : FaultKind.PAUSE, nodes, faultRandom, faults);
  }

  /**
   * Kills the source site, and promotes every tenant after {@code delay}. Returns the time from the
   * command's start until it has ended and every region of the table has taken a put.
   */
  long promoteWithoutSource(List<String> otherTenants, Duration delay)
      throws IOException, InterruptedException {
    Set<Long> rows = clients.copyAcknowledgedRows();
    cli.waitUntilCurrent(otherTenants, System.currentTimeMillis(), LOAD_TIMEOUT);
    tenant.waitUntilCurrent();
    for (Node node : cluster.getSpec().listNodes()) {
      if (node.site() == Site.SOURCE) {
        cluster.killNode(node.getName());
      }
    }
    Thread.sleep(delay.toMillis());
    log.print("promoting");
    Stopwatch stopwatch = Stopwatch.createStarted();
    cli.runJson("standby", "promote", "--all");
    clients.probeRegions(Site.REMOTE);
    long millis = stopwatch.elapsed().toMillis();
    tenant.checkRows(rows, Site.REMOTE, TwoSiteClients.TENANT);
    clients.checkSmallTenants(otherTenants);
    return millis;
  }
}
