package dev.tallow.remote.failover;

import java.io.IOException;

/**
 * One branch's records in the remote HBase. They are rolled back with the promoted copy, and can be
 * written while the repository is full.
 */
public interface BranchRecords {
  /** Returns the greatest mark, or zero. */
  long readMark() throws IOException;

  /** Atomically raises the mark. Returns false if the stored one is below {@code expectedMark}. */
  boolean advanceMark(long expectedMark, long newMark) throws IOException;

  /** Returns the greatest argument of {@link #recordAbandonment}, or zero. */
  long readAbandonedPhaseTime() throws IOException;

  /** Records that an operator has abandoned the failback in the phase with {@code phaseTime}. */
  void recordAbandonment(long phaseTime) throws IOException;

  /** Records that a server may commit the end of the phase with {@code phaseTime}. */
  void addCommitIntent(long phaseTime, String intentId) throws IOException;

  void removeCommitIntent(long phaseTime, String intentId) throws IOException;

  boolean hasCommitIntent(long phaseTime) throws IOException;
}
