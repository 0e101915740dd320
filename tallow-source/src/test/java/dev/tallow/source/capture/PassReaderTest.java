package dev.tallow.source.capture;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.work.Stalls;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PassReaderTest {
  private static final StreamId STREAM = new StreamId("server", "wal");
  private static final WalPosition END = new WalPosition("wal", 200_000);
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
      PassReader reader =
          new PassReader(
              ShardState.EMPTY,
              source,
              new ServerCalls(Runnable::run, new Stalls(CLOCK)),
              new SlowReads(source, CLOCK),
              batches,
              Map.of(STREAM, END),
              1_000,
              1_000,
              () -> false);

      var reads = reader.readStreams(budget, 0, new PassReader.Window());

      assertThat(reads.get(STREAM).getPosition()).isEqualTo(END);
    }
  }

  private static WalSource createSourceWithLargeEntry() {
    byte[] key = {'k'};
    byte[] value = new byte[(int) END.offset()];
    new Random(1).nextBytes(value);
    Cell cell = new Cell(key, key, key, 1, CellType.PUT, value, Cell.EMPTY, 0, 0);
    RegionEpoch epoch = new RegionEpoch("region", 1, 7, KeyRange.ALL);
    WalEntry entry = new WalEntry("acme", "t", epoch, 8, 100, new WalEntry.Cells(List.of(cell)));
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
