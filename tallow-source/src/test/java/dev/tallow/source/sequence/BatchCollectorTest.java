package dev.tallow.source.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.source.capture.Progress;
import dev.tallow.source.capture.RegionEpoch;
import dev.tallow.source.capture.Shard;
import dev.tallow.source.capture.ShardCapture;
import dev.tallow.source.capture.ShardChange;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.Slice;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.spool.CappedSpool;
import dev.tallow.source.spool.Spool;
import dev.tallow.source.spool.TenantSpool;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchCollectorTest {
  private static final Settings SETTINGS = new Settings(Map.of("log.cap", "10GB"));
  private static final InstantSource CLOCK = InstantSource.system();

  private static void collectSlices(Storage storage, Shards shards, Spool spool)
      throws IOException {
    Shard shard = shards.listShards().get(0);
    new BatchCollector(shards, shard, spool, null, () -> SETTINGS, CLOCK, Runnable::run)
        .runOnce(ShardCapture.Outcome.WAITING);
  }

  @Test
  void dropStaysIfTheQueueRollsBackAfterItsSealedTimeIsRead(
      @TempDir Path olderDirectory, @TempDir Path newerDirectory) throws IOException {
    Storage storage = Storages.open(new FileObjectStore(olderDirectory));
    Spool older = new CappedSpool(storage, () -> SETTINGS, CLOCK);
    Spool newer =
        new CappedSpool(Storages.open(new FileObjectStore(newerDirectory)), () -> SETTINGS, CLOCK);
    older.open("acme").register();
    newer.open("acme").register();
    newer.open("acme").append(Segment.ofIdle(0, 200));
    AtomicReference<Spool> current = new AtomicReference<>(newer);
    Spool rolledBack =
        new Spool() {
          @Override
          public List<String> listTenants() {
            return List.of("acme");
          }

          @Override
          public TenantSpool open(String tenant) {
            return current.getAndSet(older).open(tenant);
          }
        };
    Shards shards = Shards.open(storage, () -> SETTINGS);
    Shard shard = shards.listShards().get(0);
    Slice.Marker drop = new Slice.Marker("", null, 100, 0, new Operation.DropNamespace(), null);
    Slice slice = new Slice("0.0", "acme", List.of(), List.of(drop), null, null);
    shard.commit(shard.getState(), new ShardChange.Replace(Set.of(), List.of(slice), Map.of()));

    collectSlices(storage, shards, rolledBack);
    assertThat(shard.getState().slices()).containsExactly(slice);

    collectSlices(storage, shards, newer);
    assertThat(shard.getState().slices()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void openingInsideAGapStaysUntilItsPredecessorsAreRead(boolean lostId, @TempDir Path directory)
      throws IOException {
    Settings settings = new Settings(Map.of("log.cap", "40MB", "capture.shards", "1"));
    Storage storage = Storages.open(new FileObjectStore(directory));
    Shards shards = Shards.open(storage, () -> settings);
    Shard shard = shards.listShards().get(0);
    Spool spool = new CappedSpool(storage, () -> settings, CLOCK);
    TenantSpool queue = spool.open("acme");
    Gap gap = new Gap(Gap.Cause.CAPTURE_LOSS, "lost");
    if (lostId) {
      queue.registerWithGap(7, gap, 150, false);
    } else {
      queue.register();
      queue.append(Segment.ofGap(0, 100, gap));
      queue.evict(new Gap(Gap.Cause.OPERATOR, "rebaseline"));
    }
    RegionEpoch moved = new RegionEpoch("region", 1, 9, KeyRange.ALL);
    Slice.Marker opening = new Slice.Marker("t", moved, 100, 0, null, null);
    commitPass(shard, 99, new Slice("0.0", "acme", List.of(), List.of(opening), null, null));
    BatchCollector collector =
        new BatchCollector(shards, shard, spool, null, () -> settings, CLOCK, Runnable::run);

    collector.runOnce(ShardCapture.Outcome.OUT_OF_SPACE);
    // The region's former server answers again, and its clock leads.
    var writes = new Slice.Span("t", new RegionEpoch("region", 1, 5, KeyRange.ALL), 100, 3_000);
    commitPass(shard, 3_000, new Slice("1.0", "acme", List.of(writes), List.of(), null, null));

    Timeline timeline = new Timeline(shards.refresh().listSlices("acme"));
    assertThat(timeline.getFloor(opening.getEpochKey())).isEqualTo(3_001);

    queue.evict(gap);
    queue.discard(4_000, false);
    commitPass(shard, 4_000);
    collector.runOnce(ShardCapture.Outcome.OUT_OF_SPACE);
    assertThat(shard.getState().slices()).isEmpty();
  }

  @Test
  void lossesOfExcludedNamespacesCostBoundedMemoryAndCalls(@TempDir Path directory)
      throws IOException {
    Settings settings =
        new Settings(Map.of("log.cap", "1GB", "capture.shards", "1", "namespaces.include", "x"));
    Storage storage = Storages.open(new FileObjectStore(directory));
    Shards shards = Shards.open(storage, () -> settings);
    Shard shard = shards.listShards().get(0);
    Set<String> readNamespaces = new HashSet<>();
    WalSource source =
        Reflection.newProxy(
            WalSource.class,
            (proxy, method, arguments) -> {
              readNamespaces.add((String) arguments[0]);
              return OptionalLong.empty();
            });
    Spool spool = new CappedSpool(storage, () -> settings, CLOCK);
    BatchCollector collector =
        new BatchCollector(shards, shard, spool, source, () -> settings, CLOCK, Runnable::run);
    Gap gap = new Gap(Gap.Cause.OPERATOR, "excluded");
    List<String> namespaces = IntStream.range(0, 100).mapToObj(index -> "n" + index).toList();
    long resolvedTime = 10;
    long lastTime = 50;

    for (long time = resolvedTime + 1; time <= lastTime; time++) {
      var range = new Slice.LostRange(resolvedTime + 1, time, gap);
      commitPass(
          shard,
          resolvedTime,
          namespaces.stream()
              .map(name -> new Slice(name + range, name, List.of(), List.of(), null, range))
              .toArray(Slice[]::new));
      readNamespaces.clear();
      collector.runOnce(ShardCapture.Outcome.OUT_OF_SPACE);

      assertThat(readNamespaces).hasSize(ExclusionLosses.MAX_READ_COUNT);
      assertThat(shard.getState().slices())
          .hasSizeLessThan(namespaces.size() * ExclusionLosses.MIN_MERGED_COUNT);
    }

    for (String namespace : namespaces) {
      Timeline timeline = new Timeline(shards.refresh().listSlices(namespace));
      for (long time = resolvedTime; time < lastTime; time++) {
        assertThat(SealPlan.findLoss(timeline, time).orElseThrow().firstTime()).isEqualTo(time + 1);
      }
      assertThat(SealPlan.findLoss(timeline, lastTime)).isEmpty();
    }
    commitPass(shard, lastTime);
    shards.refresh();
    for (int count = 0; count < namespaces.size(); count += ExclusionLosses.MAX_READ_COUNT) {
      collector.runOnce(ShardCapture.Outcome.OUT_OF_SPACE);
    }
    assertThat(shard.getState().slices()).isEmpty();
  }

  @Test
  void fullShardAbandonsTheTenantThatFillsItAndNotASmallOneThatStalledEarlier(
      @TempDir Path directory) throws IOException {
    Settings settings = new Settings(Map.of("log.cap", "40MB", "capture.shards", "1"));
    Storage storage = Storages.open(new FileObjectStore(directory));
    Shards shards = Shards.open(storage, () -> settings);
    Shard shard = shards.listShards().get(0);
    Spool spool = new CappedSpool(storage, () -> settings, CLOCK);
    AtomicLong time = new AtomicLong(1_000_000);
    InstantSource clock = () -> Instant.ofEpochMilli(time.get());
    BatchCollector collector =
        new BatchCollector(shards, shard, spool, null, () -> settings, clock, Runnable::run);
    spool.open("small").register();
    spool.open("large").register();
    commitPass(shard, 99, createUnsealedSlice("small", 1_000));
    collector.runOnce(ShardCapture.Outcome.WAITING);
    time.addAndGet(61_000);
    commitPass(shard, 99, createUnsealedSlice("large", (int) shards.getBudget().getCaptureBytes()));

    collector.runOnce(ShardCapture.Outcome.OUT_OF_SPACE);
    assertThat(listTenantsWithLoss(shard)).isEmpty();

    time.addAndGet(61_000);
    collector.runOnce(ShardCapture.Outcome.OUT_OF_SPACE);
    assertThat(listTenantsWithLoss(shard)).containsExactly("large");
  }

  private static Slice createUnsealedSlice(String tenant, int byteCount) {
    var writes = new Slice.Span("t", new RegionEpoch("region", 1, 5, KeyRange.ALL), 100, 200);
    var extent = new Slice.Extent(tenant, byteCount, 0, byteCount, 0, null);
    return new Slice(tenant, tenant, List.of(writes), List.of(), extent, null);
  }

  private static List<String> listTenantsWithLoss(Shard shard) throws IOException {
    return shard.getState().slices().stream()
        .filter(slice -> slice.lostRange() != null)
        .map(Slice::tenant)
        .toList();
  }

  private static void commitPass(Shard shard, long time, Slice... slices) throws IOException {
    long pass = shard.getState().pass() + 1;
    Progress progress = new Progress(time, pass, pass, null);
    shard.commit(
        shard.getState(),
        new ShardChange.Capture(
            time, progress, Map.of(), Map.of(), Map.of(), List.of(slices), 0, null, List.of()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void removalOfAnExcludedLossIsRecordedForAFormerTenant(boolean hasId, @TempDir Path directory)
      throws IOException {
    Settings settings = new Settings(Map.of("log.cap", "40MB", "namespaces.include", "default"));
    Storage storage = Storages.open(new FileObjectStore(directory));
    Shards shards = Shards.open(storage, () -> settings);
    Shard shard = shards.listShards().get(0);
    var range = new Slice.LostRange(1, 100, new Gap(Gap.Cause.CAPTURE_LOSS, "reinstalled"));
    Slice loss = new Slice("0.0", "acme", List.of(), List.of(), null, range);
    shard.commit(
        shard.getState(),
        new ShardChange.Capture(
            200,
            new Progress(200, 1, 1, null),
            Map.of(),
            Map.of(),
            Map.of(),
            List.of(loss),
            0,
            null,
            List.of()));
    shards.refresh();
    // Answers findNamespaceId and findIncarnation.
    WalSource source =
        Reflection.newProxy(
            WalSource.class,
            (proxy, method, arguments) -> hasId ? OptionalLong.of(7) : OptionalLong.empty());
    Spool spool = new CappedSpool(storage, () -> settings, CLOCK);

    new BatchCollector(shards, shard, spool, source, () -> settings, CLOCK, Runnable::run)
        .runOnce(ShardCapture.Outcome.WAITING);

    assertThat(shard.getState().slices()).isEmpty();
    assertThat(shards.refresh().getCollectedTo("acme")).isEqualTo(hasId ? 200 : 0);
  }
}
