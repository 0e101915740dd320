package dev.tallow.source.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.work.Stalls;
import dev.tallow.source.capture.OmittedDefinitions;
import dev.tallow.source.capture.Progress;
import dev.tallow.source.capture.RegionEpoch;
import dev.tallow.source.capture.Shard;
import dev.tallow.source.capture.ShardCapture;
import dev.tallow.source.capture.ShardChange;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.Slice;
import dev.tallow.source.capture.WalEntry;
import dev.tallow.source.capture.WalPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests holds and slow reads while one shard captures a backlog of ten times its size. */
class CaptureProgressTest {
  private static final String TENANT = "tenant";
  private static final String MASTER = "master";
  private static final String REGION_SERVER = "server";
  private static final int VALUE_BYTES = 1000;

  private final Set<String> holdingServers = new HashSet<>();
  private final Set<String> unreadableServers = new HashSet<>();
  private final List<WalEntry> journal = new ArrayList<>();
  private long time = 40_000;
  private Executor executor = Runnable::run;
  private Runnable lastSampleListener = () -> {};
  private long readMillis;
  private Shard shard;
  private ShardCapture capture;

  @BeforeEach
  void createCapture(@TempDir Path directory) throws IOException {
    Settings settings = new Settings(Map.of("log.cap", "40MB", "capture.shards", "1"));
    Shards shards = Shards.open(Storages.open(new FileObjectStore(directory)), () -> settings);
    InstantSource clock = () -> Instant.ofEpochMilli(time);
    shard = shards.listShards().get(0);
    capture =
        new ShardCapture(
            shards,
            shard,
            new Source(),
            new SingleMember(),
            clock,
            new Stalls(clock),
            task -> executor.execute(task));
  }

  @Test
  void holdOfATableProcedureEndsInAFullShard() throws Exception {
    holdingServers.add(MASTER);
    fillShard();
    for (int index = 0; index < 100; index++) {
      WalEntry.Change change = new WalEntry.Change(new Operation.DropTable("table" + index));
      journal.add(new WalEntry(TENANT, "table" + index, null, index, time, change));
    }
    holdingServers.clear();

    runPass();

    assertThat(getProgress().time()).isPositive();
    assertThat(shard.getState().slices()).flatMap(Slice::markers).hasSameSizeAs(journal);
  }

  @Test
  void holdOfATableProcedureLastsUntilItsOutcomeIsRead() throws Exception {
    holdingServers.add(MASTER);
    runPass();
    WalEntry.Change change = new WalEntry.Change(new Operation.RollBack("table", 1));
    journal.add(new WalEntry(TENANT, "table", null, 1, time, change));
    holdingServers.clear();

    unreadableServers.add(MASTER);
    runPass();
    runPass();
    assertThat(getProgress().time()).isZero();

    unreadableServers.clear();
    runPass();
    assertThat(getProgress().time()).isPositive();
  }

  @Test
  void endedHoldOfABulkLoadDelaysBarriersButNotTheBacklog() throws Exception {
    holdingServers.add(REGION_SERVER);
    fillShard();
    time += 10_000;
    long markerTime = time;
    holdingServers.clear();

    for (int pass = 0; getProgress().pass() == 0; pass++) {
      assertThat(pass).as("passes").isLessThan(200);
      runPass();
      removeResolvedSlices();
    }

    assertThat(getProgress().time()).isGreaterThanOrEqualTo(markerTime);
  }

  @Test
  void readThatOutlivesItsPassIsUsedByTheNext() throws Exception {
    List<Runnable> lateReads = new ArrayList<>();
    // An interrupt ends the pass's wait as the timeout does, without taking 20 s.
    lastSampleListener =
        () -> {
          executor = lateReads::add;
          Thread.currentThread().interrupt();
        };
    assertThatThrownBy(this::runPass).isInstanceOf(InterruptedException.class);
    readMillis = 30_000;
    lateReads.forEach(Runnable::run);
    lastSampleListener = () -> {};
    executor = Runnable::run;
    unreadableServers.add(REGION_SERVER);

    runPass();

    assertThat(shard.getState().slices())
        .flatMap(Slice::spans)
        .singleElement()
        .satisfies(span -> assertThat(span.firstTime()).isOne())
        .satisfies(span -> assertThat(getProgress().time()).isEqualTo(span.lastTime() - 1));
  }

