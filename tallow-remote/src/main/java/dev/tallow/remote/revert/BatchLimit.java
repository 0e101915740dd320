package dev.tallow.remote.revert;

/** The most rows of a job's next batch. A request over a tenant's throttle can fail forever. */
final class BatchLimit {
  private static final int MAX_ROW_COUNT = 1000;
  private static final int REDUCTION_FACTOR = 4;
  private static final int BATCHES_PER_DOUBLING = 30;

  private int rowCount = MAX_ROW_COUNT;
  private int successCount;

  synchronized int getRowCount() {
    return rowCount;
  }

  synchronized void recordThrottling(int throttledRowCount) {
    rowCount = Math.max(1, throttledRowCount / REDUCTION_FACTOR);
    successCount = 0;
  }

  synchronized void recordSuccess() {
    if (++successCount % BATCHES_PER_DOUBLING == 0) {
      rowCount = Math.min(MAX_ROW_COUNT, 2 * rowCount);
    }
  }
}
