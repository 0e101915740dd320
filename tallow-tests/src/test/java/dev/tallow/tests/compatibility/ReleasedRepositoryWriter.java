package dev.tallow.tests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.workload.Cut;
import dev.tallow.workload.history.HistoryWorkload;
import dev.tallow.workload.traffic.Shape;
import dev.tallow.workload.traffic.TrafficPlan;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Writes a repository for {@link ReleasedRepositoryCases} to {@code target/released-repository}.
 * Run it once per release with {@code -Dit.test=ReleasedRepositoryWriter}, and copy that directory
 * to {@code src/test/released/VERSION}.
 */
class ReleasedRepositoryWriter {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final String TENANT = ReleasedRepositoryCases.TENANT;
  private static final byte[] KEY = {'k'};
  private static final Path OUTPUT = Path.of("target/released-repository").toAbsolutePath();

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withRegionServers(1)
              .withSetting("full.chunk-size", "8KiB")
              .withSetting("full.pack-size", "32KiB")
              .withSetting("full.delta-threshold", "16KiB")
              .withSetting("remote.repository", OUTPUT.resolve("repository").toUri().toString()));

  /**
   * A flush can change the source's answer for the history table without a write, so the checker
   * checks that table. The others must equal the source.
   */
  private static Map<String, String> digestCheckedRestore(
      TallowCli cli, HistoryWorkload history, TallowCli.BackupStatus backup) throws Exception {
    Connection remote = FIXTURE.getConnection(Site.REMOTE);
    String namespace = cli.restoreBackup(TENANT, backup);
    history.check(TENANT, remote, namespace, Cut.at(backup.cut())).requireValid();
    Map<String, String> restored = NamespaceDump.digestTables(remote, namespace);
    Map<String, String> expected =
        NamespaceDump.digestTables(FIXTURE.getConnection(Site.SOURCE), TENANT);
    expected.put("history", restored.get("history"));
    assertThat(restored).isEqualTo(expected);
    return restored;
  }

  private static TableName createTableWithExcessVersion(Connection source, Admin admin)
      throws IOException {
    TableName name = TableName.valueOf(TENANT, "raised");
    admin.createTable(
        TableDescriptorBuilder.newBuilder(name)
            .setColumnFamily(ColumnFamilyDescriptorBuilder.of(KEY))
            .build());
    try (Table table = source.getTable(name)) {
      for (long timestamp = 1; timestamp <= 2; timestamp++) {
        table.put(new Put(KEY).addColumn(KEY, KEY, timestamp, KEY));
        admin.flush(name);
      }
    }
    return name;
  }

  @Test
  void writeRepository() throws Exception {
    TallowCli cli = new TallowCli(FIXTURE.getCluster().getConfigFile());
    Connection source = FIXTURE.getConnection(Site.SOURCE);
    Map<String, Map<String, String>> digestsByBackup = new LinkedHashMap<>();
    try (HistoryWorkload history = new HistoryWorkload(source, 1, 200);
        Admin admin = source.getAdmin()) {
      TableName table = history.addTable(TENANT, "history");
      for (Shape shape : List.of(Shape.JSON, Shape.SERIES)) {
        try (TrafficWorkload traffic =
            new TrafficWorkload(
                source, new TrafficPlan(List.of(TENANT), shape.name(), List.of(shape), 1, 1))) {
          traffic.preload(TENANT, 400_000);
        }
      }
      TableName raised = createTableWithExcessVersion(source, admin);
      for (int round = 0; round < 3; round++) {
        history.start();
        cli.runIncremental(TENANT);
        history.stop();
        admin.flush(table);
        admin.majorCompact(table);
        cli.runIncremental(TENANT);
        if (round == 0) {
          FIXTURE.runJson("backup", "start", TENANT, "--full", "--wait");
          updateRows(source, TableName.valueOf(TENANT, Shape.JSON.name()));
        } else if (round == 1) {
          FIXTURE.runJson("backup", "start", TENANT, "--full", "--wait");
          admin.snapshot("original", TableName.valueOf(TENANT, Shape.JSON.name()));
          admin.cloneSnapshot("original", TableName.valueOf(TENANT, "clone"));
          cli.waitUntilCurrent(List.of(TENANT), System.currentTimeMillis(), TIMEOUT);
          assertThat(cli.listBackups(TENANT)).anyMatch(backup -> backup.type().equals("table"));
          writeAtRemoteSite(cli, raised);
        } else if (round == 2) {
          admin.modifyColumnFamily(
              raised, ColumnFamilyDescriptorBuilder.newBuilder(KEY).setMaxVersions(2).build());
          admin.disableTable(TableName.valueOf(TENANT, Shape.SERIES.name()));
          admin.truncateTable(TableName.valueOf(TENANT, Shape.SERIES.name()), true);
        }
        TallowCli.BackupStatus backup = cli.runIncremental(TENANT);
        digestsByBackup.put(backup.id(), digestCheckedRestore(cli, history, backup));
      }
    }
    assertThat(FIXTURE.runCommand("verify", "--deep").exitCode()).isZero();
    await().atMost(TIMEOUT).until(ReleasedRepositoryWriter::hasParity);
    putRow(source, TableName.valueOf(TENANT, "raised"), ReleasedFormat5IT.UNFOLDED_ROW);
    cli.waitUntilRestorable(TENANT, System.currentTimeMillis());
    finishRepository(FIXTURE, OUTPUT, digestsByBackup);
    StoppedRepository repository = new StoppedRepository(OUTPUT);
    repository.storePages();
    repository.assertHasEveryKindOfEntry();
  }

  /** Changes a few rows of each chunk, so that the next full stores deltas. */
  private static void updateRows(Connection source, TableName name) throws IOException {
    try (Table table = source.getTable(name);
        ResultScanner scanner = table.getScanner(new Scan())) {
      int rowIndex = 0;
      for (Result row : scanner) {
        if (rowIndex++ % 20 == 0) {
          table.put(
              new Put(row.getRow()).addColumn(CellUtil.cloneFamily(row.rawCells()[0]), KEY, KEY));
        }
      }
    }
  }

  /** Gives the log a term in which the remote site is primary. */
  private static void writeAtRemoteSite(TallowCli cli, TableName name) throws Exception {
    cli.runJson("standby", "switchover", TENANT, "--to", "remote");
    putRow(FIXTURE.getConnection(Site.REMOTE), name, "remote");
    cli.waitUntilCurrent(List.of(TENANT), System.currentTimeMillis(), TIMEOUT);
    cli.runJson("standby", "switchover", TENANT, "--to", "source");
    cli.waitUntilCurrent(List.of(TENANT), System.currentTimeMillis(), TIMEOUT);
  }

  private static void putRow(Connection connection, TableName name, String row) throws IOException {
    try (Table table = connection.getTable(name)) {
      table.put(new Put(Bytes.toBytes(row)).addColumn(KEY, KEY, KEY));
    }
  }

  private static boolean hasParity() {
    return !FileUtils.listFiles(OUTPUT.toFile(), new String[] {"members"}, true).isEmpty();
  }

  /** Stops the server, and writes the master key and the digests beside its repository. */
  static void finishRepository(
      ClusterFixture fixture, Path output, Map<String, Map<String, String>> digestsByBackup)
      throws Exception {
    fixture.getCluster().killNode("remote-server-1");
    Files.copy(
        fixture.getCluster().getDirectory().resolve("repository.key"),
        output.resolve("repository.key"));
    new ObjectMapper()
        .writerWithDefaultPrettyPrinter()
        .writeValue(output.resolve("digests.json").toFile(), digestsByBackup);
    // The binding names this cluster, and would keep every other one's server out.
    FileUtils.deleteDirectory(output.resolve("repository/cluster").toFile());
  }
}
