package dev.tallow.bench.faults;

import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Changes the primary site of the tenant of {@link TwoSiteClients}, and checks the acknowledged
 * rows afterwards. Faults make commands fail, so each is repeated.
 */
final class MovingTenant {
  private static final String TENANT = TwoSiteClients.TENANT;

  /** Short, so that a fault also cancels switchovers. */
  static final Duration FAULT_TIMEOUT = Duration.ofMinutes(1);

  static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

  private final TwoSiteClients clients;
  private final TallowCli cli;
  private final CampaignLog log;
  private volatile Site primary = Site.SOURCE;

  MovingTenant(TwoSiteClients clients, TallowCli cli, CampaignLog log) {
    this.clients = clients;
    this.cli = cli;
    this.log = log;
  }

  Site getSecondary() {
    return primary == Site.SOURCE ? Site.REMOTE : Site.SOURCE;
  }

  /** Makes the standby the primary, and returns once all of its regions accept writes. */
  TwoSiteClients.Observation switchOver(Duration timeout) throws IOException, InterruptedException {
    Site target = getSecondary();
    clients.clearWrites();
    clients.waitForWrite(primary);
    TwoSiteClients.Observation observation =
        clients.observeMove(
            target,
            () ->
                Loops.retryStep(
                    () -> {
                      log.increment("switchover requests");
                      cli.runJson(
                          "standby",
                          "switchover",
                          TENANT,
                          "--to",
                          target.toString(),
                          "--timeout",
                          timeout.toSeconds() + "s");
                    }));
    primary = target;
    if (observation.hasOverlap()) {
      log.addFinding("both sites accepted writes in a switchover to the " + target + " site");
    }
    return observation;
  }

  /**
   * Promotes the standby without a drain, and rejoins the other site. Only the writes that the
   * deposed site acknowledged after the standby's sync point may be lost.
   */
  void promoteAndRejoin() throws IOException, InterruptedException {
    Site deposed = primary;
    Site target = getSecondary();
    Set<Long> appliedRows = clients.copyAcknowledgedRows();
    waitUntilCurrent();
    Loops.retryStep(
        () -> cli.runJson("standby", "promote", TENANT, "--to", target.toString(), "--keep-copy"));
    primary = target;
    Loops.retryStep(() -> cli.runJson("standby", "rejoin", TENANT));
    log.increment("rejoins");
    clients.forgetRows(deposed, appliedRows);
  }

  /** An older repository may fence the standby, which the runbook has the operator rejoin. */
  void rejoinIfFenced() throws IOException, InterruptedException {
    Loops.retryStep(
        () -> {
          try {
            cli.waitUntilCurrent(List.of(TENANT), System.currentTimeMillis(), ATTEMPT_TIMEOUT);
          } catch (IOException e) {
            cli.runJson("standby", "rejoin", TENANT);
            throw e;
          }
        });
  }

  void waitUntilCurrent() throws IOException, InterruptedException {
    long time = System.currentTimeMillis();
    Loops.retryStep(() -> cli.waitUntilCurrent(List.of(TENANT), time, TIMEOUT));
  }

  /** Requires every row that was acknowledged before this call at both sites. */
  void checkSites() throws IOException, InterruptedException {
    Set<Long> rows = clients.copyAcknowledgedRows();
    waitUntilCurrent();
    for (Site site : Site.values()) {
      checkRows(rows, site, TENANT);
    }
  }

  /** Requires every row that was acknowledged before this call in a restore. */
  void checkRestore() throws IOException, InterruptedException {
    Set<Long> rows = clients.copyAcknowledgedRows();
    waitUntilCurrent();
    long time = Objects.requireNonNull(cli.getStatus().get(TENANT)).restorableTo();
    checkRows(rows, Site.REMOTE, cli.restoreTime(TENANT, time));
  }

  void checkRows(Set<Long> rows, Site site, String namespace)
      throws IOException, InterruptedException {
    Loops.retryStep(
        () -> {
          int missingCount = clients.countMissingRows(rows, site, namespace);
          log.add("acknowledged rows checked", rows.size());
          if (missingCount > 0) {
            log.addFinding(
                "namespace %s at the %s site lacks %d acknowledged rows"
                    .formatted(namespace, site, missingCount));
          }
        });
  }
}
