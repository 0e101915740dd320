package dev.tallow.core.sequence;

import dev.tallow.core.capture.Shard;
import dev.tallow.core.capture.ShardCapture;
import dev.tallow.core.capture.Shards;
import dev.tallow.core.work.Ownership;
import java.io.IOException;

/** The periodic work on one shard. */
public record ShardWorker(
    Shards shards,
    Shard shard,
    Ownership ownership,
    ShardCapture capture,
    BatchCollector collector) {

  /** Captures and collects while this process owns the shard and it has a backlog that fits. */
  public void runOnce() throws IOException, InterruptedException {
    ShardCapture.Outcome outcome = ShardCapture.Outcome.BACKLOGGED;
    while (outcome == ShardCapture.Outcome.BACKLOGGED
        && shards.listOwnedShards(ownership).contains(shard)) {
      try {
        outcome = capture.runOnce();
      } finally {
        collector.runOnce(outcome);
      }
    }
  }
}
