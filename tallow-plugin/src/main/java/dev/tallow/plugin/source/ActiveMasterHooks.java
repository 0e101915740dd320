package dev.tallow.plugin.source;

import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.RegionObserver;
import org.apache.hadoop.hbase.regionserver.HRegionServer;
import org.apache.hadoop.hbase.regionserver.RegionServerServices;
import org.apache.hadoop.hbase.zookeeper.MasterAddressTracker;
import org.jspecify.annotations.Nullable;

/**
 * The hooks of table hbase:namespace, which record every active master, with or without the plugin.
 * A master scans that table after it has started its coprocessors, and before it runs any DDL.
 */
final class ActiveMasterHooks implements RegionObserver {
  private final RegionServerServices services;
  private volatile @Nullable ServerName recordedMaster;

  ActiveMasterHooks(RegionServerServices services) {
    this.services = services;
  }

  /** The master may have made its scan while the region was on a server without the plugin. */
  @Override
  public void postOpen(ObserverContext<RegionCoprocessorEnvironment> context) {
    recordActiveMaster();
  }

  @Override
  public void preScannerOpen(ObserverContext<RegionCoprocessorEnvironment> context, Scan scan) {
    recordActiveMaster();
  }

  private void recordActiveMaster() {
    Hook.runGuarded(
        () -> {
          ServerName master = findActiveMaster();
          if (master != null && !master.equals(recordedMaster)) {
            ServerRecorder.getInstance(services).recordActiveMaster(master.getServerName());
            recordedMaster = master;
          }
        },
        cause -> ServerRecorder.getInstance(services).recordActiveMaster("(unknown)"));
  }

  /** Prefers ZooKeeper to the server's cached address, which can trail a failover. */
  private @Nullable ServerName findActiveMaster() {
    try {
      return MasterAddressTracker.getMasterAddress(services.getZooKeeper());
    } catch (Exception e) {
      return ((HRegionServer) services).getMasterAddressTracker().getMasterAddress();
    }
  }
}
