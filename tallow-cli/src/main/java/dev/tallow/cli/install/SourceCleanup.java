package dev.tallow.cli.install;

import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.full.SnapshotSource;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.objectstore.StagedObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.BalancedOwnership;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.snapshot.HBaseSnapshotSource;
import dev.tallow.hbase.store.ClusterBindings;
import dev.tallow.hbase.store.ObjectStores;
import dev.tallow.hbase.wal.PluginMonitor;
import dev.tallow.hbase.wal.ReadOnlyNamespaces;
import dev.tallow.plugin.source.SourceMasterObserver;
import dev.tallow.rpc.membership.MemberGroup;
import dev.tallow.rpc.membership.ZooKeeperOwnership;
import dev.tallow.source.sequence.PartExchange;
import dev.tallow.source.spool.CappedSpool;
import dev.tallow.source.spool.Spool;
import java.io.IOException;
import java.net.URI;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.hadoop.hbase.client.Admin;
import org.jspecify.annotations.Nullable;

/** Releases what Tallow keeps at the source. It never opens the repository. */
public final class SourceCleanup {
  /** Only these are deleted, because the spool's URI may name a directory with other content. */
  private static final List<String> SPOOL_DIRECTORIES =
      List.of(
          "control",
          "watermarks",
          BalancedOwnership.DIRECTORY,
          PartExchange.DIRECTORY,
          "capture",
          "tenants",
          "budget",
          "status",
          "probes",
          "monitoring",
          "access/tokens",
          StagedObjectStore.STAGING_DIRECTORY);

  private SourceCleanup() {}

  /**
   * What an uninstall releases.
   *
   * @param unshippedBytes log that the remote site has not confirmed, by tenant
   * @param pluginLoaded whether HBase still runs the plugin, in which case the kill switch stays
   *     set
   * @param obstacle why the plugin must stay; null if no tenant that runs elsewhere depends on it
   */
  public record Result(
      boolean dryRun,
      List<String> runningAgents,
      Map<String, Long> unshippedBytes,
      long heldBytes,
      List<String> snapshots,
      List<String> directories,
      boolean pluginLoaded,
      @Nullable String obstacle) {}

  /** Lists what {@link #releaseAll} would release. */
  public static Result inspectSource(Settings settings) throws IOException, InterruptedException {
    try (HBaseSite site = HBaseSite.loadInteractive(settings, SiteSettings.SOURCE_HBASE_CONFIG)) {
      return inspectSite(settings, site, true);
    }
  }

  /**
   * Sets the kill switch, and deletes the snapshots and the spool. It can be repeated.
   *
   * @param discardUnshipped whether to proceed although log would be lost
   */
  public static Result releaseAll(Settings settings, boolean discardUnshipped)
      throws IOException, InterruptedException {
    try (HBaseSite site = HBaseSite.loadInteractive(settings, SiteSettings.SOURCE_HBASE_CONFIG)) {
      Result result = inspectSite(settings, site, false);
      if (result.obstacle() != null) {
        throw new RefusedException(result.obstacle());
      }
      if (!result.runningAgents().isEmpty()) {
        throw new RefusedException(
            "agents %s are running; stop them, wait for node.session-timeout and try again"
                .formatted(result.runningAgents()));
      }
      if (!result.unshippedBytes().isEmpty() && !discardUnshipped) {
        throw new RefusedException(
            "tenants %s have log that the remote site lacks; run an agent until they are healthy, or pass --discard-unshipped"
                .formatted(result.unshippedBytes().keySet()));
      }
      URI spool = settings.get(SiteSettings.SPOOL);
      new PluginMonitor(site.getConfiguration(), spool).setDisabled(result.pluginLoaded());
      SnapshotSource snapshots = new HBaseSnapshotSource(site, () -> settings);
      for (String snapshot : result.snapshots()) {
        snapshots.deleteSnapshot(snapshot);
      }
      ObjectStore store = ObjectStores.open(spool, site.getConfiguration());
      for (String directory : SPOOL_DIRECTORIES) {
        store.delete(directory);
      }
      return result;
    }
  }

  private static Result inspectSite(Settings settings, HBaseSite site, boolean dryRun)
      throws IOException, InterruptedException {
    URI uri = settings.get(SiteSettings.SPOOL);
    ObjectStore store = ObjectStores.open(uri, site.getConfiguration());
    if (!store.list("keys").isEmpty()) {
      throw new RefusedException(
          "source.spool is " + uri + ", which holds a repository; correct the configuration");
    }
    ClusterBindings.openSpool(settings, site.getConfiguration()).requireOwnCluster();
    Spool spool = new CappedSpool(Storages.open(store), () -> settings, InstantSource.system());
    Map<String, Long> unshippedBytes = new TreeMap<>();
    IoFutures.mapAll(
            spool.listTenants(),
            tenant -> Map.entry(tenant, spool.open(tenant).refresh().getRetainedBytes()))
        .forEach(entry -> unshippedBytes.put(entry.getKey(), entry.getValue()));
    unshippedBytes.values().removeIf(bytes -> bytes == 0);
    List<String> directories = new ArrayList<>();
    for (String directory : SPOOL_DIRECTORIES) {
      if (!store.list(directory).isEmpty()) {
        directories.add(directory);
      }
    }
    try (Admin admin = site.getConnection().getAdmin()) {
      boolean isPluginLoaded =
          admin.getMasterCoprocessorNames().contains(SourceMasterObserver.class.getSimpleName());
      return new Result(
          dryRun,
          ZooKeeperOwnership.listMembers(
              MemberGroup.ofAgents(
                  site.getZooKeeperQuorum(), site.getZooKeeperConfig(), site.getZooKeeperNode())),
          unshippedBytes,
          new PluginMonitor(site.getConfiguration(), uri).getHeldBytes(),
          List.copyOf(
              new TreeSet<>(
                  new HBaseSnapshotSource(site, () -> settings).listSnapshots().keySet())),
          directories,
          isPluginLoaded,
          isPluginLoaded
              ? ReadOnlyNamespaces.read(site.getConfiguration(), Set.of(admin.listNamespaces()))
                  .describeObstacle()
                  .orElse(null)
              : null);
    }
  }
}
