package dev.tallow.source.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Stalls;
import dev.tallow.source.capture.BatchSpiller;
import dev.tallow.source.capture.HeldBatch;
import dev.tallow.source.capture.PeerTransport;
import dev.tallow.source.capture.RegionEpoch;
import dev.tallow.source.capture.Shard;
import dev.tallow.source.capture.ShardCapture;
import dev.tallow.source.capture.ShardChange;
import dev.tallow.source.capture.ShardFollower;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.Slice;
import dev.tallow.source.capture.WalEntry;
import dev.tallow.source.capture.WalPosition;
import dev.tallow.source.capture.WalSource;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeldBatchTest {
  private static final RegionEpoch EPOCH = new RegionEpoch("region", 1, 1, KeyRange.ALL);

  private final List<WalEntry> wal = new ArrayList<>();
  private final Map<String, Agent> reachableAgents = new HashMap<>();
  private Settings settings = new Settings(Map.of("log.cap", "10GB", "capture.shards", "1"));
  private long now = 1_000_000;
  private final InstantSource clock = () -> Instant.ofEpochMilli(now);
  private long releasedOffset;
  private final List<WalSource.Loss> walLosses = new ArrayList<>();
  private boolean isServerDead;
  private boolean isServerRetired;
  private Storage storage;
  private Agent holder;

  private final class Source extends ShardSpaceTest.Backlog {
    @Override
    public Sample sample(String server) {
      return new Sample(
          Map.of("wal", new WalPosition(server, wal.size())), isServerDead, Set.of(), List.of());
    }

    @Override
    public Read read(String server, String stream, WalPosition from, WalPosition end, long limit) {
      List<WalEntry> entries =
          List.copyOf(wal.subList((int) from.offset(), (int) Math.min(wal.size(), end.offset())));
      return new Read(entries, end, true, entries.size(), walLosses);
    }

    @Override
    public void release(String server, Map<String, WalPosition> positions) {
      releasedOffset = positions.get("wal").offset();
    }

    @Override
    public void retire(String server) {
      isServerRetired = true;
    }
  }

  private final class Agent implements PeerTransport {
    final String address = "agent-" + now++;
    final Shards shards = Shards.open(storage, () -> settings);
    final Shard shard = shards.listShards().get(0);
    final BatchSpiller spiller = new BatchSpiller(shards, shard, new Source(), () -> settings);
    final ShardCapture capture =
        new ShardCapture(
            shards,
            shard,
            new Source(),
            new SingleMember(),
            clock,
            new Stalls(clock),
            Runnable::run);

    Agent() throws IOException {
      shards.getExchange().connectPeers(this, clock);
      reachableAgents.put(address, this);
    }

    @Override
    public String getAddress() {
      return address;
    }

    @Override
    public byte[] call(String holderAddress, byte[] request) throws IOException {
      if (!reachableAgents.containsKey(holderAddress)) {
        throw new IOException("connection refused");
      }
      return reachableAgents.get(holderAddress).shards.getExchange().serveRequest(request);
    }

    void runPass() throws Exception {
      now += 750;
      capture.runOnce();
      spiller.spillIfDue();
      spiller.releaseMemory();
    }

    Slice getSlice(String tenant) throws IOException {
      return Iterables.getLast(shards.refresh().listSlices(tenant));
    }

    long readChecksum(String tenant) throws IOException {
      Slice.Extent extent = getSlice(tenant).extent();
      return Checksums.compute(shards.readBatch(extent, extent.offset(), extent.length()));
    }

    boolean isHeld(String tenant) throws IOException {
      return HeldBatch.isHeld(getSlice(tenant).extent());
    }
  }

  /** Leaves entry 0 in a stored batch, and the entries of tenants a and b in a held one. */
  @BeforeEach
  void holdBatch(@TempDir Path directory) throws Exception {
    storage = Storages.open(new FileObjectStore(directory));
    holder = new Agent();
    writeCell("first", now);
    holder.runPass();
    // The times are clamped at both limits, and one is raised by another tenant's entry.
    writeCell("a", now - 5_000);
    writeCell("b", now + 300);
    writeCell("a", now + 200);
    writeCell("b", now + 5_000);
    holder.runPass();
  }

  private void writeCell(String tenant, long writeTime) {
    byte[] key = {(byte) wal.size()};
    Cell cell = new Cell(key, key, key, 1, CellType.PUT, new byte[100_000], Cell.EMPTY, 0, 0);
    wal.add(
        new WalEntry(tenant, "t", EPOCH, wal.size(), writeTime, new WalEntry.Cells(List.of(cell))));
  }

  @Test
  void anotherAgentReadsAHeldBatchWhoseWalStaysUnreleased() throws Exception {
    assertThat(storage.objects().list("capture/shard-0/batches")).hasSize(1);
    assertThat(releasedOffset).isEqualTo(1);
    assertThat(new Agent().readChecksum("b")).isEqualTo(holder.getSlice("b").extent().checksum());
  }

  @ParameterizedTest
  @CsvSource({"1MB, false", "700kB, true"})
  void memoryIsScarceForAllAgentsOnceOneHoldsHalfOfIt(String memory, boolean expected)
      throws Exception {
    settings =
        new Settings(Map.of("log.cap", "10GB", "capture.shards", "1", "capture.memory", memory));
    Shards shards = new Agent().shards;
    shards.refresh();

    assertThat(shards.isBatchMemoryScarce()).isEqualTo(expected);
  }

  @Test
  void aFollowerGetsAPassFromItsHolder() throws Exception {
    Agent reader = new Agent();
    ShardFollower follower = new ShardFollower(reader.shards, reader.shard);
    reader.shards.refresh();
    writeCell("c", now);
    holder.runPass();

    assertThat(follower.fetchCommit(Duration.ZERO)).isTrue();

    assertThat(reader.shards.getView().listSlices("c")).containsExactly(holder.getSlice("c"));
  }

  @Test
  void aFollowerThatCannotReachTheHolderCausesNoSpill() throws Exception {
    Agent reader = new Agent();
    reachableAgents.clear();

    assertThat(new ShardFollower(reader.shards, reader.shard).fetchCommit(Duration.ZERO)).isFalse();

    assertThat(holder.spiller.isDue()).isFalse();
  }

  @Test
  void aStalledTenantKeepsOnlyItsOwnCellsInMemory() throws Exception {
    settings =
        new Settings(Map.of("log.cap", "10GB", "capture.shards", "1", "capture.memory", "500KB"));
    removeSlice(holder.getSlice("a"));

    writeCell("c", now);
    holder.runPass();

    assertThat(holder.isHeld("c")).isTrue();
    assertThat(holder.readChecksum("b")).isEqualTo(holder.getSlice("b").extent().checksum());
  }

  @Test
  void aFreedSliceThatARollbackBringsBackIsReplayed() throws Exception {
    Slice slice = holder.getSlice("a");
    removeSlice(slice);
    holder.shard.commit(
        holder.shard.getState(), new ShardChange.Replace(Set.of(), List.of(slice), Map.of()));

    now += 29_000;
    holder.runPass();

    assertThat(holder.readChecksum("a")).isEqualTo(slice.extent().checksum());
  }

  private void removeSlice(Slice slice) throws IOException {
    holder.shard.commit(
        holder.shard.getState(), new ShardChange.Replace(Set.of(slice.id()), List.of(), Map.of()));
    holder.spiller.releaseMemory();
  }

  @Test
  void aRequestWithoutTheKeyIsRefused() {
    assertThatThrownBy(() -> holder.shards.getExchange().serveRequest(new byte[64]))
        .isInstanceOf(CorruptObjectException.class);
  }

  @Test
  void aSuccessorReplaysTheSameCellsAndTimes() throws Exception {
    List<Long> checksums = List.of(holder.readChecksum("a"), holder.readChecksum("b"));
    reachableAgents.clear();
    now += 60_000;
    Agent successor = new Agent();

    successor.runPass();
    successor.runPass();

    assertThat(List.of(successor.readChecksum("a"), successor.readChecksum("b")))
        .isEqualTo(checksums);
    assertThat(releasedOffset).isEqualTo(wal.size());
  }

  @Test
  void aSuccessorStoresTheSlicesOfARunningHolderWithoutTheirWal() throws Exception {
    List<Long> checksums = List.of(holder.readChecksum("a"), holder.readChecksum("b"));
    Agent successor = new Agent();
    successor.runPass();
    assertThat(successor.isHeld("a")).as("held after the takeover").isTrue();
    wal.replaceAll(entry -> wal.get(0));

    now += 29_000;
    successor.runPass();

    assertThat(List.of(successor.getSlice("a"), successor.getSlice("b")))
        .allMatch(slice -> slice.lostRange() == null && !HeldBatch.isHeld(slice.extent()));
    assertThat(List.of(successor.readChecksum("a"), successor.readChecksum("b")))
        .isEqualTo(checksums);
  }

  @Test
  void aSuccessorReplaysOnceTheFormerHolderStopsAnswering() throws Exception {
    long checksum = holder.readChecksum("a");
    Agent successor = new Agent();
    successor.runPass();
    reachableAgents.remove(holder.address);

    successor.runPass();

    assertThat(successor.isHeld("a")).isFalse();
    assertThat(successor.readChecksum("a")).isEqualTo(checksum);
  }

  @Test
  void onlyTheTenantWhoseEntryIsLostGetsAGap() throws Exception {
    long checksum = holder.readChecksum("a");
    reachableAgents.clear();
    Agent successor = new Agent();
    successor.shards.refresh();
    wal.remove(wal.size() - 1);

    successor.spiller.spillIfDue();

    assertThat(successor.readChecksum("a")).isEqualTo(checksum);
    assertThat(successor.getSlice("b").lostRange().gap().cause()).isEqualTo(Gap.Cause.CAPTURE_LOSS);
  }

  @Test
  void aWalThatTheCapReleasedIsReportedWithThatCause() throws Exception {
    Gap gap = new Gap(Gap.Cause.CAP_BREACH, "the WAL was released at the cap");
    walLosses.add(new WalSource.Loss("file", Set.of("a", "b"), gap));
    wal.subList(1, wal.size()).clear();
    reachableAgents.clear();
    Agent successor = new Agent();

    successor.spiller.spillIfDue();

    assertThat(successor.getSlice("a").lostRange().gap()).isEqualTo(gap);
  }

  @Test
  void anUnsealedTenantHoldsTheWalOfADeadServerOnlyForALimitedTime() throws Exception {
    long checksum = holder.readChecksum("a");
    isServerDead = true;
    holder.runPass();
    assertThat(isServerRetired).isFalse();
    // The holder's memory suffices.
    wal.replaceAll(entry -> wal.get(0));

    now += 29_000;
    holder.runPass();
    holder.runPass();

    assertThat(isServerRetired).isTrue();
    assertThat(holder.isHeld("a")).isFalse();
    assertThat(holder.readChecksum("a")).isEqualTo(checksum);
  }

  @Test
  void aHolderThatCannotBeReachedStoresItsBatchesForAWhile() throws Exception {
    Agent reader = new Agent();
    reachableAgents.clear();
    assertThatThrownBy(() -> reader.readChecksum("a")).hasMessageContaining("connection refused");

    writeCell("c", now);
    holder.runPass();

    assertThat(reader.readChecksum("a")).isEqualTo(holder.getSlice("a").extent().checksum());
    assertThat(holder.isHeld("c")).isFalse();
    now += 15_000;
    holder.runPass();
    writeCell("d", now);
    holder.runPass();
    assertThat(holder.isHeld("d")).isTrue();
  }

  @Test
  void aReadWithADuplicateIsStored() throws Exception {
    wal.add(Iterables.getLast(wal));
    writeCell("c", now);

    holder.runPass();

    assertThat(holder.isHeld("c")).isFalse();
  }

  @Test
  void aReadWithACellThatAMarkerRaisesIsStored() throws Exception {
    wal.add(new WalEntry("d", "t", EPOCH, 0, now + 500, new WalEntry.RegionOpen()));
    writeCell("c", now + 100);

    holder.runPass();

    assertThat(holder.isHeld("c")).isFalse();
  }

  @Test
  void aBatchThatExceedsTheMemoryIsStored() throws Exception {
    settings =
        new Settings(Map.of("log.cap", "10GB", "capture.shards", "1", "capture.memory", "500KB"));
    writeCell("c", now);

    holder.runPass();

    assertThat(holder.isHeld("c")).isFalse();
  }
}
