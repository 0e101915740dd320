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
  private final ConcurrentCollection collection;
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
    this.collection = new ConcurrentCollection(collector);
    this.spiller = spiller;
  }

  /**
   * Captures and collects while this process owns the shard and it has a backlog that fits. Unless
   * the pass needs the space, the collection runs beside it, so that it does not delay the sample.
   */
  public void runOnce() throws IOException, InterruptedException {
    while (shards.listOwnedShards(ownership).contains(shard)) {
      ShardCapture.Outcome previous = outcome;
      outcome = ShardCapture.Outcome.WAITING;
      boolean needsSpace = collector.needsSpace(previous);
      try {
        if (needsSpace) {
          collection.discardRemoval();
          collector.runOnce(previous);
        } else {
          collection.startIfDue();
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

  /**
   * A collection with a commit of its own follows a pass that failed, since the spool may be full.
   */
  private void runPass(boolean mayCollect) throws IOException, InterruptedException {
    boolean hasFailed = false;
    try {
      outcome = capture.runOnce(collection);
      collection.finishIfCommitted();
    } catch (IOException e) {
      hasFailed = true;
      throw e;
    } finally {
      // A spill stores only the slices that a collection leaves.
      boolean isSpillDue = spiller.isDue();
      // A former owner's commit would fail the pass of its successor.
      if (shards.listOwnedShards(ownership).contains(shard)
          && (isSpillDue || (hasFailed && mayCollect))) {
        collection.discardRemoval();
        collector.runOnce(ShardCapture.Outcome.WAITING, true);
        spiller.spillIfDue();
      }
      spiller.releaseMemory();
    }
    capture.deleteCollectedBatches();
  }
}
