package dev.tallow.tests.simulation;

import dev.tallow.common.model.Gap;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.CopyConflict;
import dev.tallow.remote.catalog.Window;
import dev.tallow.remote.restore.RestoreRequest;
import dev.tallow.remote.retention.BackupExpiry;
import java.io.IOException;
import java.util.List;

/** Expires backups in any order, sets and releases holds, and starts restore jobs. */
final class SimulatedOperator {
  private final Simulation simulation;
  private final Scheduler scheduler;
  private int restoreCount;

  /** A command that a server runs for a tenant whose catalog the operator saw as {@code state}. */
  @FunctionalInterface
  private interface Command {
    void run(SimulatedServer server, TenantId tenant, CatalogState state) throws IOException;
  }

  SimulatedOperator(Simulation simulation) {
    this.simulation = simulation;
    this.scheduler = simulation.scheduler;
  }

  void scheduleCommands() {
    repeatCommand(simulation.getMaintenanceTicks() * 3, this::expireBackup);
    if (scheduler.scenario.hasFeature(Scenario.Feature.OPERATOR)) {
      repeatCommand(6, this::startRestore);
      repeatCommand(10, this::toggleHold);
      scheduler.repeat(3, () -> true, this::releaseHoldsAfterFaults);
    }
  }

  private void repeatCommand(double ticks, Command command) {
    scheduler.repeat(
        ticks,
        scheduler::injectsFaults,
        () -> {
          List<TenantId> tenants = simulation.repository.listTenants();
          if (!tenants.isEmpty()) {
            postCommand(scheduler.drawElement(tenants), command);
          }
        });
  }

  private void postCommand(TenantId tenant, Command command) throws IOException {
    CatalogState state = simulation.findCatalog(tenant).orElse(CatalogState.EMPTY);
    simulation
        .drawServer()
        .ifPresent(
            server -> server.process.post(0, () -> command.run(server, tenant, state), () -> {}));
  }

  private void expireBackup(SimulatedServer server, TenantId tenant, CatalogState state)
      throws IOException {
    if (!state.backups().isEmpty()) {
      BackupExpiry.expireBackup(
          server.repository.open(tenant), scheduler.drawElement(state.backups()).id());
    }
  }

  private void startRestore(SimulatedServer server, TenantId tenant, CatalogState state)
      throws IOException {
    List<Window> windows = Chains.listWindows(state);
    if (!windows.isEmpty()) {
      Window window = scheduler.drawElement(windows);
      long cut = scheduler.random.nextLong(window.from(), window.to() + 1);
      server.restores.submit(
          new RestoreRequest(
              tenant.toString(),
              null,
              cut,
              "restored" + restoreCount++,
              null,
              null,
              KeyRange.ALL,
              false,
              RestoreRequest.Site.REMOTE),
          "r%011x%06x".formatted(scheduler.getTime(), restoreCount));
    }
  }

  private void toggleHold(SimulatedServer server, TenantId tenant, CatalogState state)
      throws IOException {
    boolean held = state.controls().hold() == null && scheduler.injectsFaults();
    server
        .repository
        .open(tenant)
        .setHold(held ? new Controls.Hold(scheduler.getTime(), "an investigation") : null);
    scheduler.count(held ? "hold" : "hold release");
  }

  /**
   * With the repository replaced and the source's record of that time lost too, nothing shows that
   * the source still has what only the standby may hold. After any other fault, a standby that
   * waits for an operator violates P5.
   */
  private boolean awaitsRelease(TenantId tenant, CatalogState state) {
    String error = state.standby().error();
    if (error == null || !simulation.repositorySwap.isDone()) {
      return false;
    }
    if (error.contains("the primary may have lost")) {
      return simulation.spoolSwap.isDone() || hasCaptureLossAtCopyTime(state);
    }
    return error.contains("which the repository lacks")
        && (simulation.spoolSwap.isDone() || isCopyOfDroppedNamespace(tenant.name()));
  }

  private boolean hasCaptureLossAtCopyTime(CatalogState state) {
    CopyConflict conflict = state.standby().replica().conflict();
    return scheduler.scenario.losesWals()
        && conflict != null
        && state.listLogEntries(conflict.copyTime() - 1, conflict.copyTime()).stream()
            .anyMatch(
                entry -> entry.gap() != null && entry.gap().cause() == Gap.Cause.CAPTURE_LOSS);
  }

  private boolean isCopyOfDroppedNamespace(String name) {
    SimulatedStandby.Copy copy = simulation.standbyCopies.get(name);
    return copy != null
        && copy.settings != null
        && simulation
            .cluster
            .findNamespace(name)
            .filter(history -> history.serial == NamespaceHistory.parseSerial(copy.settings))
            .isEmpty();
  }

  private void releaseHoldsAfterFaults() throws IOException {
    for (TenantId tenant : simulation.repository.listTenants()) {
      if (!scheduler.injectsFaults()
          && simulation
              .findCatalog(tenant)
              .filter(state -> state.controls().hold() != null || awaitsRelease(tenant, state))
              .isPresent()) {
        postCommand(tenant, this::toggleHold);
      }
    }
  }
}
