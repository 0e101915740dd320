package dev.tallow.tests.install;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Installation;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.wal.PluginMonitor;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.store.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows docs/install.md from the archive, outside the checkout. The dev cluster supplies only
 * HBase; the daemons run from the files that {@code init} wrote. The repository is on S3 if
 * SeaweedFS is installed.
 */
class InstallationIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final byte[] FAMILY = Bytes.toBytes("f");
  private static final String SNAPSHOT = "tallow-full-0123456789abcdef";

  private final int portBase = ClusterFixture.getPortBase();
  private final int linkPort = portBase + ClusterSpec.PORT_COUNT - 11;
  private final int serverPort = linkPort - 1;
  private final int agentPort = linkPort - 2;
  private final List<AutoCloseable> resources = new ArrayList<>();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private InstallGuide guide;
  private DevCluster cluster;
  private Connection source;
  private Connection remote;
  private Process agent;
  private int rowCount;

  @AfterEach
  void stopProcesses() throws Exception {
    for (int index = resources.size() - 1; index >= 0; index--) {
      resources.get(index).close();
    }
  }

  @Test
  void systemdAcceptsTheUnits() throws Exception {
    guide = new InstallGuide(Installation.getCurrent().home(), directory);
    guide.runSection("Unpack");
    guide.verifyUnits();
  }

  @Test
  void theGuideInstallsOperatesAndUninstalls() throws Exception {
    guide = new InstallGuide(Installation.getCurrent().home(), directory);
    guide.runSection("Unpack");
    guide.runScript(
        "source opt/tallow/completion/tallow.bash; complete -p tallow; test -s opt/tallow/LICENSE -a -s opt/tallow/plugin/tallow-plugin.jar",
        0);
    startCluster();
    configureSites();
    assertThat(guide.runSection("Install the plugin"))
        .contains(
            "acme:t (SKIP_WAL)",
            "cleaner runs every 2 s",
            "excluded: hbase, scratch_tmp",
            "source.WalCleaner</value>",
            "StandbyRegionObserver</value>");

    startUnit("server", guide.getConfigDirectory(), serverPort);
    startAgent();
    assertThat(guide.runSection("Start")).contains("acme").doesNotContain("scratch_tmp");
    assertRestored("acme", "acme_copy");

    rotateKeys();
    guide.runSection("Rotate the link's certificates");
    Files.copy(
        guide.getConfigDirectory().resolve("api/api-remote.pem"), directory.resolve("old-api.pem"));
    guide.runSection("Rotate the API's certificates");
    assertThat(
            guide.runScript("tallow backup list acme --set api.tls-trust=old-api.pem", 1).stderr())
        .contains("certif");
    stopAgent();
    includeEveryNamespace();
    writeRows();
    startAgent();
    guide.runSection("Rolling upgrade");
    guide.runScript(
        "tallow wait scratch_tmp --time now; tallow restore scratch_tmp --latest --to-namespace scratch_copy",
        0);
    assertRestored("scratch_tmp", "scratch_copy");

    uninstallSource();
    guide.runScript("tallow restore acme --latest --to-namespace acme_final", 0);
    assertRestored("acme", "acme_final");
    assertThat(guide.runScript("tallow check --site source", 1).stdout())
        .contains("kill switch is set");
    assertThat(guide.runSection("Kill switch")).contains("is set", "is clear");
    // The plugin writes the records again that the uninstallation deleted.
    assertThat(guide.runScript("tallow check --site source", 0).stdout())
        .doesNotContain("kill switch is set")
        .containsPattern("ok +source +plugin +runs on");
    assertThat(guide.listPendingSections()).isEmpty();
  }

  private void startCluster() throws Exception {
    guide.unpackTools();
    resources.add(() -> guide.runScript("tallow dev down --dir cluster", 0));
    guide.runScript(
        "tallow dev up --dir cluster --agents 0 --servers 0 --region-servers 1 --remote-region-servers 1 --data-nodes 1 --port-base "
            + portBase,
        0);
    cluster = DevCluster.open(directory.resolve("cluster"));
    source = ConnectionFactory.createConnection(cluster.loadConfiguration(Site.SOURCE));
    remote = ConnectionFactory.createConnection(cluster.loadConfiguration(Site.REMOTE));
    resources.addAll(List.of(source, remote));
    try (Admin admin = source.getAdmin()) {
      for (String namespace : List.of("acme", "scratch_tmp")) {
        admin.createNamespace(NamespaceDescriptor.create(namespace).build());
        admin.createTable(
            TableDescriptorBuilder.newBuilder(TableName.valueOf(namespace, "t"))
                .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
                .setDurability(Durability.SKIP_WAL)
                .build());
      }
    }
    writeRows();
  }

  private void configureSites() throws Exception {
    String repository = cluster.getRepositoryUri().toString();
    Map<String, String> values =
        new TreeMap<>(Map.of("capture.interval", "500ms", "log.seal-interval", "1s"));
    if (S3Server.isInstalled() || System.getenv("CI") != null) {
      S3Server s3 = new S3Server(Files.createDirectory(directory.resolve("s3")), linkPort + 1);
      resources.add(s3);
      s3.openStore("repository");
      repository = "s3://" + S3Server.BUCKET + "/repository";
      values.putAll(s3.getSettingValues());
    }
    guide.replaceValue(
        "tallow init",
        values.entrySet().stream()
            .map(entry -> " --set " + entry)
            .collect(Collectors.joining("", "tallow init", "")));
    guide.replaceValue("/etc/hbase", cluster.getDirectory().resolve("conf"));
    guide.replaceValue("hdfs://source/tallow/spool", cluster.getSpoolUri());
    guide.replaceValue("hdfs://remote/tallow/repository", repository);
    guide.replaceValue("0.0.0.0:7420", "127.0.0.1:" + linkPort);
    guide.replaceValue("backup1:7420", "127.0.0.1:" + linkPort);
    guide.replaceValue("0.0.0.0:7421", "127.0.0.1:" + serverPort);
    guide.replaceValue("backup1:7421", "127.0.0.1:" + serverPort);
    guide.replaceValue("agent1:7421", "127.0.0.1:" + agentPort);
    guide.runSection("Configure");
  }

  private void rotateKeys() throws Exception {
    String otherHost = " --set repository.key-file=other.key";
    guide.runScript(
        "tallow keys import master-keys.txt" + otherHost + "; tallow keys rotate" + otherHost, 0);
    assertThat(guide.runScript("tallow keys retire" + otherHost, 1).stderr())
        .contains("servers [server1.example] have not reported key");

    guide.runSection("Rotate the master key");

    assertThat(MasterKeys.read(guide.getConfigDirectory().resolve("repository.key")).getKeyCount())
        .isOne();
    assertThat(
            guide
                .runScript(
                    "tallow check --site remote --set repository.key-file=master-keys.txt", 1)
                .stdout())
        .contains("master-keys.txt does not decrypt the keys of acme@");
  }

  private void includeEveryNamespace() throws IOException {
    Path file = guide.getConfigDirectory().resolve("source/tallow.yaml");
    Files.writeString(
        file, Files.readString(file).replace("\nnamespaces.exclude", "\n#namespaces.exclude"));
  }

  private void uninstallSource() throws Exception {
    assertThat(guide.runScript("tallow uninstall", 1).stderr())
        .contains("agents [agent1.example] are running");
    stopAgent();
    FileSystem files = FileSystem.get(source.getConfiguration());
    org.apache.hadoop.fs.Path archive = new org.apache.hadoop.fs.Path("/hbase/oldWALs");
    try (Admin admin = source.getAdmin()) {
      admin.snapshot(SNAPSHOT, TableName.valueOf("acme:t"));
      admin.snapshot("operators-own", TableName.valueOf("acme:t"));
      for (ServerName server : admin.getRegionServers()) {
        admin.flushRegionServer(server);
        admin.rollWALWriter(server);
      }
      PluginMonitor monitor = new PluginMonitor(source.getConfiguration(), cluster.getSpoolUri());
      await().atMost(TIMEOUT).until(() -> monitor.getHeldBytes() > 0);
      JsonNode dryRun = guide.runScript("tallow uninstall --dry-run --json", 0).parseJson();
      assertThat(dryRun.path("held_bytes").asLong()).isPositive();
      assertThat(admin.listSnapshots()).hasSize(2);

      assertThat(guide.runSection("Uninstall")).contains(SNAPSHOT);

      assertThat(admin.listSnapshots())
          .extracting(snapshot -> snapshot.getName())
          .containsExactly("operators-own");
    }
    await().atMost(TIMEOUT).until(() -> files.listStatus(archive).length == 0);
    // The plugin is still loaded, and records its kill switch.
    assertThat(files.listStatus(new org.apache.hadoop.fs.Path(cluster.getSpoolUri())))
        .extracting(status -> status.getPath().getName())
        .isSubsetOf("control");
  }

  private Process startUnit(String role, Path configDirectory, int port) throws IOException {
    Process process = guide.startUnit(role, configDirectory, "--set api.listen=127.0.0.1:" + port);
    resources.add(() -> process.destroyForcibly().waitFor());
    await()
        .atMost(TIMEOUT)
        .failFast("the " + role + " exited; see " + directory, () -> !process.isAlive())
        .untilAsserted(
            () ->
                guide.runScript(
                    "curl -sk --noproxy '*' https://127.0.0.1:" + port + "/v1/health", 0));
    return process;
  }

  private void startAgent() throws IOException {
    agent = startUnit("agent", guide.getConfigDirectory().resolve("source"), agentPort);
  }

  private void stopAgent() throws InterruptedException {
    agent.destroy();
    assertThat(agent.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
  }

  private void writeRows() throws IOException {
    List<Put> puts =
        IntStream.range(rowCount, rowCount + 500)
            .mapToObj(
                row ->
                    new Put(Bytes.toBytes("row" + row))
                        .addColumn(FAMILY, FAMILY, Bytes.toBytes(row)))
            .toList();
    rowCount += puts.size();
    for (String namespace : List.of("acme", "scratch_tmp")) {
      try (Table table = source.getTable(TableName.valueOf(namespace, "t"))) {
        table.put(puts);
      }
    }
  }

  private void assertRestored(String namespace, String restoredNamespace) throws IOException {
    assertThat(readCells(remote, restoredNamespace))
        .hasSize(rowCount)
        .isEqualTo(readCells(source, namespace));
  }

  private static List<String> readCells(Connection connection, String namespace)
      throws IOException {
    List<String> cells = new ArrayList<>();
    try (Table table = connection.getTable(TableName.valueOf(namespace, "t"));
        ResultScanner scanner = table.getScanner(new Scan())) {
      scanner.forEach(
          row ->
              cells.add(
                  Bytes.toString(row.getRow())
                      + "@"
                      + row.rawCells()[0].getTimestamp()
                      + "="
                      + Bytes.toInt(row.value())));
    }
    return cells;
  }
}
