package dev.tallow.cli;

import com.google.common.base.Throwables;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.primary.Site;
import dev.tallow.common.work.Failures;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.standby.OfflinePromotion;
import dev.tallow.operations.status.RemoteReport;
import dev.tallow.operations.status.Times;
import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.ApiException;
import dev.tallow.rpc.api.HttpSiteReader;
import dev.tallow.rpc.api.Promotion;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** {@code tallow standby}. */
@Command(
    description = "Switch over, promote standby copies, and fail back.",
    subcommands = {
      SwitchoverCommand.class,
      StandbyCommand.Promote.class,
      RejoinCommand.class,
      FailbackCommand.class
    })
final class StandbyCommand {
  private StandbyCommand() {}

  /**
   * Returns {@code tenant}, or all that have a standby. Adds what hides others to {@code problems}.
   */
  static List<String> selectTenants(
      Subcommand command, @Nullable String tenant, boolean all, List<String> problems)
      throws IOException, InterruptedException {
    if (all == (tenant != null)) {
      throw new ParameterException(command.spec.commandLine(), "give either TENANT or --all");
    }
    if (tenant != null) {
      return List.of(tenant);
    }
    RemoteReport report = HttpSiteReader.ofRemote(command.getSettings()).readReport(null);
    problems.addAll(report.problems());
    return report.selectCurrentTenants().values().stream()
        .filter(remote -> remote.standby() != null && !remote.dropped())
        .map(remote -> remote.getId().name())
        .toList();
  }

  /** {@code tallow standby promote}. */
  @Command(
      name = "promote",
      description =
          "Fence and drain the source for up to 30 s, apply the remaining log, then make the copy writable. Only a failback undoes this.")
  static final class Promote extends Subcommand {
    private static final int CONCURRENCY = 8;

    /** The request is repeated this often, in case the repository has lost it. */
    private static final int POLLS_PER_REQUEST = 100;

    @Parameters(arity = "0..1", paramLabel = "TENANT")
    @Nullable String tenant;

    @Option(names = "--all", description = "Every tenant that has a standby.")
    boolean all;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "Default 30m.")
    Duration timeout = Duration.ofMinutes(30);

    @Option(
        names = "--keep-copy",
        description =
            "Do not wait for the source or a re-baseline: promote the present copy, without the writes after its sync point.")
    boolean keepCopy;

    @Option(
        names = "--to",
        paramLabel = "SITE",
        description = "remote (the default), or source after a switchover.")
    Site target = Site.REMOTE;

    @Option(
        names = "--offline",
        description =
            "With --to source, at the source site: promote without a server, after the remote site's loss.")
    boolean isOffline;

    @Mixin DryRunOption dryRun;

