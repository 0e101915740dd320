package dev.tallow.remote.standby;

import dev.tallow.common.config.StandbySettings;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.IoFutures;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.image.TenantImage;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;

/**
 * Removes the {@link StaleTombstones} of all tables before a promotion, because they would mask the
 * clients' backdated puts. It works in slices, between which the applier applies new log. Its
 * progress is in memory, so another server begins again. Not thread-safe.
 */
final class PromotionPurge {
  private static final long RANGE_BYTES = 64L << 20;

  /** Log that arrives during a pass causes another. The source may never stop writing. */
  private static final int MAX_PASS_COUNT = 2;

  private final StandbyContext context;
  private final FencedCopy copy;
  private final Deque<String> remainingTables = new ArrayDeque<>();

  /** For each table, the samples of {@link StandbyReplica#beginPurge} that are still stored. */
  private final Map<String, List<Cell>> samples = new TreeMap<>();

  /** The first row of the first remaining table that this pass has not compared. */
  private byte[] nextRow = Cell.EMPTY;

  private int passCount;
  private long passWatermark;

  PromotionPurge(StandbyContext context, FencedCopy copy) {
    this.context = context;
    this.copy = copy;
  }

  /** Discards the progress, which is valid for one promotion. */
  void resetProgress() {
    remainingTables.clear();
    samples.clear();
    nextRow = Cell.EMPTY;
    passCount = 0;
  }

  /** Runs one slice on the copy at {@code cut}. Returns false once none is left. */
  boolean runSlice(StandbyState standby, long cut) throws IOException {
    StandbyState.Replica content = standby.replica();
    // No cut describes a copy that has part of a step.
    if (content.tombstones().maxStaleTimestamp() < 0 || standby.hasPendingStep()) {
      return false;
    }
    if (!standby.skipsLoads() && advancePass(standby, cut)) {
      return true;
    }
    for (Map.Entry<String, Boolean> table : content.tables().entrySet()) {
      if (!table.getValue() && !content.staleTables().containsKey(table.getKey())) {
        copy.getReplica().setTableEnabled(table.getKey(), false);
      }
    }
    return false;
  }

  private boolean advancePass(StandbyState standby, long cut) throws IOException {
    StandbyState.Replica content = standby.replica();
    samples.keySet().retainAll(content.tables().keySet());
    samples.values().removeIf(List::isEmpty);
    String table = remainingTables.peek();
    if (table != null) {
      nextRow =
          content.tables().containsKey(table)
              ? markNextRanges(table, content.staleTables().getOrDefault(table, cut))
              : Cell.EMPTY;
      if (nextRow.length == 0) {
        remainingTables.remove();
      }
    } else if (!samples.isEmpty()) {
      for (Map.Entry<String, List<Cell>> entry : samples.entrySet()) {
        copy.getReplica().setTableEnabled(entry.getKey(), true);
        entry.setValue(copy.getReplica().advancePurge(entry.getKey(), entry.getValue()));
      }
    } else if (passCount == 0
        || (passCount < MAX_PASS_COUNT && standby.watermark() != passWatermark)) {
      passCount++;
      passWatermark = standby.watermark();
      remainingTables.addAll(content.tables().keySet());
    } else {
      return false;
    }
    return true;
  }

  /** Returns the end of the compared rows, which is empty at the end of {@code table}. */
  private byte[] markNextRanges(String table, long cut) throws IOException {
    StandbyReplica replica = copy.getReplica();
    replica.setTableEnabled(table, true);
    try (PinnedImage image = new PinnedImage(context, cut, table::equals)) {
      TenantImage.TableImage source = image.getTable(table);
      List<KeyRange> ranges =
          source.divide(
              new KeyRange(nextRow, Cell.EMPTY),
              RANGE_BYTES,
              context.settings().get().get(StandbySettings.LOAD_THREADS));
      List<Callable<List<Cell>>> calls = new ArrayList<>();
      for (KeyRange range : ranges) {
        calls.add(() -> new StaleTombstones(replica, source).markRange(range));
      }
      List<Cell> tableSamples = new ArrayList<>(samples.getOrDefault(table, List.of()));
      IoFutures.callAll(calls, context.stepExecutor()).forEach(tableSamples::addAll);
      samples.put(table, tableSamples);
      return ranges.get(ranges.size() - 1).end();
    } catch (PinnedImage.UnavailableException | CorruptObjectException | FileNotFoundException e) {
      // The standby may be the only intact copy, so damage must not prevent its promotion.
      LoggerFactory.getLogger(PromotionPurge.class)
          .warn(
              "table {} of tenant {} is promoted with all its tombstones: {}",
              table,
              context.catalog().getTenant(),
              e.toString());
      return Cell.EMPTY;
    }
  }
}
