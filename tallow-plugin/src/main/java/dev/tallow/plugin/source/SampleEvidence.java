package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Verifies the spool for the samples of a RegionServer. Belongs to the writer's thread. */
final class SampleEvidence {
  private static final long AUDIT_INTERVAL_MILLIS = 60_000;

  /**
   * A copy may still be replacing the spool when its records are repaired. For this long, every
   * sample verifies them, so a second loss falls into the gap of the first.
   */
  private static final long RECHECK_MILLIS = 60_000;

  private final RecordWriter writer;
  private final Audit audit;
  private final SampleSequence sequence = new SampleSequence();
  private long lastAuditMillis = readMonotonicMillis();
  private long recheckEndMillis = lastAuditMillis;
  private long mismatchCount;

  /** Finds records that went missing while the counter stayed, as in a partial copy. */
  interface Audit {
    boolean hasAllRecords(ControlDirectory control) throws IOException;
  }

  SampleEvidence(RecordWriter writer, Audit audit) {
    this.writer = writer;
    this.audit = audit;
  }

  /** Repairs the server's records if the spool is found to lack some. */
  void verifySpool(SampleService.@Nullable Pass pass) throws IOException {
    long nowMillis = readMonotonicMillis();
    if (mismatchCount < writer.getContinuity().getMismatchCount()) {
      mismatchCount = writer.getContinuity().getMismatchCount();
      recheckEndMillis = nowMillis + RECHECK_MILLIS;
    }
    boolean rechecks = nowMillis < recheckEndMillis;
    if (sequence.recordSample(
            pass == null ? OptionalLong.empty() : OptionalLong.of(pass.committedCount()), nowMillis)
        || rechecks) {
      incrementCounter();
    } else {
      scheduleIncrement();
    }
    if (rechecks || nowMillis - lastAuditMillis >= AUDIT_INTERVAL_MILLIS) {
      ControlDirectory control = writer.openControl();
      if (!audit.hasAllRecords(control)) {
        writer.getContinuity().repairRecords(control);
      }
      lastAuditMillis = nowMillis;
    }
    if (pass != null) {
      writer.confirmFlags(pass.flagsDigest());
    }
  }

  long getGreatestCount() {
    return sequence.getGreatestCount();
  }

  private void incrementCounter() throws IOException {
    writer.getContinuity().incrementCounter(writer.openControl());
    sequence.recordIncrement(readMonotonicMillis());
  }

  private void scheduleIncrement() {
    writer.scheduleTask(this::incrementIfDue, SampleSequence.MAX_PAUSE_MILLIS);
  }

  /** A failure sets no backlog flag, because no change of HBase waits for this increment. */
  private void incrementIfDue() {
    try {
      if (sequence.isIncrementDue(readMonotonicMillis())) {
        incrementCounter();
      }
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(SampleEvidence.class)
          .debug("Tallow cannot increment its counter in the spool and will retry", e);
      scheduleIncrement();
    }
  }

  private static long readMonotonicMillis() {
    return Math.floorDiv(System.nanoTime(), TimeUnit.MILLISECONDS.toNanos(1));
  }
}
