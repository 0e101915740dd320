package dev.tallow.source.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.work.Stalls;
import dev.tallow.source.capture.CaptureView;
import dev.tallow.source.capture.RegionEpoch;
import dev.tallow.source.capture.Shard;
import dev.tallow.source.capture.ShardCapture;
import dev.tallow.source.capture.ShardChange;
import dev.tallow.source.capture.ShardState;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.Slice;
import dev.tallow.source.capture.WalEntry;
import dev.tallow.source.capture.WalPosition;
import dev.tallow.source.capture.WalSource;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardSpaceTest {
  private static final int VALUE_BYTES = 1000;
  private static final long ENTRY_COUNT = 100_000;

  @TempDir private Path directory;

  /** What other streams read ahead is sealed only after the most delayed one has advanced. */
  @Test
  void aBacklogAdvancesWhenUnsealedBatchesFillMoreThanHalfOfTheShard() throws Exception {
    Settings settings = new Settings(Map.of("log.cap", "40MB"));
    Shards shards = Shards.open(Storages.open(new FileObjectStore(directory)), () -> settings);
    Shard shard = findServerShard(shards);
    ShardCapture capture = createCapture(shards, shard);
    while (shards.refresh().getState(shard).getBatchBytes()
        <= shards.getBudget().getPinnedBytes()) {
      assertThat(capture.runOnce()).isEqualTo(ShardCapture.Outcome.BACKLOGGED);
    }
    long resolvedTime = shards.refresh().getProgress("tenant").time();

    assertThat(capture.runOnce()).isEqualTo(ShardCapture.Outcome.BACKLOGGED);
    assertThat(shards.refresh().getProgress("tenant").time()).isGreaterThan(resolvedTime);
    assertThat(shards.refresh().getState(shard).getBatchBytes())
        .isLessThan(shards.getBudget().getCaptureBytes());
  }

  @Test
  void batchesAreCompressed() throws Exception {
    Settings settings = new Settings(Map.of("log.cap", "40MB"));
    ObjectStore store = new FileObjectStore(directory);
    Shards shards = Shards.open(Storages.open(store), () -> settings);
    Shard shard = shards.listShards().get(0);
    new ShardCapture(
            shards,
            shard,
            new Backlog(),
            new SingleMember(),
            InstantSource.system(),
            new Stalls(InstantSource.system()),
            Runnable::run)
        .runOnce();

    assertThat(shard.getState().slices()).isNotEmpty();
    for (Slice slice : shard.getState().slices()) {
      assertThat(slice.extent().rawLength()).isNotNull();
      byte firstTag = store.read(slice.extent().batch())[slice.extent().offset()];
      assertThat((int) firstTag).isEqualTo(3);
    }
  }

  @Test
  void deadServerWithUnreadEntriesIsNotRetiredWhenTheyAreNewerThanThePass() throws Exception {
    Settings settings = new Settings(Map.of("log.cap", "40MB"));
    Shards shards = Shards.open(Storages.open(new FileObjectStore(directory)), () -> settings);
    Shard shard = shards.listShards().get(0);
    List<String> retiredServers = new ArrayList<>();
    WalSource deadServer =
        new Backlog() {
          @Override
          public Sample sample(String server) {
            return new Sample(super.sample(server).ends(), true, Set.of(), List.of());
          }

          @Override
          public void retire(String server) {
            retiredServers.add(server);
          }
        };
    // The pass starts at 1 ms, and every later step of it follows the last entry.
    AtomicLong time = new AtomicLong(1);
    InstantSource clock = () -> Instant.ofEpochMilli(time.getAndSet(ENTRY_COUNT));

    new ShardCapture(
            shards, shard, deadServer, new SingleMember(), clock, new Stalls(clock), Runnable::run)
        .runOnce();

    assertThat(shard.getState().isBacklogged()).isTrue();
    assertThat(retiredServers).isEmpty();
  }

  @Test
  void passThatWasSampledBeforeASpoolRollbackResolvesNothing() throws Exception {
    Settings settings = new Settings(Map.of("log.cap", "40MB"));
    Shards shards = Shards.open(Storages.open(new FileObjectStore(directory)), () -> settings);
    Shard shard = shards.listShards().get(0);
    AtomicLong time = new AtomicLong(ENTRY_COUNT);
    InstantSource clock = () -> Instant.ofEpochMilli(time.get());
    List<WalSource.Loss> losses = new ArrayList<>();
    Gap gap = new Gap(Gap.Cause.CAPTURE_LOSS, "an older copy replaced the spool");
    // After each sample the agent pauses, and the spool returns to the pass's base.
    WalSource source =
        new Backlog() {
          @Override
          public Sample sample(String server) {
            Sample sample =
                new Sample(super.sample(server).ends(), false, Set.of(), List.copyOf(losses));
            losses.add(new Loss("rollback" + time.addAndGet(60_000), Set.of("tenant"), gap));
            return sample;
          }
        };
    ShardCapture capture =
        new ShardCapture(
            shards, shard, source, new SingleMember(), clock, new Stalls(clock), Runnable::run);

    capture.runOnce();
    assertThat(shard.getState().getProgress("tenant").time()).isZero();

    capture.runOnce();
    assertThat(shard.getState().getProgress("tenant").time()).isPositive();
    assertThat(shard.getState().servers().values())
        .singleElement()
        .satisfies(cursor -> assertThat(cursor.lossIds()).contains(losses.get(0).id()));
  }

  @Test
  void twiceFencedProcessWaitsForTheOtherPassUntilATimeout() throws Exception {
    Settings settings = new Settings(Map.of("log.cap", "40MB"));
    Shards shards = Shards.open(Storages.open(new FileObjectStore(directory)), () -> settings);
    Shard shard = shards.listShards().get(0);
    AtomicLong time = new AtomicLong(ENTRY_COUNT);
    InstantSource clock = () -> Instant.ofEpochMilli(time.get());
    // During each of the first two passes, another process commits its fence. It then crashes.
    WalSource source =
        new Backlog() {
          @Override
          public Set<String> listServers() throws IOException {
            ShardState state = shard.getState();
            if (state.pass() == 1 || state.pass() == 3) {
              shard.commit(
                  state,
                  new ShardChange.Capture(
                      state.sampleTime() + 1,
                      state.progress(),
                      Map.of(),
                      Map.of(),
                      Map.of(),
                      List.of(),
                      0,
                      null,
                      List.of()));
            }
            return super.listServers();
          }
        };
    ShardCapture capture =
        new ShardCapture(
            shards, shard, source, new SingleMember(), clock, new Stalls(clock), Runnable::run);

    capture.runOnce();
    capture.runOnce();
    capture.runOnce();
    assertThat(shard.getState().pass()).isEqualTo(4);
    assertThat(shard.getState().getProgress("tenant").time()).isZero();

    time.addAndGet(10_000);
    capture.runOnce();
    assertThat(shard.getState().getProgress("tenant").time()).isPositive();

    capture.runOnce();
    assertThat(shard.getState().pass()).as("5 fences and 2 passes").isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedTimeDoesNotOutlastTheCorrectionOfTheClock(boolean stepsDuringPass) throws Exception {
    Settings settings = new Settings(Map.of("log.cap", "40MB"));
    Shards shards = Shards.open(Storages.open(new FileObjectStore(directory)), () -> settings);
    Shard shard = shards.listShards().get(0);
    AtomicLong offset = new AtomicLong(7_200_000);
    AtomicBoolean stepped = new AtomicBoolean(!stepsDuringPass);
    InstantSource clock =
        () -> Instant.ofEpochMilli(ENTRY_COUNT + (stepped.get() ? offset.get() : 0));
    WalSource source =
        new Backlog() {
          @Override
          public Sample sample(String server) {
            stepped.set(true);
            return super.sample(server);
          }

          @Override
          public void verifyTime(long time) throws IOException {
            if (time != ENTRY_COUNT) {
              throw new IOException("the site contradicts time " + time);
            }
          }
        };
    ShardCapture capture =
        new ShardCapture(
            shards, shard, source, new SingleMember(), clock, new Stalls(clock), Runnable::run);

    assertThatThrownBy(capture::runOnce).hasMessageContaining("contradicts");
    offset.set(0);
    capture.runOnce();

    assertThat(shard.getState().sampleTime()).isEqualTo(ENTRY_COUNT);
  }

  /** The backlog is endless and needs no space, so only the lead can end its passes. */
  @Test
  void passesWithinOneMillisecondStopAtTheLeadLimit() throws Exception {
    Shards shards = openShards();
    Shard shard = shards.listShards().get(0);
    AtomicLong time = new AtomicLong(ENTRY_COUNT);
    ShardCapture capture = createEmptyBacklogCapture(shards, shard, time, 0);

    int passCount = 1;
    while (capture.runOnce() == ShardCapture.Outcome.BACKLOGGED && passCount < 100) {
      passCount++;
    }
    assertThat(shard.getState().sampleTime()).isEqualTo(ENTRY_COUNT + 20);

    time.addAndGet(1_000);
    assertThat(capture.runOnce()).isEqualTo(ShardCapture.Outcome.BACKLOGGED);
  }

  @Test
  void backlogContinuesAfterTheClockStepsBack() throws Exception {
    Shards shards = openShards();
    Shard shard = shards.listShards().get(0);
    AtomicLong time = new AtomicLong(ENTRY_COUNT);
    ShardCapture capture = createEmptyBacklogCapture(shards, shard, time, 1);
    capture.runOnce();

    time.addAndGet(-10_000);

    assertThat(capture.runOnce()).isEqualTo(ShardCapture.Outcome.BACKLOGGED);
    assertThat(shard.getState().sampleTime()).isGreaterThan(ENTRY_COUNT);
  }

  private Shards openShards() throws IOException {
    Settings settings = new Settings(Map.of("log.cap", "40MB", "capture.shards", "1"));
    return Shards.open(Storages.open(new FileObjectStore(directory)), () -> settings);
  }

  /** Each pass takes {@code passMillis}, and reads one WAL byte that has no entry. */
  private static ShardCapture createEmptyBacklogCapture(
      Shards shards, Shard shard, AtomicLong time, long passMillis) {
    InstantSource clock = () -> Instant.ofEpochMilli(time.get());
    WalSource source =
        new Backlog() {
          private long readCount;

          @Override
          public Sample sample(String server) {
            time.addAndGet(passMillis);
            readCount = 0;
            return super.sample(server);
          }

          @Override
          public Read read(
              String server, String stream, WalPosition from, WalPosition end, long maxBytes) {
            long byteCount = readCount++ == 0 ? 1 : 0;
            WalPosition next = new WalPosition(server, from.offset() + byteCount);
            return new Read(List.of(), next, false, byteCount, List.of());
          }
        };
    return new ShardCapture(
        shards, shard, source, new SingleMember(), clock, new Stalls(clock), Runnable::run);
  }

  private static Shard findServerShard(Shards shards) throws Exception {
    for (Shard shard : shards.listShards()) {
      createCapture(shards, shard).runOnce();
    }
    CaptureView view = shards.refresh();
    return Collections.max(
        shards.listShards(),
        Comparator.comparingLong(shard -> view.getState(shard).getBatchBytes()));
  }

  private static ShardCapture createCapture(Shards shards, Shard shard) {
    return new ShardCapture(
        shards,
        shard,
        new Backlog(),
        new SingleMember(),
        InstantSource.system(),
        new Stalls(InstantSource.system()),
        Runnable::run);
  }

  /** One server with more unread entries than a shard holds. */
  static class Backlog implements WalSource {
    @Override
    public Set<String> listServers() throws IOException {
      return Set.of("server");
    }

    @Override
    public Set<String> listTenants() {
      return Set.of("tenant");
    }

    @Override
    public Set<String> listTenantsOn(String server) {
      return listTenants();
    }

    @Override
    public Sample sample(String server) {
      return new Sample(
          Map.of("wal", new WalPosition(server, ENTRY_COUNT)), false, Set.of(), List.of());
    }

    @Override
    public Read read(String server, String stream, WalPosition from, WalPosition end, long maxBytes)
        throws IOException {
      RegionEpoch epoch = new RegionEpoch(server, 1, 1, KeyRange.ALL);
      byte[] key = {'k'};
      Random random = new Random(from.offset());
      Supplier<WalEntry.Payload> cells =
          () -> {
            byte[] value = new byte[VALUE_BYTES];
            random.nextBytes(value);
            return new WalEntry.Cells(
                List.of(new Cell(key, key, key, 1, CellType.PUT, value, Cell.EMPTY, 0, 0)));
          };
      long next = from.offset() + Math.max(1, maxBytes / VALUE_BYTES);
      List<WalEntry> entries =
          LongStream.rangeClosed(from.offset() + 1, next)
              .mapToObj(id -> new WalEntry("tenant", "t", epoch, id, id, cells.get()))
              .toList();
      return new Read(entries, new WalPosition(server, next), false, maxBytes, List.of());
    }

    @Override
    public CellCursor readBulkLoad(String reference) {
      throw new UnsupportedOperationException("there is no bulk load " + reference);
    }

    @Override
    public CellCursor readUncoveredCells(
        String reference, Operation.UncoverCells change, long ttlTime) {
      throw new UnsupportedOperationException("no family's limits are raised");
    }

    @Override
    public void releaseBulkLoad(String reference) {}

    @Override
    public void release(String server, Map<String, WalPosition> positions) {}

    @Override
    public void retire(String server) {}
  }
}
