package dev.tallow.source.capture;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.work.Stalls;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PassReaderTest {
  private static final StreamId STREAM = new StreamId("server", "wal");
  private static final WalPosition END = new WalPosition("wal", 200_000);
  private static final int SMALL_ENTRY_COUNT = 50;
  private static final InstantSource CLOCK = InstantSource.fixed(Instant.EPOCH);

  @Test
  void discardedReadsOfALargeEntryDoNotUseUpTheHeapBudget() throws Exception {
    WalSource source = createSourceWithLargeEntry();
    ShardBudget budget = new ShardBudget(4_000_000, 1_000_000, 10_000, 1_000);
    try (LargeEntryBudget.Pass other = LargeEntryBudget.PROCESS.openPass();
        BatchBuilder batches =
            new BatchBuilder(ShardState.EMPTY, null, null, budget, 0, Runnable::run)) {
      // This leaves space for one read of the entry.
      try (LargeEntryBudget.Lease lease = other.openLease()) {
        assertThat(lease.admitLargeEntry()).isTrue();
        lease.retainBytes(Runtime.getRuntime().maxMemory() / 8 - 1);
      }
      var reads =
          createReader(source, batches, CLOCK, false)
              .readStreams(budget, 0, new PassReader.Window());

      assertThat(reads.get(STREAM).getPosition()).isEqualTo(END);
    }
  }

  @Test
  void slowOversizedEntryIsNotDecodedAgainForEachEntryBeforeIt() throws Exception {
    AtomicInteger decodeCount = new AtomicInteger();
    InstantSource clock = () -> Instant.ofEpochSecond(5L * decodeCount.get());
    WalSource source =
        Reflection.newProxy(
            WalSource.class,
            (proxy, method, arguments) ->
                method.getName().equals("read")
                    ? readMixedEntries(
                        (WalPosition) arguments[2],
                        (long) arguments[4],
                        (WalSource.Admission) arguments[5],
                        decodeCount)
                    : false);
    ShardBudget budget = new ShardBudget(300_000, 75_000, 75_000, 1_000);
    try (BatchBuilder batches =
        new BatchBuilder(ShardState.EMPTY, null, null, budget, 0, Runnable::run)) {
      var reads =
          createReader(source, batches, clock, true)
              .readStreams(budget, 0, new PassReader.Window());

      assertThat(decodeCount).hasValueLessThanOrEqualTo(3);
      assertThat(reads.get(STREAM).getPosition()).isEqualTo(END);
    }
  }

  /** The stream has small entries of one byte each, and then a large one up to its end. */
  private static WalSource.Read readMixedEntries(
      WalPosition from, long maxBytes, WalSource.Admission admission, AtomicInteger decodeCount) {
    List<WalEntry> entries = new ArrayList<>();
    long offset = from.offset();
    while (offset < SMALL_ENTRY_COUNT && entries.size() < maxBytes) {
      entries.add(createEntry("small", ++offset, 1));
    }
    if (entries.size() < maxBytes && admission.admitLargeEntry()) {
      decodeCount.incrementAndGet();
      offset = END.offset();
      entries.add(createEntry("large", offset, (int) END.offset()));
    }
    return new WalSource.Read(
        entries,
        new WalPosition("wal", offset),
        offset == END.offset(),
        offset - from.offset(),
        List.of());
  }

  private static PassReader createReader(
      WalSource source, BatchBuilder batches, InstantSource clock, boolean hasTimeLeft) {
    return new PassReader(
        ShardState.EMPTY,
        source,
        new ServerCalls(Runnable::run, new Stalls(clock)),
        new SlowReads(source, clock),
        batches,
        Map.of(STREAM, END),
        1_000,
        stream -> new StreamRead(ShardState.EMPTY, stream, 1_000, 0, Set.of()),
        () -> hasTimeLeft);
  }

  private static WalEntry createEntry(String tenant, long sequenceId, int valueBytes) {
    byte[] key = {'k'};
    byte[] value = new byte[valueBytes];
    new Random(1).nextBytes(value);
    Cell cell = new Cell(key, key, key, 1, CellType.PUT, value, Cell.EMPTY, 0, 0);
    RegionEpoch epoch = new RegionEpoch("region", 1, 7, KeyRange.ALL);
    return new WalEntry(tenant, "t", epoch, sequenceId, 100, new WalEntry.Cells(List.of(cell)));
  }

  private static WalSource createSourceWithLargeEntry() {
    WalEntry entry = createEntry("acme", 8, (int) END.offset());
    return Reflection.newProxy(
        WalSource.class,
        (proxy, method, arguments) -> {
          if (!method.getName().equals("read")) {
            return false;
          }
          return ((WalSource.Admission) arguments[5]).admitLargeEntry()
              ? new WalSource.Read(List.of(entry), END, true, END.offset(), List.of())
              : new WalSource.Read(List.of(), (WalPosition) arguments[2], false, 0, List.of());
        });
  }
}
