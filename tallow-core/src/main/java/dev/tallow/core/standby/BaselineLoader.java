package dev.tallow.core.standby;

import dev.tallow.core.catalog.StandbyState;
import dev.tallow.core.config.StandbySettings;
import dev.tallow.core.image.TenantImage;
import dev.tallow.core.model.Cell;
import dev.tallow.core.model.CellCursors;
import dev.tallow.core.model.KeyRange;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * Replaces a tenant's copy at the standby, or some of its tables, with an image from the
 * repository.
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
    return loadTables(StandbyState.Replica.NONE.withFencedEpoch(epoch), table -> true);
  }

  /** Returns what the standby holds once it has replaced the stale tables {@code names}. */
  StandbyState.Replica replaceTables(StandbyState.Replica before, Set<String> names)
      throws IOException, InterruptedException {
    replica.recordTarget(new StandbyCluster.Target(image.getCut(), false));
    for (String name : names) {
      replica.dropTable(name);
    }
    return loadTables(before, names::contains);
  }

  private StandbyState.Replica loadTables(StandbyState.Replica before, Predicate<String> selection)
      throws IOException, InterruptedException {
    Map<String, Boolean> tables = new TreeMap<>(before.tables());
    Map<String, Long> staleTables = new TreeMap<>(before.staleTables());
    tables.keySet().removeIf(selection);
    staleTables.keySet().removeIf(selection);
    for (TenantImage.TableImage table : image.getImage().getTables()) {
      String name = table.getSchema().name();
      if (selection.test(name)) {
        replica.createTable(table.getSchema(), table.getSplitKeys());
        loadTable(table);
        replica.setTableEnabled(name, table.isEnabled());
        tables.put(name, table.isEnabled());
      }
    }
    replica.applySettings(image.getImage().getSettings());
    replica.recordTarget(new StandbyCluster.Target(image.getCut(), false));
    replica.advanceMark(before.mark(), image.getCut());
    StandbyState.Tombstones tombstones =
        new StandbyState.Tombstones(
            Math.max(before.tombstones().maxTimestamp(), maxTombstoneTimestamp.get()),
            before.tombstones().maxStaleTimestamp());
    return new StandbyState.Replica(
        before.fencedEpoch(), tables, tombstones, false, image.getCut(), staleTables);
  }

  /** Queues only a few ranges at a time, so that a large table does not delay other baselines. */
  private void loadTable(TenantImage.TableImage table) throws IOException, InterruptedException {
    int maxPendingCount = context.settings().get().get(StandbySettings.LOAD_THREADS);
    Deque<KeyRange> ranges = new ArrayDeque<>(table.divide(RANGE_BYTES));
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
