package dev.tallow.cli;

import dev.tallow.remote.revert.RevertJob;
import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.RevertView;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallow reverts}. */
@Command(description = "List, show, cancel and resume revert jobs.")
final class RevertsCommand extends Subcommand {
  @Override
  public Integer call() throws IOException, InterruptedException {
    RevertView[] jobs = getRemoteApi().get("/v1/reverts", RevertView[].class);
    TextTable table =
        new TextTable("ID", "STATE", "MODE", "TENANT", "TABLE", "FROM", "TO", "ROWS", "CONFLICTS");
    for (RevertView job : jobs) {
      table.addRow(
          job.id(),
          job.state(),
          job.dryRun() ? "dry run" : "apply",
          job.tenant(),
          job.table(),
          job.from(),
          job.to(),
          job.rowCount(),
          job.conflictCount());
    }
    print(jobs, table::toString);
    return 0;
  }

  @Command(name = "show", description = "Show one job, with samples of its changes and conflicts.")
  int showJob(
      @Parameters(paramLabel = "ID") String id,
      @Option(names = "--wait", description = "Return when the revert has ended.")
          boolean waitForEnd)
      throws IOException, InterruptedException {
    return reportJob(
        this,
        waitForEnd
            ? waitForJob(getRemoteApi(), id)
            : getRemoteApi().get(formatPath(id), RevertView.class));
  }

  @Command(name = "cancel", description = "Stop a running job. Reverted rows stay reverted.")
  void cancelJob(@Parameters(paramLabel = "ID") String id)
      throws IOException, InterruptedException {
    RevertView job = changeJob(id, "/cancel");
    print(job, () -> formatJob(job));
  }

  @Command(
      name = "resume",
      description = "Continue a failed or cancelled job at its next row, and wait for it.")
  int resumeJob(@Parameters(paramLabel = "ID") String id) throws IOException, InterruptedException {
    return reportJob(this, waitForJob(getRemoteApi(), changeJob(id, "/resume").id()));
  }

  private RevertView changeJob(String id, String action) throws IOException, InterruptedException {
    return getRemoteApi()
        .post(formatPath(id) + action, Map.of(), ApiClient.DEFAULT_TIMEOUT, RevertView.class);
  }

  static RevertView waitForJob(ApiClient api, String id) throws IOException, InterruptedException {
    try (ProgressLine progress = new ProgressLine()) {
      return new Poller(null)
          .poll(
              () -> {
                RevertView job = api.get(formatPath(id), RevertView.class);
                progress.update(
                    "revert %s, %d rows".formatted(id, job.rowCount()),
                    job.progress(),
                    job.rawBytes());
                return Optional.of(job).filter(candidate -> candidate.finished() != null);
              },
              () -> "revert " + id + " is still running");
    }
  }

  /** Prints a job and returns the exit code. */
  static int reportJob(Subcommand command, RevertView job) throws IOException {
    command.print(job, () -> formatJob(job));
    job.warnings().forEach(warning -> System.err.println("tallow: warning: " + warning));
    if (job.state() == RevertJob.State.RUNNING || job.state() == RevertJob.State.COMPLETE) {
      return 0;
    }
    System.err.printf(
        "tallow: revert %s did not complete: %s%nRun 'tallow reverts resume %1$s' to continue it.%n",
        job.id(), Objects.requireNonNullElse(job.error(), "it was cancelled"));
    return TallowCommand.FAILURE;
  }

  private static String formatPath(String id) {
    return ApiClient.formatPath("/v1/reverts/%s", id);
  }

  private static String formatJob(RevertView job) {
    TextTable samples =
        new TextTable("ROW", "COLUMN", "OUTCOME", "VALUE FOUND", "VALUE BEFORE THE RANGE");
    job.samples()
        .forEach(
            sample ->
                samples.addRow(
                    sample.row(),
                    sample.column(),
                    sample.outcome(),
                    sample.currentValue(),
                    sample.earlierValue()));
    TextTable totals =
        new TextTable()
            .addRow("Revert", job.id())
            .addRow("State", job.state())
            .addRow("Table", job.tenant() + ":" + job.table())
            .addRow("From", job.from())
            .addRow("To", job.to())
            .addRow("Rows changed", job.rowCount())
            .addRow("Cells restored", job.restoredCellCount())
            .addRow("Cells deleted", job.deletedCellCount())
            .addRow("Conflicts", job.conflictCount());
    return (job.dryRun() ? DryRunOption.PREFIX : "")
        + totals
        + (job.samples().isEmpty() ? "" : "\nSamples:\n" + samples);
  }
}
