package dev.tallow.plugin.source;

import dev.tallow.plugin.PrivateField;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.apache.hadoop.hbase.monitoring.MonitoredTask;
import org.apache.hadoop.hbase.monitoring.TaskMonitor;
import org.apache.hadoop.hbase.regionserver.HRegion;

/**
 * Flushes a region for a bulk load's sequence id, also while it closes. The caller holds the
 * region's close lock, and excludes the flushes of its other loads.
 */
final class LoadFlush {
  private static final long POLL_MILLIS = 5;

  private LoadFlush() {}

  /**
   * A close disables flushes, waits for compactions and flushes once itself. Only then does it mark
   * the region as closing, and wait for the load. The caller must not block writes.
   */
  static void waitForFlushes(HRegion region, long deadlineNanos) throws InterruptedException {
    region.waitForFlushes();
    while (!region.areWritesEnabled()
        && !region.isReadOnly()
        && !region.isClosing()
        && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Returns the flush's sequence id; -1 if the region is read-only or another flush may run. */
  static long flushRegion(HRegion region) throws IOException, ReflectiveOperationException {
    Field field = PrivateField.FLUSH_SEQUENCE_ID.getField();
    return field.getLong(
        region.isClosing() && !region.isReadOnly()
            ? flushClosingRegion(region)
            : region.flush(true));
  }

  /** Calls the method with which the close itself flushes once it has the lock. */
  private static Object flushClosingRegion(HRegion region) throws ReflectiveOperationException {
    // A flush that fails also marks the region as closing, and aborts the server before it ends.
    region.waitForFlushes();
    Method method = HRegion.class.getDeclaredMethod("internalFlushcache", MonitoredTask.class);
    method.setAccessible(true);
    MonitoredTask status =
        TaskMonitor.get().createStatus("Flushing " + region + " for a bulk load");
    try {
      return method.invoke(region, status);
    } finally {
      status.cleanup();
    }
  }
}
