package dev.tallow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.Event;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.source.sequence.ModeRecord;
import dev.tallow.source.spool.CappedSpool;
import dev.tallow.source.spool.SpoolState.Mode;
import dev.tallow.source.spool.TenantSpool;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A tenant's mode or id changes, and a copy from before that replaces the spool. */
@ExtendWith(SimulationLogging.class)
class SpoolSwapScenarioTest {
  private static final String TENANT = "n1";
  private static final Scenario SCENARIO =
      Scenario.createFaultFree(1, 0, false)
          .withTotalTicks(80)
          .withFeatures(Scenario.Feature.SPOOL_SWAP);
  private static final SimulatedCluster.ListingHook CAPTURE_FAILURE =
      () -> {
        throw new IOException("capture is suspended");
      };

  @ParameterizedTest
  @CsvSource({
    "0, ACTIVE, PAUSED",
    "0, ACTIVE, REMOVED",
    "25000, ACTIVE, PAUSED",
    "25000, ACTIVE, REMOVED",
    "25000, PAUSED, ACTIVE",
    "25000, REMOVED, ACTIVE"
  })
  void tenantKeepsItsMode(long copyMillis, Mode earlierMode, Mode expectedMode) {
    Simulation.run(
        SCENARIO,
        simulation -> {
          Scheduler scheduler = simulation.scheduler;
          simulation.onceExcluded.add(TENANT);
          scheduler.schedule(20_000, () -> setMode(simulation, earlierMode));
          if (copyMillis > 0) {
            scheduler.schedule(copyMillis, simulation.spoolSwap::takeCopy);
          }
          scheduler.schedule(27_000, () -> setMode(simulation, expectedMode));
          scheduler.schedule(
              30_000,
              () -> simulation.spoolSwap.swapStore(simulation.cluster::restoreServerRecords));
          scheduler.schedule(79_000, () -> assertMode(simulation, expectedMode));
        });
  }

  @Test
  void pauseThatNoAgentSawOutlastsAnEmptiedSpool() {
    assertUnseenPauseOutlastsSwap(0);
  }

  @Test
  void pauseThatNoAgentSawOutlastsAnOlderSpool() {
    assertUnseenPauseOutlastsSwap(25_000);
  }

