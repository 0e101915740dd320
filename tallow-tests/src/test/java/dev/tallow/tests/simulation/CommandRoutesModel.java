package dev.tallow.tests.simulation;

import static dev.tallow.tests.simulation.PrimarySimulation.TENANT;

import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Switchover;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.failover.BranchHandover;
import dev.tallow.remote.primary.PrimaryCoordinator;
import dev.tallow.remote.primary.Promotions;
import dev.tallow.remote.primary.Rejoins;
import dev.tallow.remote.primary.Switchovers;
import dev.tallow.remote.standby.CopyEligibility;
import dev.tallow.rpc.api.Promotion;
import dev.tallow.tests.commands.CommandOutput;
import dev.tallow.tests.commands.CommandOutput.LossBound;
import dev.tallow.tests.commands.CommandOutput.Status;
import dev.tallow.tests.commands.OperatorCommand;
import dev.tallow.tests.commands.OperatorCommand.Kind;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** The commands, as polls of the simulated server. Each ends by its timeout, as the CLI does. */
record CommandRoutesModel(CommandSimulation simulation) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(20);
  private static final int POLLS_PER_REQUEST = 100;
  private static final CommandOutput SUCCESS = CommandOutput.of(Status.SUCCEEDED, "");

  @FunctionalInterface
  private interface Attempt {
    /** Returns null while the command waits. */
    CommandOutput run(CommandServerModel server) throws IOException;
  }

  CommandOutput runCommand(OperatorCommand command) {
    long deadline = simulation.getTime() + (command.isDryRun() ? 0 : command.timeout().toMillis());
    return switch (command.kind()) {
      case SWITCHOVER -> switchOver(command, deadline);
      case PROMOTE -> promoteSite(command, deadline);
      case PROMOTE_OFFLINE -> promoteOffline(command);
      case REJOIN -> poll(deadline, server -> rejoinSite(server, command));
      case FAILBACK -> failBack(command, deadline);
      case HOLD, RELEASE -> poll(0, server -> setHold(server, command.kind() == Kind.HOLD));
      case PAUSE, RESUME -> {
        if (!command.isDryRun()) {
          simulation.isPaused = command.kind() == Kind.PAUSE;
        }
        yield SUCCESS;
      }
      case REMOVE, ERASE, DROP -> CommandOutput.of(Status.REFUSED, "the model lacks it");
    };
  }

  private CommandOutput poll(long deadline, Attempt attempt) {
    String failure = "";
    while (true) {
      try {
        CommandOutput output = attempt.run(simulation.requireServer());
        if (output != null) {
          return output;
        }
      } catch (RefusedException e) {
        return CommandOutput.of(Status.REFUSED, e.getMessage());
      } catch (IOException e) {
        failure = e.toString();
      }
      if (simulation.getTime() >= deadline) {
        return CommandOutput.of(Status.PENDING, failure);
      }
      simulation.sleep(POLL_INTERVAL);
    }
  }

  private CommandOutput setHold(CommandServerModel server, boolean isHeld) throws IOException {
    for (TenantId tenant : server.repository.refreshTenants()) {
      Controls.Hold hold = new Controls.Hold(simulation.getTime(), "test");
      server.repository.open(tenant).setHold(isHeld ? hold : null);
    }
    return SUCCESS;
  }

  private CommandOutput switchOver(OperatorCommand command, long deadline) {
    CommandOutput accepted = poll(deadline, server -> requestSwitchover(server, command, deadline));
    if (accepted.status() != Status.SUCCEEDED
        || accepted.message().isEmpty()
        || command.isDryRun()) {
      return accepted;
    }
    AtomicReference<Long> requestDeadline = new AtomicReference<>();
    return poll(
        deadline + (command.isInterrupted() ? 0 : CANCELLATION_TIMEOUT.toMillis()),
        server -> {
          Switchover request = server.repository.open(TENANT).refresh().controls().switchover();
          requestDeadline.compareAndSet(null, request == null ? null : request.deadline());
          if (request == null || request.deadline() != requestDeadline.get()) {
            return CommandOutput.of(Status.PENDING, "another request has replaced it");
          }
          if (!request.hasEnded()) {
            return null;
          }
          return request.error() == null
              ? CommandOutput.ofBound(LossBound.NONE)
              : CommandOutput.of(Status.CANCELLED, request.error());
        });
  }

  /** The output has a message unless the target is primary. */
  private CommandOutput requestSwitchover(
      CommandServerModel server, OperatorCommand command, long deadline) throws IOException {
    TenantId tenant = server.findTenant();
    server.promotions.requireNoOverflow(tenant);
    TenantCatalog catalog = server.repository.open(tenant);
    CatalogState state = catalog.refresh();
    if (!Switchovers.checkRequest(tenant, state, command.site())) {
      if (state.controls().findPendingSwitchover().isPresent()) {
        return CommandOutput.of(Status.SUCCEEDED, "pending");
      }
      server.createLostTermCheck().requireNoLostTerm(tenant, state.controls());
      return SUCCESS;
    }
    if (command.isDryRun() && simulation.isPaused) {
      throw new RefusedException("the source's capture does not report the tenant");
    }
    if (!command.isDryRun()) {
      Duration timeout =
          command.isInterrupted()
              ? Duration.ofMinutes(1)
              : Duration.ofMillis(deadline - simulation.getTime());
      catalog.commit(
          update -> Switchovers.requestSwitchover(update, tenant, command.site(), timeout));
    }
    return CommandOutput.of(Status.SUCCEEDED, "preparing");
  }

  private CommandOutput promoteSite(OperatorCommand command, long deadline) {
    AtomicInteger responseCount = new AtomicInteger();
    int startCount = simulation.startCount;
    CommandOutput output =
        poll(
            deadline,
            server -> {
              boolean isPoll = command.isDryRun() || responseCount.get() % POLLS_PER_REQUEST != 0;
              TenantId tenant = Promotions.selectTenant(server.repository, server.findTenant());
              // The route would wait for the check of the present primary in real time.
              if (!isPoll && server.repository.findControls(tenant).primary() != null) {
                Controls known = server.promotions.openCatalog(tenant).refresh().controls();
                if (!command.keepsCopy() && known.findPendingSwitchover().isEmpty()) {
                  server
                      .createLostTermCheck()
                      .requireCompleteCopy(tenant, command.site(), known.getPrimary());
                }
                server.promotions.requestPromotion(
                    tenant,
                    catalog ->
                        catalog.commit(
                            update ->
                                Promotions.requestPromotion(
                                    update, tenant, command.site(), command.keepsCopy())));
                isPoll = true;
              }
              Promotion promotion =
                  simulation
                      .openPromotionRoute()
                      .sendRequest(TENANT.name(), command.site(), command.keepsCopy(), isPoll);
              responseCount.incrementAndGet();
              return promotion.promoted() || command.isDryRun()
                  ? describePromotion(promotion)
                  : null;
            });
    // An older repository refuses a promotion that it has lost, and that may have changed a site.
    return output.status() == Status.REFUSED && simulation.startCount > startCount
        ? CommandOutput.of(Status.PENDING, output.message())
        : output;
  }

  private static CommandOutput describePromotion(Promotion promotion) {
    Instant recoveryPoint = promotion.recoveryPoint();
    return CommandOutput.ofBound(
        recoveryPoint == null
            ? LossBound.UNKNOWN
            : LossBound.ofPromotion(
                recoveryPoint.toEpochMilli(), promotion.sourceDrained(), promotion.lossSeconds()));
  }

  private CommandOutput promoteOffline(OperatorCommand command) {
    CommandSiteModel source = simulation.getSite(Site.SOURCE);
    SiteRecord record = source.findRecord().orElse(null);
    if (record == null || source.isDown) {
      return CommandOutput.of(Status.REFUSED, "the source has no record, or is down");
    }
    Optional<String> defect =
        record.role() == SiteRole.PRIMARY
            ? source.fences.stream().findAny().map(fence -> "has a fence")
            : CopyEligibility.findIncompleteLoad(
                record, source.getState().mark(), source.inspect().orElse(null));
    if (defect.isPresent() && !command.keepsCopy()) {
      return CommandOutput.of(Status.REFUSED, defect.get());
    }
    if (!command.isDryRun() && !source.isWritable()) {
      long number = record.term().number() + 1;
      Term term = new Term(number, 7, Site.SOURCE, simulation.getTime(), Term.Cause.PROMOTION);
      source.promoteOffline(
          new SiteRecord(
              TENANT, Site.SOURCE, SiteRole.PRIMARY, term, 0, PrimaryRecord.Phase.ACTIVE));
    }
    return SUCCESS;
  }

  private CommandOutput failBack(OperatorCommand command, long deadline) {
    CommandOutput rejoin =
        poll(
            deadline,
            server -> {
              Controls controls = openRejoinCatalog(server).getState().controls();
              return controls.getPrimary().getPrimarySite() == Site.SOURCE
                  ? SUCCESS
                  : rejoinSite(server, command);
            });
    return rejoin.status() == Status.SUCCEEDED && rejoin.message().isEmpty()
        ? switchOver(command, deadline)
        : rejoin;
  }

  private static TenantCatalog openRejoinCatalog(CommandServerModel server) throws IOException {
    server.promotions.requireNoOverflow(server.findTenant());
    new Branches(server.repository).reconcileOrigin(TENANT);
    TenantCatalog catalog = server.repository.open(server.findTenant());
    Controls controls = catalog.refresh().controls();
    if (controls.primary() == null && !controls.isActiveBranch()) {
      throw new RefusedException("the tenant is not promoted");
    }
    return catalog;
  }

  /** The output of a dry run has a message if the rejoin has work. */
  private CommandOutput rejoinSite(CommandServerModel server, OperatorCommand command)
      throws IOException {
    TenantCatalog catalog = openRejoinCatalog(server);
    CatalogState state = catalog.getState();
    PrimaryRecord record = state.controls().primary();
    if (record == null) {
      BranchHandover.checkBranch(catalog.getTenant(), state);
      if (simulation.isPaused) {
        throw new RefusedException("the tenant is paused");
      }
    } else if (record.secondaryRole() == SiteRole.FENCED) {
      Rejoins.checkRequest(server.repository, TENANT);
    } else if (state.standby().phase() == StandbyState.Phase.FOLLOWING) {
      return SUCCESS;
    }
    if (command.isDryRun()) {
      return CommandOutput.of(Status.SUCCEEDED, "rejoins");
    }
    PrimaryCoordinator coordinator = server.createCoordinator(catalog);
    if (record == null) {
      maybeHandOver(server, catalog.getTenant());
    } else if (record.secondaryRole() == SiteRole.FENCED && coordinator.isSecondaryFenced(record)) {
      coordinator.rejoinSecondary(record, "saved");
    }
    return null;
  }

  private void maybeHandOver(CommandServerModel server, TenantId branch) throws IOException {
    simulation.getSite(Site.SOURCE).requireReachable();
    long barrier = server.barriers.computeIfAbsent("rejoin", name -> simulation.getTime());
    if (Chains.findNewestWindow(server.repository.open(TENANT).refresh())
        .filter(window -> window.to() >= barrier)
        .isPresent()) {
      new BranchHandover(server.repository)
          .startTerm(branch, TENANT, simulation.scheduler.random.nextLong(), () -> {});
    }
  }
}
