package dev.tallow.hbase.adapt;

import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.regionserver.storefiletracker.StoreFileTrackerFactory;

/**
 * Adapts the attributes that say how a store lists its files. HBase creates no table in the middle
 * of a migration between trackers, and changes a tracker only by such a migration.
 */
final class StoreFileTrackers {
  private static final String TRACKER_KEY = StoreFileTrackerFactory.TRACKER_IMPL;
  private static final String ORIGIN_KEY = "hbase.store.file-tracker.migration.src.impl";
  private static final String DESTINATION_KEY = "hbase.store.file-tracker.migration.dst.impl";
  private static final Pattern STOCK_TRACKER =
      Pattern.compile(
          "(?i:DEFAULT|FILE)|org\\.apache\\.hadoop\\.hbase\\..*\\.(Default|FileBased)StoreFileTracker");

  private StoreFileTrackers() {}

  /** Replaces a migration by its destination, and a custom tracker by HBase's default. */
  static void selectStockTrackers(TableAttributes table) {
    for (Attributes map : table.listAllMaps()) {
      String tracker = map.findValue(TRACKER_KEY);
      if (tracker != null && !STOCK_TRACKER.matcher(tracker).matches()) {
        map.replaceValue(
            TRACKER_KEY,
            Optional.ofNullable(map.findValue(DESTINATION_KEY))
                .filter(STOCK_TRACKER.asMatchPredicate())
                .orElse("DEFAULT"));
        map.replaceValue(ORIGIN_KEY, null);
        map.replaceValue(DESTINATION_KEY, null);
      }
    }
  }

  /** Gives {@code table} the trackers of {@code current}, and records its own for a failback. */
  static void copyTrackers(TableAttributes current, TableAttributes table) {
    copyKeys(current.values(), table.values());
    for (TableAttributes.Family family : table.families()) {
      for (TableAttributes.Family currentFamily : current.families()) {
        if (Arrays.equals(family.name(), currentFamily.name())) {
          copyKeys(currentFamily.values(), family.values());
          copyKeys(currentFamily.configuration(), family.configuration());
        }
      }
    }
  }

  private static void copyKeys(Attributes from, Attributes to) {
    String kept = from.findValue(TRACKER_KEY);
    if (kept == null) {
      to.suspendKey(TRACKER_KEY);
    } else if (to.findValue(TRACKER_KEY) != null && STOCK_TRACKER.matcher(kept).matches()) {
      to.overrideValue(TRACKER_KEY, kept);
    }
    Stream.of(TRACKER_KEY, ORIGIN_KEY, DESTINATION_KEY)
        .forEach(key -> to.replaceValue(key, from.findValue(key)));
  }
}
