package dev.tallow.remote.standby;

import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.work.Notifications;
import dev.tallow.common.work.PartitionedJob;
import dev.tallow.common.work.TaskRunner;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** One server's {@link JobWorker}s, whose threads take turns between tenants after each slice. */
public final class JobWorkers {
  private final Function<TenantId, StandbyContext> contexts;
  private final Notifications notifications;

  private final PartitionedJob<Slot> slots;
  private final Map<TenantId, JobWorker> workers = new ConcurrentHashMap<>();

  /** One of the slices that may run at once for a tenant. */
  private record Slot(TenantId tenant, int index) {}

  /** Starts to take part in the jobs that {@code notifications} announces. */
  public JobWorkers(
      TaskRunner tasks,
      Notifications notifications,
      int threadCount,
      Function<TenantId, StandbyContext> contexts) {
    this.contexts = contexts;
    this.notifications = notifications;

    this.slots =
        new PartitionedJob<>(
            tasks,
            "standby-job",
            "source-standby-job",
            threadCount,
            slot ->
                getWorker(slot.tenant())
                        .getContext()
                        .catalog()
                        .getCommittedState()
                        .controls()
                        .getStandbySite()
                    == Site.SOURCE,
            this::runSlice);
    subscribe(
        JobWorker.WORK_TOPIC,
        tenant ->
            IntStream.range(0, threadCount).forEach(index -> slots.wake(new Slot(tenant, index))));
  }

  public JobWorker getWorker(TenantId tenant) {
    return workers.computeIfAbsent(tenant, key -> new JobWorker(contexts.apply(key)));
  }

  /** Calls {@code listener}, which must not block, when any server has ended a share. */
  public void subscribeToResults(Consumer<TenantId> listener) {
    subscribe(JobWorker.RESULT_TOPIC, listener);
  }

  private void subscribe(String prefix, Consumer<TenantId> listener) {
    notifications.subscribe(
        prefix, topic -> listener.accept(TenantId.parse(topic.substring(prefix.length()))));
  }

  private void runSlice(Slot slot) throws IOException {
    JobWorker worker = getWorker(slot.tenant());
    boolean ran = false;
    try {
      ran = worker.runSlice();
    } finally {
      // After a failure, the other claims must still be finished or released.
      if (ran || worker.hasIdleClaim()) {
        slots.wake(slot);
      }
    }
  }
}
