package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TABLE;
import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.work.Task;
import dev.tallow.remote.catalog.StandbyState.Phase;
import dev.tallow.remote.clone.SnapshotCluster;
import dev.tallow.remote.clone.SnapshotKeeper;
import dev.tallow.remote.clone.StandbySnapshot;
import dev.tallow.remote.standby.StandbyCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Which snapshots of a standby are taken, and which stay. */
class SnapshotKeeperTest extends StandbyProtectionTestBase {
  private static final long TABLE_BYTES = 1_000_000_000;

  private final Map<String, String> settings = new HashMap<>();
  private final Set<String> names = new HashSet<>();
  private final List<StandbySnapshot> records = new ArrayList<>();
  private long tableBytes = TABLE_BYTES;
  private long pinnedBytesPerSnapshot;
  private long storedMark;
  private Optional<StandbyCluster.UnreadableFile> unreadableFile = Optional.empty();
  private Task duringSnapshot = () -> {};

  private void runPassAfter(Duration delay) throws IOException, InterruptedException {
    fixture.time.addAndGet(delay.toMillis());
    new SnapshotKeeper(
            new FakeCluster(),
            createStandbyCluster(),
            fixture.repository,
            RepositoryFixture.ONLY_SERVER,
            () -> new Settings(settings),
            fixture.clock)
        .runPass();
  }

  private StandbyCluster createStandbyCluster() {
    var holder =
        new StandbyCluster.Holder(
            TENANT.incarnation(),
            1,
            false,
            Set.of(TABLE),
            storedMark,
            StandbyCluster.Target.NONE,
            0);
    return Reflection.newProxy(
        StandbyCluster.class,
        (proxy, method, arguments) ->
            method.getName().equals("inspect") ? Optional.of(holder) : unreadableFile);
  }

  private void runHourlyPasses(int passCount) throws IOException, InterruptedException {
    for (int index = 0; index < passCount; index++) {
      runPassAfter(Duration.ofHours(1));
    }
  }

  @Test
  void largeTableGetsOneSnapshotPerIntervalUntilTheRetentionEnds() throws Exception {
    tableBytes = TABLE_BYTES - 1;
    runHourlyPasses(1);
    assertThat(names).isEmpty();
    tableBytes = TABLE_BYTES;
    runHourlyPasses(1);
    runPassAfter(Duration.ofMinutes(59));
    assertThat(records).hasSize(1);
    runHourlyPasses(30);
    assertThat(names).hasSize(26);
    assertThat(records.get(0).takenTime())
        .isEqualTo(fixture.time.get() - Duration.ofHours(25).toMillis());
  }

  @Test
  void oldestSnapshotsAreDeletedUntilThePinnedBytesFitTheCap() throws Exception {
    runHourlyPasses(5);
    List<StandbySnapshot> newest = List.copyOf(records.subList(3, 5));
    pinnedBytesPerSnapshot = TABLE_BYTES / 4;
    runPassAfter(Duration.ZERO);
    assertThat(records).isEqualTo(newest);
    assertThat(names).hasSize(2);
  }

  @Test
  void reloadDeletesTheSnapshots() throws Exception {
    runHourlyPasses(2);
    fixture.catalog.updateStandby(
        state ->
            state.withProgress(
                syncPoint,
                syncPoint,
                CONTENT.withCompletedWrites(CONTENT.tombstones(), syncPoint, syncPoint)));
    tableBytes = 0;
    runPassAfter(Duration.ZERO);
    assertThat(names).isEmpty();
  }

  @Test
  void standbyThatNeedsABaselineLosesItsSnapshots() throws Exception {
    runHourlyPasses(2);
    setStandby(Phase.NEEDS_BASELINE, syncPoint, syncPoint);
    runHourlyPasses(1);
    assertThat(names).isEmpty();
  }

  @Test
  void turningSnapshotsOffDeletesThem() throws Exception {
    runHourlyPasses(2);
    settings.put("restore.snapshots", "false");
    runHourlyPasses(1);
    assertThat(names).isEmpty();
  }

  @Test
  void snapshotsOfAnErasedTenantAndWithoutARecordAreDeleted() throws Exception {
    names.add(StandbySnapshot.formatPrefix(new TenantId("erased", 1)) + "a");
    names.add(StandbySnapshot.formatPrefix(TENANT) + "b");
    runHourlyPasses(1);
    assertThat(names).containsExactly(records.get(0).name());
  }

  @Test
  void snapshotDuringAnOperationOrANewEpochGetsNoRecord() throws Exception {

    duringSnapshot =
        () -> {
          appendOperation(new Operation.TruncateTable(TABLE));
          setStandby(Phase.FOLLOWING, fixture.time.get(), fixture.time.get());
        };
    runHourlyPasses(1);
    duringSnapshot = () -> fixture.catalog.updateStandby(state -> state.withEpoch(2));
    runHourlyPasses(1);
    assertThat(names).hasSize(1);
    assertThat(records).isEmpty();
  }

  @Test
  void standbyWhoseLossTheCatalogLacksGetsNoRecord() throws Exception {
    fixture.catalog.updateStandby(
        state ->
            state.withProgress(
                syncPoint,
                syncPoint,
                CONTENT.withCompletedWrites(CONTENT.tombstones(), syncPoint, 0)));
    storedMark = syncPoint - 1;
    runHourlyPasses(1);
    storedMark = syncPoint;
    unreadableFile = Optional.of(new StandbyCluster.UnreadableFile(true, "a file is missing"));
    runHourlyPasses(1);
    assertThat(records).isEmpty();
    unreadableFile = Optional.empty();
    runHourlyPasses(1);
    assertThat(records).hasSize(1);
  }

  @Test
  void fileThatIsLostDuringTheSnapshotGetsNoRecord() throws Exception {
    duringSnapshot =
        () ->
            unreadableFile =
                Optional.of(new StandbyCluster.UnreadableFile(true, "a file is missing"));

    runHourlyPasses(1);

    assertThat(names).hasSize(1);
    assertThat(records).isEmpty();
  }

  private final class FakeCluster implements SnapshotCluster {
    @Override
    public Map<String, Map<String, Long>> measureTables() {
      return Map.of(TENANT.name(), Map.of(TABLE, tableBytes));
    }

    @Override
    public Set<String> listSnapshotNames() {
      return Set.copyOf(names);
    }

    @Override
    public List<StandbySnapshot> listRecords(TenantId tenant) {
      return List.copyOf(records);
    }

    @Override
    public Optional<String> findSchemaObstacle(TenantId tenant, String table) {
      return Optional.empty();
    }

    @Override
    public Optional<String> describeOfflineRegions(TenantId tenant, String table) {
      return Optional.empty();
    }

    @Override
    public void takeSnapshot(TenantId tenant, String table, String name) throws IOException {
      names.add(name);
      try {
        duringSnapshot.run();
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
    }

    @Override
    public Optional<Obstacle> findObstacle(String name) {
      return Optional.empty();
    }

    @Override
    public void storeRecord(StandbySnapshot snapshot) {
      records.add(snapshot);
    }

    @Override
    public void deleteSnapshot(String name) {
      names.remove(name);
      records.removeIf(snapshot -> snapshot.name().equals(name));
    }

    @Override
    public Usage measureUsage(List<String> measuredNames) {
      return new Usage(TABLE_BYTES, pinnedBytesPerSnapshot * measuredNames.size());
    }
  }
}
