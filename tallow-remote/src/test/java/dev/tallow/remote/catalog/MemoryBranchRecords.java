package dev.tallow.remote.catalog;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import dev.tallow.remote.failover.BranchRecords;

/** A branch's records without an HBase cluster. */
final class MemoryBranchRecords implements BranchRecords {
  long mark;

  /** Runs once, after the next read of the abandonment. */
  Runnable afterAbandonmentRead = () -> {};

  private final Multimap<Long, String> intentIds = HashMultimap.create();
  private long abandonedPhaseTime;

  @Override
  public long readMark() {
    return mark;
  }

  @Override
  public boolean advanceMark(long expectedMark, long newMark) {
    if (mark < expectedMark) {
      return false;
    }
    mark = Math.max(mark, newMark);
    return true;
  }

  @Override
  public long readAbandonedPhaseTime() {
    long phaseTime = abandonedPhaseTime;
    Runnable action = afterAbandonmentRead;
    afterAbandonmentRead = () -> {};
    action.run();
    return phaseTime;
  }

  @Override
  public void recordAbandonment(long phaseTime) {
    abandonedPhaseTime = Math.max(abandonedPhaseTime, phaseTime);
  }

  @Override
  public void addCommitIntent(long phaseTime, String intentId) {
    intentIds.put(phaseTime, intentId);
  }

  @Override
  public void removeCommitIntent(long phaseTime, String intentId) {
    intentIds.remove(phaseTime, intentId);
  }

  @Override
  public boolean hasCommitIntent(long phaseTime) {
    return intentIds.containsKey(phaseTime);
  }
}