    private final Map<String, Promotion> promotions = new TreeMap<>();
    private final List<String> refusals = new ArrayList<>();
    private final Multiset<String> responseCounts = HashMultiset.create();

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (isOffline) {
        return promoteOffline();
      }
      List<String> pending = new ArrayList<>(selectTenants(this, tenant, all, refusals));
      try (TaskRunner tasks = new TaskRunner();
          ProgressLine progress = new ProgressLine()) {
        ExecutorService executor = tasks.newExecutor("promote", CONCURRENCY);
        new Poller(dryRun.isSet ? Duration.ZERO : timeout)
            .poll(
                () -> {
                  requestPromotions(pending, executor);
                  progress.update(
                      pending.size() + " tenants are applying their last log" + describeErrors());
                  return pending.isEmpty() ? Optional.of(promotions) : Optional.empty();
                },
                () -> describePending(pending));
      }
      TextTable table = new TextTable("TENANT", "STATE", "HOLDS WRITES UP TO", "DATA LOSS AT MOST");
      for (Promotion promotion : promotions.values()) {
        table.addRow(
            promotion.tenant(), "promoted", promotion.recoveryPoint(), describeLoss(promotion));
      }
      print(promotions.values(), () -> dryRun.getPrefix() + table);
      promotions.values().stream()
          .flatMap(promotion -> promotion.warnings().stream())
          .forEach(warning -> System.err.println("tallow: warning: " + warning));
      refusals.forEach(refusal -> System.err.println("tallow: " + refusal));
      return refusals.isEmpty() ? 0 : TallowCommand.FAILURE;
    }

    private int promoteOffline() throws IOException {
      if (target != Site.SOURCE || all == (tenant != null)) {
        throw new ParameterException(
            spec.commandLine(), "--offline needs --to source, and either TENANT or --all");
      }
      List<String> promoted = new ArrayList<>();
      try (HBaseSite site = HBaseSite.load(getSettings(), SiteSettings.SOURCE_HBASE_CONFIG);
          OfflinePromotion promotion = new OfflinePromotion(site, getSettings())) {
        for (String name : tenant == null ? promotion.listNamespaces() : List.of(tenant)) {
          try {
            promotion.checkNamespace(name, keepCopy);
            if (!dryRun.isSet) {
              promotion
                  .promoteNamespace(name)
                  .ifPresent(warning -> System.err.println("tallow: warning: " + warning));
            }
            promoted.add(name);
          } catch (RefusedException e) {
            refusals.add(Failures.describeFailure(e));
          } catch (IOException e) {
            String advice =
                dryRun.isSet
                    ? ""
                    : "; the source may already be writable. Repeat the command, without --offline if servers are running";
            refusals.add("tenant %s: %s%s".formatted(name, Failures.describeFailure(e), advice));
          }
        }
      }
      print(
          Map.of("promoted", promoted, "dry_run", dryRun.isSet),
          () ->
              dryRun.getPrefix()
                  + "Writable at the source, without the writes that the remote site had not sent: "
                  + promoted);
      refusals.forEach(refusal -> System.err.println("tallow: " + refusal));
      return refusals.isEmpty() ? 0 : TallowCommand.FAILURE;
    }

    private @Nullable String describeLoss(Promotion promotion) {
      Long loss = promotion.lossSeconds();
      if (loss == null) {
        return null;
      }
      if (promotion.sourceDrained()) {
        return loss == 0 ? "none" : Times.formatDuration(loss);
      }
      return dryRun.isSet
          ? "every later write (%s so far), unless the source drains"
              .formatted(Times.formatDuration(loss))
          : "every later write (%s so far); the old primary may still accept writes"
              .formatted(Times.formatDuration(loss));
    }

    /** Removes from {@code pending} the tenants that are promoted or refused. */
    private void requestPromotions(List<String> pending, ExecutorService executor)
        throws IOException, InterruptedException {
      ApiClient api = getRemoteApi();
      Map<String, Future<Promotion>> responses = new TreeMap<>();
      for (String name : pending) {
        // A dry run reports the progress too, and adds nothing to the audit log.
        boolean isPoll = responseCounts.count(name) % POLLS_PER_REQUEST != 0;
        String path =
            ApiClient.formatPath(
                    "/v1/tenants/%s/standby/promote?dry_run=%s&keep_copy=%s",
                    name, dryRun.isSet || isPoll, keepCopy)
                + (target == Site.REMOTE ? "" : "&to=" + target);
        responses.put(
            name,
            executor.submit(
                () -> api.post(path, Map.of(), ApiClient.DEFAULT_TIMEOUT, Promotion.class)));
      }
      ApiException retryableFailure = null;
      for (Map.Entry<String, Future<Promotion>> response : responses.entrySet()) {
        try {
          Promotion promotion = response.getValue().get();
          promotions.put(response.getKey(), promotion);
          responseCounts.add(response.getKey());
          if (promotion.promoted() || dryRun.isSet) {
            pending.remove(response.getKey());
          }
        } catch (ExecutionException e) {
          Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
          if (!all || !(cause instanceof ApiException refusal)) {
            responses.values().forEach(other -> other.cancel(false));
            Throwables.throwIfUnchecked(cause);
            throw new IOException(cause.getMessage(), cause);
          }
          if (refusal.getStatusCode() == ApiException.UNAVAILABLE) {
            // The cause may be this tenant's alone, so the other requests go on.
            retryableFailure = refusal;
          } else {
            refusals.add(refusal.getMessage());
            pending.remove(response.getKey());
          }
        }
      }
      if (retryableFailure != null) {
        throw retryableFailure;
      }
    }

    private String describePending(List<String> pending) {
      return "the promotion of %s goes on; run this command again to wait for it".formatted(pending)
          + describeErrors();
    }

    private String describeErrors() {
      return promotions.values().stream()
          .filter(promotion -> promotion.error() != null && !promotion.promoted())
          .map(promotion -> "; " + promotion.tenant() + ": " + promotion.error())
          .collect(Collectors.joining());
    }
  }
}
