package dev.tallow.tests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Node;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.plugin.standby.StandbyPluginSettings;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.harness.ExternalProgram;
import dev.tallow.workload.Cut;
import dev.tallow.workload.history.HistoryWorkload;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows the rolling upgrade of docs/install.md under load, from an earlier release to this build.
 * The daemons change with a backlog in the spool and the earlier plugin running. One earlier agent
 * and one earlier server stay for a while, and must harm nothing. The earlier release also holds
 * one tenant, and promotes another, which fails back after the upgrade. Run it with {@code
 * -Dit.test=RollingUpgradeTrial -Dupgrade.from=DIRECTORY_OF_THAT_RELEASE}.
 */
class RollingUpgradeTrial {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration PHASE = Duration.ofSeconds(40);
  private static final List<String> TENANTS = List.of("acme", "globex", "initech", "umbrella");
  private static final int CONCURRENT_RESTORES = 4;
  private static final String HELD = "held";
  private static final String PROMOTED = "promoted";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final String oldLauncher =
      Path.of(System.getProperty("upgrade.from"), "bin/tallow").toString();
  private DevCluster cluster;

  @AfterEach
  void stopCluster() throws Exception {
    if (cluster != null) {
      cluster.stop();
    }
  }

  @Test
  void everyCutOfTheUpgradeRestoresExactly() throws Exception {
    runOldDevCommand(
        "up",
        "--agents=2",
        "--servers=2",
        "--region-servers=2",
        "--port-base=" + ClusterFixture.getPortBase());
    cluster = DevCluster.open(directory.resolve("cluster"));
    TallowCli cli = new TallowCli(cluster.getConfigFile());
    try (Connection source =
            ConnectionFactory.createConnection(cluster.loadConfiguration(Site.SOURCE));
        Connection remote =
            ConnectionFactory.createConnection(cluster.loadConfiguration(Site.REMOTE));
        HistoryWorkload history = new HistoryWorkload(source, 7, 200);
        HistoryWorkload heldHistory = new HistoryWorkload(source, 8, 30);
        HistoryWorkload originHistory = new HistoryWorkload(source, 9, 30);
        HistoryWorkload promotedHistory = new HistoryWorkload(remote, 10, 30)) {
      for (String tenant : TENANTS) {
        history.addTable(tenant, "t");
      }
      heldHistory.addTable(HELD, "t");
      originHistory.addTable(PROMOTED, "t");
      history.start();
      heldHistory.start();
      originHistory.start();
      waitUntilCurrent(cli, "the start of the load");
      List<Long> cuts = new ArrayList<>(List.of(waitUntilCurrent(cli, "the baselines")));
      cli.waitUntilCurrent(List.of(HELD), cuts.get(0), TIMEOUT);
      runOldCommand("hold", HELD);
      TallowCli.BackupStatus promotedFull = promoteAndBackUp(cli, originHistory, promotedHistory);
      long heldSyncPoint = cli.getStatus().get(HELD).syncPoint();
      List<TallowCli.BackupStatus> oldBackups = listCompleteBackups(cli, TENANTS.get(0));

      upgradeDaemons(cli, cuts);
      upgradePlugin(cli, cuts);
      long pluginUpgradeEnd = cuts.get(cuts.size() - 1);
      String promotedId =
          cli.runJson("standby", "failback", PROMOTED, "--dry-run").path("promoted_id").asText();
      long promotedCut = failBack(cli, promotedHistory);
      for (Role role : List.of(Role.SERVER, Role.AGENT)) {
        attemptRollback(cli, role);
        cuts.add(waitUntilCurrent(cli, "the rollback of every " + role));
      }
      history.stop();
      heldHistory.stop();
      long end = waitUntilCurrent(cli, "the end of the load");

      assertThat(cli.getStatus().get(HELD).syncPoint()).isEqualTo(heldSyncPoint);
      cli.runJson("release", HELD);
      cli.waitUntilCurrent(List.of(HELD, PROMOTED), end, TIMEOUT);

      cli.runJson("check");
      for (String tenant : TENANTS) {
        checkCopies(cli, remote, history, tenant, end, cuts);
      }
      checkCopies(cli, remote, heldHistory, HELD, end, cuts);
      for (HistoryWorkload workload : List.of(originHistory, promotedHistory)) {
        workload.check(PROMOTED, source, PROMOTED, Cut.at(end)).requireValid();
        checkCopies(cli, remote, workload, PROMOTED, end, List.of(end));
        checkRestores(cli, remote, workload, promotedId, List.of(promotedCut));
      }
      checkRestores(cli, remote, originHistory, PROMOTED, cuts.subList(0, 1));
      checkBackup(cli, remote, promotedHistory, promotedId, promotedFull);
      for (TallowCli.BackupStatus backup : oldBackups) {
        checkBackup(cli, remote, history, TENANTS.get(0), backup);
      }
      cli.runJson("verify", "--deep");
      checkEvents(cli, pluginUpgradeEnd);
    }
  }

