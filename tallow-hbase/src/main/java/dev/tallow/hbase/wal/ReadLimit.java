package dev.tallow.hbase.wal;

import dev.tallow.source.capture.WalSource;
import java.io.IOException;
import java.time.Duration;
import org.apache.hadoop.hbase.wal.WAL;
import org.jspecify.annotations.Nullable;

/** Decides when one read of a WAL stream starts no further entry. */
final class ReadLimit {
  /** A read that exceeds its timeout is discarded. */
  private static final Duration MAX_READ_TIME = Duration.ofSeconds(5);

  /** The cells of a compressed WAL can take a thousand times their stored size. */
  private static final int MAX_HEAP_BYTES_PER_WAL_BYTE = 16;

  private final long maxBytes;
  private final WalSource.Admission admission;
  private final long deadlineNanos = System.nanoTime() + MAX_READ_TIME.toNanos();
  private long heapBytes;
  private boolean deferred;

  ReadLimit(long maxBytes, WalSource.Admission admission) {
    this.maxBytes = maxBytes;
    this.admission = admission;
  }

  /** Returns null at {@code endOffset}, and at an entry that is not admitted. */
  WAL.@Nullable Entry readEntry(WalFileReader reader, long endOffset) throws IOException {
    try {
      WAL.Entry entry = reader.readEntry(endOffset, admission);
      heapBytes += entry == null ? 0 : entry.getEdit().heapSize();
      return entry;
    } catch (BoundedWalParser.DeferredEntryException e) {
      deferred = true;
      return null;
    }
  }

  boolean hasDeferredEntry() {
    return deferred;
  }

  boolean isReached(long walBytes) {
    return Math.max(walBytes, heapBytes / MAX_HEAP_BYTES_PER_WAL_BYTE) >= maxBytes
        || (walBytes > 0 && System.nanoTime() - deadlineNanos > 0);
  }
}