  @Test
  void unsealedSchemaChangesOfAHeldTenantStayUnderTheCap() throws Exception {
    holdingServers.add(MASTER);
    unreadableServers.add(REGION_SERVER);
    for (int index = 0; index < 450; index++) {
      addAlter(TENANT, 100_000);
      if (index % 3 == 0) {
        runPass();
      }
    }
    addAlter("other", 10_000);

    runPass();

    List<Slice> slices = shard.getState().slices();
    assertThat(slices).flatMap(Slice::markers).hasSameSizeAs(journal);
    assertThat(slices.stream().mapToLong(CaptureProgressTest::sumDescriptorBytes).sum())
        .as("4% of log.cap, in three copies")
        .isBetween(100_000L, 40_000_000L / 100 * 4 / 3);
    assertThat(slices)
        .filteredOn(slice -> sumDescriptorBytes(slice) == 0)
        .isNotEmpty()
        .allSatisfy(
            slice -> {
              assertThat(slice.tenant()).isEqualTo(TENANT);
              assertThat(slice.lostRange().gap().cause()).isEqualTo(Gap.Cause.CAP_BREACH);
              assertThat(slice.markers())
                  .extracting(Slice.Marker::time)
                  .allMatch(markerTime -> markerTime >= slice.lostRange().firstTime())
                  .allMatch(markerTime -> markerTime <= slice.lostRange().lastTime());
            });
  }

  @Test
  void definitionThatTheJournalOmittedIsACapBreachOfItsTenant() throws Exception {
    var change = new WalEntry.Change(OmittedDefinitions.createAlterPlaceholder("table"));
    journal.add(new WalEntry(TENANT, "table", null, 0, time, change));
    addAlter("other", 10_000);

    runPass();

    assertThat(shard.getState().slices())
        .filteredOn(slice -> slice.lostRange() != null)
        .singleElement()
        .satisfies(
            slice -> {
              assertThat(slice.tenant()).isEqualTo(TENANT);
              assertThat(slice.lostRange().gap().cause()).isEqualTo(Gap.Cause.CAP_BREACH);
              assertThat(slice.markers()).hasSize(1);
            });
  }

  private void addAlter(String tenant, int descriptorBytes) {
    var schema = new TableSchema("table", new byte[descriptorBytes], List.of());
    var change = new WalEntry.Change(new Operation.AlterTable(schema));
    journal.add(new WalEntry(tenant, "table", null, journal.size(), time, change));
  }

  private static long sumDescriptorBytes(Slice slice) {
    return slice.markers().stream()
        .mapToLong(marker -> OperationSizes.sumVariableBytes(marker.operation()))
        .sum();
  }

  private ShardCapture.Outcome runPass() throws Exception {
    time += 10;
    return capture.runOnce();
  }

  private void fillShard() throws Exception {
    for (int pass = 0; runPass() != ShardCapture.Outcome.OUT_OF_SPACE; pass++) {
      assertThat(pass).as("passes").isLessThan(200);
    }
    assertThat(getProgress().time()).isZero();
  }

  private Progress getProgress() throws IOException {
    return shard.getState().getProgress(TENANT);
  }

  private void removeResolvedSlices() throws IOException {
    long resolvedTime = getProgress().time();
    Set<String> ids =
        shard.getState().slices().stream()
            .filter(slice -> slice.getLastCellTime() <= resolvedTime)
            .map(Slice::id)
            .collect(Collectors.toSet());
    shard.commit(shard.getState(), new ShardChange.Replace(ids, List.of(), Map.of()));
  }

  /** The master, and a RegionServer that writes one entry in each millisecond. */
  private final class Source extends ShardSpaceTest.Backlog {
    @Override
    public Set<String> listServers() {
      return Set.of(MASTER, REGION_SERVER);
    }

    @Override
    public boolean isJournal(String server) {
      return server.equals(MASTER);
    }

    @Override
    public Sample sample(String server) {
      if (server.equals(REGION_SERVER)) {
        lastSampleListener.run();
      }
      return new Sample(
          Map.of("log", new WalPosition(server, isJournal(server) ? journal.size() : time)),
          false,
          holdingServers.contains(server) ? listTenants() : Set.of(),
          List.of());
    }

    @Override
    public Read read(String server, String stream, WalPosition from, WalPosition end, long maxBytes)
        throws IOException {
      if (unreadableServers.contains(server)) {
        throw new IOException("the log of " + server + " is unreadable");
      }
      time += readMillis;
      long next = Math.min(end.offset(), from.offset() + Math.max(1, maxBytes / VALUE_BYTES));
      List<WalEntry> entries =
          LongStream.range(from.offset(), next)
              .mapToObj(
                  index -> isJournal(server) ? journal.get((int) index) : createPut(index + 1))
              .toList();
      long walBytes = isJournal(server) ? 0 : (long) entries.size() * VALUE_BYTES;
      return new Read(
          entries, new WalPosition(server, next), next == end.offset(), walBytes, List.of());
    }

    private static WalEntry createPut(long writeTime) {
      byte[] key = {'k'};
      byte[] value = new byte[VALUE_BYTES];
      new Random(writeTime).nextBytes(value);
      Cell cell = new Cell(key, key, key, 1, CellType.PUT, value, Cell.EMPTY, 0, 0);
      RegionEpoch epoch = new RegionEpoch("region", 1, 1, KeyRange.ALL);
      return new WalEntry(
          TENANT, "table", epoch, writeTime, writeTime, new WalEntry.Cells(List.of(cell)));
    }
  }
}
