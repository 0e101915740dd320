package dev.tallow.source.sequence;

import com.google.common.util.concurrent.Futures;
import dev.tallow.common.store.IoFutures;
import dev.tallow.source.capture.RemovalSource;
import dev.tallow.source.capture.ShardChange;
import dev.tallow.source.capture.ShardState;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans a shard's collection while its passes run, and commits it with the first pass that ends
 * afterwards. It thus delays no sample, and costs no commit. Not thread-safe.
 *
 * <p>A removal holds for the state on which it was planned, and for those that only this process's
 * passes have derived from it. Any other change may have given a slice's id to unsealed cells.
 */
final class ConcurrentCollection implements RemovalSource {
  private static final Logger LOG = LoggerFactory.getLogger(ConcurrentCollection.class);

  private final BatchCollector collector;
  private @Nullable Future<BatchCollector.Removal> planning;

  /** The states since the planning began, of which each is one own pass after its predecessor. */
  private final List<ShardState.Revision> lineage = new ArrayList<>();

  private boolean isRemovalPolled;
  private boolean isRemovalCommitted;

  ConcurrentCollection(BatchCollector collector) {
    this.collector = collector;
  }

  void startIfDue() throws IOException {
    if (planning == null) {
      lineage.clear();
      planning = collector.startRemovalIfDue().orElse(null);
    }
  }

  @Override
  public Optional<ShardChange.Replace> pollRemoval(ShardState base) {
    if (lineage.indexOf(base.toRevision()) != lineage.size() - 1 || lineage.isEmpty()) {
      lineage.clear();
      lineage.add(base.toRevision());
    }
    isRemovalPolled = false;
    Future<BatchCollector.Removal> result = planning;
    if (result == null || !result.isDone()) {
      return Optional.empty();
    }
    planning = null;
    try {
      BatchCollector.Removal removal = Objects.requireNonNull(Futures.getDone(result));
      isRemovalPolled = lineage.contains(removal.state().toRevision());
      return isRemovalPolled ? removal.change() : Optional.empty();
    } catch (ExecutionException e) {
      LOG.warn(
          "cannot collect sealed slices; a later pass repeats it: {}",
          String.valueOf(e.getCause()));
      return Optional.empty();
    }
  }

  @Override
  public void recordCommit(ShardState state) {
    lineage.add(state.toRevision());
    isRemovalCommitted = isRemovalPolled;
  }

  /** Runs the rest of a collection whose removal the last pass has committed. */
  void finishIfCommitted() throws IOException {
    if (isRemovalCommitted) {
      isRemovalCommitted = false;
      collector.freeStalledSlices();
    }
  }

  /** Waits for the planning and discards it, so that the caller may use the collector. */
  void discardRemoval() throws InterruptedIOException {
    isRemovalCommitted = false;
    if (planning != null) {
      IoFutures.waitForCompletion(planning, Long.MAX_VALUE);
      planning = null;
    }
  }
}
