package dev.tallow.plugin.standby;

import dev.tallow.plugin.CompactionOptions;
import dev.tallow.plugin.PrivateField;
import java.lang.reflect.Field;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.InternalScanner;
import org.apache.hadoop.hbase.regionserver.ScanOptions;
import org.apache.hadoop.hbase.regionserver.Store;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;

/**
 * Makes a flush or compaction keep the puts and tombstones that expire after a cut. HBase applies
 * TTLs at the time when it creates the scanner, whatever other scanners are open.
 */
final class ScannerExpiry {
  /** Covers the time from the hook that sets a scanner's options to the scanner's creation. */
  private static final long CREATION_MARGIN_MILLIS = 60_000;

  private ScannerExpiry() {}

  /** Precedes the scanner's creation, which already omits expired files. */
  static void extendFamilyTtl(Store store, ScanOptions options, long cutTime) {
    long extension =
        Math.max(0, EnvironmentEdgeManager.currentTime() - cutTime) + CREATION_MARGIN_MILLIS;
    if (options.getTTL() < Long.MAX_VALUE - extension) {
      options.setTTL(options.getTTL() + extension);
      CompactionOptions.inheritPurgeDelay(options, store);
    }
  }

  /**
   * Makes an unread {@code scanner} apply cell TTLs no later than {@code cutTime}. No scan option
   * does that.
   *
   * @throws IllegalArgumentException if another coprocessor has replaced HBase's scanner
   * @throws IllegalStateException if the scanner's family TTL was not extended far enough
   */
  static void limitCellTtlTime(Store store, InternalScanner scanner, long cutTime)
      throws ReflectiveOperationException {
    Object matcher = PrivateField.SCANNER_MATCHER.getField().get(scanner);
    long oldestTimestamp = PrivateField.MATCHER_OLDEST_TIMESTAMP.getField().getLong(matcher);
    if (oldestTimestamp > Math.max(0, cutTime - ((HStore) store).getScanInfo().getTtl())) {
      throw new IllegalStateException(
          "the scanner drops timestamps below %d, which had not all expired at cutTime=%d"
              .formatted(oldestTimestamp, cutTime));
    }
    Field ttlTime = PrivateField.MATCHER_TIME.getField();
    ttlTime.setLong(matcher, Math.min(cutTime, ttlTime.getLong(matcher)));
  }
}
