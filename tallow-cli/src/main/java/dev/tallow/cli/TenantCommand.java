package dev.tallow.cli;

import dev.tallow.core.config.Units;
import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.TenantChange;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tallow tenant}. */
@Command(description = "Pause, resume, re-baseline or remove a tenant.")
final class TenantCommand extends Subcommand {
  @Parameters(
      index = "0",
      paramLabel = "ACTION",
      description = {
        "pause: keep its log under the cap, and ship none.",
        "resume: ship again, or protect a removed tenant again.",
        "rebaseline: discard its unshipped log and take a full.",
        "remove: discard its log; its backups stay."
      })
  TenantChange.Action action;

  @Parameters(index = "1", paramLabel = "TENANT")
  String tenant;

  @Mixin DryRunOption dryRun;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String path =
        ApiClient.formatPath("/v1/tenants/%s/%s?dry_run=%s", tenant, action, dryRun.isSet);
    TenantChange change =
        getSourceApi().post(path, Map.of(), ApiClient.DEFAULT_TIMEOUT, TenantChange.class);
    String released = Units.formatSize(change.releasedBytes()) + " of unshipped log is discarded";
    String effect =
        switch (action) {
          case PAUSE -> "is paused; its log is kept under the cap";
          case RESUME -> "is active";
          case REBASELINE -> "needs a baseline, which starts by itself; " + released;
          case REMOVE -> "is no longer protected; " + released + ", and its backups stay";
        };
    print(change, () -> dryRun.getPrefix() + "Tenant " + tenant + " " + effect + ".");
    return 0;
  }
}
