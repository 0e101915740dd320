package dev.tallow.plugin.source;

import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import org.slf4j.LoggerFactory;

/**
 * Detects that the spool was emptied or replaced by an older copy. Not thread-safe.
 *
 * <p>A process increments its counter in the spool before and after each write, and for the samples
 * that {@link SampleSequence} selects; the master does for each. A running process compares that
 * counter with its memory. After each write it also copies the value under HBase's root directory,
 * where others compare it once the process is dead.
 */
public final class SpoolContinuity {
  static final String LOSS_CAUSE = "the spool was emptied or replaced by an older copy";

  private final String process;
  private final WriteCounter copy;
  private final RecordWriter.Write repair;
  private long value;
  private long copiedValue;
  private long mismatchCount;

  /** {@code repair} writes the process's records again and records a loss. */
  SpoolContinuity(ClusterFlags flags, String process, RecordWriter.Write repair) {
    this.process = process;
    this.copy = flags.getCounter(process);
    this.repair = repair;
  }

  /** Whether the spool has every record that {@code process} wrote; true if it has no counter. */
  public static boolean isIntact(ControlDirectory control, ClusterFlags flags, String process)
      throws IOException {
    OptionalLong expected = flags.getCounter(process).findValue();
    OptionalLong actual = control.getCounter(process).findValue();
    // The copy is created first and deleted last.
    return expected.isEmpty() ? actual.isEmpty() : actual.orElse(0) >= expected.getAsLong();
  }

  /** Describes the spool's last reset, unless that was detected before {@code time}. */
  public static Optional<String> findResetSince(
      ControlDirectory control, ClusterFlags flags, long time) throws IOException {
    // A master records the reset before it repairs its counter.
    long resetTime =
        MasterJournal.hasMissingRecords(control, flags)
            ? System.currentTimeMillis()
            : control.readResetTime();
    return resetTime > 0 && resetTime >= time
        ? Optional.of(describeReset(resetTime))
        : Optional.empty();
  }

  static String describeReset(long resetTime) {
    return "%s (detected at %s)".formatted(LOSS_CAUSE, Instant.ofEpochMilli(resetTime));
  }

  /** Returns how often the spool's counter had another value than expected. */
  long getMismatchCount() {
    return mismatchCount;
  }

  /** Increments the spool's counter, after a repair if that has another value than expected. */
  void incrementCounter(ControlDirectory control) throws IOException {
    WriteCounter counter = control.getCounter(process);
    if (value == 0) {
      copy.setValue(0);
      counter.setValue(1);
    } else if (!counter.compareAndSet(value, value + 1)) {
      mismatchCount++;
      repairRecords(control);
      counter.setValue(value + 1);
    }
    value++;
  }

  void copyCounter() throws IOException {
    if (!copy.compareAndSet(copiedValue, value)) {
      copy.setValue(value);
    }
    copiedValue = value;
  }

  void repairRecords(ControlDirectory control) throws IOException {
    // A server that was paused can outlive its retirement, which deletes its records.
    if (!control.getServer(process).isRetired()) {
      LoggerFactory.getLogger(SpoolContinuity.class)
          .warn("Tallow writes the records of {} again, because {}", process, LOSS_CAUSE);
      control.recordReset();
      repair.run(control);
    }
  }
}
