package dev.tallow.source.sequence;

import dev.tallow.source.capture.CaptureView;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.Slice;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** Tracks whether capture has read the predecessors of one tenant's epochs. Not thread-safe. */
final class OpeningBarriers {
  private final String tenant;
  private final Shards shards;

  /** The shards' passes when each opening was first seen. */
  private Map<String, long[]> passesByOpening = Map.of();

  OpeningBarriers(String tenant, Shards shards) {
    this.tenant = tenant;
    this.shards = shards;
  }

  /**
   * Returns the time before the first epoch of {@code timeline} that may lack a predecessor's
   * entry; MAX_VALUE if there is none.
   */
  long findOrderedTime(CaptureView view, Timeline timeline) throws IOException {
    long limit = Long.MAX_VALUE;
    Map<String, long[]> barriers = new HashMap<>();
    long[] currentPasses = null;
    for (Slice.Marker marker : timeline.listMarkers()) {
      if (marker.beginsEpoch()) {
        String key = marker.getEpochKey() + "@" + marker.order();
        long[] start = passesByOpening.get(key);
        if (start == null || shards.getView().precedes(start)) {
          currentPasses = currentPasses == null ? shards.refresh().getPasses() : currentPasses;
          start = currentPasses;
        }
        barriers.put(key, start);
        if (!view.hasCapturedPredecessors(start, tenant, marker)) {
          limit = Math.min(limit, marker.time() - 1);
        }
      }
    }
    passesByOpening = barriers;
    return limit;
  }
}
