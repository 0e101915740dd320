package dev.tallow.remote.restore;

import dev.tallow.common.model.KeyRange;
import dev.tallow.common.store.TableLog;
import dev.tallow.common.work.HeapBudget;
import dev.tallow.remote.image.TenantImage;
import java.io.IOException;

/**
 * Admits the key ranges of restores that have huge cells. The number of threads bounds the others.
 */
final class RangeHeap {
  /** An HFile's writer keeps several buffers that have grown to its largest block. */
  private static final int WRITER_BUFFER_COUNT = 4;

  /**
   * The ranges of a site that does not answer leave half of {@link HeapBudget#RANGES} to others.
   */
  private static final long SITE_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private static final HeapBudget SOURCE_SHARE = new HeapBudget(SITE_BYTES);
  private static final HeapBudget REMOTE_SHARE = new HeapBudget(SITE_BYTES);

  private RangeHeap() {}

  /** Waits for the heap that loading {@code rows} at {@code site} takes. */
  static HeapBudget.Reservation reserveHeap(
      RestoreRequest.Site site, TenantImage.TableImage table, KeyRange rows) throws IOException {
    long blockBytes =
        Math.max(
            table.measureLargestLogBlock(rows),
            table.getChunks().measureLargestBlock(rows, TableLog.MAX_BLOCK_BYTES));
    if (blockBytes <= TableLog.MAX_BLOCK_BYTES) {
      return () -> {};
    }
    long writerBytes = WRITER_BUFFER_COUNT * blockBytes * table.getSchema().families().size();
    long byteCount = Math.min(SITE_BYTES, table.estimateCursorHeap(blockBytes) + writerBytes);
    boolean isSource = site == RestoreRequest.Site.SOURCE;
    HeapBudget.Reservation share = (isSource ? SOURCE_SHARE : REMOTE_SHARE).reserveBytes(byteCount);
    try {
      HeapBudget.Reservation total =
          isSource
              ? HeapBudget.RANGES.reserveLongLivedBytes(byteCount)
              : HeapBudget.RANGES.reserveBytes(byteCount);
      return () -> {
        total.close();
        share.close();
      };
    } catch (IOException e) {
      share.close();
      throw e;
    }
  }
}
