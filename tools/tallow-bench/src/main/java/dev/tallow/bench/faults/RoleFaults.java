package dev.tallow.bench.faults;

import dev.tallow.devcluster.Site;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** The campaign's switchovers, promotions and rejoins, which move a tenant of their own. */
final class RoleFaults {
  private static final int REGION_COUNT = 4;
  private static final int TABLE_BYTES = 1_000_000;
  private static final Duration WRITE_DELAY = Duration.ofMillis(50);
  private static final int MAX_FAULT_DELAY_MILLIS = 10_000;

  private final CampaignLog log;
  private final List<FaultKind> kinds;
  private final TwoSiteClients clients;
  private final MovingTenant tenant;

  /** Every method does nothing unless {@code enabledKinds} has a switchover or a promotion. */
  RoleFaults(Rig rig, Set<FaultKind> enabledKinds) {
    log = rig.log();
    kinds =
        List.of(FaultKind.SWITCHOVER, FaultKind.SWITCHOVER, FaultKind.PROMOTION).stream()
            .filter(enabledKinds::contains)
            .toList();
    clients = new TwoSiteClients(site -> site == Site.SOURCE ? rig.source() : rig.remote());
    tenant = new MovingTenant(clients, rig.cli(), log);
  }

  /** Creates the tenant, whose clients write until {@code loops} is closed. */
  void startTenant(Loops loops, SplittableRandom random) throws IOException, InterruptedException {
    if (!kinds.isEmpty()) {
      clients.createTable(REGION_COUNT, TABLE_BYTES, random);
      clients.startClients(loops, 1, WRITE_DELAY);
      tenant.waitUntilCurrent();
    }
  }

  /** Moves the tenant until {@code injectors} is closed. */
  void startFaults(Loops injectors, SplittableRandom random) {
    if (!kinds.isEmpty()) {
      injectors.start(
          "roles",
          Duration.ZERO,
          () -> {
            if (!injectors.sleep(random.nextInt(MAX_FAULT_DELAY_MILLIS))) {
              injectFault(kinds.get(random.nextInt(kinds.size())));
            }
          });
    }
  }

  /** The retries outlast a round, so a failure is a finding. */
  private void injectFault(FaultKind kind) throws InterruptedException {
    CampaignLog.Fault fault =
        log.addFault(kind, "", TwoSiteClients.TENANT + " to " + tenant.getSecondary());
    try {
      if (kind == FaultKind.SWITCHOVER) {
        tenant.switchOver(MovingTenant.FAULT_TIMEOUT);
      } else {
        tenant.promoteAndRejoin();
      }
      tenant.checkSites();
    } catch (IOException e) {
      log.addFinding("the %s of %s did not end: %s".formatted(kind, fault.target(), e));
    } finally {
      fault.markHealed();
    }
  }

  /** Follows the replacement of a store by an older copy. */
  void recoverTenant() throws IOException, InterruptedException {
    if (!kinds.isEmpty()) {
      tenant.rejoinIfFenced();
      tenant.checkSites();
    }
  }

  void checkFinalState() throws IOException, InterruptedException {
    if (!kinds.isEmpty()) {
      tenant.checkSites();
      tenant.checkRestore();
    }
  }
}
