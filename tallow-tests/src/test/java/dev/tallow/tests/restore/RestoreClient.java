package dev.tallow.tests.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.MoreExecutors;
import dev.tallow.common.config.SettingsFile;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.store.Storage;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.restore.HBaseRestoreTarget;
import dev.tallow.hbase.store.RepositoryStore;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.restore.RestoreContext;
import dev.tallow.remote.restore.RestoreRequest;
import dev.tallow.remote.restore.RestoreStatus;
import dev.tallow.remote.restore.RestoreStatus.State;
import dev.tallow.remote.restore.RestoreStore;
import dev.tallow.remote.restore.Restores;
import dev.tallow.tests.harness.FixedOwnership;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;

/** Submits restores through a dev cluster's repository; the cluster's servers run them. */
final class RestoreClient implements Closeable {
  static final Duration TIMEOUT = Duration.ofSeconds(Long.getLong("restore.timeout-seconds", 180));

  private final HBaseSite site;
  private final RestoreContext context;
  private final Restores restores;

  RestoreClient(DevCluster cluster) throws IOException {
    SettingsFile settings = new SettingsFile(cluster.getConfigFile(), Map.of());
    site = HBaseSite.load(settings.get(), SiteSettings.REMOTE_HBASE_CONFIG);
    Storage storage = RepositoryStore.open(settings.get(), site.getConfiguration()).storage();
    context =
        new RestoreContext(
            settings,
            InstantSource.system(),
            FixedOwnership.ofSingleMember("test"),
            storage,
            new Repository(storage, InstantSource.system()),
            new RestoreStore(storage),
            target -> new HBaseRestoreTarget(site, MoreExecutors.newDirectExecutorService()));
    restores = new Restores(context);
  }

  static RestoreRequest createRequest(String tenant, Long time, String toNamespace) {
    return new RestoreRequest(
        tenant,
        null,
        time,
        toNamespace,
        null,
        null,
        KeyRange.ALL,
        false,
        RestoreRequest.Site.REMOTE);
  }

  /** Returns each cell as {@code row/family:qualifier/timestamp=value}. */
  static List<String> scanCells(Connection connection, TableName name, Scan scan)
      throws IOException {
    List<String> cells = new ArrayList<>();
    try (Table table = connection.getTable(name);
        ResultScanner scanner = table.getScanner(scan.readAllVersions())) {
      for (Result result : scanner) {
        for (var cell : result.rawCells()) {
          cells.add(
              "%s/%s:%s/%d=%s"
                  .formatted(
                      Bytes.toStringBinary(result.getRow()),
                      Bytes.toStringBinary(CellUtil.cloneFamily(cell)),
                      Bytes.toStringBinary(CellUtil.cloneQualifier(cell)),
                      cell.getTimestamp(),
                      Bytes.toStringBinary(CellUtil.cloneValue(cell))));
        }
      }
    }
    return cells;
  }

  HBaseSite getSite() {
    return site;
  }

  RestoreContext getContext() {
    return context;
  }

  Restores getRestores() {
    return restores;
  }

  RestoreStatus submit(RestoreRequest request) throws IOException {
    await().atMost(TIMEOUT).until(() -> context.catalog().findTenant(request.tenant()).isPresent());
    return restores.submit(request);
  }

  RestoreStatus waitUntil(String id, Predicate<RestoreStatus> condition) {
    return await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(20))
        .until(() -> restores.getJob(id), condition);
  }

  RestoreStatus waitUntilFinished(String id) {
    return waitUntil(id, status -> status.state() != State.RUNNING);
  }

  RestoreStatus waitUntilComplete(String id) {
    RestoreStatus status = waitUntilFinished(id);
    assertThat(status.state()).as("state of %s", status).isEqualTo(State.COMPLETE);
    return status;
  }

  RestoreStatus restore(RestoreRequest request) throws IOException {
    return waitUntilComplete(submit(request).id());
  }

  @Override
  public void close() throws IOException {
    site.close();
  }
}
