package dev.tallow.source.sequence;

import dev.tallow.common.work.Ownership;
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
  private ShardCapture.Outcome outcome = ShardCapture.Outcome.WAITING;

  public ShardWorker(
      Shards shards,
      Shard shard,
      Ownership ownership,
      ShardCapture capture,
      BatchCollector collector) {
    this.shards = shards;
    this.shard = shard;
    this.ownership = ownership;
    this.capture = capture;
    this.collector = collector;
  }

  /** Collects and captures while this process owns the shard and it has a backlog that fits. */
  public void runOnce() throws IOException, InterruptedException {
    while (shards.listOwnedShards(ownership).contains(shard)) {
      ShardCapture.Outcome previous = outcome;
      outcome = ShardCapture.Outcome.WAITING;
      try {
        collector.runOnce(previous);
      } finally {
        outcome = capture.runOnce();
      }
      if (outcome != ShardCapture.Outcome.BACKLOGGED) {
        return;
      }
    }
  }
}
