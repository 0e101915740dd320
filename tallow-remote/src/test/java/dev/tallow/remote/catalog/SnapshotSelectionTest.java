package dev.tallow.remote.catalog;

import static dev.tallow.remote.catalog.RepositoryFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.remote.clone.SnapshotCluster;
import dev.tallow.remote.clone.SnapshotKeeper;
import dev.tallow.remote.clone.StandbySnapshot;
import dev.tallow.remote.standby.StandbyCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The standby tables of which a snapshot is started, if each snapshot takes a second. */
class SnapshotSelectionTest extends StandbyProtectionTestBase {
  private final Map<String, Long> sizesByTable = new TreeMap<>();
  private final List<StandbySnapshot> records = new ArrayList<>();
  private final Set<String> startedTables = new TreeSet<>();
  private Set<String> offlineTables = Set.of();
  private boolean failsSnapshots;

  @Test
  void eachTableGetsASnapshotIfAllFitTheInterval() throws Exception {
    runPasses(3, 40);

    assertThat(startedTables).isEqualTo(sizesByTable.keySet());
  }

  @Test
  void eachTableGetsASnapshotIfTheyExceedTheInterval() throws Exception {
    runPasses(10, 40);

    assertThat(startedTables).isEqualTo(sizesByTable.keySet());
  }

  /** HBase retries such a snapshot without limit, and the table's reload waits for it. */
  @Test
  void tableWithAMissingFileStartsNoSnapshot() throws Exception {
    unreadableFile = new StandbyCluster.UnreadableFile(true, "a linked store file is missing");

    runPasses(1, 1);

    assertThat(startedTables).isEmpty();
  }

  @Test
  void tableWithAnOfflineRegionStartsNoSnapshot() throws Exception {
    offlineTables = Set.of("table0");

    runPasses(2, 1);

    assertThat(startedTables).containsExactly("table1");
  }

  @Test
  void eachTableGetsAnAttemptIfAllSnapshotsFail() throws Exception {
    failsSnapshots = true;

    runPasses(10, 10);

    assertThat(startedTables).isEqualTo(sizesByTable.keySet());
  }

  private void runPasses(int tableCount, int passCount) throws IOException, InterruptedException {
    for (int index = 0; index < tableCount; index++) {
      sizesByTable.put("table" + index, 10_000_000_000L);
    }
    var replica =
        CONTENT.withTables(
            sizesByTable.keySet().stream()
                .collect(Collectors.toMap(table -> table, table -> true)));
    fixture.catalog.updateStandby(state -> state.withProgress(syncPoint, syncPoint, replica));
    Settings settings =
        new Settings(Map.of("restore.snapshots", "true", "restore.snapshot-interval", "8s"));
    var keeper =
        new SnapshotKeeper(
            createSnapshotCluster(),
            createContext(fixture.catalog).cluster(),
            fixture.repository,
            RepositoryFixture.ONLY_SERVER,
            () -> settings,
            fixture.clock);
    for (int index = 0; index < passCount; index++) {
      keeper.runPass();
      fixture.time.addAndGet(keeper.getPassDelay().toMillis());
    }
  }

  private SnapshotCluster createSnapshotCluster() {
    return Reflection.newProxy(
        SnapshotCluster.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "measureTables" -> Map.of(TENANT.name(), sizesByTable);
              case "listSnapshotNames" ->
                  records.stream().map(StandbySnapshot::name).collect(Collectors.toSet());
              case "listRecords" -> List.copyOf(records);
              case "storeRecord" -> records.add((StandbySnapshot) arguments[0]);
              case "measureUsage" -> new SnapshotCluster.Usage(1, 0);
              case "findObstacle" ->
                  Optional.of(new SnapshotCluster.Obstacle("a split parent", true))
                      .filter(obstacle -> failsSnapshots);
              case "findSchemaObstacle" -> Optional.empty();
              case "describeOfflineRegions" ->
                  Optional.of("a region is CLOSED")
                      .filter(cause -> offlineTables.contains((String) arguments[1]));
              case "takeSnapshot" -> {
                fixture.time.addAndGet(1_000);
                yield startedTables.add((String) arguments[1]);
              }
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }
}
