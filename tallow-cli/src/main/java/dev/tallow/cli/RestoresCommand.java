package dev.tallow.cli;

import dev.tallow.common.config.Units;
import dev.tallow.remote.restore.RestoreStatus;
import dev.tallow.remote.restore.TablePath;
import dev.tallow.rpc.api.RestoreView;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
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
          formatRowCount(job));
    }
    print(jobs, table::toString);
    return 0;
  }

  private static Object formatRowCount(RestoreView job) {
    return Objects.requireNonNullElse(job.rowCount(), "not counted");
  }

  @Command(name = "show", description = "Show one job.")
  int showJob(
      @Parameters(paramLabel = "ID") String id,
      @Option(names = "--wait", description = "Return when the job has ended.") boolean waitForEnd)
      throws IOException, InterruptedException {
    return waitForEnd ? new Client(this).followJob(id) : new Client(this).showJob(id);
  }

  @Command(name = "cancel", description = "Cancel a running job.")
  void cancelJob(@Parameters(paramLabel = "ID") String id)
      throws IOException, InterruptedException {
    new Client(this).cancelJob(id);
  }

  @Command(
      name = "resume",
      description = "Wait for a running job, continue a failed one, or restore its cut again.")
  int resumeJob(@Parameters(paramLabel = "ID") String id) throws IOException, InterruptedException {
    return new Client(this).resumeJob(id);
  }

  /** The client of restore jobs. */
  static final class Client extends JobClient<RestoreView> {
    Client(Subcommand command) {
      super(command, "restore", RestoreView.class);
    }

    @Override
    Summary summarizeJob(RestoreView job) {
      boolean running = job.state() == RestoreStatus.State.RUNNING;
      return new Summary(
          job.id(),
          running,
          job.warnings(),
          running || job.state() == RestoreStatus.State.COMPLETE
              ? Optional.empty()
              : Optional.of(Objects.requireNonNullElse(job.error(), "it was cancelled")));
    }

    @Override
    void showProgress(RestoreView job, ProgressLine progress) {
      progress.update(
          "restore "
              + job.id()
              + ": "
              + ProgressLine.formatProgress(
                  job.progress(), job.rawBytes(), job.bytesPerSecond(), job.etaSeconds()));
    }

    @Override
    String formatJob(RestoreView job) {
      TextTable table =
          new TextTable()
              .addRow("Restore", job.id())
              .addRow("State", job.state())
              .addRow("Cut", job.cut())
              .addRow("Uncertainty", TextTable.formatUncertainty(job.cutUncertaintyMillis()))
              .addRow(
                  job.site() != null && job.site().isExport() ? "Directory" : "Namespace",
                  job.namespace())
              .addRow("Tables", String.join(", ", job.tables()))
              .addRow("Rows", formatRowCount(job))
              .addRow(
                  "Loaded",
                  Units.formatSize(job.rawBytes())
                      + " at "
                      + Units.formatSize(job.bytesPerSecond())
                      + "/s");
      if (job.paths() != null && job.site() != null && !job.site().isExport()) {
        job.paths().stream()
            .collect(
                Collectors.groupingBy(
                    Client::describePath,
                    LinkedHashMap::new,
                    Collectors.mapping(TablePath::table, Collectors.joining(", "))))
            .forEach((path, tables) -> table.addRow("Path", tables + ": " + path));
      }
      return table.toString();
    }

    private static String describePath(TablePath path) {
      return path.method() == TablePath.Method.CLONE
          ? "clone of a standby snapshot, and the log after it"
          : "repository, because " + path.reason();
    }
  }
}
