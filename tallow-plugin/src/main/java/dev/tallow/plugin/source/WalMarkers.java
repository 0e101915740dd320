package dev.tallow.plugin.source;

import java.io.IOException;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALKeyImpl;

/** Writes the plugin's own WAL markers. HBase's recovery skips them. */
final class WalMarkers {
  private WalMarkers() {}

  /** Appends a marker to the region's WAL and syncs it. */
  static void appendMarker(HRegion region, byte[] qualifier, byte[] value) throws IOException {
    RegionInfo info = region.getRegionInfo();
    long now = System.currentTimeMillis();
    WALEdit edit = new WALEdit();
    edit.add(
        new KeyValue(WALEdit.getRowForRegion(info), WALEdit.METAFAMILY, qualifier, now, value),
        WALEdit.METAFAMILY);
    WALKeyImpl key =
        new WALKeyImpl(info.getEncodedNameAsBytes(), info.getTable(), now, region.getMVCC());
    try {
      region.getWAL().sync(region.getWAL().appendMarker(info, key, edit));
    } finally {
      if (key.getWriteEntry() != null) {
        region.getMVCC().complete(key.getWriteEntry());
      }
    }
  }
}
