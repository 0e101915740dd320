package dev.tallow.bench;

import dev.tallow.core.status.RemoteReport;
import dev.tallow.core.status.RemoteTenant;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.rpc.api.HttpSiteReader;
import dev.tallow.storage.config.SettingsFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HConstants;

/** Tallow, through its command line. Progress comes from the HTTP API, which answers sooner. */
final class TallowSystem implements SystemUnderTest {
  private final TallowCli cli;
  private final HttpSiteReader<RemoteReport> remoteSite;
  private final Configuration sourceConfiguration;
  private final Path spool;
  private final long capBytes;
  private String fullId = "";

  TallowSystem(DevCluster cluster, long capBytes) {
    this.cli = new TallowCli(cluster.getConfigFile());
    this.remoteSite =
        HttpSiteReader.ofRemote(new SettingsFile(cluster.getConfigFile(), Map.of()).get());
    this.sourceConfiguration = cluster.loadConfiguration(Site.SOURCE);
    this.spool = new Path(cluster.getSpoolUri());
    this.capBytes = capBytes;
  }

  @Override
  public List<Progress> getProgress(List<String> tenants) throws IOException, InterruptedException {
    Map<String, RemoteTenant> status = remoteSite.readReport(null).selectCurrentTenants();
    return tenants.stream()
        .map(status::get)
        .map(
            tenant ->
                tenant == null
                    ? new Progress(0, 0)
                    : new Progress(
                        tenant.window() == null ? 0 : tenant.window().to(),
                        tenant.standby() == null ? 0 : tenant.standby().watermark().time()))
        .toList();
  }

  @Override
  public Retention measureRetention() throws IOException {
    return new Retention(
        sumFileLengths(spool),
        sumFileLengths(
            new Path(
                sourceConfiguration.get(HConstants.HBASE_DIR), HConstants.HREGION_OLDLOGDIR_NAME)));
  }

  @Override
  public long getRetentionCap() {
    return capBytes;
  }

  @Override
  public void startFull(String tenant) throws IOException, InterruptedException {
    fullId = cli.startResendingFull(tenant).id();
  }

  @Override
  public boolean isFullComplete() throws IOException, InterruptedException {
    TallowCli.BackupStatus full = cli.getBackup(fullId);
    if (!full.isComplete() && !full.isRunning()) {
      throw new IOException("the full did not complete: " + full);
    }
    return full.isComplete();
  }

  @Override
  public String restoreTenant(String tenant, long time) throws IOException, InterruptedException {
    return cli.restoreTime(tenant, time);
  }

  private long sumFileLengths(Path directory) throws IOException {
    try {
      return directory.getFileSystem(sourceConfiguration).getContentSummary(directory).getLength();
    } catch (FileNotFoundException e) {
      return 0;
    }
  }
}
