package dev.tallow.source.sequence;

import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.IoFutures;
import dev.tallow.source.spool.PartReservations;
import dev.tallow.source.spool.Spool;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs {@link PartTask}s in this process, in the order of their arrival. Thread-safe. */
final class PartWorker {
  private static final Logger LOG = LoggerFactory.getLogger(PartWorker.class);
  private static final Timeline NO_MARKERS = new Timeline(List.of());

  private final Spool spool;
  private final SegmentBuilder builder;
  private final SealExecutors executors;
  private final AtomicInteger taskCount = new AtomicInteger();

  PartWorker(Spool spool, SegmentBuilder builder, SealExecutors executors) {
    this.spool = spool;
    this.builder = builder.withSequentialParts();
    this.executors = executors;
  }

  /** Returns how many tasks of one tenant keep an agent like this one busy. */
  int getWindowSize() {
    return executors.workerCount() + 1;
  }

  boolean isOverloaded() {
    return taskCount.get() >= 2 * getWindowSize();
  }

  /** The returned future never fails. */
  CompletableFuture<PartTask.Result> submitTask(PartTask task) {
    taskCount.incrementAndGet();
    return IoFutures.call(() -> runTask(task), executors.workers())
        .exceptionally(
            failure -> {
              LOG.warn(
                  "cannot encode parts of tenant {}: {}",
                  task.reservation().tenant(),
                  IoFutures.unwrap(failure).toString());
              return task.createEmptyResult(PartTask.Outcome.FAILED);
            })
        .whenComplete((result, failure) -> taskCount.decrementAndGet());
  }

  private PartTask.Result runTask(PartTask task) throws IOException {
    TenantId tenant = task.reservation().tenant();
    PartReservations.Writer writer =
        spool.open(tenant.name()).getReservations().newWriter(task.reservation());
    return builder.build(writer, tenant, NO_MARKERS, task.cells(), task.maxPartBytes()).isPresent()
        ? new PartTask.Result(task.getId(), PartTask.Outcome.STORED, writer.listStoredParts())
        : task.createEmptyResult(PartTask.Outcome.REFUSED);
  }
}
