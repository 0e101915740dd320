package dev.tallow.source.sequence;

import dev.tallow.common.work.Ownership;
import dev.tallow.source.capture.BatchSpiller;
import dev.tallow.source.capture.Shard;
import dev.tallow.source.capture.ShardCapture;
import dev.tallow.source.capture.Shards;
import java.io.IOException;

/** The periodic work on one shard. Not thread-safe. */
public final class ShardWorker {
  private final Shards shards;
  private final Shard shard;
  private final Ownership ownership;
  private final ShardCapture capture;
  private final BatchCollector collector;
  private final BatchSpiller spiller;
  private ShardCapture.Outcome outcome = ShardCapture.Outcome.WAITING;

  public ShardWorker(
      Shards shards,
      Shard shard,
      Ownership ownership,
      ShardCapture capture,
      BatchCollector collector,
      BatchSpiller spiller) {
    this.shards = shards;
    this.shard = shard;
    this.ownership = ownership;
    this.capture = capture;
    this.collector = collector;
    this.spiller = spiller;
  }

  /**
   * Captures and collects while this process owns the shard and it has a backlog that fits. Unless
   * the pass needs the space, the collection follows it, so that it does not delay the sample.
   */
  public void runOnce() throws IOException, InterruptedException {
    while (shards.listOwnedShards(ownership).contains(shard)) {
      ShardCapture.Outcome previous = outcome;
      outcome = ShardCapture.Outcome.WAITING;
      boolean needsSpace = collector.needsSpace(previous);
      try {
        if (needsSpace) {
          collector.runOnce(previous);
        }
      } finally {
        runPass(!needsSpace);
      }
      if (outcome != ShardCapture.Outcome.BACKLOGGED) {
        return;
      }
    }
    spiller.releaseMemory();
  }

  /** The collection also follows a pass that failed, because the spool may be full. */
  private void runPass(boolean mayCollect) throws IOException, InterruptedException {
    try {
      outcome = capture.runOnce();
    } finally {
      // A spill stores only the slices that a collection leaves.
      boolean isSpillDue = spiller.isDue();
      // A former owner's commit would fail the pass of its successor.
      if (shards.listOwnedShards(ownership).contains(shard)
          && (isSpillDue || (mayCollect && !collector.needsSpace(outcome)))) {
        collector.runOnce(ShardCapture.Outcome.WAITING, isSpillDue);
        spiller.spillIfDue();
      }
      spiller.releaseMemory();
    }
    capture.deleteCollectedBatches();
  }
}
