package dev.tallow.cli;

import dev.tallow.common.config.SiteSettings;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.wal.PluginMonitor;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tallow plugin}. */
@Command(
    description = "Set or clear the source plugin's kill switch. Needs only the source's HDFS.")
final class PluginCommand extends Subcommand {
  enum Action {
    DISABLE,
    ENABLE
  }

  @Parameters(
      paramLabel = "ACTION",
      description = {
        "disable: take the plugin out of the write path; no tenant is protected.",
        "enable: resume; every tenant is re-baselined."
      })
  Action action;

  @Mixin DryRunOption dryRun;

  @Override
  public Integer call() throws IOException {
    boolean disabled = action == Action.DISABLE;
    try (HBaseSite site =
        HBaseSite.loadInteractive(getSettings(), SiteSettings.SOURCE_HBASE_CONFIG)) {
      PluginMonitor monitor =
          new PluginMonitor(site.getConfiguration(), getSettings().get(SiteSettings.SPOOL));
      if (!dryRun.isSet) {
        monitor.setDisabled(disabled);
      }
    }
    print(
        Map.of("disabled", disabled, "dry_run", dryRun.isSet),
        () ->
            dryRun.getPrefix()
                + (disabled
                    ? "The kill switch is set. No tenant is protected until 'tallow plugin enable'."
                    : "The kill switch is clear. If it was set, every tenant is re-baselined."));
    return 0;
  }
}
