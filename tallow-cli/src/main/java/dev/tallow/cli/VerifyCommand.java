package dev.tallow.cli;

import dev.tallow.common.config.Units;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.operations.status.RemoteReport;
import dev.tallow.operations.status.RemoteTenant;
import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.HttpSiteReader;
import dev.tallow.rpc.api.VerifyResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallow verify}. */
@Command(description = "Check the repository's objects against the catalog.")
final class VerifyCommand extends Subcommand {
  private static final int CONCURRENCY = 4;

  /** A small tenant's time goes to the commits of its pin and its audit entry, not to its bytes. */
  private static final int SMALL_TENANT_CONCURRENCY = 32;

  /** Bounds a small tenant's newest full plus its last hour of log. */
  private static final long SMALL_TENANT_BYTES = 16 << 20;

  private static final Duration TENANT_TIMEOUT = Duration.ofDays(7);

  @Parameters(arity = "0..1", paramLabel = "TENANT")
  @Nullable String tenant;

  @Option(names = "--deep", description = "Decode every cell as well.")
  boolean deep;

  private record Result(boolean ok, List<String> problems, List<VerifyResult> tenants) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<String> problems = new ArrayList<>();
    List<String> tenants;
    Set<String> smallTenants = new HashSet<>();
    if (tenant == null) {
      RemoteReport report = HttpSiteReader.ofRemote(getSettings()).readReport(null);
      problems.addAll(report.problems());
      tenants = report.tenants().stream().map(RemoteTenant::key).toList();
      report.tenants().stream()
          .filter(VerifyCommand::isSmall)
          .map(RemoteTenant::key)
          .forEach(smallTenants::add);
    } else {
      tenants = List.of(tenant);
    }
    List<VerifyResult> results = verifyTenants(tenants, smallTenants, problems);
    TextTable table = new TextTable("TENANT", "OBJECTS", "BYTES", "RESULT");
    for (VerifyResult result : results) {
      List<String> messages = listProblems(result);
      table.addRow(
          result.tenant(),
          result.objectCount(),
          Units.formatSize(result.byteCount()),
          messages.isEmpty() ? "ok" : "damaged; restorable: " + formatWindows(result));
      messages.forEach(message -> problems.add("tenant " + result.tenant() + ": " + message));
    }
    print(new Result(problems.isEmpty(), problems, results), table::toString);
    problems.forEach(problem -> System.err.println("tallow: " + problem));
    return problems.isEmpty() ? 0 : TallowCommand.FAILURE;
  }

  private static List<String> listProblems(VerifyResult result) {
    List<String> messages = new ArrayList<>(result.problems());
    result.quarantined().forEach(message -> messages.add("earlier damage remains: " + message));
    return messages;
  }

  private static String formatWindows(VerifyResult result) {
    return result.windows().isEmpty()
        ? "nothing"
        : result.windows().stream()
            .map(window -> window.from() + " to " + window.to())
            .collect(Collectors.joining(", "));
  }

  private static boolean isSmall(RemoteTenant report) {
    RemoteTenant.Usage usage = report.usage();
    return usage.fullBytes() + usage.storedBytesPerSecond() * 3600 < SMALL_TENANT_BYTES;
  }

  private List<VerifyResult> verifyTenants(
      List<String> tenants, Set<String> smallTenants, List<String> problems)
      throws InterruptedException {
    ApiClient api = getRemoteApi();
    List<VerifyResult> results = new ArrayList<>();
    try (TaskRunner tasks = new TaskRunner();
        ProgressLine progress = new ProgressLine()) {
      ExecutorService executor = tasks.newExecutor("verify", CONCURRENCY);
      ExecutorService smallExecutor = tasks.newExecutor("verify-small", SMALL_TENANT_CONCURRENCY);
      List<Future<VerifyResult>> pending = new ArrayList<>();
      for (String name : tenants) {
        String path = ApiClient.formatPath("/v1/tenants/%s/verify?deep=%s", name, deep);
        pending.add(
            (smallTenants.contains(name) ? smallExecutor : executor)
                .submit(() -> api.post(path, Map.of(), TENANT_TIMEOUT, VerifyResult.class)));
      }
      long byteCount = 0;
      for (int i = 0; i < pending.size(); i++) {
        progress.update("verifying " + tenants.get(i), (double) i / pending.size(), byteCount);
        try {
          VerifyResult result = pending.get(i).get();
          results.add(result);
          byteCount += result.byteCount();
        } catch (ExecutionException e) {
          problems.add(
              "tenant "
                  + tenants.get(i)
                  + " was not verified: "
                  + Objects.requireNonNullElse(e.getCause(), e).getMessage());
        }
      }
    }
    return results;
  }
}
