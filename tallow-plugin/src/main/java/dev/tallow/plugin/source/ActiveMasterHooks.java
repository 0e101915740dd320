package dev.tallow.plugin.source;

import java.io.IOException;
import java.net.ConnectException;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.RegionObserver;
import org.apache.hadoop.hbase.ipc.RpcClient;
import org.apache.hadoop.hbase.ipc.RpcClientFactory;
import org.apache.hadoop.hbase.ipc.ServerNotRunningYetException;
import org.apache.hadoop.hbase.regionserver.HRegionServer;
import org.apache.hadoop.hbase.regionserver.RegionServerServices;
import org.apache.hadoop.hbase.security.User;
import org.apache.hadoop.hbase.shaded.protobuf.generated.MasterProtos;
import org.apache.hadoop.hbase.zookeeper.MasterAddressTracker;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hbase.thirdparty.com.google.common.base.Throwables;
import org.apache.hbase.thirdparty.com.google.protobuf.ServiceException;
import org.apache.hbase.thirdparty.io.netty.channel.ConnectTimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The hooks of table hbase:namespace, which record every active master, with or without the plugin.
 * A master scans that table after it has started its coprocessors, and before it runs any DDL.
 */
final class ActiveMasterHooks implements RegionObserver {
  private static final int PROBE_TIMEOUT_MILLIS = 5_000;
  private static final int MAX_PROBE_COUNT = 3;
  private static final long PROBE_RETRY_MILLIS = 100;

  private final RegionServerServices services;
  private volatile @Nullable ServerName recordedMaster;

  private enum ProbeResult {
    RUNNING,
    NOT_RUNNING,
    UNKNOWN
  }

  ActiveMasterHooks(RegionServerServices services) {
    this.services = services;
  }

  /** The master may have made its scan while the region was on a server without the plugin. */
  @Override
  public void postOpen(ObserverContext<RegionCoprocessorEnvironment> context) {
    recordActiveMaster(/* sawEarlierScans= */ false);
  }

  @Override
  public void preScannerOpen(ObserverContext<RegionCoprocessorEnvironment> context, Scan scan) {
    recordActiveMaster(/* sawEarlierScans= */ true);
  }

  /** {@code sawEarlierScans} is whether an unrecorded master cannot have finished its own scan. */
  private void recordActiveMaster(boolean sawEarlierScans) {
    Hook.runGuarded(
        () -> {
          ServerName master = findActiveMaster();
          if (master == null || master.equals(recordedMaster)) {
            return;
          }
          // Read before the probe, during which the master's own scan may complete.
          long version = MasterElection.readNamespaceVersion(services.getZooKeeper());
          ProbeResult result = probeMaster(master);
          if (result != ProbeResult.NOT_RUNNING) {
            String name = master.getServerName();
            ServerRecorder.getInstance(services)
                .recordActiveMaster(
                    result == ProbeResult.UNKNOWN && sawEarlierScans
                        ? new MasterElection(name, version).formatName()
                        : name);
            recordedMaster = master;
          }
        },
        cause -> ServerRecorder.getInstance(services).recordActiveMaster("(unknown)"));
  }

  /**
   * Any client can scan while ZooKeeper names a master that is dead, or has not started its
   * coprocessors. Such a master refuses the call; any other failure proves nothing. One that dies
   * during a call closes the connection, and refuses the next.
   */
  private ProbeResult probeMaster(ServerName master) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PROBE_TIMEOUT_MILLIS);
    for (int probeCount = 1; ; probeCount++) {
      try {
        callMaster(master);
        return ProbeResult.RUNNING;
      } catch (ServiceException e) {
        Throwable cause = Throwables.getRootCause(e);
        boolean isStarting =
            cause instanceof RemoteException remote
                && remote.getClassName().equals(ServerNotRunningYetException.class.getName());
        boolean isDead =
            cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException);
        if (isStarting || isDead) {
          return ProbeResult.NOT_RUNNING;
        }
      }
      if (probeCount == MAX_PROBE_COUNT || System.nanoTime() - deadline >= 0) {
        return ProbeResult.UNKNOWN;
      }
      Thread.sleep(PROBE_RETRY_MILLIS);
    }
  }

  /** Uses a new client, because a client does not call a server again soon after a failure. */
  private void callMaster(ServerName master) throws IOException, ServiceException {
    String clusterId = ((HRegionServer) services).getClusterId();
    try (RpcClient client = RpcClientFactory.createClient(services.getConfiguration(), clusterId)) {
      User user = User.create(UserGroupInformation.getLoginUser());
      MasterProtos.MasterService.newBlockingStub(
              client.createBlockingRpcChannel(master, user, PROBE_TIMEOUT_MILLIS))
          .isMasterRunning(null, MasterProtos.IsMasterRunningRequest.getDefaultInstance());
    }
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
