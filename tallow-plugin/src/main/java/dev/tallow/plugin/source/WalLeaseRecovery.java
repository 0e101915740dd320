package dev.tallow.plugin.source;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.regionserver.wal.WALActionsListener;
import org.apache.hadoop.hbase.wal.AbstractFSWALProvider;
import org.apache.hadoop.hbase.wal.WAL;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the rolled WAL files that HBase failed to close. HBase only logs that failure, and HDFS
 * then keeps the file open as long as the RegionServer runs. Capture needs its final length.
 */
public final class WalLeaseRecovery implements WALActionsListener {
  private static final Logger LOG = LoggerFactory.getLogger(WalLeaseRecovery.class);

  /** A second request restarts a block's recovery, which takes a DataNode heartbeat of 3 s. */
  private static final long FIRST_DELAY_SECONDS = 4;

  /** The interval of repeated requests, in which a recovery can time out on one DataNode. */
  public static final Duration RETRY_INTERVAL = Duration.ofSeconds(64);

  /** Runs the tasks that follow a roll. */
  static final ScheduledExecutorService EXECUTOR = RecordWriter.createExecutor("tallow-wal-leases");

  private final WAL wal;
  private final Configuration configuration;

  public WalLeaseRecovery(WAL wal, Configuration configuration) {
    this.wal = wal;
    this.configuration = configuration;
  }

  @Override
  public void postLogRoll(@Nullable Path oldPath, Path newPath) {
    if (oldPath != null) {
      Hook.runGuarded(() -> scheduleAttempt(oldPath, FIRST_DELAY_SECONDS), cause -> {});
    }
  }

  private void scheduleAttempt(Path file, long delaySeconds) {
    EXECUTOR.schedule(
        () -> {
          if (!tryClose(file)) {
            scheduleAttempt(file, Math.min(RETRY_INTERVAL.toSeconds(), 2 * delaySeconds));
          }
        },
        delaySeconds,
        TimeUnit.SECONDS);
  }

  /** Returns whether the file is closed or deleted. */
  private boolean tryClose(Path file) {
    try {
      // HBase reports a length until its own attempt to close the file has ended.
      return wal.getLogFileSizeIfBeingWritten(file).isEmpty() && recoverLease(file);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Tallow cannot tell whether {} is closed, and will retry: {}", file, e.toString());
      return false;
    }
  }

  private boolean recoverLease(Path file) throws IOException {
    try {
      return !(file.getFileSystem(configuration) instanceof DistributedFileSystem fileSystem)
          || fileSystem.isFileClosed(file)
          || fileSystem.recoverLease(file);
    } catch (FileNotFoundException e) {
      Path archived = AbstractFSWALProvider.findArchivedLog(file, configuration);
      return archived == null || recoverLease(archived);
    }
  }
}
