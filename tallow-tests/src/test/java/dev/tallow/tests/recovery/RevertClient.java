package dev.tallow.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallow.common.config.ApiSettings;
import dev.tallow.common.config.SettingsFile;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.remote.revert.RevertJob;
import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.RevertView;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.apache.hadoop.hbase.TableName;

/** Runs reverts of one table through the API, which is faster than a command for each. */
record RevertClient(ApiClient api, TableName table) {
  static final Duration TIMEOUT = Duration.ofMinutes(4);

  RevertClient(DevCluster cluster, TableName table) {
    this(
        new ApiClient(
            new SettingsFile(cluster.getConfigFile(), Map.of()).get(), ApiSettings.REMOTE_URLS),
        table);
  }

  /** Starts a job for the rows that begin with {@code rowPrefix}, and returns its id. */
  String startJob(long from, long to, String rowPrefix, boolean dryRun)
      throws IOException, InterruptedException {
    var request =
        new RevertView.Request(
            table.getNamespaceAsString(),
            table.getQualifierAsString(),
            Instant.ofEpochMilli(from),
            Instant.ofEpochMilli(to),
            rowPrefix,
            rowPrefix + "~",
            dryRun);
    return api.post("/v1/reverts", request, TIMEOUT, RevertView.class).id();
  }

  RevertView getJob(String id) throws IOException, InterruptedException {
    return api.get("/v1/reverts/" + id, RevertView.class);
  }

  RevertView waitUntilEnded(String id) {
    return await()
        .atMost(TIMEOUT)
        .until(() -> getJob(id), job -> job.state() != RevertJob.State.RUNNING);
  }

  RevertView requireCompletion(String id) {
    RevertView job = waitUntilEnded(id);
    assertThat(job.state()).as("%s", job).isEqualTo(RevertJob.State.COMPLETE);
    return job;
  }
}
