package dev.tallow.cli;

import dev.tallow.agent.api.SpoolProbe;
import dev.tallow.common.config.Setting;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.store.ObjectStores;
import dev.tallow.hbase.store.RepositoryStore;
import dev.tallow.hbase.wal.PluginMonitor;
import dev.tallow.operations.status.RemoteReport;
import dev.tallow.operations.status.RemoteReporter;
import dev.tallow.operations.status.SiteReader;
import dev.tallow.operations.status.SourceReport;
import dev.tallow.operations.status.SourceReporter;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.source.spool.CappedSpool;
import java.io.IOException;
import java.net.URI;
import java.time.InstantSource;
import java.util.concurrent.Executor;
import org.apache.hadoop.conf.Configuration;

/** Reads the spool or the repository in this process. Online commands do not load it, or Hadoop. */
final class OfflineSites {
  private static final int THREAD_COUNT = 32;

  private OfflineSites() {}

  static SiteReader<SourceReport> openSource(Settings settings) throws IOException {
    InstantSource clock = InstantSource.system();
    Configuration configuration = loadConfiguration(settings, SiteSettings.SOURCE_HBASE_CONFIG);
    URI spoolUri = settings.get(SiteSettings.SPOOL);
    Storage storage = Storages.open(ObjectStores.open(spoolUri, configuration));
    return new SourceReporter(
        storage,
        new CappedSpool(storage, () -> settings, clock),
        new SpoolProbe(storage, new PluginMonitor(configuration, spoolUri), clock),
        () -> settings,
        clock,
        newExecutor());
  }

  static SiteReader<RemoteReport> openRemote(Settings settings) throws IOException {
    InstantSource clock = InstantSource.system();
    Storage storage =
        RepositoryStore.open(
                settings, loadConfiguration(settings, SiteSettings.REMOTE_HBASE_CONFIG))
            .storage();
    return new RemoteReporter(
        storage, new Repository(storage, clock), () -> settings, clock, newExecutor());
  }

  private static Configuration loadConfiguration(Settings settings, Setting<String> hbaseConfig) {
    return HBaseSite.loadInteractive(settings, hbaseConfig).getConfiguration();
  }

  private static Executor newExecutor() {
    return new TaskRunner().newExecutor("status-reader", THREAD_COUNT);
  }
}
