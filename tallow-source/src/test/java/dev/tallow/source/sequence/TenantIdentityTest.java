package dev.tallow.source.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.source.capture.CaptureClock;
import dev.tallow.source.capture.Progress;
import dev.tallow.source.capture.RegionEpoch;
import dev.tallow.source.capture.Shard;
import dev.tallow.source.capture.ShardChange;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.Slice;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.spool.CappedSpool;
import dev.tallow.source.spool.SpoolState;
import dev.tallow.source.spool.TenantSpool;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TenantIdentityTest {
  private static final long INCARNATION = 7;
  private static final long RESOLVED_TIME = 200;

  private Shards shards;
  private TenantSpool queue;
  private TenantIdentity identity;

  @BeforeEach
  void createEmptiedSpool(@TempDir Path directory) throws IOException {
    Settings settings = new Settings(Map.of("log.cap", "40MB"));
    Storage storage = Storages.open(new FileObjectStore(directory));
    shards = Shards.open(storage, () -> settings);
    Progress progress = new Progress(RESOLVED_TIME, 1, 1, null);
    for (Shard shard : shards.listShards()) {
      shard.commit(
          shard.getState(),
          new ShardChange.Capture(
              RESOLVED_TIME,
              progress,
              Map.of(),
              Map.of(),
              Map.of(),
              List.of(),
              0,
              null,
              List.of()));
    }
    shards.refresh();
    WalSource source =
        Reflection.newProxy(
            WalSource.class,
            (proxy, method, arguments) ->
                method.getName().equals("hasTenant") ? true : OptionalLong.of(INCARNATION));
    CaptureClock.Barrier passedBarrier = () -> OptionalLong.of(RESOLVED_TIME);
    CaptureClock captureClock =
        Reflection.newProxy(CaptureClock.class, (proxy, method, arguments) -> passedBarrier);
    queue = new CappedSpool(storage, () -> settings, InstantSource.system()).open("a");
    identity = new TenantIdentity("a", source, shards, captureClock, InstantSource.system());
  }

  @Test
  void gapWaitsForTheBarrierAndEndsBeforeAnOpeningWithUnreadPredecessors() throws IOException {
    RegionEpoch epoch = new RegionEpoch("region", 1, 5, KeyRange.ALL);
    Slice.Marker opening = new Slice.Marker("t", epoch, RESOLVED_TIME + 1, 1, null, null);
    List<Slice> slices = List.of(new Slice("s", "a", List.of(), List.of(opening), null, null));
    Shard shard = shards.listShards().get(0);
    shard.commit(
        shard.getState(),
        new ShardChange.Capture(
            RESOLVED_TIME,
            new Progress(RESOLVED_TIME, 2, 2, null),
            Map.of(),
            Map.of(),
            Map.of(),
            slices,
            0,
            null,
            List.of()));
    shards.refresh();

    identity.registerTenant(queue, new Timeline(slices), true, RESOLVED_TIME - 1);
    assertThat(queue.refresh().tenant()).isNull();

    identity.registerTenant(queue, new Timeline(slices), true, RESOLVED_TIME);
    assertThat(queue.refresh().sealedTo()).isEqualTo(RESOLVED_TIME);
  }

  @Test
  void recordedIdBeginsWithAGapInAnEmptiedSpoolAlthoughNoServerReportsALoss() throws IOException {
    identity.registerTenant(queue, new Timeline(List.of()), true, RESOLVED_TIME);

    SpoolState state = queue.refresh();
    assertThat(state.tenant()).isEqualTo(new TenantId("a", INCARNATION));
    assertThat(state.sealedTo()).isEqualTo(RESOLVED_TIME);
    assertThat(state.queue())
        .map(queued -> queued.segment().gap().cause())
        .containsExactly(Gap.Cause.CAPTURE_LOSS);
  }
}
