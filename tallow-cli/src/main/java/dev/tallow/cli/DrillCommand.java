package dev.tallow.cli;

import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.RecoveryViews;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code tallow drill}. */
@Command(description = "Restore the recovery point, compare it with the chain, and delete it.")
final class DrillCommand extends Subcommand {
  @Parameters(paramLabel = "TENANT")
  String tenant;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String route = "/v1/tenants/%s/drill";
    RecoveryViews.Drill started =
        getRemoteApi()
            .post(
                ApiClient.formatPath(route, tenant),
                Map.of(),
                ApiClient.DEFAULT_TIMEOUT,
                RecoveryViews.Drill.class);
    String path = ApiClient.formatPath(route, started.tenant());
    RecoveryViews.Drill drill =
        new Poller(null)
            .poll(
                () ->
                    Optional.of(getRemoteApi().get(path, RecoveryViews.Drill.class))
                        .filter(RecoveryViews.Drill::finished),
                () -> "the drill goes on");
    boolean passed = Boolean.TRUE.equals(drill.passed());
    print(drill, () -> "The drill " + (passed ? "passed: " : "failed: ") + drill.message());
    return passed ? 0 : TallowCommand.FAILURE;
  }
}
