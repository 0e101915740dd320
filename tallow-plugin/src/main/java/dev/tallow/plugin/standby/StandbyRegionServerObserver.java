package dev.tallow.plugin.standby;

import com.google.protobuf.Service;
import dev.tallow.plugin.CompressedRpc;
import dev.tallow.plugin.DataNodeExclusion;
import dev.tallow.plugin.PluginLinkage;
import dev.tallow.plugin.RegionReplicaEndpoint;
import dev.tallow.plugin.SplitOutputWriter;
import dev.tallow.plugin.WalSplitMode;
import dev.tallow.plugin.source.RegionRoles;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.hadoop.hbase.CoprocessorEnvironment;
import org.apache.hadoop.hbase.Server;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.RegionServerCoprocessor;
import org.apache.hadoop.hbase.coprocessor.RegionServerCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.RegionServerObserver;
import org.apache.hadoop.hbase.regionserver.RegionServerServices;
import org.apache.hadoop.hbase.replication.ReplicationEndpoint;
import org.jspecify.annotations.Nullable;

/**
 * Configures WALs, their splits and region replication before a RegionServer has a region, and
 * serves {@link CellBlockService}, {@link RowReadService}, {@link CloneSupport} and {@link
 * RegionRoles}.
 */
public final class StandbyRegionServerObserver
    implements RegionServerCoprocessor, RegionServerObserver {
  private volatile @Nullable RegionServerServices services;

  @Override
  @SuppressWarnings("rawtypes")
  public void start(CoprocessorEnvironment environment) {
    if (((RegionServerCoprocessorEnvironment) environment).getOnlineRegions()
        instanceof Server server) {
      WalSplitMode.disableSplitToHFiles(server.getConfiguration());
      DataNodeExclusion.disableCacheByDefault(server.getConfiguration());
      if (PluginLinkage.findFault(getClass()).isEmpty()) {
        SplitOutputWriter.installWriter(server.getConfiguration());
        TrailerSyncWriter.installWriter(server.getConfiguration());
        BlockSync.enableAtRemoteSite(server::getConfiguration);
        services = (RegionServerServices) server;
      }
    }
  }

  @Override
  public Iterable<Service> getServices() {
    return PluginLinkage.findFault(getClass()).isPresent()
        ? List.of()
        : List.of(
            CompressedRpc.decorateService(
                CellBlockService.createService(() -> Objects.requireNonNull(services))),
            CompressedRpc.decorateService(
                RowReadService.createService(() -> Objects.requireNonNull(services))),
            CloneSupport.createService(),
            RegionRoles.createService(() -> Objects.requireNonNull(services)));
  }

  @Override
  public Optional<RegionServerObserver> getRegionServerObserver() {
    return Optional.of(this);
  }

  @Override
  public ReplicationEndpoint postCreateReplicationEndPoint(
      ObserverContext<RegionServerCoprocessorEnvironment> context, ReplicationEndpoint endpoint) {
    return PluginLinkage.findFault(getClass()).isEmpty()
        ? RegionReplicaEndpoint.replaceStockEndpoint(endpoint)
        : endpoint;
  }
}
