package dev.tallow.cli;

import dev.tallow.rpc.api.RevertView;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** {@code tallow revert}. */
@Command(
    description = "Undo a time range of one table at the source. Later writes stay.",
    sortOptions = false)
final class RevertCommand extends Subcommand {
  @Parameters(paramLabel = "TENANT")
  String tenant;

  @Option(
      names = "--table",
      required = true,
      paramLabel = "NAME",
      description = "The table, which may have been dropped or truncated.")
  String table;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "T1",
      description =
          "The last time whose writes stay: RFC 3339, epoch milliseconds, or an offset such as -15m.")
  Instant from;

  @Option(
      names = "--to",
      paramLabel = "T2",
      description = "The last time whose writes are undone. Default: now.")
  @Nullable Instant to;

  @Option(
      names = "--start-row",
      paramLabel = "KEY",
      description = "The first row; write other bytes than ASCII as \\xNN.")
  @Nullable String startRow;

  @Option(names = "--stop-row", paramLabel = "KEY", description = "The first row to leave out.")
  @Nullable String stopRow;

  @Mixin DryRunOption dryRun;

  @Option(names = "--yes", description = "Change the table.")
  boolean confirmed;

  @Option(names = "--detach", description = "Return at once; follow the job with 'tallow reverts'.")
  boolean detach;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (confirmed == dryRun.isSet) {
      throw new ParameterException(spec.commandLine(), "give either --dry-run or --yes");
    }
    var request = new RevertView.Request(tenant, table, from, to, startRow, stopRow, dryRun.isSet);
    RevertView job =
        getRemoteApi()
            .post("/v1/reverts", request, RestoreCommand.SUBMIT_TIMEOUT, RevertView.class);
    RevertsCommand.Client jobs = new RevertsCommand.Client(this);
    return detach ? jobs.reportJob(job) : jobs.followJob(job.id());
  }
}
