package dev.tallow.tests.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallow.devcluster.Site;
import dev.tallow.plugin.NamespaceRole;
import dev.tallow.plugin.source.RoleService;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.time.Duration;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;

/** Erases a tenant that has left a fenced copy at the remote site, and snapshots at both sites. */
record FencedErasureCase(ClusterFixture fixture) {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String TENANT = "departing";
  private static final TableName TABLE = TableName.valueOf(TENANT, "rows");
  private static final Pattern REJOIN_SNAPSHOT =
      Pattern.compile("before_rejoin_.*_" + TENANT + "\\.rows");

  void checkErasure() throws Exception {
    try (Admin source = fixture.getConnection(Site.SOURCE).getAdmin();
        Admin remote = fixture.getConnection(Site.REMOTE).getAdmin()) {
      source.createNamespace(NamespaceDescriptor.create(TENANT).build());
      source.createTable(
          TableDescriptorBuilder.newBuilder(TABLE)
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of("d"))
              .build());
      fixture.runJson("wait", TENANT, "--time", "now", "--consumer", "standby");
      fixture.runJson("standby", "promote", TENANT);
      fixture.runJson("standby", "rejoin", TENANT);
      fixture.runJson("standby", "promote", TENANT, "--to", "source", "--keep-copy");
      await().atMost(TIMEOUT).ignoreExceptions().until(() -> isFenced(Site.REMOTE));
      await().atMost(TIMEOUT).ignoreExceptions().until(() -> dropNamespace(source));
      assertThat(source.listSnapshots(REJOIN_SNAPSHOT)).isNotEmpty();

      await()
          .atMost(TIMEOUT)
          .until(() -> fixture.runCommand("tenant", "erase", TENANT).exitCode() == 0);

      assertThat(remote.listNamespaces()).doesNotContain(TENANT);
      assertThat(source.listSnapshots(REJOIN_SNAPSHOT)).isEmpty();
    }
  }

  private boolean isFenced(Site site) throws IOException {
    try (Admin admin = fixture.getConnection(site).getAdmin()) {
      return NamespaceRole.parse(
                  new RoleService(admin.coprocessorService(), TENANT).readState().text())
              .kind()
          == NamespaceRole.Kind.FENCED;
    }
  }

  /** The source refuses DDL until its fence of the first promotion has ended. */
  private static boolean dropNamespace(Admin admin) throws IOException {
    if (admin.tableExists(TABLE)) {
      if (admin.isTableEnabled(TABLE)) {
        admin.disableTable(TABLE);
      }
      admin.deleteTable(TABLE);
    }
    admin.deleteNamespace(TENANT);
    return true;
  }
}
