package dev.tallow.tests.plugin;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.regionserver.wal.ProtobufWALStreamReader;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.util.Threads;
import org.apache.hadoop.hbase.wal.WAL;
import org.apache.hadoop.hbase.wal.WALKey;
import org.apache.hadoop.hbase.wal.WALKeyImpl;

/**
 * Runs in a RegionServer. Pauses a WAL split between two edits of a table until that table's files
 * are deleted, and after the second until the split's writer thread has failed.
 */
public final class PausingWalReader extends ProtobufWALStreamReader {
  static final String ROW_BEFORE_PAUSE = "before the split's pause";
  static final String ROW_AFTER_PAUSE = "after the split's pause";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** The master may have learned of the table's last flush, and a split skips flushed edits. */
  private static final long SEQUENCE_ID_OFFSET = 1000;

  private boolean tableExisted;
  private long writerCount;

  /** Whether a split's output file for {@code table} exists, in the archive too. */
  static boolean hasSplitOutput(Configuration configuration, TableName table) throws IOException {
    Path root = CommonFSUtils.getRootDir(configuration);
    for (Path base : new Path[] {root, new Path(root, "archive")}) {
      Path pattern = new Path(CommonFSUtils.getTableDir(base, table), "*/recovered.edits/*.temp");
      if (root.getFileSystem(configuration).globStatus(pattern).length > 0) {
        return true;
      }
    }
    return false;
  }

  @Override
  public WAL.Entry next(WAL.Entry reuse) throws IOException {
    if (writerCount > 0) {
      waitUntil(() -> countWriterThreads() < writerCount);
      writerCount = 0;
    }
    WAL.Entry entry = super.next(reuse);
    if (entry == null || !Thread.currentThread().getName().startsWith("RS_LOG_REPLAY_OPS")) {
      return entry;
    }
    WALKey key = entry.getKey();
    TableName table = key.getTableName();
    Path directory = CommonFSUtils.getTableDir(CommonFSUtils.getRootDir(conf), table);
    if (hasRow(entry, ROW_BEFORE_PAUSE)) {
      tableExisted = fs.exists(directory);
    } else if (tableExisted && hasRow(entry, ROW_AFTER_PAUSE)) {
      waitUntil(() -> !fs.exists(directory) && !hasSplitOutput(conf, table));
      writerCount = countWriterThreads();
    } else {
      return entry;
    }
    long sequenceId = key.getSequenceId() + SEQUENCE_ID_OFFSET;
    return new WAL.Entry(
        new WALKeyImpl(
            key.getEncodedRegionName(),
            table,
            sequenceId,
            key.getWriteTime(),
            key.getOriginatingClusterId()),
        entry.getEdit());
  }

  private static boolean hasRow(WAL.Entry entry, String row) {
    for (Cell cell : entry.getEdit().getCells()) {
      if (CellUtil.matchingRows(cell, Bytes.toBytes(row))) {
        return true;
      }
    }
    return false;
  }

  private static long countWriterThreads() {
    String prefix = Thread.currentThread().getName() + "-Writer-";
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith(prefix))
        .count();
  }

  private static void waitUntil(Condition condition) throws IOException {
    Instant deadline = Instant.now().plus(TIMEOUT);
    while (!condition.isMet()) {
      if (Instant.now().isAfter(deadline)) {
        throw new IOException("the paused WAL split timed out after " + TIMEOUT);
      }
      Threads.sleep(100);
    }
  }

  /** Awaitility is not on a RegionServer's classpath. */
  private interface Condition {
    boolean isMet() throws IOException;
  }
}
