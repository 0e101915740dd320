package dev.tallow.plugin.standby;

import java.util.Map;
import java.util.OptionalLong;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.regionserver.wal.WALActionsListener;
import org.apache.hadoop.hbase.wal.WAL;
import org.apache.hbase.thirdparty.com.google.common.collect.MapMaker;

/** Numbers the files of one WAL. HBase's own number changes before the file does. Thread-safe. */
final class WalFileCounter implements WALActionsListener {
  private static final Map<WAL, WalFileCounter> COUNTERS = new MapMaker().weakKeys().makeMap();

  private long rollCount;
  private boolean isRolling;

  static synchronized WalFileCounter getInstance(WAL wal) {
    WalFileCounter counter = COUNTERS.get(wal);
    if (counter == null) {
      counter = new WalFileCounter();
      wal.registerWALActionsListener(counter);
      COUNTERS.put(wal, counter);
    }
    return counter;
  }

  /** Returns the number of the file that receives appends, or empty during a roll. */
  synchronized OptionalLong findFileNumber() {
    return isRolling ? OptionalLong.empty() : OptionalLong.of(rollCount);
  }

  @Override
  public synchronized void preLogRoll(Path oldPath, Path newPath) {
    isRolling = true;
  }

  @Override
  public synchronized void postLogRoll(Path oldPath, Path newPath) {
    isRolling = false;
    rollCount++;
  }
}
