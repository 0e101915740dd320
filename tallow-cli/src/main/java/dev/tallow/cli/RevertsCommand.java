package dev.tallow.cli;

import dev.tallow.remote.revert.RevertJob;
import dev.tallow.rpc.api.RevertView;
import java.io.IOException;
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
    return waitForEnd ? new Client(this).followJob(id) : new Client(this).showJob(id);
  }

  @Command(name = "cancel", description = "Stop a running job. Reverted rows stay reverted.")
  void cancelJob(@Parameters(paramLabel = "ID") String id)
      throws IOException, InterruptedException {
    new Client(this).cancelJob(id);
  }

  @Command(
      name = "resume",
      description = "Continue a failed or cancelled job at its next row, and wait for it.")
  int resumeJob(@Parameters(paramLabel = "ID") String id) throws IOException, InterruptedException {
    return new Client(this).resumeJob(id);
  }

  /** The client of revert jobs. */
  static final class Client extends JobClient<RevertView> {
    Client(Subcommand command) {
      super(command, "revert", RevertView.class);
    }

    @Override
    Summary summarizeJob(RevertView job) {
      boolean running = job.state() == RevertJob.State.RUNNING;
      return new Summary(
          job.id(),
          running,
          job.warnings(),
          running || job.state() == RevertJob.State.COMPLETE
              ? Optional.empty()
              : Optional.of(
                  "%s%nRun 'tallow reverts resume %s' to continue it."
                      .formatted(
                          Objects.requireNonNullElse(job.error(), "it was cancelled"), job.id())));
    }

    @Override
    void showProgress(RevertView job, ProgressLine progress) {
      progress.update(
          "revert %s, %d rows".formatted(job.id(), job.rowCount()), job.progress(), job.rawBytes());
    }

    @Override
    String formatJob(RevertView job) {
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
}
