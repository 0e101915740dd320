package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.crypto.EncryptedObjectStore;
import dev.tallow.common.crypto.KeyRing;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.group.FrameReceipt;
import dev.tallow.common.link.DrainMessages;
import dev.tallow.common.model.Drain;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.primary.Site;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.remote.branch.BranchLog;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.failover.DrainCoordinator;
import dev.tallow.remote.failover.LostBranches;
import dev.tallow.remote.failover.LostBranches.ListedCopy;
import dev.tallow.remote.receive.FrameReceiver;
import dev.tallow.remote.receive.LogReceiver;
import dev.tallow.remote.retention.Holds;
import dev.tallow.remote.standby.ErasedStandbys;
import dev.tallow.remote.standby.StandbyCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first of all tenants has lost its data key, and the loops over tenants serve the others. */
class UnreadableTenantTest {
  private static final TenantId UNREADABLE = new TenantId("aardvark", 1);
  private static final List<TenantId> TENANTS = List.of(UNREADABLE, TENANT);
  private static final Controls.Hold HOLD = new Controls.Hold(1, "test");

  private final MasterKeys masterKeys = MasterKeys.generate();
  private final MarkerSet markers = new MarkerSet(new HashSet<>());
  private ObjectStore files;
  private RepositoryFixture fixture;
  private Repository repository;
  @TempDir Path directory;

  @BeforeEach
  void removeKey() throws IOException {
    files = new FileObjectStore(directory.resolve("repository"));
    fixture = new RepositoryFixture(openObjects());
    fixture.completeFull();
    fixture.repository.open(UNREADABLE).appendSegments(List.of(Segment.ofIdle(0, 10)), 0);
    Files.move(getKeyDirectory(), directory.resolve("key"));
    repository = startServer();
  }

  private Path getKeyDirectory() {
    return directory.resolve("repository/keys/" + UNREADABLE);
  }

  private ObjectStore openObjects() {
    return new EncryptedObjectStore(files, new KeyRing(files, () -> masterKeys));
  }

  private Repository startServer() {
    return new Repository(Storages.open(openObjects()), fixture.clock, new HoldRecords(markers));
  }

  @Test
  void drainOfAnotherTenantReachesItsAgent() throws IOException {
    Drain drain = new Drain(fixture.time.get(), 0, 0);
    fixture.catalog.updateStandby(standby -> standby.withPromotionRequested().withDrain(drain));
    DrainCoordinator drains = new DrainCoordinator(repository, repository::open, fixture.clock);

    DrainMessages.Tasks tasks =
        drains.answerPoll(new DrainMessages.Poll("agent", List.of("agent"), Map.of()), TENANTS);

    assertThat(tasks.fences()).containsExactly(drain.getFence(TENANT));
    assertThat(drains.listPendingTenants(TENANTS)).containsExactly(TENANT);
  }

  @Test
  void holdOfTheUnreadableTenantRefusesNoRequestAndOutlastsTheRepair() throws IOException {
    Holds holds = new Holds(repository);
    HoldRequest request =
        HoldRequest.ofVersion(HOLD, holds.readControls(UNREADABLE).getLastHoldVersion());
    holds.checkRequest(UNREADABLE, request);

    assertThatThrownBy(() -> holds.applyRequest(UNREADABLE, request, fixture.time.get()))
        .hasMessageContaining("hold of tenant " + UNREADABLE + " is recorded");
    assertThatThrownBy(
            () -> holds.applyRequest(UNREADABLE, HoldRequest.ofVersion(null, Long.MAX_VALUE), 0))
        .hasMessageContaining("cannot change the hold");

    Files.move(directory.resolve("key"), getKeyDirectory());
    Repository restarted = startServer();
    restarted.getHoldRecords().loadEntries();
    assertThat(restarted.open(UNREADABLE).refresh().controls().hold()).isNotNull();
  }

  @Test
  void capturedLogOfAnotherBranchIsStored() throws IOException {
    TenantId branch = new TenantId("promoted", fixture.time.get());
    new Branches(repository).createOriginlessBranch(branch);
    repository.refreshTenants();
    FrameReceiver frames =
        new FrameReceiver(repository, "server", name -> true, fixture.clock, Runnable::run);
    BranchLog log =
        new BranchLog(
            repository,
            new LogReceiver(Site.REMOTE, repository, frames, fixture.clock, Runnable::run));
    TenantId captured = new TenantId("promoted", fixture.time.addAndGet(1_000));
    Segment idle = Segment.ofIdle(captured.incarnation(), fixture.time.addAndGet(1_000));
    LogFrame frame =
        LogFrame.encode(0, Segment.ofIdle(idle.to(), fixture.time.addAndGet(1_000)), List.of());

    log.receiveIdleRanges(Map.of(UNREADABLE, idle, captured, idle)).join();
    assertThat(repository.open(branch).refresh().logEnd()).isEqualTo(idle.to());

    assertThat(log.receiveFrames(Map.of(UNREADABLE, frame, captured, frame)).join())
        .containsEntry(UNREADABLE, FrameReceipt.DETACHED);
    assertThat(repository.open(branch).refresh().logEnd()).isEqualTo(frame.getTo());
  }

  @Test
  void lostBranchOfAnotherTenantIsCreated() throws IOException {
    TenantId forgotten = new TenantId("forgotten", 5);
    LostBranches branches =
        new LostBranches(
            repository,
            () -> List.of(new ListedCopy(UNREADABLE, 0, 1), new ListedCopy(forgotten, 0, 1)),
            name -> 0L,
            () -> new Settings(Map.of()),
            fixture.clock);

    branches.recreateBranches(name -> true);
    branches.recreateBranches(name -> true);

    assertThat(repository.refreshTenants()).extracting(TenantId::name).contains("forgotten");
  }

  @Test
  void returnedStandbyOfAnotherDroppedTenantIsDropped() throws Exception {
    long logEnd = fixture.catalog.refresh().logEnd();
    long dropTime = fixture.time.addAndGet(1_000);
    var drop = new TimedOperation(dropTime, new Operation.DropNamespace());
    fixture.catalog.appendSegments(
        List.of(new Segment(logEnd, dropTime, List.of(), List.of(drop), null)), 0);
    fixture.catalog.updateStandby(standby -> standby.withPhase(StandbyState.Phase.DROPPED));
    List<Object> erased = new ArrayList<>();
    var holder = new StandbyCluster.Holder(1, 2, false, Set.of(), 0, StandbyCluster.Target.NONE, 0);

    ErasedStandbys.dropNamespaces(
        repository,
        Reflection.newProxy(
            StandbyCluster.class,
            (proxy, method, arguments) ->
                method.getName().equals("eraseStandby")
                    ? erased.add(arguments[0])
                    : Optional.of(holder)),
        name -> true);

    assertThat(erased).containsExactly(TENANT);
  }
}
