package dev.tallow.cli.install;

import dev.tallow.common.config.ApiSettings;
import dev.tallow.common.config.RepositorySettings;
import dev.tallow.common.config.Setting;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.store.ClusterBindings;
import dev.tallow.hbase.store.RepositoryStore;
import dev.tallow.hbase.store.StorageRequirements;
import dev.tallow.plugin.WalSplitMode;
import dev.tallow.plugin.source.SourceMasterObserver;
import dev.tallow.plugin.source.SourceRegionObserver;
import dev.tallow.plugin.standby.Fence;
import dev.tallow.plugin.standby.StandbyMasterObserver;
import dev.tallow.plugin.standby.StandbyPluginSettings;
import dev.tallow.plugin.standby.StandbyRegionObserver;
import dev.tallow.plugin.standby.StandbyRegionServerObserver;
import dev.tallow.remote.catalog.Repository;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.ClusterMetrics;
import org.apache.hadoop.hbase.ServerMetrics;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.coprocessor.CoprocessorHost;
import org.apache.hadoop.hbase.util.Bytes;

/** Tests the remote site with nothing from the source. It needs no server. */
public final class RemoteCheck extends SiteCheck {
  static final List<Setting<?>> REQUIRED_KEYS =
      List.of(
          SiteSettings.REMOTE_HBASE_CONFIG, SiteSettings.REPOSITORY, RepositorySettings.KEY_FILE);

  public RemoteCheck(Settings settings) {
    super(
        settings,
        new Profile(
            "remote",
            SiteSettings.REMOTE_HBASE_CONFIG,
            REQUIRED_KEYS,
            ApiSettings.TOKEN_FILE,
            "server"));
  }

  @Override
  Map<String, String> getPluginProperties() {
    return StandbyPluginSettings.getProperties();
  }

  @Override
  void runSiteTests(HBaseSite site) {
    runTest(
        "plugin",
        output -> {
          checkWalSplitMode(output, site.getConfiguration());
          requireLinkedPlugin(site);
          checkPlugin(output, readClusterMetrics(site));
        });
    runTest("repository", output -> checkRepository(output, site));
    runTest(
        "cluster",
        output ->
            BindingCheck.checkBinding(
                output, site, ClusterBindings.openRepository(settings, site.getConfiguration())));
    runTest("keys", output -> checkKeys(output, site));
  }

  /** Only {@link StandbyRegionServerObserver} overrides this setting before every WAL split. */
  static void checkWalSplitMode(Findings output, Configuration configuration) {
    if (WalSplitMode.splitsToHFiles(configuration)
        && !configuration
            .getTrimmedStringCollection(CoprocessorHost.REGIONSERVER_COPROCESSOR_CONF_KEY)
            .contains(StandbyRegionServerObserver.class.getName())) {
      output.add(
          Finding.Result.FAILED,
          WalSplitMode.SPLIT_TO_HFILE_KEY
              + " is true on this host, so a RegionServer's crash can change a standby's cells; set it to false, or set the properties printed below");
    }
  }

  /** A plugin that does not link with HBase answers this request with its fault. */
  private static void requireLinkedPlugin(HBaseSite site) throws IOException {
    byte[] row = Bytes.toBytes("tallow,,1");
    try (Table meta = site.getConnection().getTable(TableName.META_TABLE_NAME)) {
      meta.get(new Get(row).setAttribute(Fence.RELOAD_ATTRIBUTE, row));
    }
  }

  private static void checkPlugin(Findings output, ClusterMetrics metrics) {
    List<String> lacking = new ArrayList<>();
    if (!metrics
        .getMasterCoprocessorNames()
        .containsAll(
            List.of(
                SourceMasterObserver.class.getSimpleName(),
                StandbyMasterObserver.class.getSimpleName()))) {
      lacking.add("the master");
    }
    for (ServerMetrics server : metrics.getLiveServerMetrics().values()) {
      // HBase loads a region's coprocessors with the region, so an empty server proves nothing.
      if (!server.getRegionMetrics().isEmpty()
          && !server
              .getCoprocessorNames()
              .containsAll(
                  List.of(
                      SourceRegionObserver.class.getSimpleName(),
                      StandbyRegionObserver.class.getSimpleName()))) {
        lacking.add(server.getServerName().toString());
      }
    }
    output.addFaults(
        lacking.stream()
            .map(
                server ->
                    server
                        + " lacks the standby plugin or its capture hooks; set the properties printed below, and restart the server")
            .toList(),
        "runs on the master and every RegionServer that has regions");
  }

  private void checkRepository(Findings output, HBaseSite site) throws IOException {
    URI uri = settings.get(SiteSettings.REPOSITORY);
    ObjectStore store = RepositoryStore.openUnencrypted(settings, site.getConfiguration());
    StorageRequirements.checkRemoteSite(site.getConfiguration());
    StorageRequirements.checkRemoteSpoolEncryption(settings, site.getConfiguration());
    checkStore(output, uri, StorageRequirements.checkStore(uri, store, site.getConfiguration()));
    Repository repository = new Repository(Storages.open(store), InstantSource.system());
    checkOverrides(output, repository.listTenants().stream().map(TenantId::name).toList());
    if (uri.getAuthority() != null
        && settings
            .find(SiteSettings.SPOOL)
            .map(URI::getAuthority)
            .equals(Optional.of(uri.getAuthority()))) {
      output.add(
          Finding.Result.WARNING,
          "the repository and the spool both name %s; unless that is a different file system at each site, losing the source loses the backups"
              .formatted(uri.getAuthority()));
    }
  }

  private void checkKeys(Findings output, HBaseSite site) throws IOException {
    String keyFile = settings.get(RepositorySettings.KEY_FILE);
    RepositoryStore repository = RepositoryStore.open(settings, site.getConfiguration());
    List<String> unreadable = repository.keys().listUnreadableScopes();
    output.addFaults(
        unreadable.isEmpty()
            ? List.of()
            : List.of(
                "%s does not decrypt the keys of %s; add the repository's master keys with 'tallow keys import'"
                    .formatted(keyFile, String.join(", ", unreadable))),
        keyFile + " decrypts every key in the repository");
    MasterKeys keys = MasterKeys.read(Path.of(keyFile));
    List<String> lacking = repository.keyHolders().listServersLackingFirst(keys);
    if (keys.getKeyCount() > 1 || !lacking.isEmpty()) {
      output.add(
          Finding.Result.WARNING,
          "a rotation is unfinished: %s has %d keys, and the servers without its newest are %s; see 'tallow keys --help'"
              .formatted(keyFile, keys.getKeyCount(), lacking));
    }
  }
}
