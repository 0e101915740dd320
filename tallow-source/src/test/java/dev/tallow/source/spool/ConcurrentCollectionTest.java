package dev.tallow.source.spool;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Segment;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Stalls;
import dev.tallow.source.capture.BatchSpiller;
import dev.tallow.source.capture.Shard;
import dev.tallow.source.capture.ShardCapture;
import dev.tallow.source.capture.ShardChange;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.Slice;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.sequence.BatchCollector;
import dev.tallow.source.sequence.ShardWorker;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A collection that is planned on other threads while passes run. */
class ConcurrentCollectionTest {
  private static final Settings SETTINGS =
      new Settings(Map.of("log.cap", "10GB", "capture.shards", "1"));
  private static final Slice SEALED = createSlice("acme", 100);

  private final Queue<Runnable> plannerTasks = new ArrayDeque<>();
  private final List<String> listedDirectories = new ArrayList<>();
  private long now = 1_000_000;
  private final InstantSource clock = () -> Instant.ofEpochMilli(now);
  private ObjectStore store;
  private Spool spool;
  private Shard shard;
  private ShardWorker worker;

  private static Slice createSlice(String tenant, long time) {
    return new Slice(
        tenant, tenant, List.of(new Slice.Span("t", null, time, time)), List.of(), null, null);
  }

  @BeforeEach
  void startWorker(@TempDir Path directory) throws Exception {
    store = new FileObjectStore(directory);
    Storage storage =
        Storages.open(
            Reflection.newProxy(
                ObjectStore.class,
                (proxy, method, arguments) -> {
                  if (method.getName().equals("list")) {
                    listedDirectories.add((String) arguments[0]);
                  }
                  return method.invoke(store, arguments);
                }),
            clock);
    Shards shards = Shards.open(storage, () -> SETTINGS);
    shard = shards.listShards().get(0);
    spool = new CappedSpool(storage, () -> SETTINGS, clock);
    WalSource source =
        new ShardSpaceTest.Backlog() {
          @Override
          public Set<String> listServers() {
            return Set.of();
          }
        };
    SingleMember ownership = new SingleMember();
    worker =
        new ShardWorker(
            shards,
            shard,
            ownership,
            new ShardCapture(
                shards, shard, source, ownership, clock, new Stalls(clock), Runnable::run),
            new BatchCollector(
                shards, shard, spool, source, () -> SETTINGS, clock, plannerTasks::add),
            new BatchSpiller(shards, shard, source, () -> SETTINGS));
    runPass();
    spool.open("acme").register();
    spool.open("acme").append(Segment.ofIdle(0, 200));
    replaceSlices(Set.of(), List.of(SEALED));
  }

  private void replaceSlices(Set<String> removedIds, List<Slice> added) throws IOException {
    shard.commit(shard.getState(), new ShardChange.Replace(removedIds, added, Map.of()));
  }

  private void runPass() throws Exception {
    now += 750;
    worker.runOnce();
  }

  private void runPlanner() {
    while (!plannerTasks.isEmpty()) {
      plannerTasks.remove().run();
    }
  }

  @Test
  void passesDoNotWaitForThePlanningAndOneCommitsTheRemoval() throws Exception {
    long pass = shard.getState().pass();
    runPass();
    runPass();
    assertThat(shard.getState().pass()).isEqualTo(pass + 2);
    assertThat(shard.getState().slices()).containsExactly(SEALED);
    runPlanner();
    int commitCount = store.list(shard.getDirectory() + "/log").size();

    runPass();

    assertThat(shard.getState().slices()).isEmpty();
    assertThat(store.list(shard.getDirectory() + "/log")).hasSize(commitCount + 1);
  }

  @Test
  void removalIsDroppedAfterAnotherChangeOfTheSlices() throws Exception {
    runPass();
    runPlanner();
    Slice merged = createSlice("acme", 300);
    replaceSlices(Set.of(SEALED.id()), List.of(merged));

    runPass();

    assertThat(shard.getState().slices()).containsExactly(merged);
  }

  @Test
  void lateWatermarksCostABoundedNumberOfReadsInTurn() throws Exception {
    List<String> tenants = IntStream.range(0, 100).mapToObj(index -> "late" + index).toList();
    for (String tenant : tenants) {
      spool.open(tenant).register();
    }
    replaceSlices(
        Set.of(SEALED.id()), tenants.stream().map(tenant -> createSlice(tenant, 100)).toList());
    List<Long> readCounts = new ArrayList<>();
    for (long delayMillis : List.of(0L, 30_000L, 5_000L)) {
      now += delayMillis;
      listedDirectories.clear();
      runPass();
      runPlanner();
      runPass();
      readCounts.add(listedDirectories.stream().filter(name -> name.endsWith("/queue")).count());
    }

    assertThat(readCounts).containsExactly(0L, 64L, 36L);
  }
}
