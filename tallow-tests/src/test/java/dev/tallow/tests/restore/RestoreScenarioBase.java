package dev.tallow.tests.restore;

import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SettingsFile;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.util.Map;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.util.CommonFSUtils;

/** The clients of a test class that changes the source and compares its copies with it. */
abstract class RestoreScenarioBase {
  static DevCluster cluster;
  static HBaseSite source;
  static RestoreClient client;
  static Admin admin;
  static FileSystem fileSystem;

  static void openClients(ClusterFixture fixture) throws IOException {
    cluster = fixture.getCluster();
    Settings settings = new SettingsFile(cluster.getConfigFile(), Map.of()).get();
    source = fixture.registerClient(HBaseSite.load(settings, SiteSettings.SOURCE_HBASE_CONFIG));
    client = fixture.registerClient(new RestoreClient(cluster));
    admin = fixture.registerClient(source.getConnection().getAdmin());
    fileSystem = CommonFSUtils.getRootDirFileSystem(source.getConfiguration());
  }
}
