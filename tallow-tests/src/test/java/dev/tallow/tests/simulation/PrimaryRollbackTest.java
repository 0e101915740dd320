package dev.tallow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.PrimaryRecord.Phase;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.remote.primary.PrimaryCoordinator;
import dev.tallow.remote.primary.TermChanges;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Scripted histories with one rollback each, on the models of {@link PrimarySimulation}. Each
 * hazard follows a control that lacks its trigger. See journal/audit-primary-record.md.
 */
@ExtendWith(SimulationLogging.class)
class PrimaryRollbackTest {
  private static final int MAX_STEP_COUNT = 60;
  private static final long WRITE_ID = 1;

  private final PrimarySimulation simulation = new PrimarySimulation(0, Set.of(), PrimaryBug.NONE);
  private final Scheduler scheduler = simulation.scheduler;
  private final PrimarySiteModel source = simulation.sites.get(Site.SOURCE);
  private final PrimarySiteModel remote = simulation.sites.get(Site.REMOTE);

  @BeforeEach
  void loadStandbyWithoutRandomFaults() throws IOException {
    simulation.checks.isPlanned = false;
    scheduler.runUntil(scheduler.getTimeOfTick(scheduler.scenario.faultTicks()));
    runAllSteps();
  }

  @Test
  void primaryThatReturnsToItsStateBeforeTheDrainIsFenced() throws IOException {
    Runnable rollback = source.takeSnapshot();
    requestSwitchover(Site.REMOTE);
    writeRow(source);

    rollBackDuringActivation(rollback);

    assertThat(source.opened.role()).isEqualTo(SiteRole.FENCED);
  }

  @Test
  void primaryThatReturnsToItsStateWithinTheDrainLosesNoWrite() throws IOException {
    requestSwitchover(Site.REMOTE);
    // The master has stored the record, and the regions have not closed yet.
    source.recordText =
        simulation
            .readRecord()
            .toSiteRecord(PrimarySimulation.TENANT, Site.SOURCE)
            .format(MasterKeys.generate());
    Runnable rollback = source.takeSnapshot();
    writeRow(source);

    rollBackDuringActivation(rollback);
    if (source.opened.role() == SiteRole.STANDBY) {
      requestSwitchover(Site.SOURCE);
      runAllSteps();
    }

    PrimarySiteModel primary = simulation.sites.get(simulation.readRecord().getPrimarySite());
    assertThat(primary.table.writeIds()).contains(WRITE_ID);
  }

  @Test
  void rejoinOverwritesASiteWhoseWritesWereSaved() throws IOException {
    writeRow(source);
    PrimaryRecord saved = promoteRemoteAndSaveSource();

    createCoordinator().rejoinSecondary(saved, "saved");
    runAllSteps();

    assertThat(source.opened.role()).isEqualTo(SiteRole.STANDBY);
  }

  @Test
  void rejoinKeepsTheWritesOfASiteThatWasWritableAfterTheSave() throws IOException {
    Runnable rollback = source.takeSnapshot();
    PrimaryRecord saved = promoteRemoteAndSaveSource();
    rollback.run();
    writeRow(source);
    runAllSteps();

    try {
      createCoordinator().rejoinSecondary(saved, "saved");
    } catch (RefusedException e) {
      scheduler.count("refused rejoin");
    }
    runAllSteps();

    assertThat(source.table.writeIds()).contains(WRITE_ID);
  }

  @Test
  void deposedRemoteSiteIsFencedAtFirstContact() throws IOException {
    promoteSourceWithoutRemote();

    remote.unreachableUntil = 0;
    runAllSteps();

    assertThat(source.isWritable()).isTrue();
    assertThat(remote.isWritable()).isFalse();
  }

  @Test
  void deposedRemoteSiteDoesNotReplaceThePrimaryAfterARepositoryRollback() throws IOException {
    Runnable rollback = promoteSourceWithoutRemote();

    rollback.run();
    remote.unreachableUntil = 0;
    runAllSteps();

    assertThat(source.isWritable()).isTrue();
  }

  @Test
  void siteWhoseFenceTheRepositoryHasLostKeepsItsWrites() throws IOException {
    Runnable rollback = simulation.takeRepositorySnapshot();
    remote.table.writeIds().add(WRITE_ID);
    // With the lost revision, the source would reveal the rollback.
    source.unreachableUntil = Long.MAX_VALUE;
    simulation.catalog.commit(update -> TermChanges.fenceStandby(update, 1, "it is ahead"));
    runAllSteps();

    rollback.run();
    source.unreachableUntil = 0;
    remote.unreachableUntil = Long.MAX_VALUE;
    createCoordinator().requestSwitchover(Site.REMOTE, Duration.ZERO);
    runAllSteps();
    remote.unreachableUntil = 0;
    runAllSteps();

    assertThat(remote.opened.role()).isEqualTo(SiteRole.FENCED);
    assertThat(remote.table.writeIds()).contains(WRITE_ID);
  }

  private void rollBackDuringActivation(Runnable rollback) throws IOException {
    runStepsUntil(() -> simulation.readRecord().phase() == Phase.ACTIVATING);
    rollback.run();
    runAllSteps();
  }

  /** Returns the record under which the source's writes were saved. */
  private PrimaryRecord promoteRemoteAndSaveSource() throws IOException {
    createCoordinator().promoteSite(Site.REMOTE);
    runAllSteps();
    simulation.checks.savedWriteIds.addAll(source.table.writeIds());
    return simulation.readRecord();
  }

  /** Returns a rollback of the repository to the term in which the remote site was primary. */
  private Runnable promoteSourceWithoutRemote() throws IOException {
    requestSwitchover(Site.REMOTE);
    runAllSteps();
    Runnable rollback = simulation.takeRepositorySnapshot();
    remote.unreachableUntil = Long.MAX_VALUE;
    createCoordinator().promoteSite(Site.SOURCE);
    runAllSteps();
    writeRow(source);
    return rollback;
  }

  private void requestSwitchover(Site target) throws IOException {
    createCoordinator().requestSwitchover(target, Duration.ofDays(1));
  }

  private static void writeRow(PrimarySiteModel model) {
    if (!model.isWritable()) {
      throw new IllegalStateException("site=%s is not writable".formatted(model.site));
    }
    model.write(WRITE_ID, PrimaryTable.Kind.PUT, 0, false);
  }

  /** Returns the coordinator of a new server, which has no cached catalog. */
  private PrimaryCoordinator createCoordinator() {
    return simulation.createCoordinator(
        new SimulatedProcess(scheduler, "server", new ArrayList<>()));
  }

  private void runAllSteps() throws IOException {
    runStepsUntil(() -> false);
  }

  private void runStepsUntil(BooleanSupplier condition) throws IOException {
    PrimaryLogModel log = new PrimaryLogModel(simulation);
    PrimaryCoordinator coordinator = createCoordinator();
    for (int step = 0; step < MAX_STEP_COUNT && !condition.getAsBoolean(); step++) {
      scheduler.runUntil(scheduler.getTime() + scheduler.scenario.tickMillis());
      log.shipLog(source, simulation.catalog);
      log.shipLog(remote, simulation.catalog);
      log.applyLog(simulation.catalog);
      coordinator.runOnce();
    }
    scheduler.throwFailure();
  }
}
