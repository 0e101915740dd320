package dev.tallow.hbase.wal;

import dev.tallow.plugin.source.WalOffset;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import org.apache.hadoop.conf.Configuration;
import org.jspecify.annotations.Nullable;

/**
 * Times an entry that extends past the synced length of an open WAL. A sync can end inside an
 * entry, and the next one completes it. An entry with a damaged length looks the same and never
 * completes.
 */
final class IncompleteEntryTimer {
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(10);
  private static final String SYNC_TIMEOUT_KEY = "hbase.regionserver.wal.sync.timeout";
  private static final Duration DEFAULT_SYNC_TIMEOUT = Duration.ofMinutes(5);

  /** A RegionServer aborts if a sync takes longer. */
  private final long syncTimeoutMillis;

  private final InstantSource clock;
  private @Nullable WalOffset entryStart;
  private long firstSeenTime;

  IncompleteEntryTimer(Configuration configuration, InstantSource clock) {
    this.syncTimeoutMillis =
        configuration.getLong(SYNC_TIMEOUT_KEY, DEFAULT_SYNC_TIMEOUT.toMillis());
    this.clock = clock;
  }

  /** Returns while waiting is normal. Later it reports a stall, and finally damage. */
  void checkDeadline(WalOffset start, long syncedLength) throws IOException {
    if (!start.equals(entryStart)) {
      entryStart = start;
      firstSeenTime = clock.millis();
    }
    long waitedMillis = clock.millis() - firstSeenTime;
    String message =
        "the entry at offset %d of WAL %s extends past the synced length %d"
            .formatted(start.offset(), start.file(), syncedLength);
    if (waitedMillis > syncTimeoutMillis) {
      throw new WalFileReader.DamagedWalException(message, null);
    }
    if (waitedMillis > GRACE_PERIOD.toMillis()) {
      throw new IOException(message);
    }
  }
}
