package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TABLE;
import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.remote.catalog.StandbyState.Phase;
import dev.tallow.remote.standby.JobRecords;
import dev.tallow.remote.standby.JobWorker;
import dev.tallow.remote.standby.Predecessors;
import dev.tallow.remote.standby.RecentFrames;
import dev.tallow.remote.standby.StandbyApplier;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyContext;
import dev.tallow.remote.standby.StandbyReplica;
import dev.tallow.remote.standby.StepQueue;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A standby copy that follows one full, on a cluster that records its calls. */
abstract class StandbyProtectionTestBase {
  static final TenantId SUCCESSOR = new TenantId(TENANT.name(), 2);
  static final StandbyState.Replica CONTENT =
      StandbyState.Replica.NONE.withTables(Map.of(TABLE, true));

  final List<String> replicaCalls = new ArrayList<>();
  RepositoryFixture fixture;
  Predecessors predecessors;
  long syncPoint;
  long fencedEpoch = 1;
  long frozenBranch;
  long mark = Long.MAX_VALUE;
  StandbyCluster.Target recordedTarget = StandbyCluster.Target.NONE;
  Set<String> storedTables = Set.of(TABLE);
  boolean promoted;
  SiteRole role;
  String writeFailure;
  String clusterFailure;
  StandbyCluster.UnreadableFile unreadableFile;

  @BeforeEach
  void createCopy(@TempDir Path directory) throws IOException {
    ObjectStore files = new FileObjectStore(directory);
    fixture =
        new RepositoryFixture(
            Reflection.newProxy(
                ObjectStore.class,
                (proxy, method, arguments) -> {
                  if (writeFailure != null && method.getName().startsWith("create")) {
                    throw new IOException(writeFailure);
                  }
                  try {
                    return method.invoke(files, arguments);
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                }));
    predecessors = new Predecessors(fixture.repository, fixture.storage);
    syncPoint = fixture.completeFull().requireCut();
    setStandby(Phase.FOLLOWING, syncPoint, syncPoint);
  }

  StandbyState getStandby() throws IOException {
    return fixture.catalog.refresh().standby();
  }

  void setStandby(Phase phase, long watermark, long target) throws IOException {
    fixture.catalog.updateStandby(
        state ->
            new StandbyState(
                phase,
                Math.max(1, state.epoch()),
                watermark,
                target,
                CONTENT,
                false,
                false,
                null,
                null,
                null));
  }

  /** A promotion waits until the clock is 31 s past the target of an abandoned step. */
  void passTimestampsOfPendingStep() throws IOException {
    long target = Math.max(getStandby().target(), recordedTarget.time());
    fixture.time.accumulateAndGet(target + 31_000, Math::max);
  }

  void holdTenant() throws IOException {
    fixture.repository.open(TENANT).setHold(new Controls.Hold(fixture.time.get(), "test"));
  }

  void dropNamespace() throws IOException {
    fixture.time.addAndGet(1_000);
    appendOperation(new Operation.DropNamespace());
  }

  /** Extends the log to the present time, with {@code operation} at its end. */
  void appendOperation(Operation operation) throws IOException {
    TenantCatalog catalog = fixture.catalog;
    long to = fixture.time.get();
    catalog.appendSegments(
        List.of(
            new Segment(
                catalog.refresh().logEnd(),
                to,
                List.of(),
                List.of(new TimedOperation(to, operation)),
                null)),
        0);
  }

  void createEmptySuccessor() throws IOException {
    TenantCatalog catalog = fixture.repository.open(SUCCESSOR);
    String id = catalog.startFull(Backup.Reason.OPERATOR, false).id();
    long cut = fixture.time.addAndGet(1_000);
    catalog.appendSegments(List.of(Segment.ofIdle(0, cut)), 0);
    Backup.Stored stored = new Backup.Stored("manifest", cut, cut);
    fixture.writeManifest(SUCCESSOR, id, stored);
    catalog.storeFull(id, stored, 1, 1);
    assertThat(Chains.findNewestWindow(catalog.refresh())).isPresent();
    fixture.repository.refreshTenants();
  }

  void runApplierOnce() throws IOException, InterruptedException {
    runApplierOnce(fixture.catalog);
  }

  void runApplierOnce(TenantCatalog catalog) throws IOException, InterruptedException {
    try (StandbyApplier applier =
        new StandbyApplier(new JobWorker(createContext(catalog)), StepQueue.NONE)) {
      applier.runOnce();
    }
  }

  StandbyContext createContext(TenantCatalog catalog) {
    return new StandbyContext(
        catalog,
        fixture.storage,
        createCluster(),
        () -> new Settings(Map.of()),
        fixture.clock,
        RepositoryFixture.ONLY_SERVER,
        Runnable::run,
        Runnable::run,
        new RecentFrames());
  }

  private StandbyCluster createCluster() {
    StandbyCluster.Holder holder =
        new StandbyCluster.Holder(
            TENANT.incarnation(),
            fencedEpoch,
            promoted,
            storedTables,
            mark,
            recordedTarget,
            frozenBranch,
            role);
    return Reflection.newProxy(
        StandbyCluster.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "inspect" -> {
                if (clusterFailure != null) {
                  throw new IOException(clusterFailure);
                }
                yield Optional.of(holder);
              }
              case "claim" -> claimReplica((long) arguments[1]);
              case "unfreezeCopy", "publishFence" -> replicaCalls.add(method.getName());
              case "openJob" -> createJobRecords();
              case "mapTables", "readTable", "readClockTime" ->
                  InvocationHandler.invokeDefault(proxy, method, arguments);
              case "scrubTable" -> Optional.ofNullable(unreadableFile);
              case "findAgentLoads" -> Optional.empty();
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }

  private StandbyReplica claimReplica(long epoch) {
    fencedEpoch = epoch;
    return Reflection.newProxy(
        StandbyReplica.class,
        (proxy, method, arguments) -> {
          replicaCalls.add(method.getName());
          return method.getName().equals("listTables") ? Set.of(TABLE) : null;
        });
  }

  private static JobRecords createJobRecords() {
    return Reflection.newProxy(
        JobRecords.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "readAll" -> Map.of();
              case "compareAndSet" -> true;
              default -> null;
            });
  }
}
