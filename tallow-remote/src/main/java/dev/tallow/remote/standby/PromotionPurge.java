package dev.tallow.remote.standby;

import dev.tallow.common.config.StandbySettings;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.IoFutures;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.image.TenantImage;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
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

  private static final Duration COMPACTION_TIMEOUT = Duration.ofHours(1);

  /** Log that arrives during a pass causes another. The source may never stop writing. */
  private static final int MAX_PASS_COUNT = 2;

  private final StandbyContext context;
  private final FencedCopy copy;
  private final Deque<String> remainingTables = new ArrayDeque<>();

  /** For each table, the samples of {@link StandbyReplica#beginPurge} that are still stored. */
  private final Map<String, List<Cell>> samples = new TreeMap<>();

  /** The first row of the first remaining table that this pass has not compared. */
  private byte[] nextRow = Cell.EMPTY;

  /** When a sample was last added or removed. */
  private long progressTime;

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
    if (content.tombstones().maxStaleTimestamp() < 0) {
      return false;
    }
    if (!standby.skipsLoads() && advancePass(standby, cut)) {
      return true;
    }
    for (Map.Entry<String, Boolean> table : content.tables().entrySet()) {
      if (!table.getValue()
          && !content.staleTables().containsKey(table.getKey())
          && copy.getReplica().findSchema(table.getKey()).isPresent()) {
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
              ? markNextRanges(standby, table, content.staleTables().getOrDefault(table, cut))
              : Cell.EMPTY;
      if (nextRow.length == 0) {
        remainingTables.remove();
      }
    } else if (!samples.isEmpty()) {
      advanceCompactions();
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

  /** Polls the compactions, and fails while none has removed a sample within the timeout. */
  private void advanceCompactions() throws IOException {
    long now = context.clock().millis();
    for (Map.Entry<String, List<Cell>> entry : samples.entrySet()) {
      copy.getReplica().setTableEnabled(entry.getKey(), true);
      List<Cell> remaining = copy.getReplica().advancePurge(entry.getKey(), entry.getValue());
      if (remaining.size() < entry.setValue(new ArrayList<>(remaining)).size()) {
        progressTime = now;
      }
    }
    if (now - progressTime > COMPACTION_TIMEOUT.toMillis()) {
      throw new IOException(
          "the promotion waits for major compactions of the standby tables %s, and none finished within %d min; check that compactions are switched on, or promote with --keep-copy"
              .formatted(samples.keySet(), COMPACTION_TIMEOUT.toMinutes()));
    }
  }

  /** Returns the end of the compared rows, which is empty at the end of {@code table}. */
  private byte[] markNextRanges(StandbyState standby, String table, long cut) throws IOException {
    StandbyReplica replica = copy.getReplica();
    // An abandoned step may have dropped the table.
    TableSchema schema = replica.findSchema(table).orElse(null);
    if (schema == null) {
      return Cell.EMPTY;
    }
    replica.setTableEnabled(table, true);
    // No cut describes a copy that has part of a step.
    if (!standby.hasPendingStep()) {
      try {
        return compareNextRanges(table, cut);
      } catch (PinnedImage.UnavailableException
          | CorruptObjectException
          | FileNotFoundException e) {
        // The standby may be the only intact copy, so damage must not prevent its promotion.
        LoggerFactory.getLogger(PromotionPurge.class)
            .warn(
                "table {} of tenant {} is purged without a comparison: {}",
                table,
                context.catalog().getTenant(),
                e.toString());
      }
    }
    byte[] end =
        replica.listStartKeys(table).stream()
            .filter(key -> Arrays.compareUnsigned(key, nextRow) > 0)
            .min(Arrays::compareUnsigned)
            .orElse(Cell.EMPTY);
    long maxStaleTimestamp = standby.replica().tombstones().maxStaleTimestamp();
    addSamples(
        table,
        StaleTombstones.ofBound(replica, schema, maxStaleTimestamp)
            .markRange(new KeyRange(nextRow, end)));
    return end;
  }

  private byte[] compareNextRanges(String table, long cut) throws IOException {
    StandbyReplica replica = copy.getReplica();
    try (PinnedImage image = new PinnedImage(context, cut, table::equals)) {
      TenantImage.TableImage source = image.getTable(table);
      List<KeyRange> ranges =
          source.divide(
              new KeyRange(nextRow, Cell.EMPTY),
              RANGE_BYTES,
              context.settings().get().get(StandbySettings.LOAD_THREADS));
      List<Callable<List<Cell>>> calls = new ArrayList<>();
      for (KeyRange range : ranges) {
        calls.add(() -> StaleTombstones.ofImage(replica, source).markRange(range));
      }
      IoFutures.callAll(calls, context.stepExecutor()).forEach(marked -> addSamples(table, marked));
      return ranges.get(ranges.size() - 1).end();
    }
  }

  private void addSamples(String table, List<Cell> added) {
    samples.computeIfAbsent(table, key -> new ArrayList<>()).addAll(added);
    progressTime = context.clock().millis();
  }
}
