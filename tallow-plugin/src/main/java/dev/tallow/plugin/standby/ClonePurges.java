package dev.tallow.plugin.standby;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.hadoop.hbase.RegionTooBusyException;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hbase.thirdparty.com.google.common.collect.MapMaker;
import org.apache.hbase.thirdparty.com.google.common.util.concurrent.ThreadFactoryBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The {@link StaleTombstones} of one {@link ClonedTable}, which never change. A RegionServer reads
 * them once for all regions, when the first of those meets a tombstone. Thread-safe.
 */
final class ClonePurges {
  /** Counts from the start of a read, so RPC handlers do not queue behind a stalled one. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final ExecutorService READERS =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("tallow-purges-%d").build());
  private static final Map<String, ClonePurges> INSTANCES = new MapMaker().weakValues().makeMap();

  private final Callable<StaleTombstones> reader;
  private @Nullable Read read;

  private record Read(Future<StaleTombstones> result, long deadlineNanos) {}

  ClonePurges(Callable<StaleTombstones> reader) {
    this.reader = reader;
  }

  static ClonePurges getInstance(ClonedTable clone, Connection connection) {
    StaleTombstoneSource source =
        new StaleTombstoneSource(
            List.of(ClonedTable.getPurgesName(clone.purgesId())), clone.maxStaleTimestamp(), true);
    return INSTANCES.computeIfAbsent(
        clone.purgesId(), id -> new ClonePurges(() -> source.readTombstones(connection)));
  }

  /** Throws an exception that clients retry if the purges are not available in time. */
  StaleTombstones getTombstones() throws IOException {
    Read current = getRead();
    try {
      return current.result.get(current.deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      throw new RegionTooBusyException(
          "a restored table waits for its purges in table " + SourcePeerFilter.RECORD_TABLE);
    } catch (ExecutionException e) {
      discardRead(current);
      throw new IOException(
          "cannot read the purges of a restored table from " + SourcePeerFilter.RECORD_TABLE, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading the purges of a restored table");
    }
  }

  private synchronized Read getRead() {
    if (read == null) {
      read = new Read(READERS.submit(reader), System.nanoTime() + TIMEOUT_NANOS);
    }
    return read;
  }

  private synchronized void discardRead(Read failed) {
    if (failed.equals(read)) {
      read = null;
    }
  }
}
