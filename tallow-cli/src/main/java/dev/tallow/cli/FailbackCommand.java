package dev.tallow.cli;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import dev.tallow.common.primary.Site;
import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.RecoveryViews;
import dev.tallow.rpc.api.RejoinView;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallow standby failback}. */
@Command(
    name = "failback",
    description = "Rejoin the source as the standby, and then switch over to it.")
final class FailbackCommand extends Subcommand {
  @Parameters(paramLabel = "TENANT")
  String tenant;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description =
          "For both steps together. Default: no limit for the rejoin, and 5m for the switchover.")
  @Nullable Duration timeout;

  @Mixin DryRunOption dryRun;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    ApiClient api = getRemoteApi();
    Poller poller = new Poller(dryRun.isSet ? Duration.ZERO : timeout);
    RejoinView initial =
        poller.poll(
            () ->
                Optional.of(
                    api.get(
                        ApiClient.formatPath("/v1/tenants/%s/standby/rejoin", tenant),
                        RejoinView.class)),
            () -> "no server answered");
    RejoinView rejoined =
        initial.site() == Site.SOURCE
            ? RejoinCommand.rejoinSite(
                api, dryRun.isSet ? tenant : initial.tenant(), dryRun.isSet, poller)
            : initial;
    String promotedId = initial.promotedId();
    Duration switchoverTimeout =
        timeout == null
            ? SwitchoverRun.DEFAULT_TIMEOUT
            : Comparators.max(timeout.minus(stopwatch.elapsed()), Duration.ofMillis(1));
    SwitchoverRun switchover =
        new SwitchoverRun(this, Site.SOURCE, switchoverTimeout, dryRun, new ArrayList<>());
    boolean canSwitch =
        rejoined.site() == Site.REMOTE || rejoined.state() == RejoinView.State.COMPLETE;
    if (canSwitch) {
      switchover.switchTenants(List.of(initial.tenant()));
    }
    if (promotedId != null && !switchover.hasFailed()) {
      printHistories(
          api.get(
              ApiClient.formatPath("/v1/tenants/%s/standby/failback", promotedId),
              RecoveryViews.Failback.class));
      return 0;
    }
    if (canSwitch) {
      return switchover.printResults();
    }
    print(
        rejoined,
        () ->
            dryRun.getPrefix()
                + "The source of tenant %s rejoins, and then becomes primary.".formatted(tenant));
    return 0;
  }

  private void printHistories(RecoveryViews.Failback failback) throws IOException {
    print(
        failback,
        () ->
            dryRun.getPrefix()
                + "Tenant %s is writable at the source, with the content of its promoted copy.%nThe source's writes after %s are undone and stay restorable as tenant %s.%nThe promoted copy's backups are tenant %s."
                    .formatted(
                        failback.tenant(),
                        failback.syncPoint(),
                        failback.sourceId(),
                        failback.promotedId()));
    for (RecoveryViews.UndoneChanges undone : failback.undoneChanges()) {
      System.err.printf(
          "tallow: warning: the failback removes the source's changes after %s, which the promoted copy never received; get them with 'tallow restore %s --time %s --to-namespace NS' within policy.retention, or keep them with 'tallow hold %2$s'%n",
          failback.syncPoint(), undone.tenantId(), undone.cut());
    }
  }
}
