package dev.tallow.plugin.source;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.apache.hbase.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.slf4j.LoggerFactory;

/** Writes the master's records, and keeps its {@link BacklogFlags} set while one is overdue. */
final class JournalWriter {
  private static final Duration FLAG_POLL_INTERVAL = Duration.ofMillis(100);

  private final RecordWriter writer;
  private final BooleanSupplier stopCondition;
  private final MasterFence fence;
  private final BacklogFlags flags;
  private final String process;
  private long overdueCount;

  interface LossRecorder {
    void recordLoss(String cause) throws IOException;
  }

  JournalWriter(
      RecordWriter writer,
      MasterFence fence,
      BacklogFlags flags,
      String process,
      BooleanSupplier stopCondition) {
    this.stopCondition = stopCondition;
    this.writer = writer;
    this.fence = fence;
    this.flags = flags;
    this.process = process;
  }

  /** As {@link RecordWriter#write}. */
  boolean write(RecordWriter.Write write) {
    boolean durable = writer.write(write);
    if (!durable && !fence.isFenced() && !writer.isDisabled()) {
      long count = setFlag();
      // If the queue is full, the flag stays until the next overdue record has been written.
      writer.submitWrite(control -> clearFlag(count));
      waitForHdfsFlag();
    }
    return durable;
  }

  /**
   * Agents read the journal without a master, and see only the flag in HDFS. A stopped master
   * acknowledges no operation, and its successor finds the flag in the local region.
   */
  private void waitForHdfsFlag() {
    while (writer.isBacklogUnflagged()
        && !fence.isFenced()
        && !writer.isDisabled()
        && !stopCondition.getAsBoolean()) {
      Uninterruptibles.sleepUninterruptibly(FLAG_POLL_INTERVAL);
    }
  }

  /** Skips {@code write} on a full spool, where a backlog would make region openings gaps. */
  void writeUnlessFull(RecordWriter.Write write) {
    write(
        control -> {
          try {
            write.run(control);
          } catch (IOException e) {
            if (!RecordWriter.isQuotaExceeded(e)) {
              throw e;
            }
            LoggerFactory.getLogger(JournalWriter.class)
                .warn("Tallow skips an optional record of {}, because the spool is full", process);
          }
        });
  }

  /**
   * Records a loss for each former master with either kind of flag, clears its flags, and takes its
   * place as the master whose flag agents rely on.
   */
  void reportBackloggedPredecessors(ClusterFlags hdfsFlags, LossRecorder recorder)
      throws IOException {
    Set<String> backlogged = new TreeSet<>(hdfsFlags.listBacklogged());
    backlogged.addAll(flags.listProcesses());
    for (String previous : backlogged) {
      if (previous.startsWith(MasterJournal.PROCESS_PREFIX) && !previous.equals(process)) {
        recorder.recordLoss(previous + " stopped with operations missing from the journal");
        hdfsFlags.clearBacklogged(previous);
        flags.setFlag(previous, false);
      }
    }
    hdfsFlags.setFlaggingMaster(process);
  }

  private synchronized long setFlag() {
    try {
      flags.setFlag(process, true);
    } catch (IOException e) {
      LoggerFactory.getLogger(JournalWriter.class)
          .error("Tallow cannot flag the backlog of {}", process, e);
    }
    return ++overdueCount;
  }

  private synchronized void clearFlag(long expectedCount) throws IOException {
    if (overdueCount == expectedCount) {
      flags.setFlag(process, false);
    }
  }
}
