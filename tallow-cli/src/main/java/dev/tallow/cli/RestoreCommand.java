package dev.tallow.cli;

import dev.tallow.common.config.Settings;
import dev.tallow.operations.status.Times;
import dev.tallow.rpc.api.ApiException;
import dev.tallow.rpc.api.RestoreView;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallow restore}. */
@Command(
    description = "Restore a tenant into new tables. Existing tables are never overwritten.",
    sortOptions = false)
final class RestoreCommand extends Subcommand {
  static final Duration SUBMIT_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(30);
  private static final Logger LOG = LoggerFactory.getLogger(RestoreCommand.class);

  @Parameters(paramLabel = "TENANT")
  String tenant;

  @Option(names = "--backup", paramLabel = "ID", description = "Restore this backup's cut.")
  @Nullable String backup;

  @Option(
      names = "--time",
      paramLabel = "T",
      description = "Restore this time: RFC 3339, epoch milliseconds, or an offset such as -15m.")
  @Nullable Instant time;

  @Option(names = "--latest", description = "Restore the recovery point.")
  boolean latest;

  @Option(
      names = "--to-namespace",
      required = true,
      paramLabel = "NS",
      description = "The namespace of the new tables.")
  String toNamespace;

  @Option(names = "--table", paramLabel = "NAME", description = "Restore only this table.")
  @Nullable String table;

  @Option(names = "--to-table", paramLabel = "NAME", description = "A new name for --table.")
  @Nullable String toTable;

  @Option(
      names = "--start-row",
      paramLabel = "KEY",
      description = "The first row; write other bytes than ASCII as \\xNN.")
  @Nullable String startRow;

  @Option(names = "--stop-row", paramLabel = "KEY", description = "The first row to leave out.")
  @Nullable String stopRow;

  @Option(
      names = "--row-prefix",
      paramLabel = "KEY",
      description = "Restore only the rows with this prefix.")
  @Nullable String rowPrefix;

  @Option(names = "--keep-ttl", description = "Keep TTLs in force in the new tables.")
  boolean keepTtl;

  @Option(
      names = "--allow-other-tenant",
      description = "Restore into a namespace that belongs to another tenant.")
  boolean allowOtherTenant;

  @Option(names = "--site", paramLabel = "SITE", description = "remote (default) or source.")
  RestoreView.TargetSite site = RestoreView.TargetSite.REMOTE;

  @Option(
      names = "--allow-suspect",
      description = "Accept a cut that a full or a drill has withdrawn. It may hold wrong rows.")
  boolean allowSuspect;

  @Option(
      names = "--from-repository",
      description =
          "Read the full and the log, even where a snapshot of the standby could be cloned.")
  boolean fromRepository;

  @Option(
      names = "--detach",
      description = "Return at once; follow the job with 'tallow restores'.")
  boolean detach;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (time != null) {
      waitForLog(getSettings(), tenant, time);
    }
    RestoreView.Request request =
        new RestoreView.Request(
            tenant,
            backup,
            time,
            latest,
            toNamespace,
            table,
            toTable,
            startRow,
            stopRow,
            rowPrefix,
            keepTtl,
            site,
            allowSuspect,
            allowOtherTenant,
            fromRepository);
    RestoreView job =
        getRemoteApi().post("/v1/restores", request, SUBMIT_TIMEOUT, RestoreView.class);
    RestoresCommand.Client jobs = new RestoresCommand.Client(this);
    return detach ? jobs.reportJob(job) : jobs.followJob(job.id());
  }

  /**
   * Waits for the log of a {@code cut} so recent that it may be in transit, until {@code
   * LOG_TIMEOUT} after the cut. The server then accepts or refuses the cut.
   */
  static void waitForLog(Settings settings, String tenant, Instant cut)
      throws InterruptedException {
    Duration age = Duration.between(cut, Instant.now());
    if (age.isNegative() || age.compareTo(LOG_TIMEOUT) >= 0) {
      return;
    }
    try (ProgressLine progress = new ProgressLine()) {
      String message = "waiting for the log up to " + Times.formatTime(cut);
      progress.update(message);
      TenantLookup lookup = new TenantLookup(settings, tenant);
      new Poller(LOG_TIMEOUT.minus(age))
          .poll(
              () ->
                  lookup
                      .findReport()
                      .filter(
                          report ->
                              report.dropped()
                                  || (report.window() != null
                                      && report.window().to() >= cut.toEpochMilli())),
              () -> message);
    } catch (IOException | ApiException e) {
      LOG.debug("submitting the restore of tenant {} without a confirmed log end", tenant, e);
    }
  }
}
