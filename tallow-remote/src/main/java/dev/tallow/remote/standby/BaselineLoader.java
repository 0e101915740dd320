package dev.tallow.remote.standby;

import dev.tallow.common.config.StandbySettings;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.KeyRange;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.image.TenantImage;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a tenant's copy at the standby, or one stale table, with an image from the repository.
 */
final class BaselineLoader {
  private static final long RANGE_BYTES = 256L << 20;

  private final StandbyContext context;
  private final StandbyReplica replica;
  private final PinnedImage image;
  private final AtomicLong maxTombstoneTimestamp =
      new AtomicLong(StandbyState.Tombstones.NONE.maxTimestamp());

  BaselineLoader(StandbyContext context, StandbyReplica replica, PinnedImage image) {
    this.context = context;
    this.replica = replica;
    this.image = image;
  }

  /** Returns what the standby holds once it has acknowledged the whole image. */
  StandbyState.Replica loadImage(long epoch) throws IOException, InterruptedException {
    replica.recordTarget(new StandbyCluster.Target(image.getCut(), true));
    replica.dropAllTables();
    Map<String, Boolean> tables = new TreeMap<>();
    for (TenantImage.TableImage table : image.getImage().getTables()) {
      String name = table.getSchema().name();
      replica.createTable(table.getSchema(), table.getSplitKeys());
      loadRanges(table, table.divide(RANGE_BYTES));
      replica.setTableEnabled(name, table.isEnabled());
      tables.put(name, table.isEnabled());
    }
    replica.applySettings(image.getImage().getSettings());
    replica.recordTarget(new StandbyCluster.Target(image.getCut(), false));
    return completeLoad(StandbyState.Replica.NONE.withFencedEpoch(epoch), tables, Map.of());
  }

  /**
   * What the standby holds after a batch.
   *
   * @param nextRow the first row that is not loaded; null if the table is complete
   */
  record Batch(StandbyState.Replica content, byte @Nullable [] nextRow) {}

  /** Loads the next rows of a stale table, which is replaced if {@code firstRow} is empty. */
  Batch loadBatch(StandbyState.Replica before, String name, byte[] firstRow)
      throws IOException, InterruptedException {
    replica.recordTarget(new StandbyCluster.Target(image.getCut(), false));
    Map<String, Boolean> tables = new TreeMap<>(before.tables());
    TenantImage.TableImage table = image.getImage().findTable(name).orElse(null);
    if (table == null) {
      replica.dropTable(name);
      tables.remove(name);
    } else {
      if (firstRow.length == 0) {
        replica.createTable(table.getSchema(), table.getSplitKeys());
        tables.put(name, true);
      }
      List<KeyRange> ranges = selectBatch(table, new KeyRange(firstRow, Cell.EMPTY));
      loadRanges(table, ranges);
      byte[] nextRow = ranges.get(ranges.size() - 1).end();
      if (nextRow.length > 0) {
        return new Batch(completeLoad(before, tables, before.staleTables()), nextRow);
      }
      replica.setTableEnabled(name, table.isEnabled());
      tables.put(name, table.isEnabled());
      replica.applySettings(image.getImage().getSettings());
    }
    Map<String, Long> staleTables = new TreeMap<>(before.staleTables());
    staleTables.remove(name);
    return new Batch(completeLoad(before, tables, staleTables), null);
  }

  private List<KeyRange> selectBatch(TenantImage.TableImage table, KeyRange remaining)
      throws IOException {
    long batchBytes = Math.max(1, context.settings().get().get(StandbySettings.LOAD_BATCH_SIZE));
    long rangeBytes = Math.min(RANGE_BYTES, batchBytes);
    return table.divide(remaining, rangeBytes, batchBytes / rangeBytes);
  }

  private StandbyState.Replica completeLoad(
      StandbyState.Replica before, Map<String, Boolean> tables, Map<String, Long> staleTables)
      throws IOException {
    replica.advanceMark(before.mark(), image.getCut());
    StandbyState.Tombstones tombstones =
        new StandbyState.Tombstones(
            Math.max(before.tombstones().maxTimestamp(), maxTombstoneTimestamp.get()),
            before.tombstones().maxStaleTimestamp());
    return new StandbyState.Replica(
        before.fencedEpoch(),
        tables,
        tombstones,
        false,
        image.getCut(),
        staleTables,
        image.getCut());
  }

  /** Queues only a few ranges at a time, so that a large table does not delay other baselines. */
  private void loadRanges(TenantImage.TableImage table, List<KeyRange> keys)
      throws IOException, InterruptedException {
    int maxPendingCount = context.settings().get().get(StandbySettings.LOAD_THREADS);
    Deque<KeyRange> ranges = new ArrayDeque<>(keys);
    Deque<Future<?>> pending = new ArrayDeque<>();
    try {
      while (!ranges.isEmpty() || !pending.isEmpty()) {
        if (!ranges.isEmpty() && pending.size() < maxPendingCount) {
          KeyRange range = ranges.remove();
          FutureTask<KeyRange> load = new FutureTask<>(() -> loadRange(table, range));
          pending.add(load);
          context.loadExecutor().execute(load);
        } else {
          pending.element().get();
          pending.remove();
        }
      }
    } catch (ExecutionException e) {
      throw new IOException(
          "loading table " + table.getSchema().name() + " failed: " + e.getCause(), e.getCause());
    } finally {
      pending.forEach(load -> load.cancel(true));
    }
  }

  private KeyRange loadRange(TenantImage.TableImage table, KeyRange range) throws IOException {
    image.renewPin();
    replica.loadCells(
        table.getSchema().name(),
        CellCursors.filter(table.read(range, image.getCut()), this::trackTombstone));
    return range;
  }

  private boolean trackTombstone(Cell cell) {
    if (TombstoneIndex.isTombstone(cell)) {
      maxTombstoneTimestamp.accumulateAndGet(cell.timestamp(), Math::max);
    }
    return true;
  }
}
