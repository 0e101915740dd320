package dev.tallow.plugin.standby;

import dev.tallow.plugin.DataNodeExclusion;
import dev.tallow.plugin.PluginLinkage;
import dev.tallow.plugin.SplitOutputWriter;
import dev.tallow.plugin.WalSplitMode;
import org.apache.hadoop.hbase.CoprocessorEnvironment;
import org.apache.hadoop.hbase.Server;
import org.apache.hadoop.hbase.coprocessor.RegionServerCoprocessor;
import org.apache.hadoop.hbase.coprocessor.RegionServerCoprocessorEnvironment;

/** Configures WALs and their splits before a RegionServer has a region. */
public final class StandbyRegionServerObserver implements RegionServerCoprocessor {
  @Override
  @SuppressWarnings("rawtypes")
  public void start(CoprocessorEnvironment environment) {
    if (((RegionServerCoprocessorEnvironment) environment).getOnlineRegions()
        instanceof Server server) {
      WalSplitMode.disableSplitToHFiles(server.getConfiguration());
      DataNodeExclusion.disableCacheByDefault(server.getConfiguration());
      if (PluginLinkage.findFault(getClass()).isEmpty()) {
        SplitOutputWriter.installWriter(server.getConfiguration());
      }
    }
  }
}
