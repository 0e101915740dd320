package dev.tallow.source.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.work.TaskRunner;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BatchReplayTest {
  private static final int ENTRY_BYTES = 1_000;

  @Test
  void replayedLargeEntriesHoldTheBudgetUntilTheirPassEnds() throws IOException {
    LargeEntryBudget budget = createBudget();
    try (LargeEntryBudget.Pass first = budget.openReplayPass()) {
      // The first entry fills the budget, and the second one follows nonetheless.
      assertThat(replayLargeEntries(first, () -> {})).hasSizeGreaterThan(2 * ENTRY_BYTES);

      assertThatThrownBy(() -> replayLargeEntries(budget.openReplayPass(), () -> {}))
          .hasMessageContaining("has no heap");
      assertThat(budget.openPass().openLease().admitLargeEntry()).isFalse();
    }

    assertThat(budget.openPass().openLease().admitLargeEntry()).isTrue();
  }

  @Test
  void replayRepeatsARefusedReadUntilADecoderIsFree() throws IOException {
    LargeEntryBudget budget = createBudget();
    LargeEntryBudget.Lease capture = budget.openPass().openLease();
    assertThat(capture.admitLargeEntry()).isTrue();
    CountDownLatch refusals = new CountDownLatch(3);

    byte[] content =
        replayLargeEntries(
            budget.openReplayPass(),
            () -> {
              refusals.countDown();
              if (refusals.getCount() == 0) {
                capture.close();
              }
            });

    assertThat(refusals.getCount()).isZero();
    assertThat(content).isEqualTo(replayLargeEntries(createBudget().openReplayPass(), () -> {}));
  }

  /** Returns a budget with one decoder and space for one entry, whose leases never wait. */
  private static LargeEntryBudget createBudget() {
    return new LargeEntryBudget(8 * ENTRY_BYTES, Duration.ZERO);
  }

  /** Replays two entries, each of which needs admission, and returns their slice. */
  private static byte[] replayLargeEntries(LargeEntryBudget.Pass pass, Runnable refusalListener)
      throws IOException {
    byte[] key = {'k'};
    Cell cell = new Cell(key, key, key, 1, CellType.PUT, new byte[ENTRY_BYTES], Cell.EMPTY, 0, 1);
    WalEntry entry = new WalEntry("acme", "table", null, 1, 1, new WalEntry.Cells(List.of(cell)));
    WalPosition end = new WalPosition("file", 2);
    WalSource source =
        Reflection.newProxy(
            WalSource.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("listServers")) {
                return Set.of("server");
              }
              WalPosition from = (WalPosition) arguments[2];
              if (!((WalSource.Admission) arguments[5]).admitLargeEntry()) {
                refusalListener.run();
                return new WalSource.Read(List.of(), from, false, 0, List.of());
              }
              WalPosition next = new WalPosition("file", from.offset() + 1);
              return new WalSource.Read(List.of(entry), next, next.equals(end), 1, List.of());
            });
    var range = new HeldBatch.ReadRange("server", "wal", new WalPosition("file", 0), end, 0, 1, 0);
    HeldBatch batch = new HeldBatch("batch", new HeldBatch.Holder("", ""), List.of(range));
    return new BatchReplay(source, Runnable::run)
        .replayBatch(batch, Set.of("acme"), pass)
        .contents()
        .get("acme");
  }

  @Test
  void streamsAreReadConcurrently() throws IOException {
    Set<String> servers = Set.of("a", "b");
    CountDownLatch reads = new CountDownLatch(servers.size());
    WalPosition start = new WalPosition("file", 0);
    WalPosition end = new WalPosition("file", 1);
    WalSource source =
        Reflection.newProxy(
            WalSource.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("listServers")) {
                return servers;
              }
              reads.countDown();
              assertThat(reads.await(1, TimeUnit.MINUTES)).as("the other read began").isTrue();
              return new WalSource.Read(List.of(), end, true, 0, List.of());
            });
    List<HeldBatch.ReadRange> ranges =
        servers.stream()
            .map(server -> new HeldBatch.ReadRange(server, "wal", start, end, 0, 1, 0))
            .toList();

    try (TaskRunner tasks = new TaskRunner()) {
      new BatchReplay(source, tasks.newExecutor("replay", servers.size()))
          .replayBatch(
              new HeldBatch("batch", new HeldBatch.Holder("", ""), ranges),
              Set.of(),
              createBudget().openReplayPass());
    }

    assertThat(reads.getCount()).isZero();
  }
}
