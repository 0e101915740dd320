package dev.tallow.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.MoreExecutors;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.full.FailbackRemote;
import dev.tallow.common.full.FullRemote;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.TenantId;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.hbase.restore.SourceReplacer;
import dev.tallow.hbase.wal.SourceFences;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.quotas.QuotaFilter;
import org.apache.hadoop.hbase.quotas.QuotaSettingsFactory;
import org.apache.hadoop.hbase.quotas.ThrottleType;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The source's side of a failback, without a link. */
class SourceReplacerIT {
  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withAgents(0)
              .withServers(0)
              .withRegionServers(1)
              .withSiteProperty(Site.SOURCE, "hbase.quota.enabled", "true"));

  private static final byte[] KEY = Bytes.toBytes("d");

  private HBaseSite site;

  @BeforeEach
  void openSite() {
    Settings settings =
        new Settings(
            Map.of("source.hbase-config", FIXTURE.getCluster().getDirectory() + "/conf/source"));
    site = HBaseSite.load(settings, SiteSettings.SOURCE_HBASE_CONFIG);
  }

  @AfterEach
  void closeSite() throws IOException {
    site.close();
  }

  /** Runs phase SENDING as an agent does, and returns its replacer. */
  private SourceReplacer buildStaging(TableName name) throws IOException {
    var schema =
        SchemaConverter.fromHBase(
            TableDescriptorBuilder.newBuilder(name)
                .setColumnFamily(ColumnFamilyDescriptorBuilder.of(KEY))
                .build());
    String tenant = name.getNamespaceAsString();
    SourceReplacer replacer =
        new SourceReplacer(
            site,
            MoreExecutors.newDirectExecutorService(),
            new FullRemote.FullId(new TenantId(tenant, 1), tenant + "-full"),
            new FailbackRemote.Plan(
                1,
                NamespaceSettings.DEFAULT,
                List.of(new FailbackRemote.Table(schema, true, List.of(), List.of(KeyRange.ALL)))));
    if (replacer.createStaging()) {
      replacer.loadCells(
          0, List.of(new Cell(KEY, KEY, KEY, 1, CellType.PUT, KEY, Cell.EMPTY, 0, 0)));
    }
    replacer.proveStaging();
    return replacer;
  }

  private void replaceTables(SourceReplacer replacer, TableName name) throws IOException {
    SourceFences fences = new SourceFences(site.getConfiguration());
    fences.setReplaceable(name.getNamespaceAsString(), true);
    replacer.replaceTables(fences);
  }

  @Test
  void sendingCanBeRepeatedAfterTheSeal() throws IOException {
    TableName name = TableName.valueOf("repeated:t");
    buildStaging(name);

    replaceTables(buildStaging(name), name);

    try (Table table = site.getConnection().getTable(name)) {
      assertThat(table.get(new Get(KEY)).value()).isEqualTo(KEY);
    }
  }

  @Test
  void quotaThatTheCopyLacksIsRemoved() throws IOException {
    TableName name = TableName.valueOf("throttled:t");
    try (Admin admin = site.getConnection().getAdmin()) {
      admin.createNamespace(NamespaceDescriptor.create("throttled").build());
      admin.setQuota(
          QuotaSettingsFactory.throttleNamespace(
              "throttled", ThrottleType.REQUEST_NUMBER, 1000, TimeUnit.SECONDS));

      replaceTables(buildStaging(name), name);

      assertThat(admin.getQuota(new QuotaFilter().setNamespaceFilter("throttled"))).isEmpty();
    }
  }
}
