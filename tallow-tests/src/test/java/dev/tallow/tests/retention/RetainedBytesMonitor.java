package dev.tallow.tests.retention;

import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.util.CommonFSUtils;

/** Measures the source's retained log from outside, by listing HDFS ten times a second. */
final class RetainedBytesMonitor implements Closeable {
  /** An archived WAL of this age has outlived several cleaner passes, so Tallow holds it. */
  private static final long HELD_AGE_MILLIS = 15_000;

  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final AtomicLong peakBytes = new AtomicLong();
  private final FileSystem fileSystem;
  private final Path spool;
  private final Path archivedWals;
  private final Future<?> sampling;

  RetainedBytesMonitor(DevCluster cluster) throws IOException {
    spool = new Path(cluster.getSpoolUri());
    archivedWals =
        new Path(CommonFSUtils.getRootDir(cluster.loadConfiguration(Site.SOURCE)), "oldWALs");
    fileSystem = spool.getFileSystem(cluster.loadConfiguration(Site.SOURCE));
    sampling =
        executor.scheduleWithFixedDelay(
            () -> peakBytes.accumulateAndGet(measureBytes(), Math::max),
            0,
            100,
            TimeUnit.MILLISECONDS);
  }

  long measureBytes() {
    try {
      long bytes = fileSystem.getContentSummary(spool).getLength();
      for (FileStatus wal : fileSystem.listStatus(archivedWals)) {
        bytes +=
            wal.getModificationTime() < System.currentTimeMillis() - HELD_AGE_MILLIS
                ? wal.getLen()
                : 0;
      }
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  long measureArchivedWalBytes() throws IOException {
    return fileSystem.getContentSummary(archivedWals).getLength();
  }

  /** Returns the greatest measurement, and fails if the sampling did. */
  long getPeakBytes() throws Exception {
    if (sampling.isDone()) {
      sampling.get();
    }
    return peakBytes.get();
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
