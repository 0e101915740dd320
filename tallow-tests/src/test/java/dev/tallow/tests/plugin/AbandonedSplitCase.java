package dev.tallow.tests.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.restore.InterferingObserver;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.wal.WALFactory;

/** A table is dropped while a split writes its edits, and the WAL goes on with another tenant's. */
final class AbandonedSplitCase {
  static final TableName SURVIVOR = TableName.valueOf("split_survivor:t");
  static final List<String> ROWS = IntStream.range(0, 10).mapToObj(index -> "r" + index).toList();
  private static final TableName DROPPED = TableName.valueOf("split_dropped:t");

  /** Exceeds the HDFS client's queue, so that the write itself fails, before the file's close. */
  private static final int LARGE_VALUE_BYTES = 8 << 20;

  private AbandonedSplitCase() {}

  static ClusterSpec configureSites(ClusterSpec spec) {
    for (Site site : Site.values()) {
      spec.withSiteProperty(
          site, WALFactory.WAL_STREAM_READER_CLASS_IMPL, PausingWalReader.class.getName());
    }
    return spec.withHBaseJar(InterferingObserver.locateClasses());
  }

  static void assertSurvivorKeepsItsRows(ClusterFixture fixture, Site site) throws Exception {
    Connection connection = fixture.getConnection(site);
    try (Admin admin = connection.getAdmin();
        Table dropped = connection.getTable(DROPPED);
        Table survivor = connection.getTable(SURVIVOR)) {
      createTenant(admin, DROPPED);
      createTenant(admin, SURVIVOR);
      dropped.put(SourceRig.createPut(PausingWalReader.ROW_BEFORE_PAUSE, 1, "value"));
      dropped.put(
          SourceRig.createPut(PausingWalReader.ROW_AFTER_PAUSE, 1, "x".repeat(LARGE_VALUE_BYTES)));
      admin.disableTable(DROPPED);
      for (String row : ROWS) {
        survivor.put(SourceRig.createPut(row, 1, row));
      }

      String server =
          fixture.getCluster().getSpec().listNodes(site, Role.REGIONSERVER).get(0).getName();
      fixture.getCluster().killNode(server);
      fixture.getCluster().startNode(server);
      await()
          .atMost(CaptureProbe.TIMEOUT)
          .until(() -> PausingWalReader.hasSplitOutput(connection.getConfiguration(), DROPPED));
      admin.deleteTableAsync(DROPPED).get(3, TimeUnit.MINUTES);

      assertThat(survivor.getScanner(SourceRig.FAMILY))
          .extracting(result -> Bytes.toString(result.getRow()))
          .isEqualTo(ROWS);
    }
  }

  private static void createTenant(Admin admin, TableName table) throws IOException {
    admin.createNamespace(NamespaceDescriptor.create(table.getNamespaceAsString()).build());
    admin.createTable(
        TableDescriptorBuilder.newBuilder(table)
            .setColumnFamily(ColumnFamilyDescriptorBuilder.of(SourceRig.FAMILY))
            .build());
  }
}
