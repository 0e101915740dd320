package dev.tallow.cli;

import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.ApiException;
import dev.tallow.rpc.api.RecoveryViews;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** What {@code tallow hold} and {@code tallow release} share. */
abstract class HoldCommand extends Subcommand {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  @Parameters(arity = "0..1", paramLabel = "TENANT")
  @Nullable String tenant;

  @Option(names = "--all", description = "Every tenant that exists now.")
  boolean all;

  int sendRequest(String route, List<String> parameters) throws IOException, InterruptedException {
    if (all == (tenant != null)) {
      throw new ParameterException(spec.commandLine(), "give either TENANT or --all");
    }
    String selection = tenant == null ? "?" : ApiClient.formatPath("?tenant=%s&", tenant);
    List<String> query = new ArrayList<>(parameters);
    findVersion(selection).ifPresent(version -> query.add("version=" + version));
    String path = route + selection + String.join("&", query);
    RecoveryViews.Hold hold =
        getRemoteApi().post(path, Map.of(), TIMEOUT, RecoveryViews.Hold.class);
    print(
        hold, () -> (hold.held() ? "On hold: " : "Released: ") + String.join(", ", hold.tenants()));
    return 0;
  }

  /** Returns empty for an unknown tenant, and for a server of release 0.3.0 or earlier. */
  private OptionalLong findVersion(String selection) throws IOException, InterruptedException {
    try {
      return OptionalLong.of(
          getRemoteApi().get("/v1/hold" + selection, RecoveryViews.HoldVersion.class).version());
    } catch (ApiException e) {
      if (e.getStatusCode() != ApiException.NOT_FOUND) {
        throw e;
      }
      return OptionalLong.empty();
    }
  }

  /** {@code tallow hold}. */
  @Command(description = "Freeze expiry, collection and the standby. Backups go on.")
  static final class Hold extends HoldCommand {
    @Option(names = "--reason", paramLabel = "TEXT", description = "Shown in status and events.")
    @Nullable String reason;

    @Override
    public Integer call() throws IOException, InterruptedException {
      return sendRequest(
          "/v1/hold",
          reason == null ? List.of() : List.of(ApiClient.formatPath("reason=%s", reason)));
    }
  }

  /** {@code tallow release}. */
  @Command(description = "End a hold. Without one, allow the reload of the kept standby of TENANT.")
  static final class Release extends HoldCommand {
    @Override
    public Integer call() throws IOException, InterruptedException {
      return sendRequest("/v1/release", List.of());
    }
  }
}
