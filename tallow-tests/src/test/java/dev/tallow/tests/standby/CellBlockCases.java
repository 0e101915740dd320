package dev.tallow.tests.standby;

import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.standby.CellBlockCase;
import dev.tallow.plugin.source.SourceRegionServerObserver;
import dev.tallow.tests.restore.InterferingObserver;
import java.io.IOException;
import java.util.Map;
import org.apache.hadoop.hbase.coprocessor.CoprocessorHost;
import org.junit.jupiter.api.Test;

/** The tests of {@link StaleTableIT} for the RPC that takes an applier's writes. */
interface CellBlockCases {
  HBaseSite openSite();

  /** The source's RegionServers have the coprocessors of release 0.4.0. */
  static ClusterSpec createSpec() {
    return new ClusterSpec()
        .withRegionServers(1)
        .withHBaseJar(InterferingObserver.locateClasses())
        .withSiteProperty(
            Site.SOURCE,
            CoprocessorHost.REGIONSERVER_COPROCESSOR_CONF_KEY,
            SourceRegionServerObserver.class.getName());
  }

  @Test
  default void onlyAReopenedRegionDeclinesACellBlock() throws IOException {
    CellBlockCase.checkOnlyAReopenedRegionDeclines(openSite());
  }

  @Test
  default void serverWithoutTheServiceDeclinesACellBlock() throws IOException {
    String directory = StaleTableIT.FIXTURE.getCluster().getDirectory() + "/conf/source";
    Settings settings = new Settings(Map.of("source.hbase-config", directory));
    try (HBaseSite source = HBaseSite.loadOtherSite(settings, SiteSettings.SOURCE_HBASE_CONFIG)) {
      CellBlockCase.checkServerWithoutTheServiceDeclines(source);
    }
  }
}
