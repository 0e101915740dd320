package dev.tallow.tests.commands;

import com.google.common.collect.Range;
import dev.tallow.common.primary.Site;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** One tenant of a real or simulated installation. Its clients write to both sites all the time. */
public interface CommandTarget {
  /** One attempt to put the new row {@code id}. */
  record Write(int id, Site site, long startTime, long endTime, Outcome outcome) {}

  /** The answer to a {@link Write}. */
  enum Outcome {
    ACKNOWLEDGED,
    /** The site said that the tenant is read-only there. */
    REFUSED,
    UNKNOWN
  }

  long getTime();

  void sleep(Duration duration) throws InterruptedException;

  /** Whether a fault has been active at any moment since {@code time}. */
  boolean hasFaultSince(long time);

  CommandOutput runCommand(OperatorCommand command) throws IOException, InterruptedException;

  /** Lists the attempts that have ended. Those of one site are in the order of their times. */
  List<Write> listWrites();

  Set<Integer> scanRows(Site site) throws IOException;

  /** Returns the sync point of {@code tallow status}, or zero. */
  long readSyncPoint() throws IOException, InterruptedException;

  /** Waits until the present time is restorable. */
  CommandOutput waitForRecoveryPoint(Duration timeout) throws IOException, InterruptedException;

  List<Range<Long>> listRestorableTimes() throws IOException, InterruptedException;

  /** Restores by the tenant's name, and throws if that is refused. */
  Set<Integer> restoreRows(long time) throws IOException, InterruptedException;
}
