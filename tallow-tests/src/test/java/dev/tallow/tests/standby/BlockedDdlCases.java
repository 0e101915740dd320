package dev.tallow.tests.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TenantId;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.remote.clone.StandbySnapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.SnapshotDescription;
import org.apache.hadoop.hbase.client.SnapshotType;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tests of {@link StaleTableIT} in which HBase would retry a procedure without limit. */
interface BlockedDdlCases {
  Duration ABORT_TIMEOUT = Duration.ofMinutes(4);

  ScriptedTenant createTenant(String name) throws Exception;

  Connection getRemoteConnection() throws IOException;

  /** The fault follows the server's checks, so this submits the snapshots directly. */
  @Test
  default void snapshotOfAnOfflineRegionOrAMissingFileFailsAndTheTableCanBeDropped()
      throws Exception {
    TableName origin = TableName.valueOf("abort_origin");
    TableName offline = TableName.valueOf("abort_offline");
    TableName linked = TableName.valueOf("abort_linked");
    String prefix = StandbySnapshot.formatPrefix(new TenantId("abort", 1));
    try (Admin admin = getRemoteConnection().getAdmin()) {
      createTableWithFile(admin, offline);
      admin.unassign(admin.getRegions(offline).get(0).getRegionName());
      createTableWithFile(admin, origin);
      admin.snapshot("abort_origin", origin);
      admin.cloneSnapshot("abort_origin", linked);
      admin.deleteSnapshot("abort_origin");
      admin.disableTable(origin);
      deleteDirectory(origin, admin.getRegions(origin).get(0).getEncodedName());

      List<Future<Void>> snapshots = new ArrayList<>();
      for (TableName table : List.of(offline, linked)) {
        snapshots.add(
            admin.snapshotAsync(
                new SnapshotDescription(prefix + table, table, SnapshotType.FLUSH)));
      }

      for (Future<Void> snapshot : snapshots) {
        assertThatThrownBy(() -> snapshot.get(ABORT_TIMEOUT.toSeconds(), TimeUnit.SECONDS))
            .hasStackTraceContaining("CorruptedSnapshotException");
      }
      assertThat(admin.listSnapshots(Pattern.compile(prefix + ".*"))).isEmpty();
      for (TableName table : List.of(offline, linked)) {
        admin.disableTableAsync(table).get(ABORT_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        admin.deleteTable(table);
      }
      admin.deleteTable(origin);
    }
  }

  /** An alter would write the descriptor, whose absence is the only evidence of the loss. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  default void tableWhoseDirectoryIsLostBeforeItsDdlIsLoadedAgain(boolean isAltered)
      throws Exception {
    ScriptedTenant tenant = createTenant("lost_directory_" + isAltered);
    tenant.logOperation(new Operation.SetTableEnabled(ScriptedTenant.TABLE, false));
    tenant.sealSegment();
    tenant.runApplier();
    deleteDirectory(tenant.getTableName(), Path.CUR_DIR);
    if (isAltered) {
      tenant.logOperation(
          new Operation.AlterTable(
              SchemaConverter.fromHBase(tenant.describeTable().setValue("owner", "a").build())));
    }
    tenant.logOperation(new Operation.SetTableEnabled(ScriptedTenant.TABLE, true));
    tenant.sealSegment();

    assertThatThrownBy(tenant::runApplier).hasMessageContaining("was deleted");
    tenant.applier.scrubCopy();
    tenant.applyAndCompare();

    assertThat(tenant.listEventTypes()).contains("standby_data_loss");
    assertThat(tenant.scanStandby()).containsExactly("r1/d:old/1=v1");
  }

  private void createTableWithFile(Admin admin, TableName name) throws IOException {
    byte[] family = Bytes.toBytes("f");
    admin.createTable(
        TableDescriptorBuilder.newBuilder(name)
            .setColumnFamily(ColumnFamilyDescriptorBuilder.of(family))
            .build());
    try (Table table = getRemoteConnection().getTable(name)) {
      table.put(new Put(family).addColumn(family, family, family));
    }
    admin.flush(name);
  }

  private void deleteDirectory(TableName table, String relativePath) throws IOException {
    Configuration configuration = getRemoteConnection().getConfiguration();
    Path directory =
        new Path(
            CommonFSUtils.getTableDir(CommonFSUtils.getRootDir(configuration), table),
            relativePath);
    assertThat(directory.getFileSystem(configuration).delete(directory, true)).isTrue();
  }
}
