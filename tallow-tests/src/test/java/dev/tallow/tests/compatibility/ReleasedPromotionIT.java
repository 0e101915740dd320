package dev.tallow.tests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.tests.harness.ClusterFixture;
import java.time.Duration;
import java.util.Map;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Table;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The repository of a tenant that was promoted with format 4, whose branch has only fulls. */
@TestMethodOrder(MethodOrderer.MethodName.class)
class ReleasedPromotionIT extends ReleasedRepositoryCases {
  private static final String NAME = "format-4-promoted";
  private static final byte[] KEY = {'d'};

  @RegisterExtension
  static final ClusterFixture FIXTURE = createFixture(NAME, new ClusterSpec().withAgents(1));

  ReleasedPromotionIT() {
    super(FIXTURE, NAME);
  }

  /** The cluster's HBase is new, so the promoted copy comes from the branch's last full. */
  @Test
  void restoredCopyGetsALogAndFailsBack() throws Exception {
    TallowCli cli = new TallowCli(FIXTURE.getCluster().getConfigFile());
    Connection remote = FIXTURE.getConnection(Site.REMOTE);
    FIXTURE.runJson("restore", TENANT, "--latest", "--to-namespace", TENANT, "--keep-ttl");
    long restoreTime = System.currentTimeMillis();
    await()
        .atMost(Duration.ofMinutes(3))
        .until(() -> cli.getStatus().get(TENANT).restorableTo() > restoreTime);
    try (Table table = remote.getTable(TableName.valueOf(TENANT, "orders"))) {
      table.put(new Put(KEY).addColumn(KEY, KEY, KEY));
    }

    TallowCli.BackupStatus backup = cli.runIncremental(TENANT);

    assertThat(backup.type()).isEqualTo("incremental");
    assertThat(NamespaceDump.digestTables(remote, cli.restoreBackup(TENANT, backup)))
        .isEqualTo(NamespaceDump.digestTables(remote, TENANT));

    Map<String, String> expected = NamespaceDump.digestTables(remote, TENANT);
    FIXTURE.runJson("standby", "failback", TENANT, "--timeout", "4m");

    Connection source = FIXTURE.getConnection(Site.SOURCE);
    assertThat(NamespaceDump.digestTables(source, TENANT)).isEqualTo(expected);
    try (Table table = source.getTable(TableName.valueOf(TENANT, "orders"))) {
      table.delete(new Delete(KEY));
    }
    assertThat(
            NamespaceDump.digestTables(
                remote, cli.restoreBackup(TENANT, cli.runIncremental(TENANT))))
        .isEqualTo(NamespaceDump.digestTables(source, TENANT));
  }
}
