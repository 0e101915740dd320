package dev.tallow.cli;

import dev.tallow.common.config.Units;
import dev.tallow.remote.restore.RestoreStatus;
import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.RestoreView;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallow restores}. */
@Command(description = "List, show, cancel and resume restore jobs.")
final class RestoresCommand extends Subcommand {
  @Override
  public Integer call() throws IOException, InterruptedException {
    RestoreView[] jobs = getRemoteApi().get("/v1/restores", RestoreView[].class);
    TextTable table =
        new TextTable("ID", "STATE", "TENANT", "NAMESPACE", "CUT", "PROGRESS", "ROWS");
    for (RestoreView job : jobs) {
      table.addRow(
          job.id(),
          job.state(),
          job.tenant(),
          job.namespace(),
          job.cut(),
          (int) (100 * job.progress()) + "%",
          job.rowCount());
    }
    print(jobs, table::toString);
    return 0;
  }

  @Command(name = "show", description = "Show one job.")
  int showJob(
      @Parameters(paramLabel = "ID") String id,
      @Option(names = "--wait", description = "Return when the job has ended.") boolean waitForEnd)
      throws IOException, InterruptedException {
    return reportJob(
        this, waitForEnd ? waitForJob(getRemoteApi(), id) : readJob(getRemoteApi(), id));
  }

  @Command(name = "cancel", description = "Cancel a running job.")
  void cancelJob(@Parameters(paramLabel = "ID") String id)
      throws IOException, InterruptedException {
    RestoreView job = changeJob(id, "cancel");
    print(job, () -> formatJob(job));
  }

  @Command(
      name = "resume",
      description = "Wait for a running job, continue a failed one, or restore its cut again.")
  int resumeJob(@Parameters(paramLabel = "ID") String id) throws IOException, InterruptedException {
    return reportJob(this, waitForJob(getRemoteApi(), changeJob(id, "resume").id()));
  }

  private RestoreView changeJob(String id, String action) throws IOException, InterruptedException {
    return getRemoteApi()
        .post(
            ApiClient.formatPath("/v1/restores/%s/%s", id, action),
            Map.of(),
            RestoreCommand.SUBMIT_TIMEOUT,
            RestoreView.class);
  }

  static RestoreView waitForJob(ApiClient api, String id) throws IOException, InterruptedException {
    try (ProgressLine progress = new ProgressLine()) {
      return new Poller(null)
          .poll(
              () -> {
                RestoreView job = readJob(api, id);
                progress.update(
                    "restore "
                        + id
                        + ": "
                        + ProgressLine.formatProgress(
                            job.progress(),
                            job.rawBytes(),
                            job.bytesPerSecond(),
                            job.etaSeconds()));
                return Optional.of(job)
                    .filter(candidate -> candidate.state() != RestoreStatus.State.RUNNING);
              },
              () -> "restore " + id + " is still running");
    }
  }

  /** Prints a job and returns the exit code. */
  static int reportJob(Subcommand command, RestoreView job) throws IOException {
    command.print(job, () -> formatJob(job));
    job.warnings().forEach(warning -> System.err.println("tallow: warning: " + warning));
    if (job.state() == RestoreStatus.State.RUNNING || job.state() == RestoreStatus.State.COMPLETE) {
      return 0;
    }
    System.err.println(
        "tallow: restore "
            + job.id()
            + " did not complete: "
            + Objects.requireNonNullElse(job.error(), "it was cancelled"));
    return TallowCommand.FAILURE;
  }

  private static RestoreView readJob(ApiClient api, String id)
      throws IOException, InterruptedException {
    return api.get(ApiClient.formatPath("/v1/restores/%s", id), RestoreView.class);
  }

  private static String formatJob(RestoreView job) {
    return new TextTable()
        .addRow("Restore", job.id())
        .addRow("State", job.state())
        .addRow("Cut", job.cut())
        .addRow("Namespace", job.namespace())
        .addRow("Tables", String.join(", ", job.tables()))
        .addRow("Rows", job.rowCount())
        .addRow(
            "Loaded",
            Units.formatSize(job.rawBytes())
                + " at "
                + Units.formatSize(job.bytesPerSecond())
                + "/s")
        .toString();
  }
}
