package dev.tallow.source.capture;

import dev.tallow.common.store.CommitLog.ConfirmedCommit;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches one shard's commits from the agent that held its last batch, as soon as they are durable.
 * That only saves time: each commit is also notified, and then looked up in the spool. Not
 * thread-safe.
 */
public final class ShardFollower {
  private static final Logger LOG = LoggerFactory.getLogger(ShardFollower.class);

  private final Shards shards;
  private final Shard shard;
  private HeldBatch.@Nullable Holder writer;
  private int sequence;

  public ShardFollower(Shards shards, Shard shard) {
    this.shards = shards;
    this.shard = shard;
  }

  /**
   * Waits up to {@code timeout} for the writer's next commit, and adds it to the view.
   *
   * @return false if no other agent is known as the writer, or it does not answer
   */
  public boolean fetchCommit(Duration timeout) throws IOException {
    List<HeldBatch> batches = shard.getState().heldBatches();
    HeldBatch.Holder holder = batches.isEmpty() ? writer : batches.get(batches.size() - 1).holder();
    if (!Objects.equals(holder, writer)) {
      writer = holder;
      sequence = 0;
    }
    if (writer == null || !shards.getExchange().isPeer(writer)) {
      return false;
    }
    CommitFeed.Entry entry;
    try {
      entry = shards.getExchange().fetchCommit(writer, shard.getDirectory(), sequence, timeout);
    } catch (IOException e) {
      LOG.debug("cannot fetch a commit of {} from {}", shard.getDirectory(), writer, e);
      writer = null;
      return false;
    }
    sequence = entry.sequence();
    ConfirmedCommit commit = entry.commit();
    if (commit != null) {
      shard.importCommit(commit);
      shards.updateView();
    }
    return true;
  }
}
