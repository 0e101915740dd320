package dev.tallow.plugin.source;

import com.google.protobuf.Service;
import dev.tallow.plugin.DataNodeExclusion;
import dev.tallow.plugin.PluginLinkage;
import dev.tallow.plugin.RegionReplicaEndpoint;
import dev.tallow.plugin.SplitOutputWriter;
import dev.tallow.plugin.WalSplitMode;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hbase.CoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.CoprocessorHost;
import org.apache.hadoop.hbase.coprocessor.CoreCoprocessor;
import org.apache.hadoop.hbase.coprocessor.HasRegionServerServices;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.RegionServerCoprocessor;
import org.apache.hadoop.hbase.coprocessor.RegionServerCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.RegionServerObserver;
import org.apache.hadoop.hbase.regionserver.HRegionServer;
import org.apache.hadoop.hbase.regionserver.RegionServerServices;
import org.apache.hadoop.hbase.replication.ReplicationEndpoint;
import org.jspecify.annotations.Nullable;

/** Serves a RegionServer's synced WAL lengths, and records those of the WALs that it splits. */
@CoreCoprocessor
public final class SourceRegionServerObserver
    implements RegionServerCoprocessor, RegionServerObserver {
  private static final long START_RETRY_MILLIS = 200;

  /** Exceeds the wait for a lease recovery. A timeout loses only evidence, as any failure does. */
  private final BoundedCalls splitPreparations =
      new BoundedCalls("the recording of dead servers' WALs", Duration.ofSeconds(30));

  private volatile @Nullable RecoveredWals recoveredWals;
  private volatile @Nullable RegionServerServices services;

  @Override
  @SuppressWarnings("rawtypes")
  public void start(CoprocessorEnvironment environment) {
    Hook.runGuarded(
        () -> {
          RegionServerServices server =
              ((HasRegionServerServices) environment).getRegionServerServices();
          services = server;
          WalSplitMode.disableSplitToHFiles(server.getConfiguration());
          DataNodeExclusion.disableCacheByDefault(server.getConfiguration());
          if (PluginLinkage.findSourceFault().isEmpty() && startsWithRegionObserver(server)) {
            recordStart(server, new ProcessMarkers(server.getConfiguration()));
          }
          if (PluginLinkage.findSourceFault().isEmpty()) {
            SpoolBinding.publishClusterId(server);
            SplitOutputWriter.installWriter(server.getConfiguration());
            recoveredWals =
                new RecoveredWals(
                    server.getConfiguration(), new ClusterFlags(server.getConfiguration()));
          }
        },
        cause -> {});
  }

  @Override
  public Optional<RegionServerObserver> getRegionServerObserver() {
    return Optional.of(this);
  }

  @Override
  public ReplicationEndpoint postCreateReplicationEndPoint(
      ObserverContext<RegionServerCoprocessorEnvironment> context, ReplicationEndpoint endpoint) {
    return PluginLinkage.findSourceFault().isEmpty()
        ? RegionReplicaEndpoint.replaceStockEndpoint(endpoint)
        : endpoint;
  }

  /** The master requests the split of a WAL through this call. */
  @Override
  public void preExecuteProcedures(ObserverContext<RegionServerCoprocessorEnvironment> context) {
    RecoveredWals wals = recoveredWals;
    if (wals != null) {
      Hook.runGuarded(
          () ->
              splitPreparations.runCall(
                  () -> {
                    wals.recordLengthsBeforeSplit();
                    return true;
                  }),
          cause -> {});
    }
  }

  @Override
  public Iterable<Service> getServices() {
    return DrainService.addService(
        SampleService.createServices(
            () -> Objects.requireNonNull(services),
            (purpose, pass) ->
                ServerRecorder.getInstance(Objects.requireNonNull(services))
                    .takeSample(purpose, pass)),
        () ->
            ServerRecorder.getInstance(Objects.requireNonNull(services))
                .getWriteFences()
                .listDrainedNamespaces());
  }

  /**
   * Without the marker, the server's death before its first record is a gap. The NameNode may be
   * down now, so this repeats in the background until the server has a region, and thus records.
   */
  private static void recordStart(RegionServerServices server, ProcessMarkers markers) {
    try {
      markers.addStart(server.getServerName());
    } catch (IOException e) {
      if (!server.isStopped() && server.getRegions().isEmpty()) {
        CompletableFuture.delayedExecutor(START_RETRY_MILLIS, TimeUnit.MILLISECONDS)
            .execute(() -> recordStart(server, markers));
      }
    }
  }

  /** A server that loads this class on a configuration update may have had regions without it. */
  private static boolean startsWithRegionObserver(RegionServerServices server) {
    return !(server instanceof HRegionServer running
            && running.getRegionServerCoprocessorHost() != null)
        && server
            .getConfiguration()
            .getTrimmedStringCollection(CoprocessorHost.REGION_COPROCESSOR_CONF_KEY)
            .contains(SourceRegionObserver.class.getName());
  }
}