  private static void assertUnseenPauseOutlastsSwap(long copyMillis) {
    Simulation.run(
        SCENARIO,
        simulation -> {
          Scheduler scheduler = simulation.scheduler;
          simulation.onceExcluded.add(TENANT);
          if (copyMillis > 0) {
            scheduler.schedule(copyMillis, simulation.spoolSwap::takeCopy);
          }
          scheduler.schedule(
              30_000,
              () -> {
                setMode(simulation, Mode.PAUSED);
                simulation.spoolSwap.swapStore(simulation.cluster::restoreServerRecords);
              });
          scheduler.schedule(
              79_000,
              () -> assertThat(openQueue(simulation).refresh().mode()).isEqualTo(Mode.PAUSED));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pauseOutlastsADropOrAnExclusion(boolean dropsNamespace) {
    Simulation.run(
        SCENARIO,
        simulation -> {
          Scheduler scheduler = simulation.scheduler;
          simulation.onceExcluded.add(TENANT);
          scheduler.schedule(15_000, () -> setMode(simulation, Mode.PAUSED));
          if (dropsNamespace) {
            scheduler.schedule(20_000, () -> simulation.cluster.dropNamespace(TENANT));
          } else {
            scheduler.schedule(20_000, () -> simulation.setExcluded(TENANT));
            scheduler.schedule(25_000, () -> simulation.setExcluded());
          }
          scheduler.schedule(
              50_000,
              () -> {
                assertMode(simulation, Mode.PAUSED);
                assertThat(openQueue(simulation).refresh().queue()).isNotEmpty();
                setMode(simulation, Mode.ACTIVE);
              });
        });
  }

  @Test
  void pauseOutlastsADropDuringAnExclusion() throws IOException {
    AtomicReference<TenantSpool> queue = new AtomicReference<>();
    Simulation.run(
        SCENARIO,
        simulation -> {
          queue.set(openQueue(simulation));
          simulation.onceExcluded.add(TENANT);
          simulation.scheduler.schedule(15_000, () -> setMode(simulation, Mode.PAUSED));
          simulation.scheduler.schedule(20_000, () -> simulation.setExcluded(TENANT));
          simulation.scheduler.schedule(25_000, () -> simulation.cluster.dropNamespace(TENANT));
        });

    assertThat(queue.get().refresh().mode()).isEqualTo(Mode.PAUSED);
  }

  @Test
  void pauseOutlastsANewNamespaceWithTheSameName() throws IOException {
    AtomicReference<Simulation> finished = new AtomicReference<>();
    AtomicReference<TenantId> pausedTenant = new AtomicReference<>();
    Simulation.run(
        SCENARIO,
        simulation -> {
          finished.set(simulation);
          simulation.onceExcluded.add(TENANT);
          simulation.scheduler.schedule(
              15_000,
              () -> {
                setMode(simulation, Mode.PAUSED);
                pausedTenant.set(simulation.repository.findTenant(TENANT).orElseThrow());
              });
          simulation.scheduler.schedule(20_000, () -> simulation.cluster.recreateNamespace(TENANT));
        });

    assertThat(finished.get().peekCatalog(pausedTenant.get()).dropped())
        .as("the paused tenant's drop is sent")
        .isFalse();
  }

  @Test
  void recreatedNamespaceRecoversAlthoughTheMasterDoesNotRepeatItsDrop() {
    Map<String, Long> counts =
        Simulation.run(
            SCENARIO,
            simulation -> {
              Scheduler scheduler = simulation.scheduler;
              SimulatedCluster cluster = simulation.cluster;
              scheduler.schedule(15_000, simulation.spoolSwap::takeCopy);
              scheduler.schedule(16_000, () -> cluster.recreateNamespace(TENANT));
              cluster.repeatsDrops = false;
              scheduler.schedule(
                  30_000, () -> simulation.spoolSwap.swapStore(cluster::restoreServerRecords));
              scheduler.schedule(79_000, () -> assertMode(simulation, Mode.ACTIVE));
            });

    assertThat(counts).containsKeys("namespace drop", "old spool");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recreatedNamespaceKeepsItsIdAlthoughTheCopyHasAPredecessorWithoutOne(boolean delaysCapture) {
    Simulation.run(
        SCENARIO,
        simulation -> {
          Scheduler scheduler = simulation.scheduler;
          SimulatedCluster cluster = simulation.cluster;
          simulation.onceExcluded.addAll(cluster.listTenants());
          scheduler.schedule(10_000, () -> simulation.stopAgents(12_000));
          if (delaysCapture) {
            // The copy's queue has no id, so it can take one before capture reads the drop.
            scheduler.schedule(2_000, () -> cluster.dropNamespace(TENANT));
            scheduler.schedule(11_000, () -> cluster.createNamespace(TENANT));
          } else {
            scheduler.schedule(11_000, () -> cluster.recreateNamespace(TENANT));
          }
          scheduler.schedule(16_000, () -> cluster.recreateNamespace(TENANT));
          scheduler.schedule(21_000, simulation.spoolSwap::takeCopy);
          scheduler.schedule(
              40_000,
              () -> {
                TenantId expectedId = openQueue(simulation).refresh().tenant();
                simulation.spoolSwap.swapStore(cluster::restoreServerRecords);
                if (delaysCapture) {
                  cluster.listingHook = CAPTURE_FAILURE;
                  scheduler.schedule(5_000, () -> cluster.listingHook = () -> {});
                }
                scheduler.schedule(
                    39_000,
                    () -> {
                      assertThat(openQueue(simulation).refresh().tenant()).isEqualTo(expectedId);
                      assertThat(simulation.repository.findTenant(TENANT)).contains(expectedId);
                      assertMode(simulation, Mode.ACTIVE);
                    });
              });
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unshippedFirstLogOfARecreatedNamespaceIsALossOfCapture(boolean repeatsDrops) {
    Simulation.run(
        SCENARIO.withTotalTicks(100),
        simulation -> {
          Scheduler scheduler = simulation.scheduler;
          SimulatedCluster cluster = simulation.cluster;
          simulation.onceExcluded.addAll(cluster.listTenants());
          cluster.repeatsDrops = repeatsDrops;
          scheduler.schedule(14_000, () -> simulation.stopLink(20_000));
          scheduler.schedule(15_000, simulation.spoolSwap::takeCopy);
          scheduler.schedule(16_000, () -> cluster.recreateNamespace(TENANT));
          scheduler.schedule(
              30_000, () -> simulation.spoolSwap.swapStore(cluster::restoreServerRecords));
          scheduler.schedule(
              99_000,
              () -> {
                TenantId tenant = simulation.repository.findTenant(TENANT).orElseThrow();
                assertThat(simulation.peekCatalog(tenant).events())
                    .extracting(Event::type)
                    .contains(Event.Type.CAPTURE_LOSS)
                    .doesNotContain(Event.Type.REPOSITORY_LOSS);
                assertMode(simulation, Mode.ACTIVE);
              });
        });
  }

  /** {@link BoundedRetention} refuses a breach, because the cap is not tight. */
  @Test
  void backlogThatFillsAShardAfterALossIsNoCapBreach() {
    Map<String, Long> counts =
        Simulation.run(
            SCENARIO.withTotalTicks(100),
            simulation -> {
              Scheduler scheduler = simulation.scheduler;
              SimulatedCluster cluster = simulation.cluster;
              simulation.onceExcluded.addAll(cluster.listTenants());
              scheduler.schedule(15_000, simulation.spoolSwap::takeCopy);
              scheduler.schedule(20_000, () -> simulation.stopAgents(15_000));
              scheduler.schedule(
                  30_000, () -> simulation.spoolSwap.swapStore(cluster::restoreServerRecords));
            });
    assertThat(counts).containsKey("gap CAPTURE_LOSS");
  }

  @Test
  void dropThatAnEmptiedSpoolLostEndsTheTenant() throws IOException {
    AtomicReference<Simulation> finished = new AtomicReference<>();
    Simulation.run(
        SCENARIO,
        simulation -> {
          finished.set(simulation);
          Scheduler scheduler = simulation.scheduler;
          simulation.onceExcluded.addAll(simulation.cluster.listTenants());
          scheduler.schedule(20_000, () -> simulation.stopAgents(5_000));
          scheduler.schedule(21_000, () -> simulation.cluster.dropNamespace(TENANT));
          scheduler.schedule(
              22_000,
              () -> simulation.spoolSwap.swapStore(simulation.cluster::restoreServerRecords));
        });

    TenantId tenant = finished.get().repository.findTenant(TENANT).orElseThrow();
    assertThat(finished.get().peekCatalog(tenant).dropped()).as("the drop is recorded").isTrue();
  }

  @Test
  void emptiedSpoolReportsNoLossForATenantWhoseDropWasShipped() {
    Simulation.run(
        SCENARIO,
        simulation -> {
          Scheduler scheduler = simulation.scheduler;
          simulation.onceExcluded.addAll(simulation.cluster.listTenants());
          scheduler.schedule(20_000, () -> simulation.cluster.dropNamespace(TENANT));
          scheduler.schedule(
              45_000,
              () -> simulation.spoolSwap.swapStore(simulation.cluster::restoreServerRecords));
          scheduler.schedule(
              79_000, () -> assertThat(openQueue(simulation).refresh().events()).isEmpty());
        });
  }

  @Test
  void dropThatAnOlderRepositoryLacksEndsTheTenant() throws IOException {
    AtomicReference<Simulation> finished = new AtomicReference<>();
    Simulation.run(
        SCENARIO,
        simulation -> {
          finished.set(simulation);
          Scheduler scheduler = simulation.scheduler;
          scheduler.schedule(20_000, simulation.repositorySwap::takeCopy);
          scheduler.schedule(21_000, () -> simulation.cluster.dropNamespace(TENANT));
          scheduler.schedule(
              40_000, () -> simulation.repositorySwap.swapStore(simulation::reopenRepository));
        });

    TenantId tenant = finished.get().repository.findTenant(TENANT).orElseThrow();
    assertThat(finished.get().peekCatalog(tenant).dropped()).as("the drop is recorded").isTrue();
  }

  @Test
  void lateCommitOfTheLaterOfTwoConcurrentPassesLosesNoWrite() {
    runWithCaptureSuspended(
        simulation -> {
          DelayedCapture earlier = runPassesDuringWrites(simulation);
          DelayedCapture later = runPassesDuringWrites(simulation);
          simulation.spoolSwap.takeCopy();
          commitAroundSwap(simulation, earlier, later);
        });
  }

  @Test
  void lateCommitOfTheEarlierOfTwoConcurrentPassesLosesNoWrite() {
    runWithCaptureSuspended(
        simulation -> {
          DelayedCapture earlier = runPassesDuringWrites(simulation);
          simulation.spoolSwap.takeCopy();
          DelayedCapture later = runPassesDuringWrites(simulation);
          commitAroundSwap(simulation, later, earlier);
        });
  }

  /** Runs {@code script} while the simulation's agents seal and ship, but do not capture. */
  private static void runWithCaptureSuspended(TaskRunner.KeyedTask<Simulation> script) {
    Map<String, Long> counts =
        Simulation.run(
            SCENARIO,
            simulation -> {
              Scheduler scheduler = simulation.scheduler;
              scheduler.schedule(14_000, () -> simulation.cluster.listingHook = CAPTURE_FAILURE);
              scheduler.schedule(
                  20_000,
                  () -> {
                    script.run(simulation);
                    simulation.cluster.listingHook = () -> {};
                  });
            });

    assertThat(counts).containsKeys("old spool", "synced write");
  }

  /** The writes have earlier write times than the samples, but become durable after them. */
  private static DelayedCapture runPassesDuringWrites(Simulation simulation) throws IOException {
    Scheduler scheduler = simulation.scheduler;
    for (int i = 0; i < 10; i++) {
      simulation.cluster.write();
    }
    DelayedCapture capture = DelayedCapture.runPasses(simulation);
    scheduler.runUntil(scheduler.getTime() + 2_000);
    return capture;
  }

  private static void commitAroundSwap(
      Simulation simulation, DelayedCapture beforeSwap, DelayedCapture afterSwap) {
    Scheduler scheduler = simulation.scheduler;
    beforeSwap.createCommits();
    scheduler.runUntil(scheduler.getTime() + 6_000);
    simulation.spoolSwap.swapStore(simulation.cluster::restoreServerRecords);
    afterSwap.createCommits();
    scheduler.runUntil(scheduler.getTime() + 6_000);
  }

  private static void assertMode(Simulation simulation, Mode expectedMode) throws IOException {
    assertThat(openQueue(simulation).refresh().mode()).isEqualTo(expectedMode);
    long recoveryPoint =
        Chains.findNewestWindow(
                simulation.peekCatalog(simulation.repository.findTenant(TENANT).orElseThrow()))
            .orElseThrow()
            .to();
    assertThat(recoveryPoint > simulation.scheduler.getTimeOfTick(30))
        .as("the recovery point follows the swap")
        .isEqualTo(expectedMode == Mode.ACTIVE);
  }

  private static void setMode(Simulation simulation, Mode mode) throws IOException {
    SimulatedProcess process = new SimulatedProcess(simulation.scheduler, "api", new ArrayList<>());
    new ModeRecord(new SimulatedWalSource(simulation.cluster, process, PlantedBug.NONE))
        .setMode(openQueue(simulation), mode);
  }

  private static TenantSpool openQueue(Simulation simulation) {
    return new CappedSpool(
            Storages.open(simulation.spoolDisk),
            () -> simulation.settings,
            () -> Instant.ofEpochMilli(simulation.scheduler.getTime()))
        .open(TENANT);
  }
}
