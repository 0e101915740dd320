package dev.tallow.cli;

import dev.tallow.core.status.RemoteReport;
import dev.tallow.core.status.RemoteTenant;
import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.ApiException;
import dev.tallow.rpc.api.HttpSiteReader;
import dev.tallow.rpc.api.Promotion;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** {@code tallow standby}. */
@Command(description = "Make standby copies writable.", subcommands = StandbyCommand.Promote.class)
final class StandbyCommand {
  private StandbyCommand() {}

  /** {@code tallow standby promote}. */
  @Command(
      name = "promote",
      description = "Apply the remaining log, then make the copy writable. This cannot be undone.")
  static final class Promote extends Subcommand {
    @Parameters(arity = "0..1", paramLabel = "TENANT")
    @Nullable String tenant;

    @Option(names = "--all", description = "Every tenant that has a standby.")
    boolean all;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "Default 30m.")
    Duration timeout = Duration.ofMinutes(30);

    @Mixin DryRunOption dryRun;

    private final Map<String, Promotion> promotions = new TreeMap<>();
    private final List<String> refusals = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (all == (tenant != null)) {
        throw new ParameterException(spec.commandLine(), "give either TENANT or --all");
      }
      List<String> pending = new ArrayList<>(tenant == null ? listTenants() : List.of(tenant));
      try (ProgressLine progress = new ProgressLine()) {
        new Poller(timeout)
            .poll(
                () -> {
                  requestPromotions(pending);
                  progress.update(pending.size() + " tenants are applying their last log");
                  return pending.isEmpty() ? Optional.of(promotions) : Optional.empty();
                },
                () -> describePending(pending));
      }
      TextTable table = new TextTable("TENANT", "STATE", "HOLDS WRITES UP TO");
      for (Promotion promotion : promotions.values()) {
        table.addRow(promotion.tenant(), "promoted", promotion.recoveryPoint());
      }
      print(promotions.values(), () -> dryRun.getPrefix() + table);
      refusals.forEach(refusal -> System.err.println("tallow: " + refusal));
      return refusals.isEmpty() ? 0 : TallowCommand.FAILURE;
    }

    private List<String> listTenants() throws IOException, InterruptedException {
      RemoteReport report = HttpSiteReader.ofRemote(getSettings()).readReport(null);
      refusals.addAll(report.problems());
      return report.tenants().stream()
          .filter(remote -> remote.standby() != null && !remote.dropped())
          .map(RemoteTenant::key)
          .toList();
    }

    /** Removes from {@code pending} the tenants that are promoted or refused. */
    private void requestPromotions(List<String> pending) throws IOException, InterruptedException {
      for (String name : List.copyOf(pending)) {
        String path =
            ApiClient.formatPath("/v1/tenants/%s/standby/promote?dry_run=%s", name, dryRun.isSet);
        try {
          Promotion promotion =
              getRemoteApi().post(path, Map.of(), ApiClient.DEFAULT_TIMEOUT, Promotion.class);
          promotions.put(name, promotion);
          if (promotion.promoted() || dryRun.isSet) {
            pending.remove(name);
          }
        } catch (ApiException e) {
          if (!all || e.getStatusCode() == ApiException.UNAVAILABLE) {
            throw e;
          }
          refusals.add(e.getMessage());
          pending.remove(name);
        }
      }
    }

    private String describePending(List<String> pending) {
      return "the promotion of %s goes on; run this command again to wait for it".formatted(pending)
          + promotions.values().stream()
              .filter(promotion -> promotion.error() != null)
              .map(promotion -> "; " + promotion.tenant() + ": " + promotion.error())
              .collect(Collectors.joining());
    }
  }
}