  /** The only loss is the promoted copy's log from before the remote site had the new plugin. */
  private static void checkEvents(TallowCli cli, long pluginUpgradeEnd) throws Exception {
    JsonNode events = cli.runJson("events");
    assertThat(events.findValuesAsText("type"))
        .doesNotContain("cap_breach", "corruption", "repository_loss", "chain_mismatch");
    for (JsonNode event : events.findParents("type")) {
      if (event.path("type").asText().equals("capture_loss")) {
        assertThat(event.path("tenant").asText()).isEqualTo(PROMOTED);
        assertThat(event.path("message").asText()).contains("ran without the plugin");
        assertThat(TallowCli.parseTime(event, "gap_to")).isBetween(1L, pluginUpgradeEnd);
      }
    }
  }

  /** Checks the standby at {@code end}, and a restore of each of {@code cuts}. */
  private static void checkCopies(
      TallowCli cli,
      Connection remote,
      HistoryWorkload history,
      String tenant,
      long end,
      List<Long> cuts)
      throws Exception {
    history.check(tenant, remote, tenant, Cut.at(end)).requireValid();
    checkRestores(cli, remote, history, tenant, cuts);
  }

  /** {@code tenant} is a name or an id. */
  private static void checkRestores(
      TallowCli cli, Connection remote, HistoryWorkload history, String tenant, List<Long> cuts)
      throws Exception {
    ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_RESTORES);
    try {
      Map<Long, Future<String>> namespacesByCut = new TreeMap<>();
      for (long cut : cuts) {
        namespacesByCut.put(cut, executor.submit(() -> cli.restoreTime(tenant, cut)));
      }
      for (Map.Entry<Long, Future<String>> restore : namespacesByCut.entrySet()) {
        history
            .check(getName(tenant), remote, restore.getValue().get(), Cut.at(restore.getKey()))
            .requireValid();
      }
    } finally {
      executor.shutdownNow();
    }
  }

  private static String getName(String tenant) {
    return tenant.replaceFirst("@.*", "");
  }

  private static void checkBackup(
      TallowCli cli,
      Connection remote,
      HistoryWorkload history,
      String tenant,
      TallowCli.BackupStatus backup)
      throws Exception {
    history
        .check(getName(tenant), remote, cli.restoreBackup(tenant, backup), Cut.at(backup.cut()))
        .requireValid();
  }

  private static List<TallowCli.BackupStatus> listCompleteBackups(TallowCli cli, String tenant)
      throws Exception {
    List<TallowCli.BackupStatus> backups =
        cli.listBackups(tenant).stream().filter(TallowCli.BackupStatus::isComplete).toList();
    assertThat(backups).isNotEmpty();
    return backups;
  }

  /** Promotes with the earlier release, moves the load to the copy, and returns a full of it. */
  private TallowCli.BackupStatus promoteAndBackUp(
      TallowCli cli, HistoryWorkload originHistory, HistoryWorkload promotedHistory)
      throws Exception {
    originHistory.stop();
    cli.waitUntilCurrent(List.of(PROMOTED), System.currentTimeMillis(), TIMEOUT);
    runOldCommand("standby", "promote", PROMOTED);
    promotedHistory.addTable(PROMOTED, "created_after_promotion");
    promotedHistory.start();
    runLoad();
    return cli.getBackup(
        cli.runJson("backup", "start", PROMOTED, "--full", "--wait").path("id").asText());
  }

  /** Rejoins under load and switches over. Returns a cut in the promoted copy's log. */
  private static long failBack(TallowCli cli, HistoryWorkload promotedHistory) throws Exception {
    long cut = cli.runIncremental(PROMOTED).cut();
    cli.runJson("standby", "rejoin", PROMOTED);
    promotedHistory.stop();
    cli.runJson("standby", "switchover", PROMOTED, "--to", "source");
    return cut;
  }

  private void upgradePlugin(TallowCli cli, List<Long> cuts) throws Exception {
    setProperties(Site.REMOTE, StandbyPluginSettings.getProperties());
    setProperties(
        Site.SOURCE, StandbyPluginSettings.getSourceProperties(cluster.getSpoolUri().toString()));
    for (Role role : List.of(Role.MASTER, Role.REGIONSERVER)) {
      for (Node node : cluster.getSpec().listNodes()) {
        if (node.role() == role) {
          upgradeNode(node.getName());
          cuts.add(waitUntilCurrent(cli, node.getName()));
        }
      }
    }
  }

  private void upgradeDaemons(TallowCli cli, List<Long> cuts) throws Exception {
    runOldDevCommand("link", "--down");
    cuts.add(runLoad());
    upgradeNode("remote-server-1");
    upgradeNode("source-agent-1");
    cuts.add(runLoad());
    runOldDevCommand("link", "--up");
    cuts.add(runLoad());
    cuts.add(waitUntilCurrent(cli, "the outage, beside the earlier daemons"));
    cli.runJson("backup", "start", TENANTS.get(0), "--full", "--wait");
    upgradeNode("remote-server-2");
    cuts.add(runLoad());
    upgradeNode("source-agent-2");
    cuts.add(waitUntilCurrent(cli, "the upgrade of the last daemon"));
    for (String tenant : TENANTS) {
      cli.runJson("backup", "start", tenant, "--full", "--wait");
    }
    TallowCli.Output check =
        TallowCli.runLauncher(
            List.of("--config", cluster.getConfigFile().toString(), "check"), TIMEOUT);
    System.out.println("UPGRADE check before the plugin's upgrade: " + check.stdout());
    assertThat(check.exitCode()).isEqualTo(1);
    assertThat(check.stdout())
        .contains(StandbyPluginSettings.getProperties().values().toArray(String[]::new));
  }

  /** Sets the plugin's properties, which HBase's processes read at their next start. */
  private void setProperties(Site site, Map<String, String> properties) throws IOException {
    Path file = cluster.getDirectory().resolve("conf/" + site + "/hbase-site.xml");
    Configuration configuration = new Configuration(false);
    configuration.addResource(file.toUri().toURL());
    properties.forEach(configuration::set);
    try (OutputStream output = Files.newOutputStream(file)) {
      configuration.writeXml(output);
    }
  }

  /** Lets the workload run for one phase, and returns a time in the middle of it. */
  private static long runLoad() throws InterruptedException {
    Thread.sleep(PHASE.toMillis());
    return System.currentTimeMillis() - PHASE.toMillis() / 2;
  }

  private void upgradeNode(String name) throws Exception {
    stopNode(cluster.getNode(name));
    cluster.startNode(name);
  }

  private void runOldDevCommand(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of("dev"));
    command.addAll(List.of(arguments));
    command.add("--dir=" + directory.resolve("cluster"));
    runOldLauncher(command);
  }

  private void runOldCommand(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add("--config=" + cluster.getConfigFile());
    runOldLauncher(command);
  }

  private void runOldLauncher(List<String> arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of("env", "TALLOW_SKIP_BUILD=1", oldLauncher));
    command.addAll(arguments);
    ExternalProgram.runCommand(directory, "", command);
  }

  /** The guide asks for an orderly stop of HBase's processes. Daemons may be killed. */
  private void stopNode(Node node) throws Exception {
    if (node.role() == Role.SERVER || node.role() == Role.AGENT) {
      cluster.killNode(node.getName());
      return;
    }
    cluster.findProcess(node.getName()).orElseThrow().destroy();
    await().atMost(TIMEOUT).until(() -> cluster.findProcess(node.getName()).isEmpty());
  }

  /** Runs the earlier release in {@code role} while every object is read, and upgrades again. */
  private void attemptRollback(TallowCli cli, Role role) throws Exception {
    List<String> names =
        cluster.getSpec().listNodes().stream()
            .filter(node -> node.role() == role)
            .map(Node::getName)
            .toList();
    for (String name : names) {
      cluster.killNode(name);
      runOldDevCommand("start", name);
    }
    TallowCli.Output verification =
        TallowCli.runLauncher(
            List.of("--config", cluster.getConfigFile().toString(), "verify", "--deep"), TIMEOUT);
    System.out.println("UPGRADE verify after a rollback: " + verification);
    for (String name : names) {
      cluster.killNode(name);
      cluster.startNode(name);
    }
    assertThat(cli.runJson("events").findValuesAsText("type")).doesNotContain("corruption");
  }

  private static long waitUntilCurrent(TallowCli cli, String step) throws Exception {
    long time = System.currentTimeMillis();
    cli.waitUntilCurrent(TENANTS, time, TIMEOUT);
    System.out.printf("UPGRADE current %d ms after %s%n", System.currentTimeMillis() - time, step);
    return time;
  }
}
