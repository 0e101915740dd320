package dev.tallow.cli;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Units;
import dev.tallow.common.model.RefusedException;
import dev.tallow.operations.status.CapacityPlan;
import dev.tallow.operations.status.RemoteReport;
import dev.tallow.rpc.api.HttpSiteReader;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tallow plan}. */
@Command(
    description =
        "Size the cap, the disks and the catch-up for an outage, from the last hour of log.")
final class PlanCommand extends Subcommand {
  @Option(
      names = "--outage",
      required = true,
      paramLabel = "DURATION",
      description = "Such as 36h.")
  Duration outage;

  @Option(
      names = "--replication",
      paramLabel = "N",
      description = "HDFS replication of the spool (default 3).")
  int replication = 3;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (replication < 1) {
      throw new ConfigException(
          "--replication is " + replication + "; expected a positive whole number");
    }
    RemoteReport report = HttpSiteReader.ofRemote(getSettings()).readReport(null);
    report.problems().forEach(problem -> System.err.println("tallow: warning: " + problem));
    CapacityPlan plan = CapacityPlan.compute(report.tenants(), getSettings(), outage, replication);
    Double ratio = plan.compressionRatio();
    if (ratio == null) {
      throw new RefusedException(
          "the last hour of received log holds no write, so there is no rate to plan for; run this under normal load");
    }
    TextTable table =
        new TextTable()
            .addRow("Write rate", Units.formatSize(plan.rawBytesPerSecond()) + "/s")
            .addRow(
                "Encoded",
                String.format(
                    Locale.ROOT,
                    "%s/s (ratio %.2f, %.0f%% of link.bandwidth)",
                    Units.formatSize(plan.storedBytesPerSecond()),
                    ratio,
                    100 * plan.linkUtilization()))
            .addRow(
                "Backlog after " + TextTable.formatSeconds(plan.outageSeconds()),
                Units.formatSize(plan.backlogBytes()))
            .addRow("Required log.cap", Units.formatSize(plan.requiredCapBytes()))
            .addRow(
                "Source disk",
                Units.formatSize(plan.sourceDiskBytes()) + " at replication " + replication)
            .addRow("Repository", Units.formatSize(plan.repositoryBytes()) + " before replication")
            .addRow(
                "Catch-up",
                plan.catchUpSeconds() == null
                    ? "never: the writes exceed link.bandwidth"
                    : TextTable.formatSeconds(plan.catchUpSeconds()))
            .addRow(
                "Current log.cap",
                Units.formatSize(plan.currentCapBytes())
                    + ", enough for "
                    + TextTable.formatSeconds(plan.survivableSeconds()));
    print(plan, table::toString);
    return 0;
  }
}
