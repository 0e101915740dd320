package dev.tallow.cli;

import dev.tallow.cli.install.SourceCleanup;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.config.Units;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallow uninstall}. */
@Command(
    description = "Release the spool, held files and snapshots at the source. The backups stay.")
final class UninstallCommand extends Subcommand {
  @Option(
      names = "--discard-unshipped",
      description = "Proceed although the spool has log that the remote site lacks.")
  boolean discardUnshipped;

  @Mixin DryRunOption dryRun;

  @Override
  public Integer call() throws IOException, InterruptedException {
    SourceCleanup.Result result =
        dryRun.isSet
            ? SourceCleanup.inspectSource(getSettings())
            : SourceCleanup.releaseAll(getSettings(), discardUnshipped);
    print(result, () -> dryRun.getPrefix() + formatResult(result));
    return 0;
  }

  private String formatResult(SourceCleanup.Result result) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Deleted from %s: %s"
            .formatted(getSettings().get(SiteSettings.SPOOL), result.directories()));
    lines.add("Deleted snapshots: " + result.snapshots());
    lines.add("Released to HBase's cleaner: " + Units.formatSize(result.heldBytes()));
    result
        .unshippedBytes()
        .forEach(
            (tenant, bytes) ->
                lines.add("Discarded unshipped log of " + tenant + ": " + Units.formatSize(bytes)));
    lines.add("The repository and the standby are unchanged.");
    if (result.obstacle() != null) {
      lines.add("The command would be refused: " + result.obstacle() + ".");
    }
    if (!result.runningAgents().isEmpty()) {
      lines.add("First stop the agents " + result.runningAgents() + ".");
    }
    if (result.pluginLoaded()) {
      lines.add(
          "The plugin's kill switch is set. Remove the plugin from hbase-site.xml, restart HBase's servers and run this command again.");
    }
    return String.join("\n", lines);
  }
}
