package dev.tallow.remote.standby;

import com.google.common.io.Closer;
import dev.tallow.common.model.Cell;
import dev.tallow.common.resolve.Purge;
import dev.tallow.common.store.TaskPipeline;
import dev.tallow.common.work.HeapBudget;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.image.LogRange;
import dev.tallow.remote.image.TenantImage;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one server reads from the repository for a step. Its key ranges share it. Thread-safe. */
final class StepInput implements Closeable {
  /** A smaller range has another budget, so that a current tenant waits for no backlog. */
  private static final long MIN_RESERVED_BYTES = 16 << 20;

  /** The open blocks of a cursor over an image, and the block of an HFile. */
  private static final long IMAGE_HEAP_BYTES = 96 << 20;

  private static final int MAX_PENDING_WRITES_PER_RANGE = 2;

  private final StandbyContext context;
  private final Step step;
  private final Step precedingStep;
  private final Closer resources = Closer.create();
  private final LogRange log;
  private final boolean isInMemory;
  private final List<Purge> purges;
  private final LogRange precedingLog;
  private final Map<String, PinnedImage> images = new HashMap<>();

  private final RowTombstoneBounds rowBounds;

  /** {@code state} has the step's target, which keeps compaction away from its segments. */
  StepInput(StandbyContext context, CatalogState state, Step step) throws IOException {
    this(context, state, step, new RowTombstoneBounds(Long.MAX_VALUE));
  }

  /** {@code rowBounds} covers the source's tombstones before the step, and gets the step's own. */
  StepInput(StandbyContext context, CatalogState state, Step step, RowTombstoneBounds rowBounds)
      throws IOException {
    this.rowBounds = rowBounds;
    step.requireLog(state);
    this.context = context;
    this.step = step;
    this.precedingStep = step.findPreceding(state, context.getWindow());
    this.isInMemory = context.getWindow().covers(step.from(), step.to());
    this.log = openLog(state, step);
    this.purges = step.listPurges(state);
    this.precedingLog = openLog(state, precedingStep);
  }

  private LogRange openLog(CatalogState state, Step range) {
    return resources.register(context.openLog(state, range.from(), range.to()));
  }

  /** Waits for the heap that applying the log of {@code range} takes. */
  HeapBudget.Reservation reserveLogHeap(TableRange range) throws IOException {
    long byteCount = log.estimateHeapBytes(range.table(), range.rows());
    return byteCount >= MIN_RESERVED_BYTES
        ? HeapBudget.RANGES.reserveBytes(byteCount)
        : HeapBudget.SHORT_STEPS.reserveBytes(isInMemory ? byteCount : 0);
  }

  /** Waits for the heap that reading one range of an image takes. */
  static HeapBudget.Reservation reserveImageHeap() throws IOException {
    return HeapBudget.RANGES.reserveBytes(IMAGE_HEAP_BYTES);
  }

  /** Lists the step's purges that begin in {@code range}, so each belongs to one range. */
  List<Purge> listPurges(TableRange range) {
    return purges.stream()
        .filter(purge -> purge.operation().table().equals(range.table()))
        .filter(purge -> range.rows().contains(purge.operation().range().start()))
        .toList();
  }

  TaskPipeline openWritePipeline() {
    return new TaskPipeline(context.stepExecutor(), MAX_PENDING_WRITES_PER_RANGE);
  }

  Step getStep() {
    return step;
  }

  RowTombstoneBounds getRowBounds() {
    return rowBounds;
  }

  LogRange getLog() {
    return log;
  }

  /** Reads the cells of {@link Step#findPreceding} that concern the sorted changes. */
  Map<RowChange, List<Cell>> readPrecedingCells(String table, List<RowChange> changes)
      throws IOException {
    return changes.isEmpty() || precedingStep.from() == precedingStep.to()
        ? Map.of()
        : RowChange.collectCells(changes, precedingLog.read(table, RowChange.getSpan(changes)));
  }

  /** Whether the source has a tombstone of this or the preceding log at the end of the step. */
  boolean isLive(String table, @Nullable Cell tombstone) {
    return tombstone != null
        && !step.mayDrop(table, tombstone)
        && !precedingStep.mayDrop(table, tombstone);
  }

  /** Opens the table's image at the end of the step. */
  synchronized TenantImage.TableImage openImage(String table) throws IOException {
    PinnedImage image = images.get(table);
    if (image == null) {
      image = resources.register(new PinnedImage(context, step.to(), table::equals));
      images.put(table, image);
    }
    image.renewPin();
    return image.getTable(table);
  }

  @Override
  public synchronized void close() throws IOException {
    resources.close();
  }
}
