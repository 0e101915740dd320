package dev.tallow.plugin.standby;

import dev.tallow.plugin.source.StaleReplayDetector;
import java.io.IOException;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.wal.WALKey;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a region's recovery from replaying edits that it has flushed, which would bring back the
 * cells of a family that was dropped and added again. It reads no fence, because a region must open
 * without the master. Only the thread that opens the region uses it.
 */
final class ReplayFilter {
  private @Nullable StaleReplayDetector detector;

  boolean skipsEdit(HRegion region, WALKey key) throws IOException {
    if (region.getRegionInfo().getTable().isSystemTable()) {
      return false;
    }
    if (detector == null) {
      detector = new StaleReplayDetector(region);
    }
    return detector.wasFlushed(key);
  }
}
